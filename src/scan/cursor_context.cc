#include "scan/cursor_context.h"

#include "sql/parser/expression_text.h"
#include "sql/session/setting_statements.h"

namespace sidedb {
namespace {

bool calls_set_config(const ParseNode& query) {
  bool has_call = false;
  visit_nodes(query, [&](const ParseNode& node) {
    has_call |= node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
                get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back()) == "set_config";
  });
  return has_call;
}

}  // namespace

void CursorContext::detach_settings() {
  copy_ = std::make_shared<SessionCopy>(get_computation_control().get_memory(), session_transaction_);
  copy_->settings.copy_values(connection_.get_settings());
}

Result<std::string> CursorContext::get_setting_value(std::string_view name) {
  const TransactionProperties& transaction = get_transaction();
  SIDEDB_ASSIGN(
      SessionSettings::Setting setting,
      get_session_setting(get_settings(),
                          {transaction.isolation_level, transaction.is_read_only, transaction.is_deferrable}, name));
  return std::move(setting.value);
}

bool may_change_settings(const ParseNode& query, const Plan& plan) {
  return calls_set_config(query) || std::ranges::any_of(plan.views, [](const std::shared_ptr<const View>& view) {
           const auto tree = ParseTree::parse(view->definition);
           return !tree || calls_set_config((*tree)->get_statement(0));
         });
}

}  // namespace sidedb
