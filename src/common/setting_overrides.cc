#include "common/setting_overrides.h"

#include <boost/pfr/core.hpp>
#include <boost/pfr/core_name.hpp>

namespace sidedb {
namespace {

constexpr auto kFieldNames = boost::pfr::names_as_array<Settings>();

void visit_online_settings(const Settings& settings, const auto& visit_setting) {
  boost::pfr::for_each_field(settings, [&]<typename Field>(const Field& field, size_t index) {
    if constexpr (std::is_same_v<Field, OnlineSetting>) visit_setting(kFieldNames[index], field);
  });
}

}  // namespace

void apply_setting_change(SettingOverrides& overrides, const OverrideSetting& change, Lsn record_lsn) {
  overrides.version = record_lsn;
  std::erase_if(overrides.values, [&](const auto& entry) {
    return entry.first.name == change.key.name && (!change.key.role || entry.first.role == change.key.role);
  });
  if (change.value) overrides.values.emplace(change.key, *change.value);
}

void apply_setting_overrides(const SettingOverrides& overrides, Role role, const Settings& settings) {
  visit_online_settings(settings, [&](std::string_view name, const OnlineSetting& setting) {
    auto entry = overrides.values.find({std::string(name), get_settings_role(role)});
    if (entry == overrides.values.end()) entry = overrides.values.find({std::string(name), std::nullopt});
    setting.set_override(entry == overrides.values.end() ? std::nullopt : std::optional(entry->second));
  });
}

bool is_online_setting(std::string_view name) {
  bool is_online = false;
  visit_online_settings(Settings(),
                        [&](std::string_view field_name, const OnlineSetting&) { is_online |= field_name == name; });
  return is_online;
}

SettingNumbers list_setting_values(const Settings& settings) {
  SettingNumbers values;
  boost::pfr::for_each_field(settings,
                             [&](uint64_t value, size_t index) { values.emplace(kFieldNames[index], value); });
  return values;
}

}  // namespace sidedb
