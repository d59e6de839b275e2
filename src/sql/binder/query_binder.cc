#include "sql/binder/query_binder.h"

#include "pgwire/result_limits.h"
#include "sql/parser/column_name.h"

namespace sidedb {

Result<std::vector<Target>> bind_target_list(BindContext& context, const Scope& scope, ParseNodeList nodes) {
  ExpressionBinder binder(context, scope);
  std::vector<Target> targets;
  for (const ParseNode* node : nodes) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (is_star(*target.val)) {
      SIDEDB_ASSIGN(const auto references, binder.resolve_qualifier(*target.val->column_ref));
      if (references.empty()) return Error{ErrorCode::kSyntaxError, "SELECT * with no tables specified is not valid"};
      for (TableReference* reference : references) {
        const std::vector<Column>& columns = reference->table->columns;
        for (size_t i = 0; i < columns.size(); ++i)
          targets.push_back({columns[i].name, context.bind_column(*reference, i)});
      }
    } else {
      SIDEDB_ASSIGN(ExpressionPointer expression, binder.bind_expression(*target.val));
      targets.push_back({*target.name == '\0' ? choose_column_name(*target.val) : target.name, std::move(expression)});
    }
    SIDEDB_TRY(check_result_column_count(targets.size()));
  }
  return targets;
}

Status resolve_target_types(BindContext& context, std::span<Target> targets) {
  for (Target& target : targets) {
    SIDEDB_ASSIGN(target.expression, context.resolve_unknown_type(target.expression));
  }
  return Ok{};
}

Result<Target*> find_key_target(std::span<Target> targets, const ParseNode& node, std::string_view clause_name,
                                absl::FunctionRef<bool(std::string_view)> is_preferred_column) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return make_error(ErrorCode::kSyntaxError, "non-integer constant in {}", clause_name);
    }
    const int32_t position = node.a_const->ival->ival;
    if (position >= 1 && position <= std::ssize(targets)) return &targets[position - 1];
    return make_error(ErrorCode::kInvalidColumnReference, "{} position {} is not in select list", clause_name,
                      position);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1 ||
      node.column_ref->fields[0]->node_case != PG_QUERY__NODE__NODE_STRING) {
    return nullptr;
  }
  const std::string_view name = get_string(*node.column_ref->fields[0]);
  if (is_preferred_column(name)) return nullptr;
  Target* match = nullptr;
  for (Target& target : targets) {
    if (target.name != name) continue;
    if (match != nullptr && !are_expressions_equal(*match->expression, *target.expression)) {
      return make_error(ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name, name);
    }
    match = &target;
  }
  return match;
}

bool are_nulls_first(const PgQuery__SortBy& sort_by) {
  return sort_by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
             ? sort_by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC
             : sort_by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
}

BoundQuery project_targets(BindContext& context, PlanNodePointer input, std::vector<Target> targets) {
  const size_t first_slot = context.allocate_slots(targets.size());
  std::vector<Projection> projections;
  for (size_t i = 0; i < targets.size(); ++i) {
    ExpressionPointer& expression = targets[i].expression;
    if (expression->type.id == TypeId::kUnknown) continue;
    projections.push_back({expression, first_slot + i});
    expression = make_slot_reference(expression->type, first_slot + i);
  }
  return {make_projection_node(std::move(input), std::move(projections)), std::move(targets), first_slot};
}

TableScan plan_table_scan(BindContext& context, const TableReference& reference, AccessRequest request) {
  request.newest_usable_index = context.get_options().newest_usable_index;
  AccessPath path = choose_access_path(reference, request);
  Plan& plan = context.get_plan();
  if (const std::optional<size_t> position = path.search.index_position) {
    plan.newest_scanned_index = std::max(plan.newest_scanned_index, reference.table->indexes[*position].id);
  }
  const bool is_single_key = path.search.is_single_key();
  if (is_single_key) plan.add_key_prefetch(reference.table->id, path.search.equalities);
  return {make_filter_node(make_scan_node(reference, std::move(path.search)), std::move(path.residual_predicate)),
          path.provides_order, is_single_key};
}

}  // namespace sidedb
