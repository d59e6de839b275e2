// The values that `sidedb settings set` has stored in the log. They take precedence over the cluster file.
// Stored in the log and in checkpoints: see common/serialization.h before changing them.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/member.h"
#include "common/settings.h"

namespace sidedb {

struct SettingKey {
  std::string name;
  std::optional<Role> role;  // nullopt: all roles. kPrimary includes the standbys

  auto operator<=>(const SettingKey&) const = default;
};

struct SettingOverrides {
  Lsn version;  // the record of the last change
  std::map<SettingKey, uint64_t> values;
};

// A catalog change. Without a role, it also removes the values of single roles.
struct OverrideSetting {
  SettingKey key;
  std::optional<uint64_t> value;  // nullopt removes the override
};

using SettingNumbers = std::map<std::string, uint64_t, std::less<>>;

constexpr Role get_settings_role(Role role) { return role == Role::kStandby ? Role::kPrimary : role; }

void apply_setting_change(SettingOverrides& overrides, const OverrideSetting& change, Lsn record_lsn);
// Sets each OnlineSetting of settings, which are those of a node with role. Thread-safe.
void apply_setting_overrides(const SettingOverrides& overrides, Role role, const Settings& settings);
bool is_online_setting(std::string_view name);
SettingNumbers list_setting_values(const Settings& settings);

}  // namespace sidedb
