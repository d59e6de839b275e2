// Plans a SELECT for a statement that consumes its rows.
#pragma once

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

}  // namespace sidedb
