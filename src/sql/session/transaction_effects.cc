#include "sql/session/transaction_effects.h"

#include "sql/parser/parse_tree.h"

namespace sidedb {
namespace {

TransactionEffect get_transaction_effect(const PgQuery__TransactionStmt& statement) {
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return TransactionEffect::kBegin;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return TransactionEffect::kCommit;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return TransactionEffect::kRollback;
    default:
      return TransactionEffect::kNone;
  }
}

}  // namespace

TransactionEffects parse_transaction_effects(std::string_view sql) {
  const Result<std::shared_ptr<const ParseTree>> tree = ParseTree::parse(sql);
  if (!tree) return {TransactionEffect::kUnknown};
  TransactionEffects effects;
  for (size_t index = 0; index < (*tree)->get_statement_count(); ++index) {
    const ParseNode& node = (*tree)->get_statement(index);
    const bool is_control = node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT;
    effects.push_back(is_control ? get_transaction_effect(*node.transaction_stmt) : TransactionEffect::kNone);
    if (is_control && node.transaction_stmt->chain != 0) effects.push_back(TransactionEffect::kBegin);
  }
  return effects;
}

}  // namespace sidedb
