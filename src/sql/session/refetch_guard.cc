#include "sql/session/refetch_guard.h"

#include "common/bytes.h"
#include "sql/session/setting_statements.h"

namespace sidedb {

RefetchGuard::ValueHashes RefetchGuard::read_values() const {
  const TransactionProperties& transaction = settings_.transaction;
  const TransactionOptions options{transaction.isolation_level, transaction.is_read_only, transaction.is_deferrable};
  ValueHashes values;
  const auto add_value = [&](std::string_view name) {
    if (const auto setting = get_session_setting(settings_.session, options, name))
      values[setting->name] = compute_checksum(setting->value);
  };
  std::ranges::for_each(read_settings_.names, add_value);
  if (read_settings_.may_read_any) {
    for (const SessionSettings::Setting& setting : settings_.session.list_settings()) add_value(setting.name);
    std::ranges::for_each(settings_.session.list_assigned_names(), add_value);
    add_value("transaction_read_only");
  }
  return values;
}

std::optional<std::string> RefetchGuard::find_changed_setting(const ValueHashes& values) const {
  std::vector<ValueHashes::value_type> differences;
  std::ranges::set_symmetric_difference(values, row_values_, std::back_inserter(differences));
  return differences.empty() ? std::nullopt : std::optional(differences.front().first);
}

void RefetchGuard::record_settings(int64_t computed_row_count) {
  ValueHashes values = read_values();
  std::optional<std::string> name = find_changed_setting(values);
  if (!name) return;
  row_values_ = std::move(values);
  stale_row_count_ = computed_row_count;
  changed_setting_ = *std::move(name);
}

void RefetchGuard::freeze_settings(int64_t computed_row_count) {
  record_settings(computed_row_count);
  read_settings_ = {};
  row_values_.clear();
}

Status RefetchGuard::check_refetch(int64_t row_number, int64_t computed_row_count) const {
  if (row_number > computed_row_count) return Ok{};
  const std::optional<std::string> name =
      row_number <= stale_row_count_ ? changed_setting_ : find_changed_setting(read_values());
  if (!name) return Ok{};
  return Error{
      ErrorCode::kFeatureNotSupported,
      fmt::format("the cursor cannot return to row {}, because parameter \"{}\" has changed since it was computed",
                  row_number, *name),
      "", "Declare the cursor again after setting the parameter."};
}

}  // namespace sidedb
