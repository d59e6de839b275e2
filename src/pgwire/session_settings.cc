#include "pgwire/session_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/bytes.h"
#include "pgwire/postgres_setting_names.h"
#include "pgwire/setting_definitions.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumEntryCount = 1000;
// Entry::value, commit_value and rollback_value.
constexpr size_t kValueCopyCount = 3;
constexpr SettingDefinition kUserDefinition = {.validate = validate_text_setting};

// Two or more identifiers, separated by dots.
bool is_valid_user_setting_name(std::string_view name) {
  const auto is_letter = [](char character) {
    return absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
  };
  const std::vector<std::string_view> parts = absl::StrSplit(name, '.');
  return std::ranges::all_of(parts, [&](std::string_view part) {
    return !part.empty() && is_letter(part[0]) && std::ranges::all_of(part, [&](char character) {
      return is_letter(character) || absl::ascii_isdigit(character) || character == '$';
    });
  });
}

Error make_unknown_name_error(std::string_view name) {
  if (is_postgres_setting(name))
    return make_error(ErrorCode::kFeatureNotSupported, "configuration parameter \"{}\" is not supported", name);
  return make_error(ErrorCode::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name);
}

const SettingDefinition* find_common_definition(std::string_view name) {
  const std::span<const SettingDefinition> definitions = get_common_setting_definitions();
  const auto found = std::ranges::find_if(definitions, [name](const SettingDefinition& definition) {
    return absl::EqualsIgnoreCase(definition.name, name);
  });
  return found == definitions.end() ? nullptr : &*found;
}

SessionSettings::Setting get_default_setting(const SettingDefinition& definition) {
  return {std::string(definition.name), std::string(definition.default_value), definition.description};
}

}  // namespace

struct SessionSettings::Change {
  size_t entry_index = 0;
  std::string value;
  std::string commit_value;
  MemoryCharge memory;
};

SessionSettings::SessionSettings(std::span<const SettingDefinition> endpoint_definitions, MemoryAccount* memory)
    : memory_(memory) {
  for (const SettingDefinition& definition : endpoint_definitions) add_entry(definition);
  for (const SettingDefinition& definition : get_common_setting_definitions()) {
    if (definition.is_reported && find_entry(definition.name) == nullptr) add_entry(definition);
  }
  update_parsed_values();
}

void SessionSettings::set_login(Login login) {
  (*find_writable_entry(kSessionUserSetting))->set_initial_value(login.user_name);
  authorization_ = SessionAuthorization(std::move(login));
  update_parsed_values();
}

void SessionSettings::copy_values(const SessionSettings& source) {
  entries_ = source.entries_;
  authorization_ = source.authorization_;
  update_parsed_values();
}

void SessionSettings::push_definer_role(DefinerRole definer) {
  authorization_.push_definer_role(definer);
  update_parsed_values();
}

void SessionSettings::pop_definer_role() {
  authorization_.pop_definer_role();
  update_parsed_values();
}

void SessionSettings::set_temporary_schema(std::string name) {
  temporary_schema_ = std::move(name);
  update_parsed_values();
}

void SessionSettings::update_access(const AccessPointer& access) {
  if (access.get() == &authorization_.get_access()) return;
  const std::string user_name = authorization_.get_current_user_name();
  authorization_.update_access(access);
  if (authorization_.get_current_user_name() != user_name) update_parsed_values();
}

Status SessionSettings::set_startup_value(std::string_view name, std::string_view value) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  SIDEDB_ASSIGN(const std::string canonical_value, validate_value(*entry, value));
  entry->set_initial_value(canonical_value);
  update_parsed_values();
  return Ok{};
}

Status SessionSettings::set_value(std::string_view name, std::string_view value, SettingScope scope) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  SIDEDB_ASSIGN(const std::string canonical_value, validate_value(*entry, value));
  if (canonical_value.size() > entry->value.size())
    SIDEDB_TRY(check_memory(kValueCopyCount * (canonical_value.size() - entry->value.size())));
  assign_value(*entry, canonical_value, scope);
  return Ok{};
}

std::string SessionSettings::get_session_value(std::string_view name) const {
  const Entry* entry = find_entry(name);
  return entry != nullptr ? entry->commit_value : "";
}

Status SessionSettings::reset_value(std::string_view name, SettingScope scope) {
  SIDEDB_ASSIGN(Entry* const entry, find_writable_entry(name));
  const bool resets_role = entry->name == kSessionUserSetting;  // to that of the startup packet, if it has one
  assign_value(*entry, entry->reset_value, scope);
  return resets_role ? reset_value(kRoleSetting, scope) : Ok{};
}

void SessionSettings::reset_all_values() {
  for (Entry& entry : entries_) {
    if (!is_role_setting(entry.name)) entry.value = entry.commit_value = entry.reset_value;
  }
  has_provisional_changes_ = true;
  update_parsed_values();
}

void SessionSettings::commit_changes() { end_transaction(&Entry::commit_value); }

void SessionSettings::roll_back_changes() { end_transaction(&Entry::rollback_value); }

SessionSettings::Mark SessionSettings::get_mark() {
  if (!has_provisional_changes_ || current_mark_) return current_mark_;
  std::vector<Change> changes;
  for (size_t i = 0; i < entries_.size(); ++i) {
    const Entry& entry = entries_[i];
    if (entry.value == entry.rollback_value && entry.commit_value == entry.rollback_value) continue;
    changes.push_back({i, entry.value, entry.commit_value});
    const size_t size_bytes = sizeof(Change) + entry.value.size() + entry.commit_value.size();
    if (memory_ != nullptr) std::ignore = changes.back().memory.add_bytes(*memory_, size_bytes);
  }
  return current_mark_ = std::make_shared<const std::vector<Change>>(std::move(changes));
}

void SessionSettings::roll_back_to_mark(const Mark& mark) {
  if (mark && mark == current_mark_) return;
  roll_back_changes();
  if (!mark) return;
  for (const Change& change : *mark) {
    entries_[change.entry_index].value = change.value;
    entries_[change.entry_index].commit_value = change.commit_value;
  }
  has_provisional_changes_ = true;
  update_parsed_values();
  current_mark_ = mark;
}

Result<SessionSettings::Setting> SessionSettings::get_setting(std::string_view name) const {
  if (const Entry* entry = find_entry(name)) return entry->get_setting();
  if (const SettingDefinition* definition = find_common_definition(name)) return get_default_setting(*definition);
  return make_unknown_name_error(name);
}

std::vector<SessionSettings::Setting> SessionSettings::list_settings() const {
  std::vector<Setting> settings;
  for (const Entry& entry : entries_) {
    if (!entry.definition.name.empty()) settings.push_back(entry.get_setting());
  }
  for (const SettingDefinition& definition : get_common_setting_definitions()) {
    if (find_entry(definition.name) == nullptr) settings.push_back(get_default_setting(definition));
  }
  std::ranges::sort(settings, {}, [](const Setting& setting) { return absl::AsciiStrToLower(setting.name); });
  return settings;
}

std::vector<SessionSettings::Setting> SessionSettings::list_assigned_settings() const {
  std::vector<Setting> settings;
  for (const Entry& entry : entries_) {
    if (entry.definition.validate != nullptr) settings.push_back(entry.get_setting());
  }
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

std::vector<std::pair<std::string, std::string>> SessionSettings::list_committed_changes() const {
  std::vector<std::pair<std::string, std::string>> changes;
  for (const Entry& entry : entries_) {
    // Even with its initial value, a user's parameter exists, and role differs from what session_authorization leaves.
    if (entry.rollback_value != entry.reset_value || entry.definition.name.empty() || entry.name == kRoleSetting) {
      changes.emplace_back(entry.name, entry.rollback_value);
    }
  }
  return changes;
}

const SessionSettings::Entry* SessionSettings::find_entry(std::string_view name) const {
  const auto entry = std::ranges::find_if(
      entries_, [name](const Entry& candidate) { return absl::EqualsIgnoreCase(candidate.name, name); });
  return entry == entries_.end() ? nullptr : &*entry;
}

std::string_view SessionSettings::get_value(std::string_view name) const {
  const Entry* entry = find_entry(name);
  return entry != nullptr ? entry->value : find_common_definition(name)->default_value;
}

SessionSettings::Entry& SessionSettings::add_entry(const SettingDefinition& definition) {
  Entry& entry = entries_.emplace_back(std::string(definition.name), definition);
  entry.set_initial_value(std::string(definition.default_value));
  return entry;
}

Result<SessionSettings::Entry*> SessionSettings::find_writable_entry(std::string_view name) {
  if (authorization_.get_definer_role() && is_role_setting(name))
    return make_error(ErrorCode::kInsufficientPrivilege, "cannot set parameter \"{}\" within security-definer function",
                      name);
  const Entry* entry = find_entry(name);
  if (const SettingDefinition* definition = entry == nullptr ? find_common_definition(name) : nullptr) {
    entry = &add_entry(*definition);
  }
  if (entry != nullptr) {
    if (entry->definition.validate != nullptr) return &entries_[entry - entries_.data()];
    return make_error(ErrorCode::kCannotChangeRuntimeParameter, "parameter \"{}\" cannot be changed", entry->name);
  }
  if (!absl::StrContains(name, '.') || absl::StartsWithIgnoreCase(name, "sidedb."))
    return make_unknown_name_error(name);
  if (!is_valid_user_setting_name(name))
    return make_error(ErrorCode::kInvalidName, "invalid configuration parameter name \"{}\"", name);
  if (entries_.size() >= kMaximumEntryCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a session cannot have more than {} parameters",
                      kMaximumEntryCount);
  }
  SIDEDB_TRY(check_memory(name.size()));
  return &entries_.emplace_back(std::string(name), kUserDefinition);
}

Result<std::string> SessionSettings::validate_value(const Entry& entry, std::string_view value) {
  if (entry.name == kSessionUserSetting) SIDEDB_TRY(authorization_.bind_session_user(value));
  if (entry.name == kRoleSetting) SIDEDB_TRY(authorization_.bind_current_user(value));
  return entry.definition.validate(entry.name, value);
}

void SessionSettings::assign_value(Entry& entry, const std::string& value, SettingScope scope) {
  entry.value = value;
  if (scope == SettingScope::kSession) entry.commit_value = value;
  has_provisional_changes_ = true;
  if (entry.name == kSessionUserSetting) {
    Entry& role = **find_writable_entry(kRoleSetting);
    return assign_value(role, std::string(role.definition.default_value), scope);
  }
  update_parsed_values();
}

void SessionSettings::end_transaction(std::string Entry::* final_value) {
  if (!std::exchange(has_provisional_changes_, false)) return;
  for (Entry& entry : entries_) entry.value = entry.commit_value = entry.rollback_value = entry.*final_value;
  ++committed_version_;
  update_parsed_values();
}

void SessionSettings::update_parsed_values() {
  current_mark_ = nullptr;
  text_options_ = {*load_time_zone(get_value("TimeZone")), std::stoi(std::string(get_value("extra_float_digits"))),
                   get_value("IntervalStyle") == "iso_8601"};
  statement_timeout_ = *parse_timeout(get_value("statement_timeout"));
  lock_timeout_ = *parse_timeout(get_value("lock_timeout"));
  idle_in_transaction_timeout_ = *parse_timeout(get_value("idle_in_transaction_session_timeout"));
  idle_session_timeout_ = *parse_timeout(get_value("idle_session_timeout"));
  transaction_timeout_ = *parse_timeout(get_value("transaction_timeout"));
  row_budget_ = std::stoull(std::string(get_value("sidedb.statement_row_budget")));
  authorization_.set_temporary_schema(temporary_schema_);
  authorization_.select_roles(get_value(kSessionUserSetting), get_value(kRoleSetting));
  std::ranges::find(entries_, "is_superuser", &Entry::name)
      ->set_initial_value(authorization_.get_current_roles().is_superuser ? "on" : "off");
  search_path_ = *parse_search_path(get_value("search_path"), authorization_.get_current_user_name());
  std::erase_if(search_path_, is_temporary_schema);  // of another session
  if (!temporary_schema_.empty()) {
    if (std::ranges::count(search_path_, "pg_temp") == 0) search_path_.insert(search_path_.begin(), "pg_temp");
    std::ranges::replace(search_path_, std::string("pg_temp"), temporary_schema_);
  }
  search_path_hash_ = 0;
  for (const std::string& schema_name : search_path_)
    search_path_hash_ = compute_checksum(schema_name, search_path_hash_);
  default_isolation_ = get_value("default_transaction_isolation");
  is_default_read_only_ = get_value("default_transaction_read_only") == "on";
  is_default_deferrable_ = get_value("default_transaction_deferrable") == "on";
  has_unreported_changes_ = true;
  count_entry_memory();
}

Status SessionSettings::check_memory(uint64_t size_bytes) const {
  return memory_ == nullptr ? Ok{} : MemoryCharge().add_bytes(*memory_, size_bytes);
}

void SessionSettings::count_entry_memory() {
  if (memory_ == nullptr) return;
  uint64_t size_bytes = std::span(search_path_).size_bytes();
  for (Entry& entry : entries_) {
    size_t largest_size = 0;  // the end of the transaction may copy that value to the others
    for (std::string* value : {&entry.value, &entry.commit_value, &entry.rollback_value}) {
      value->shrink_to_fit();
      largest_size = std::max(largest_size, value->size());
    }
    size_bytes += entry.name.size() + kValueCopyCount * largest_size;
  }
  std::ignore = entry_memory_.set_bytes(*memory_, size_bytes);
}

}  // namespace sidedb
