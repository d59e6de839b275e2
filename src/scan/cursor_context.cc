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

}  // namespace sidedb
