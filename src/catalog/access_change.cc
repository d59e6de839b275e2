#include "catalog/access_change.h"

#include <absl/container/flat_hash_set.h>

namespace sidedb {
namespace {

absl::flat_hash_set<ObjectId> list_object_ids(const Catalog& catalog) {
  absl::flat_hash_set<ObjectId> ids{kDatabaseObject};
  for (const Schema& schema : catalog.schemas) ids.insert(schema.id);
  for (const auto& [id, table] : catalog.tables) ids.insert(table->get_object_id());
  for (const auto& [id, view] : catalog.views) ids.insert(id);
  for (const auto& [id, sequence] : catalog.sequences) ids.insert(sequence.get_object_id());
  return ids;
}

}  // namespace

const AccessPointer& get_initial_access() {
  static const AccessPointer access = std::make_shared<AccessControl>(AccessControl{
      .roles = {{kAdministratorRole,
                 {.name = std::string(kAdministratorName), .is_superuser = true, .can_login = true}},
                {kReadAllDataRole, {.name = "pg_read_all_data"}},
                {kWriteAllDataRole, {.name = "pg_write_all_data"}}},
      // The initial schema has id zero.
      .objects = {{ObjectId(),
                   {.grants = Grants{{kAdministratorRole, kUsagePrivilege | kCreatePrivilege},
                                     {kPublicRole, kUsagePrivilege}}}},
                  {kDatabaseObject,
                   {.grants = Grants{{kAdministratorRole, kCreatePrivilege | kTemporaryPrivilege | kConnectPrivilege},
                                     {kPublicRole, kTemporaryPrivilege | kConnectPrivilege}}}}}});
  return access;
}

void replace_access_entries(AccessControl& access, const ChangeAccess& change) {
  for (const auto& [id, role] : change.roles) {
    access.last_role = std::max(access.last_role, id);
    if (role) access.roles[id] = *role;
  }
  for (const auto& [id, role] : change.roles) {
    if (role) continue;
    access.roles.erase(id);
    for (auto& [member_id, member] : access.roles) member.memberships.erase(id);
  }
  for (const auto& [id, object] : change.objects) access.objects[id] = object;
  for (const auto& [key, grants] : change.default_privileges) access.default_privileges[key] = grants;
}

AccessPointer apply_access_change(const Catalog& catalog, const ChangeAccess& change, size_t maximum_dropped_count) {
  auto access = std::make_shared<AccessControl>(*catalog.access);
  replace_access_entries(*access, change);
  const absl::flat_hash_set<ObjectId> ids = list_object_ids(catalog);
  const auto is_dropped = [&](const auto& entry) { return !ids.contains(entry.first); };
  if (std::cmp_greater(std::ranges::count_if(access->objects, is_dropped), maximum_dropped_count))
    std::erase_if(access->objects, is_dropped);
  std::erase_if(access->default_privileges, [&](const auto& entry) {
    return entry.second.empty() || (entry.first.schema && !ids.contains(*entry.first.schema));
  });
  return access;
}

}  // namespace sidedb
