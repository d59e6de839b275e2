// Binds and plans queries: SELECT, and the parts of it that other statements share.
#pragma once

#include "sql/binder/expression_binder.h"
#include "sql/planner/access_path.h"

namespace sidedb {

// A result column.
struct Target {
  std::string name;
  ExpressionPointer expression;
};

struct BoundQuery {
  PlanNodePointer root;
  // References to the output slots. A target of type kUnknown is the untyped literal or parameter itself.
  std::vector<Target> targets;
  size_t first_output_slot = 0;
};

// With keeps_unknown_types, untyped targets are left for the caller to coerce; otherwise they become text.
Result<BoundQuery> bind_select(BindContext& context, const PgQuery__SelectStmt& statement, bool keeps_unknown_types);

// Binds a SELECT or RETURNING list, expanding *.
Result<std::vector<Target>> bind_target_list(BindContext& context, const Scope& scope, ParseNodeList nodes);
// Makes untyped targets text.
Status resolve_target_types(BindContext& context, std::span<Target> targets);

// The target that a key denotes by its position or its name, or null. GROUP BY prefers a column of the input.
Result<Target*> find_key_target(std::span<Target> targets, const ParseNode& node, std::string_view clause_name,
                                absl::FunctionRef<bool(std::string_view)> is_preferred_column);
bool are_nulls_first(const PgQuery__SortBy& sort_by);

// Computes targets into consecutive slots.
BoundQuery project_targets(BindContext& context, PlanNodePointer input, std::vector<Target> targets);

struct TableScan {
  PlanNodePointer root;  // produces the rows that satisfy the request's predicate
  bool provides_order = false;
  bool is_single_key = false;
};

TableScan plan_table_scan(BindContext& context, const TableReference& reference, AccessRequest request);

}  // namespace sidedb
