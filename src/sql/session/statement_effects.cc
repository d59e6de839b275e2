#include "sql/session/statement_effects.h"

#include "sql/parser/expression_text.h"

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
      return {.is_repeatable = true};
    default:
      return {};
  }
}

bool is_session_set_config(const PgQuery__FuncCall& call) {
  if (std::string_view(call.funcname[call.n_funcname - 1]->string->sval) != "set_config") return false;
  if (call.n_args != 3 || call.args[2]->node_case != PG_QUERY__NODE__NODE_A_CONST) return true;
  const PgQuery__AConst& is_local = *call.args[2]->a_const;
  return is_local.val_case != PG_QUERY__A__CONST__VAL_BOOLVAL || is_local.boolval->boolval == 0;
}

bool calls_session_set_config(const ParseNode& statement) {
  bool has_call = false;
  visit_nodes(statement, [&](const ParseNode& node) {
    has_call = has_call || (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && is_session_set_config(*node.func_call));
  });
  return has_call;
}

// Null unless statement creates a table, a view or a sequence.
const PgQuery__RangeVar* find_created_relation(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return statement.create_stmt->relation;
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return statement.create_table_as_stmt->into->rel;
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return statement.view_stmt->view;
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return statement.create_seq_stmt->sequence;
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return statement.select_stmt->into_clause == nullptr ? nullptr : statement.select_stmt->into_clause->rel;
    default:
      return nullptr;
  }
}

bool creates_temporary_relation(const ParseNode& statement) {
  const PgQuery__RangeVar* relation = find_created_relation(statement);
  return relation != nullptr &&
         (*relation->relpersistence == 't' || std::string_view(relation->schemaname) == "pg_temp");
}

StatementEffect get_statement_effect(const ParseNode& statement) {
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
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return {.is_repeatable = true};
    default:
      return {.changes_session = creates_temporary_relation(statement) || calls_session_set_config(statement)};
  }
}

}  // namespace

std::optional<StatementEffects> parse_statement_effects(std::string_view sql) {
  const Result<std::shared_ptr<const ParseTree>> tree = ParseTree::parse(sql);
  if (!tree) return std::nullopt;
  StatementEffects effects;
  for (size_t index = 0; index < (*tree)->get_statement_count(); ++index)
    effects.push_back(get_statement_effect((*tree)->get_statement(index)));
  return effects;
}

}  // namespace sidedb
