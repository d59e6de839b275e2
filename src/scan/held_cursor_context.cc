#include "scan/held_cursor_context.h"

#include <absl/strings/match.h>

#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

class HeldCursorContext final : public SessionContext {
 public:
  explicit HeldCursorContext(SessionContext& connection)
      : connection_(connection), settings_({}, &connection.get_computation_control().get_memory()) {}

  SessionSettings& get_settings() override { return settings_; }

  const StartupRequest& get_startup_request() const override { return connection_.get_startup_request(); }
  uint32_t get_process_id() const override { return connection_.get_process_id(); }
  void send_notice(Severity severity, const Error& notice) override { connection_.send_notice(severity, notice); }
  PortalStore& get_portals() override { return connection_.get_portals(); }
  ComputationControl& get_computation_control() override { return connection_.get_computation_control(); }
  Task<Result<std::optional<std::string_view>>> read_copy_data() override { return connection_.read_copy_data(); }
  Task<Result<bool>> has_pipelined_request() override { return connection_.has_pipelined_request(); }

 private:
  SessionContext& connection_;
  SessionSettings settings_;
};

// Appends the user's parameters that query names in calls of current_setting(). Returns false if a call has any other
// argument, or if query calls set_config().
bool append_setting_names(const ParseNode& query, std::vector<std::string>& names) {
  bool is_complete = true;
  visit_nodes(query, [&](const ParseNode& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return;
    const PgQuery__FuncCall& call = *node.func_call;
    const std::string_view function_name = call.funcname[call.n_funcname - 1]->string->sval;
    if (function_name == "set_config") is_complete = false;
    if (function_name != "current_setting" || call.n_args == 0) return;
    const ParseNode& argument = *call.args[0];
    const bool is_literal = argument.node_case == PG_QUERY__NODE__NODE_A_CONST &&
                            argument.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
    const std::string& name = names.emplace_back(is_literal ? argument.a_const->sval->sval : "");
    if (!absl::StrContains(name, '.')) is_complete = false;
  });
  return is_complete;
}

}  // namespace

std::unique_ptr<SessionContext> create_held_cursor_context(SessionContext& connection, const SqlStatement& statement,
                                                           const AccessPointer& access) {
  std::vector<std::string> names = {"TimeZone", "extra_float_digits", "search_path", "sidedb.statement_row_budget"};
  // Such a plan reads system relations, and pg_settings shows all settings.
  if (statement.plan->must_run_to_completion || !append_setting_names(statement.get_node(), names)) return nullptr;
  for (const std::shared_ptr<const View>& view : statement.plan->views) {
    const auto tree = ParseTree::parse(view->definition);
    if (!tree || !append_setting_names((*tree)->get_statement(0), names)) return nullptr;
  }
  const SessionSettings& source = connection.get_settings();
  const SessionAuthorization& authorization = source.get_authorization();
  auto context = std::make_unique<HeldCursorContext>(connection);
  SessionSettings& copy = context->get_settings();
  // For "$user" in the search path.
  copy.set_login({authorization.get_current_roles().role, authorization.get_current_user_name(), access});
  for (const std::string& name : names) {
    const Result<SessionSettings::Setting> setting = source.get_setting(name);
    if (setting && !copy.set_value(name, setting->value)) return nullptr;
  }
  copy.get_authorization() = authorization;  // last, because set_value() selects the login role
  return context;
}

}  // namespace sidedb
