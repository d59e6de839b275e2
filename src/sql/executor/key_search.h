// The keys and key ranges that a scan reads, computed from expressions that are constant during the scan.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"
#include "types/key_encoding.h"

namespace sidedb {

// A key part equals one of values, or is NULL if values is empty.
struct KeyEquality {
  KeyPartFormat format;
  ExpressionList values;
  bool is_array = false;  // values has one array, which stands for its elements

  bool has_single_value() const { return !is_array && values.size() <= 1; }
  size_t estimate_value_count() const { return is_array ? 10 : std::max<size_t>(values.size(), 1); }
};

// A limit of a key part, in SQL order. Every bound excludes NULL; one without a value does nothing else.
struct KeyBound {
  ExpressionPointer value;
  bool is_lower = false;
  bool is_inclusive = false;
  // An inclusive bound may continue with the next key parts, which have the same direction.
  std::vector<std::pair<KeyPartFormat, ExpressionPointer>> following_parts;
  bool needs_conversion = false;  // the comparison casts the key part to the type of value; the bound is inclusive
};

// Equalities select exactly their rows. Bounds may select more, so their conditions are also filtered.
struct KeySearch {
  std::optional<size_t> index_position;  // in Table::indexes; nullopt: the table's own map
  std::vector<KeyEquality> equalities;   // of the leading key parts
  KeyPartFormat bound_format;            // of the part after them
  std::vector<KeyBound> bounds;
  Direction direction = Direction::kForward;
  bool is_point_lookup = false;  // equalities cover the primary key
  bool reads_slots = false;      // a value comes from an outer row

  void visit_values(absl::FunctionRef<void(ExpressionPointer&)> visit);
  bool has_bound_value() const {
    return std::ranges::any_of(bounds, [](const KeyBound& bound) { return bound.value != nullptr; });
  }
  bool has_condition() const { return !equalities.empty() || has_bound_value(); }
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
