// The keys and key ranges that a scan reads, computed from expressions that are constant during the scan.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"
#include "types/key_encoding.h"

namespace sidedb {

// A key part equals one of values, or is NULL if values is empty.
struct KeyEquality {
  KeyPartFormat format;
  ExpressionList values;
};

// A limit of a key part, in SQL order. Every bound excludes NULL; one without a value does nothing else.
struct KeyBound {
  ExpressionPointer value;
  bool is_lower = false;
  bool is_inclusive = false;
};

// Equalities select exactly their rows. Bounds may select more, so their conditions are also filtered.
struct KeySearch {
  std::optional<size_t> index_position;  // in Table::indexes; nullopt: the table's own map
  std::vector<KeyEquality> equalities;   // of the leading key parts
  KeyPartFormat bound_format;            // of the part after them
  std::vector<KeyBound> bounds;
  Direction direction = Direction::kForward;
  bool is_point_lookup = false;  // equalities cover the primary key

  // True if the search selects at most one row.
  bool is_single_key() const;
};

using KeyList = absl::InlinedVector<std::string, 1>;

// One key prefix for each combination of the equalities' values, ascending and without duplicates.
Result<KeyList> compute_key_prefixes(std::span<const KeyEquality> equalities, ExecutionContext& context);

// The keys with prefix that are within the search's bounds; nullopt if there are none.
Result<std::optional<KeyRange>> compute_key_range(const KeySearch& search, const std::string& prefix,
                                                  ExecutionContext& context);

}  // namespace sidedb
