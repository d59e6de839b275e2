// SET CONSTRAINTS, and the statements that are accepted for compatibility and change nothing.
#include "sql/constraints/foreign_key_queue.h"
#include "sql/ddl/ddl_context.h"
#include "sql/ddl/ddl_statements.h"

namespace sidedb {
namespace {

// Appends all constraints with this name in the first schema that has one.
Status find_deferrable_constraints(const DdlContext& context, const QualifiedName& name, bool is_deferred,
                                   std::vector<ObjectId>& constraints) {
  const CatalogPointer catalog = context.get_catalog();
  bool is_found = false;
  for (const std::string& schema_name :
       name.schema_name.empty() ? context.get_search_path() : SearchPath{name.schema_name}) {
    for (const auto& [id, table] : catalog->tables) {
      if (table->schema_name != schema_name || !has_constraint(*table, name.name)) continue;
      is_found = true;
      const auto foreign_key = std::ranges::find(table->foreign_keys, name.name, &ForeignKey::name);
      if (foreign_key != table->foreign_keys.end() && foreign_key->is_deferrable) {
        constraints.push_back(foreign_key->id);
      } else if (is_deferred) {
        return make_error(ErrorCode::kWrongObjectType, "constraint \"{}\" is not deferrable", name.name);
      }
    }
    if (is_found) return Ok{};
  }
  return make_error(ErrorCode::kUndefinedObject, "constraint \"{}\" does not exist", name.name);
}

}  // namespace

Task<Status> set_constraint_timing(DdlContext& context, const PgQuery__ConstraintsSetStmt& statement) {
  std::vector<ObjectId> constraints;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, constraints)) {
    SIDEDB_CO_ASSIGN(const QualifiedName name, read_relation_name(*node->range_var));
    SIDEDB_CO_TRY(find_deferrable_constraints(context, name, statement.deferred != 0, constraints));
  }
  if (constraints.empty() && statement.n_constraints > 0) co_return Ok{};
  SessionState& session = context.get_session();
  co_return co_await get_foreign_key_queue(session).set_deferred(session, constraints, statement.deferred != 0);
}

Task<Status> vacuum_tables(DdlContext& context, const PgQuery__VacuumStmt& statement) {
  if (statement.is_vacuumcmd != 0) SIDEDB_CO_TRY(context.check_outside_block("VACUUM"));
  constexpr std::string_view kRefusedOptions[] = {"buffer_usage_limit", "only_database_stats", "process_toast"};
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, options)) {
    if (const std::string_view name = node->def_elem->defname; std::ranges::count(kRefusedOptions, name) != 0)
      co_return make_unsupported_error(fmt::format("the option {} of VACUUM or ANALYZE", name));
  }
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, rels)) {
    SIDEDB_CO_ASSIGN(const QualifiedName name, read_relation_name(*node->vacuum_relation->relation));
    const CatalogRelation relation = find_relation(*context.get_catalog(), name, context.get_search_path());
    if (!relation) co_return context.make_missing_error(name);
    for (const ParseNode* column : SIDEDB_NODE_LIST(*node->vacuum_relation, va_cols)) {
      if (relation.table) SIDEDB_CO_TRY(resolve_column_name(*relation.table, get_string(*column)));
    }
  }
  co_return Ok{};
}

}  // namespace sidedb
