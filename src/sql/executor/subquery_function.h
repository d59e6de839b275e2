// A subquery in an expression is a call of an asynchronous function that belongs to the plan. Its arguments are the
// outer columns that it reads, then the operands that it compares, so the planner moves it like any other expression.
#pragma once

#include "sql/executor/materialization.h"
#include "sql/executor/scan_node.h"
#include "sql/functions/function.h"

namespace sidedb {

enum class SubqueryKind : uint8_t { kScalar, kExists, kArray, kAny, kAll };

struct SubqueryFunction : Function {
  explicit SubqueryFunction(SubqueryKind subquery_kind);

  SubqueryKind kind;
  std::vector<size_t> argument_slots;
  bool is_correlated = false;
  bool has_volatile_query = false;
  // Evaluated for each row. kAny and kAll have the comparison. A kScalar call yields the one at its Expression::index.
  ExpressionList results;
  // The query. Only an uncorrelated comparison materializes it; the others just run its input.
  Materialization rows;
  FirstScan first_scan;
  std::vector<Projection> probes;  // if the comparison is an equality: store the operands in the slots of rows.keys
};

// Null unless expression is a subquery.
const SubqueryFunction* find_subquery_function(const Expression& expression);

}  // namespace sidedb
