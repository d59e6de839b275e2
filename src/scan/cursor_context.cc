#include "scan/cursor_context.h"

#include "sql/parser/expression_text.h"
#include "sql/session/setting_statements.h"

namespace sidedb {
namespace {

// Whether other equals zone at the start of time, and after each transition of zone.
bool matches_at_transitions(TimeZone zone, TimeZone other) {
  // Before all transitions. The result for InfinitePast() has no offset.
  absl::Time time = absl::FromCivil(absl::CivilYear(1), absl::UTCTimeZone());
  for (TimeZone::CivilTransition transition;; time = zone.At(transition.to).trans) {
    const TimeZone::CivilInfo expected = zone.At(time);
    const TimeZone::CivilInfo actual = other.At(time);
    if (actual.offset != expected.offset || std::string_view(actual.zone_abbr) != expected.zone_abbr) return false;
    if (!zone.NextTransition(time, &transition)) return true;
    if (zone.At(transition.to).trans <= time) return false;
  }
}

}  // namespace

bool are_time_zones_equivalent(TimeZone left, TimeZone right) {
  return left == right || (matches_at_transitions(left, right) && matches_at_transitions(right, left));
}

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

Status visit_query_and_views(const ParseNode& query, const Plan& plan,
                             absl::FunctionRef<void(const ParseNode&)> visit_node) {
  visit_nodes(query, visit_node);
  for (const std::shared_ptr<const View>& view : plan.views) {
    SIDEDB_ASSIGN(const auto tree, ParseTree::parse(view->definition));
    visit_nodes(tree->get_statement(0), visit_node);
  }
  return Ok{};
}

std::string_view get_called_name(const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return {};
  return get_string(*SIDEDB_NODE_LIST(*node.func_call, funcname).back());
}

bool may_change_settings(const ParseNode& query, const Plan& plan) {
  bool has_call = false;
  const auto check_node = [&](const ParseNode& node) { has_call |= get_called_name(node) == "set_config"; };
  return !visit_query_and_views(query, plan, check_node) || has_call;
}

}  // namespace sidedb
