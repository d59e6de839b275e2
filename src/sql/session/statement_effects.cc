#include "sql/session/statement_effects.h"

#include "sql/parser/parse_tree.h"
#include "sql/session/session_change_search.h"

namespace sidedb {
namespace {

StatementEffect get_transaction_effect(const PgQuery__TransactionStmt& statement) {
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return {.block = BlockEffect::kBegin, .is_repeatable = true};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return {.block = BlockEffect::kCommit, .is_chained = statement.chain != 0};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return {.block = BlockEffect::kRollback, .is_chained = statement.chain != 0, .is_repeatable = true};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      return {.is_repeatable = true};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      return {.is_repeatable = true, .clears_failure = true};
    default:
      return {};
  }
}

StatementEffect get_statement_effect(const ParseNode& statement, std::string_view sql, const Catalog& catalog,
                                     const PortalStore& portals) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return get_transaction_effect(*statement.transaction_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT: {
      const PgQuery__VariableSetStmt& assignment = *statement.variable_set_stmt;
      const bool is_local = assignment.is_local != 0 || std::string_view(assignment.name) == "TRANSACTION";
      return {.is_repeatable = true, .changes_session = !is_local};
    }
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      return {.is_repeatable = true, .changes_session = true};
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return {.is_repeatable = true};
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return {.is_repeatable = true, .prepared_name = statement.prepare_stmt->name};
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
      return {.changes_session = may_change_session(sql, catalog, portals),
              .executed_name = statement.execute_stmt->name};
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return {.changes_session = may_change_session(sql, catalog, portals),
              .declared_name = statement.declare_cursor_stmt->portalname};
    default:
      return {.changes_session = may_change_session(sql, catalog, portals)};
  }
}

}  // namespace

std::optional<StatementEffects> parse_statement_effects(std::string_view sql, const Catalog& catalog,
                                                        const PortalStore& portals) {
  const Result<std::shared_ptr<const ParseTree>> tree = ParseTree::parse(sql);
  if (!tree) return std::nullopt;
  StatementEffects effects;
  for (size_t index = 0; index < (*tree)->get_statement_count(); ++index)
    effects.push_back(
        get_statement_effect((*tree)->get_statement(index), (*tree)->get_statement_text(index), catalog, portals));
  return effects;
}

}  // namespace sidedb
