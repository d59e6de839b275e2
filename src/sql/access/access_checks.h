// The privilege checks of a session's statements. Each uses the roles and grants of the engine's newest catalog, and
// fails with kInsufficientPrivilege.
#pragma once

#include "catalog/relation_privileges.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

const SessionAuthorization& get_authorization(const SessionState& session);

// While it exists, an object's owner is the current user, and no statement can select another role.
class DefinerScope {
 public:
  DefinerScope(const SessionState& session, DefinerRole definer);
  DefinerScope(const DefinerScope&) = delete;
  DefinerScope& operator=(const DefinerScope&) = delete;
  ~DefinerScope() { settings_.pop_definer_role(); }

 private:
  SessionSettings& settings_;
};

// The role with which the body of function runs, if it is SECURITY DEFINER.
DefinerRole get_function_definer(const SessionState& session, const UserObject& function);
// For a type that a definition names: USAGE on its schema, if it is a user's type or an array of one.
Status check_type_usage(const SessionState& session, SqlType type);
// The schema exists.
Status check_schema_usage(const SessionState& session, std::string_view schema_name);

// As list_requirements().
Status check_relation_privileges(const SessionState& session, const CatalogRelation& relation, PrivilegeSet privileges);
// Whether the current user has SELECT, without which no error may show stored values of table.
bool may_read_table(const SessionState& session, const Table& table);
// Also needs USAGE on the relation's schema.
Status check_relation_owner(const SessionState& session, const CatalogRelation& relation);
Status check_owner(const SessionState& session, const NamedObject& object);
// The schema exists. It also fails for the temporary schema of another session.
Status check_may_create_in(const SessionState& session, std::string_view schema_name);
// Needs one of privileges. The column default of an identity sequence needs none, so whoever may insert into its table
// or update it counts as having USAGE.
Status check_sequence_privileges(const SessionState& session, SequenceId sequence, PrivilegeSet privileges);

}  // namespace sidedb
