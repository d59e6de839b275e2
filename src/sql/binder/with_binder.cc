// Binds a WITH clause.
#include <algorithm>

#include "sql/binder/modification_binder.h"
#include "sql/binder/select_binder.h"

namespace sidedb {
namespace {

Status bind_modifying_query(BindContext& context, const NameScope& scope, const ParseNode& statement,
                            WithQuery& definition) {
  if (statement.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) return make_unsupported_error("MERGE in WITH");
  SIDEDB_ASSIGN(BoundQuery modification, bind_modification(context, scope, statement));
  std::vector<ResultColumn> columns;
  FrameLayout layout;
  for (const Target& target : modification.targets) {
    columns.push_back({target.name, target.expression->type});
    layout.slots.push_back(target.expression->index);
  }
  definition.rows = std::make_shared<Materialization>(std::move(modification.root), std::move(layout));
  return set_with_query_columns(definition, std::move(columns));
}

// A correlated WITH query that is volatile or recursive starts again with each execution of its owner, even for equal
// outer values. So does everything that keeps rows or results derived from it.
void bind_to_owner_executions(BindContext& context, QueryBlock& owner, QueryBlock& query) {
  owner.is_volatile |= query.is_volatile;
  if (!context.get_options().is_for_planner) return;
  if (!owner.execution_count_slot) owner.execution_count_slot = context.allocate_slots();
  query.outer_slots.insert(*owner.execution_count_slot);
  owner.outer_slots.insert(*owner.execution_count_slot);  // until it is bound: LIMIT may read only outer slots
}

Status bind_with_query(BindContext& context, const NameScope& scope, const PgQuery__WithClause& clause,
                       const PgQuery__CommonTableExpr& item, const std::shared_ptr<WithQuery>& definition) {
  SIDEDB_TRY(check_supported_fields(item.base, {"ctename", "aliascolnames", "ctematerialized", "ctequery"}));
  definition->column_aliases = SIDEDB_NODE_LIST(item, aliascolnames);
  if (item.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    QueryBindingState& state = context.get_query_state();
    if (&clause != state.top_level_with_clause) {
      return make_unsupported_error("a data-modifying statement in a WITH clause that is not at the top level");
    }
    state.modifying_queries.push_back(definition);
    return bind_modifying_query(context, scope, *item.ctequery, *definition);
  }
  SIDEDB_ASSIGN(definition->query, bind_query(context, scope, *item.ctequery->select_stmt,
                                              {.recursive_query = clause.recursive != 0 ? definition.get() : nullptr}));
  QueryBlock& query = *definition->query;
  if (definition->is_recursive) {  // the query sets that slot itself
    query.outer_slots.erase(
        std::get<SetOperationSource>(query.source->definition).options.working_table->iteration_slot);
  }
  // Only the WITH clause of a SELECT can be correlated.
  if (!query.outer_slots.empty() && (query.is_volatile || definition->is_recursive))
    bind_to_owner_executions(context, *scope.parent->query, query);
  definition->requires_materialization =
      definition->query->is_volatile || item.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  return set_with_query_columns(*definition, list_result_columns(*definition->query));
}

}  // namespace

Status bind_with_clause(BindContext& context, NameScope& scope, const PgQuery__WithClause* clause) {
  if (clause == nullptr) return Ok{};
  std::vector<std::shared_ptr<WithQuery>> definitions;
  for (const ParseNode* node : SIDEDB_NODE_LIST(*clause, ctes)) {
    SIDEDB_TRY(context.get_query_state().count_relation());
    const std::string name = node->common_table_expr->ctename;
    if (std::ranges::count(definitions, name, &WithQuery::name) != 0) {
      return make_error(ErrorCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once", name);
    }
    definitions.push_back(std::make_shared<WithQuery>(name));
  }
  if (clause->recursive != 0) scope.with_queries = definitions;
  for (size_t i = 0; i < definitions.size(); ++i) {
    definitions[i]->is_being_bound = true;
    SIDEDB_TRY(bind_with_query(context, scope, *clause, *clause->ctes[i]->common_table_expr, definitions[i]));
    definitions[i]->is_being_bound = false;
    if (clause->recursive == 0) scope.with_queries.push_back(definitions[i]);
  }
  return Ok{};
}

Status set_with_query_columns(WithQuery& definition, std::vector<ResultColumn> columns) {
  definition.columns = std::move(columns);
  return rename_columns(definition.columns, definition.column_aliases, definition.name);
}

Status check_no_recursion(const NameScope& scope, const SlotSet& outer_slots, std::string_view construct) {
  for (const NameScope* link = &scope; link != nullptr; link = link->parent) {
    for (const std::shared_ptr<WithQuery>& definition : link->with_queries) {
      if (!definition->working_table || !outer_slots.contains(definition->working_table->iteration_slot)) continue;
      return make_error(ErrorCode::kInvalidRecursion, "recursive reference to query \"{}\" must not appear within {}",
                        definition->name, construct);
    }
  }
  return Ok{};
}

}  // namespace sidedb
