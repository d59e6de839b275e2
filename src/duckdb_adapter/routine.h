// An operation that DuckDB lacks or defines differently. The primary's evaluator computes it row by row.
#pragma once

#include <duckdb/common/types.hpp>

#include "sql/expression/expression.h"

namespace sidedb {

// A set-returning function yields a LIST of STRUCTs of its columns and their ordinality. A collecting aggregate takes a
// LIST of the values of its argument, or of STRUCTs of several. A further field of those is the result of DuckDB's
// create_sort_key(), by which the routine sorts the entries.
struct Routine {
  ExpressionPointer expression;  // slot i is argument i
  std::vector<duckdb::LogicalType> argument_types;
  duckdb::LogicalType result_type;
  bool can_fail = true;      // if so, DuckDB evaluates it only for the rows that reach it
  bool is_distinct = false;  // of an aggregate
};

}  // namespace sidedb
