#include "sql/session/uncommitted_ddl.h"

#include "catalog/name_resolution.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

const PgQuery__RangeVar* find_relation_name(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return node.range_var;
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return node.insert_stmt->relation;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return node.update_stmt->relation;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return node.delete_stmt->relation;
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return node.merge_stmt->relation;
    case PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE:
      return node.table_like_clause->relation;
    default:
      return nullptr;
  }
}

Result<std::shared_ptr<const ParseTree>> parse_again(const SessionState& session, std::string_view sql) {
  const Computation computation(session.control);
  return ParseTree::parse(sql);
}

std::vector<MapId> list_lock_ids(const SessionState& session, const ParseTree& tree) {
  const Computation computation(session.control);
  const SearchPath& search_path = session.connection.get_settings().get_search_path();
  std::set<std::pair<std::string, std::string>> names;
  for (size_t i = 0; i < tree.get_statement_count(); ++i) {
    visit_nodes(tree.get_statement(i), [&](const ParseNode& node) {
      if (const PgQuery__RangeVar* name = find_relation_name(node)) names.emplace(name->schemaname, name->relname);
    });
  }
  const CatalogPointer catalog = session.engine.get_catalog();
  std::vector<MapId> lock_ids;
  for (const auto& [schema_name, name] : names) {
    const CatalogRelation relation = find_relation(*catalog, {schema_name, name}, search_path);
    if (relation.view) lock_ids.push_back(relation.view->get_lock_id());
    if (relation.kind == RelationKind::kTable) lock_ids.push_back(relation.table->id);
  }
  return lock_ids;
}

}  // namespace

bool may_result_from_ddl(const Error& error) {
  // The classes of unknown names, mismatched types and value counts, and of invalid literals.
  const std::string sqlstate = format_sqlstate(error.code);
  return sqlstate.starts_with("42") || sqlstate.starts_with("22");
}

Task<Status> lock_named_relations(SessionState& session, const ParseTree& tree) {
  const std::vector<MapId> lock_ids = list_lock_ids(session, tree);
  const LockTimeoutScope timeout(session);
  for (const MapId lock_id : lock_ids)
    SIDEDB_CO_TRY(co_await session.engine.lock_table(lock_id, TableLockMode::kAccessShare));
  co_return Ok{};
}

Task<Status> lock_named_relations(SessionState& session, std::string_view sql) {
  SIDEDB_CO_ASSIGN(const auto tree, parse_again(session, sql));
  co_return co_await lock_named_relations(session, *tree);
}

}  // namespace sidedb
