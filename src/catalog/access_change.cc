#include "catalog/access_change.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "catalog/databases.h"
#include "catalog/privileges.h"

namespace sidedb {
namespace {

absl::flat_hash_set<ObjectId> list_object_ids(const Catalog& catalog) {
  absl::flat_hash_set<ObjectId> ids{get_database_object(ObjectId())};
  for (const auto& [name, database] : catalog.access->databases) {
    if (!database.is_dropped) ids.insert(get_database_object(database.id));
  }
  for (const Schema& schema : catalog.schemas) ids.insert(schema.id);
  for (const auto& [id, table] : catalog.tables) ids.insert(table->get_object_id());
  for (const auto& [id, view] : catalog.views) ids.insert(id);
  for (const auto& [id, object] : catalog.user_objects) ids.insert(id);
  for (const auto& [id, sequence] : catalog.sequences) ids.insert(sequence.get_object_id());
  return ids;
}

// Whether a role has a privilege under previous that it lacks under next.
bool is_revocation(const ObjectAccess& previous, const ObjectAccess& next) {
  if (previous.owner != next.owner || !next.grants) return previous.owner != next.owner || previous.grants;
  const auto keeps_privileges = [&](RoleId role, PrivilegeSet privileges) {
    return next.grants->contains(role) && (privileges & ~next.grants->at(role)) == 0;
  };
  if (previous.grants) {
    return !std::ranges::all_of(*previous.grants,
                                [&](const auto& grant) { return keeps_privileges(grant.first, grant.second); });
  }
  // The owner had all privileges. No kind's privileges include those of another, so the kind need not be known.
  return std::ranges::none_of(std::array{ObjectKind::kTable, ObjectKind::kSequence, ObjectKind::kSchema},
                              [&](ObjectKind kind) { return keeps_privileges(next.owner, get_all_privileges(kind)); });
}

// The new owner is no role, so a view can read nothing afterwards.
void remove_role(ObjectAccess& object, RoleId role) {
  if (object.owner == role) object.owner = kInvalidRole;
  if (object.grants) object.grants->erase(role);
}

void remove_dropped_entries(AccessControl& access, const absl::flat_hash_set<ObjectId>& existing_ids,
                            size_t maximum_dropped_count) {
  access.objects.erase_if([&](const auto& entry) {
    return !existing_ids.contains(entry.first) && !access.revocation_lsns.contains(entry.first);
  });
  std::vector<std::pair<Lsn, ObjectId>> revocations;
  for (const auto& [id, lsn] : access.revocation_lsns) {
    if (!existing_ids.contains(id)) revocations.emplace_back(lsn, id);
  }
  std::ranges::sort(revocations, std::greater());
  for (const auto& [lsn, id] : revocations | std::views::drop(maximum_dropped_count)) {
    access.forgotten_revocation_lsn = std::max(access.forgotten_revocation_lsn, lsn);
    access.revocation_lsns.erase(id);
    access.objects.erase(id);
  }
}

void remove_database_entries(AccessControl& access, ObjectId database) {
  access.objects.erase(get_database_object(database));
  access.revocation_lsns.erase(get_database_object(database));
  std::erase_if(access.default_privileges, [&](const auto& entry) { return entry.first.database == database; });
  for (auto& [role, options] : access.login_options) options.created_database_settings.erase(database);
  std::erase_if(access.login_options, [](const auto& entry) { return entry.second == LoginOptions(); });
}

void add_definer_entries(Catalog& catalog, AccessControl& access) {
  for (const auto& [id, view] : catalog.views) std::ignore = access.objects[id];
  const auto is_routine = [](const auto& object) { return object->get_routine() != nullptr; };
  for (const ObjectId id : catalog.user_objects.list_keys_if(is_routine)) {
    const RoleId owner = access.objects[id].owner;
    if (!catalog.user_objects.at(id)->has_body()) continue;
    auto object = std::make_shared<UserObject>(*catalog.user_objects.at(id));
    std::get<UserRoutine>(object->definition).owner = owner;
    catalog.user_objects[id] = std::move(object);
  }
  access.has_definer_entries = true;
}

// catalog.access has the rules before the upgrade.
void copy_default_database_rules(const Catalog& catalog, AccessControl& access, Database& database) {
  database.connection_limit = get_login_options(access, kPublicRole).connection_limit;
  access.objects[get_database_object(database.id)] =
      get_object_access(*catalog.access, get_database_object(ObjectId()));
  for (auto& [role, options] : access.login_options)
    set_database_settings(options, database.id, options.database_settings);
  for (const auto& [key, grants] : catalog.access->default_privileges) {
    if (key.schema) {
      const auto schema = std::ranges::find(catalog.schemas, *key.schema, &Schema::id);
      if (schema == catalog.schemas.end() || schema->database != database.id) continue;
      access.default_privileges.erase(key);
    }
    access.default_privileges[{key.creator, key.kind, key.schema, database.id}] = grants;
  }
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
                  {get_database_object(ObjectId()),
                   {.grants = Grants{{kAdministratorRole, kCreatePrivilege | kTemporaryPrivilege | kConnectPrivilege},
                                     {kPublicRole, kTemporaryPrivilege | kConnectPrivilege}}}}},
      .forgotten_revocation_lsn = Lsn()});
  return access;
}

const LoginOptions& get_login_options(const AccessControl& access, RoleId role) {
  static const LoginOptions default_options;
  const auto entry = access.login_options.find(role);
  return entry == access.login_options.end() ? default_options : entry->second;
}

SettingValues list_session_defaults(const AccessControl& access, RoleId role, ObjectId database) {
  SettingValues values;
  for (const RoleId id : {kPublicRole, role}) {
    const LoginOptions& options = get_login_options(access, id);
    std::ranges::copy(options.settings, std::back_inserter(values));
    std::ranges::copy(get_database_settings(options, database), std::back_inserter(values));
  }
  return values;
}

void replace_access_entries(AccessControl& access, const ChangeAccess& change) {
  for (const auto& [id, role] : change.roles) {
    access.last_role = std::max(access.last_role, id);
    if (role) access.roles[id] = *role;
  }
  for (const auto& [id, role] : change.roles) {
    if (role) continue;
    access.roles.erase(id);
    access.login_options.erase(id);
    const auto is_member = [&](const DatabaseRole& member) { return member.memberships.contains(id); };
    for (const RoleId member : access.roles.list_keys_if(is_member)) access.roles[member].memberships.erase(id);
  }
  for (const auto& [name, database] : change.databases) {
    access.databases[name] = database;
    if (database.is_dropped) remove_database_entries(access, database.id);
  }
  if (!change.databases.empty())
    std::erase_if(access.databases, [](const auto& entry) { return entry.second.is_dropped; });
  for (const auto& [id, object] : change.objects) access.objects[id] = object;
  for (const auto& [key, grants] : change.default_privileges) access.default_privileges[key] = grants;
  for (const auto& [id, options] : change.login_options) {
    access.login_options.erase(id);
    if (options != LoginOptions()) access.login_options.emplace(id, options);
  }
}

AccessPointer apply_access_change(const Catalog& catalog, const ChangeAccess& change, size_t maximum_dropped_count) {
  auto access = std::make_shared<AccessControl>(*catalog.access);
  const absl::flat_hash_set<ObjectId> ids = list_object_ids(catalog);
  for (const auto& [id, object] : change.objects) {
    const auto previous = access->objects.find(id);
    // A REVOKE can commit after the object has been dropped and its entry removed.
    if (previous == access->objects.end() ? !ids.contains(id) : is_revocation(previous->second, object))
      access->revocation_lsns[id] = catalog.lsn;
  }
  replace_access_entries(*access, change);
  remove_dropped_entries(*access, ids, maximum_dropped_count);
  for (const RoleId role : change.revoked_roles) {
    access->role_revocation_lsns[role] = catalog.lsn;
    for (const auto objects = access->objects; const ObjectId id : std::views::keys(objects)) {
      if (!ids.contains(id)) remove_role(access->objects[id], role);
    }
  }
  std::erase_if(access->role_revocation_lsns, [&](const auto& entry) { return !access->roles.contains(entry.first); });
  std::erase_if(access->default_privileges, [&](const auto& entry) {
    return entry.second.empty() ||
           !ids.contains(entry.first.schema.value_or(get_database_object(entry.first.database)));
  });
  return access;
}

void upgrade_access_control(Catalog& catalog) {
  auto access = std::make_shared<AccessControl>(*catalog.access);
  add_definer_entries(catalog, *access);
  for (auto& [name, database] : access->databases) {
    if (!database.is_dropped) copy_default_database_rules(catalog, *access, database);
  }
  catalog.access = std::move(access);
}

AccessPointer restore_dropped_access(const AccessPointer& newest, const AccessControl& earlier, Lsn earlier_lsn) {
  if (newest->forgotten_revocation_lsn > earlier_lsn ||
      std::ranges::includes(std::views::keys(newest->objects), std::views::keys(earlier.objects)))
    return newest;
  auto access = std::make_shared<AccessControl>(*newest);
  for (const auto& [id, object] : earlier.objects) {
    if (access->objects.contains(id)) continue;
    ObjectAccess& restored = access->objects[id] = object;
    for (const auto& [role, lsn] : newest->role_revocation_lsns) {
      if (lsn > earlier_lsn) remove_role(restored, role);
    }
  }
  return access;
}

}  // namespace sidedb
