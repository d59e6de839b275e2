// Plans a SELECT for a statement that consumes its rows, and helps to bind its targets and keys.
#pragma once

#include <set>

#include "sql/binder/relation_names.h"

namespace sidedb {

struct NameScope;

struct BoundQuery {
  PlanNodePointer root;
  // References to the output slots. A target of type kUnknown is the untyped literal or parameter itself.
  std::vector<Target> targets;
  size_t first_output_slot = 0;
  ExpressionList projected_expressions;  // what each target was before it became an output slot
};

// With keeps_unknown_types, untyped targets are left for the caller to coerce; otherwise they become text.
Result<BoundQuery> bind_select(BindContext& context, const NameScope& scope, const PgQuery__SelectStmt& statement,
                               bool keeps_unknown_types);
// Computes targets into consecutive slots.
BoundQuery project_targets(BindContext& context, PlanNodePointer input, std::vector<Target> targets);
// Computes all rows of query before it produces the first.
PlanNodePointer materialize_query(BoundQuery query);

// Makes untyped targets text.
Status resolve_target_types(BindContext& context, std::span<Target> targets);
// The target that a key denotes by its position or its name, or null. GROUP BY prefers a column of the input.
Result<Target*> find_key_target(std::span<Target> targets, const ParseNode& node, std::string_view clause_name,
                                absl::FunctionRef<bool(std::string_view)> is_preferred_column);
bool are_nulls_first(const PgQuery__SortBy& sort_by);
// Fails unless the keys of DISTINCT ON come first in ORDER BY. Equal keys have equal numbers.
Status check_distinct_on_order(const std::set<size_t>& distinct_keys, std::span<const size_t> sort_keys);

}  // namespace sidedb
