#include "sql/access/access_checks.h"

#include "catalog/user_object_lookup.h"
#include "sql/ddl/sequence_definition.h"
#include "types/record.h"

namespace sidedb {

const SessionAuthorization& get_authorization(const SessionState& session) {
  SessionSettings& settings = session.connection.get_settings();
  settings.update_access(session.engine.get_catalog()->access);
  return settings.get_authorization();
}

DefinerScope::DefinerScope(const SessionState& session, DefinerRole definer)
    : settings_(session.connection.get_settings()) {
  settings_.push_definer_role(definer);
}

DefinerRole get_function_definer(const SessionState& session, const UserObject& function) {
  const SessionAuthorization& authorization = get_authorization(session);
  const AccessPointer& earlier_access = authorization.get_earlier_access();
  const auto get_owner = [&](const AccessControl& access) {
    return get_object_access(access, function.id, ObjectKind::kFunction).owner;
  };
  DefinerRole definer{function.get_routine()->owner};
  // Only a scan of a position before kClusterVersion2 finds no stored owner.
  if (!definer.role) definer.role = get_owner(earlier_access ? *earlier_access : authorization.get_access());
  if (earlier_access) definer.later_owner = get_owner(authorization.get_access());
  return definer;
}

Status check_type_usage(const SessionState& session, SqlType type) {
  const CatalogPointer catalog = session.engine.get_catalog();
  if (is_row_type(type)) {
    const CatalogRelation relation =
        find_relation(*catalog, ObjectId((-type.modifier - kFirstUserOid) / kOidsPerObject));
    return relation ? check_relation_privileges(session, relation, 0) : Ok{};
  }
  const UserObjectPointer object = find_user_type(*catalog, type.id);
  return object ? check_schema_usage(session, object->schema_name) : Ok{};
}

Status check_schema_usage(const SessionState& session, std::string_view schema_name) {
  const PrivilegeRequirement usage{describe_object(*session.engine.get_catalog()->find_schema(schema_name)),
                                   kUsagePrivilege};
  return get_authorization(session).check_requirements({&usage, 1});
}

Status check_relation_privileges(const SessionState& session, const CatalogRelation& relation,
                                 PrivilegeSet privileges) {
  const CatalogPointer catalog = session.engine.get_catalog();
  return get_authorization(session).check_requirements(list_requirements(*catalog, relation, privileges));
}

bool may_read_table(const SessionState& session, const Table& table) {
  return get_authorization(session).has_any_privilege(ObjectKind::kTable, table.get_object_id(), kSelectPrivilege);
}

Status check_relation_owner(const SessionState& session, const CatalogRelation& relation) {
  SIDEDB_TRY(check_relation_privileges(session, relation, 0));
  return check_owner(session, describe_object(relation));
}

Status check_owner(const SessionState& session, const NamedObject& object) {
  const SessionAuthorization& authorization = get_authorization(session);
  return check_ownership(authorization.get_access(), authorization.get_current_roles(), object);
}

Status check_may_create_in(const SessionState& session, std::string_view schema_name) {
  if (is_temporary_schema(schema_name) && schema_name != session.connection.get_settings().get_temporary_schema())
    return Error{ErrorCode::kFeatureNotSupported, "cannot move objects into or out of temporary schemas"};
  const PrivilegeRequirement requirement{describe_object(*session.engine.get_catalog()->find_schema(schema_name)),
                                         kCreatePrivilege};
  return get_authorization(session).check_requirements({&requirement, 1});
}

Status check_sequence_privileges(const SessionState& session, SequenceId sequence, PrivilegeSet privileges) {
  const SessionAuthorization& authorization = get_authorization(session);
  const Catalog& catalog = *session.engine.get_catalog();
  const auto entry = catalog.sequences.find(sequence);
  if (entry != catalog.sequences.end() && is_temporary_schema(entry->second.schema_name)) {
    SIDEDB_TRY(check_relation_session({.kind = RelationKind::kSequence, .sequence = &entry->second},
                                      session.connection.get_settings().get_search_path()));
  }
  if (authorization.has_any_privilege(ObjectKind::kSequence, ObjectId(sequence.value), privileges)) return Ok{};
  if (entry == catalog.sequences.end()) {
    return make_error(ErrorCode::kUndefinedTable, "sequence with id {} does not exist", sequence);
  }
  const Sequence& definition = entry->second;
  if ((privileges & kUsagePrivilege) != 0 && is_identity_sequence(catalog, definition) &&
      authorization.has_any_privilege(ObjectKind::kTable, catalog.tables.at(definition.owner_table)->get_object_id(),
                                      kInsertPrivilege | kUpdatePrivilege)) {
    return Ok{};
  }
  return make_permission_error({ObjectKind::kSequence, definition.get_object_id(), definition.name});
}

}  // namespace sidedb
