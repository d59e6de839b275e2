#include "pgwire/session_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "pgwire/setting_definitions.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumEntryCount = 1000;
constexpr SettingDefinition kUserDefinition = {.validate = validate_text_setting};

Error make_unknown_name_error(std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name);
}

}  // namespace

SessionSettings::SessionSettings(std::span<const SettingDefinition> endpoint_definitions) {
  entries_.reserve(endpoint_definitions.size() + get_common_setting_definitions().size());
  for (const auto definitions : {endpoint_definitions, get_common_setting_definitions()}) {
    for (const SettingDefinition& definition : definitions) {
      if (find_entry(definition.name) != nullptr) continue;
      entries_.push_back({std::string(definition.name), definition});
      entries_.back().set_initial_value(std::string(definition.default_value));
    }
  }
  update_parsed_values();
}

Status SessionSettings::set_startup_value(std::string_view name, std::string_view value) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  SIDEDB_ASSIGN(const std::string canonical_value, entry->definition.validate(entry->name, value));
  entry->set_initial_value(canonical_value);
  update_parsed_values();
  return Ok{};
}

Status SessionSettings::set_value(std::string_view name, std::string_view value, SettingScope scope) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  SIDEDB_ASSIGN(const std::string canonical_value, entry->definition.validate(entry->name, value));
  assign_value(*entry, canonical_value, scope);
  return Ok{};
}

Status SessionSettings::reset_value(std::string_view name, SettingScope scope) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  assign_value(*entry, entry->reset_value, scope);
  return Ok{};
}

void SessionSettings::reset_all_values() {
  for (Entry& entry : entries_) entry.value = entry.commit_value = entry.reset_value;
  has_provisional_changes_ = true;
  update_parsed_values();
}

void SessionSettings::commit_changes() { end_transaction(&Entry::commit_value); }

void SessionSettings::roll_back_changes() { end_transaction(&Entry::rollback_value); }

Result<SessionSettings::Setting> SessionSettings::get_setting(std::string_view name) const {
  const Entry* entry = find_entry(name);
  if (entry == nullptr) return make_unknown_name_error(name);
  return entry->get_setting();
}

std::vector<SessionSettings::Setting> SessionSettings::list_settings() const {
  std::vector<Setting> settings;
  for (const Entry& entry : entries_) {
    if (!entry.definition.name.empty()) settings.push_back(entry.get_setting());
  }
  std::ranges::sort(settings, {}, [](const Setting& setting) { return absl::AsciiStrToLower(setting.name); });
  return settings;
}

std::vector<SessionSettings::Setting> SessionSettings::take_unreported_settings() {
  std::vector<Setting> settings;
  if (!std::exchange(has_unreported_changes_, false)) return settings;
  for (Entry& entry : entries_) {
    if (!entry.definition.is_reported || entry.reported_value == entry.value) continue;
    entry.reported_value = entry.value;
    settings.push_back(entry.get_setting());
  }
  return settings;
}

const SessionSettings::Entry* SessionSettings::find_entry(std::string_view name) const {
  const auto entry = std::ranges::find_if(
      entries_, [name](const Entry& candidate) { return absl::EqualsIgnoreCase(candidate.name, name); });
  return entry == entries_.end() ? nullptr : &*entry;
}

Result<SessionSettings::Entry*> SessionSettings::find_writable_entry(std::string_view name) {
  if (const Entry* entry = find_entry(name)) {
    if (entry->definition.validate != nullptr) return &entries_[entry - entries_.data()];
    return make_error(ErrorCode::kCannotChangeRuntimeParameter, "parameter \"{}\" cannot be changed", entry->name);
  }
  if (!absl::StrContains(name, '.') || absl::StartsWithIgnoreCase(name, "sidedb."))
    return make_unknown_name_error(name);
  if (entries_.size() >= kMaximumEntryCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a session cannot have more than {} parameters",
                      kMaximumEntryCount);
  }
  return &entries_.emplace_back(std::string(name), kUserDefinition);
}

void SessionSettings::assign_value(Entry& entry, const std::string& value, SettingScope scope) {
  entry.value = value;
  if (scope == SettingScope::kSession) entry.commit_value = value;
  has_provisional_changes_ = true;
  update_parsed_values();
}

void SessionSettings::end_transaction(std::string Entry::* final_value) {
  if (!std::exchange(has_provisional_changes_, false)) return;
  for (Entry& entry : entries_) entry.value = entry.commit_value = entry.rollback_value = entry.*final_value;
  update_parsed_values();
}

void SessionSettings::update_parsed_values() {
  const auto get_value = [this](std::string_view name) -> const std::string& { return find_entry(name)->value; };
  text_options_ = {*load_time_zone(get_value("TimeZone")), std::stoi(get_value("extra_float_digits"))};
  statement_timeout_ = *parse_timeout(get_value("statement_timeout"));
  lock_timeout_ = *parse_timeout(get_value("lock_timeout"));
  idle_in_transaction_timeout_ = *parse_timeout(get_value("idle_in_transaction_session_timeout"));
  default_isolation_ = get_value("default_transaction_isolation");
  is_default_read_only_ = get_value("default_transaction_read_only") == "on";
  has_unreported_changes_ = true;
}

}  // namespace sidedb
