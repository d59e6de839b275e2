// The privilege checks of a session's statements. Each uses the roles and grants of the engine's newest catalog, and
// fails with kInsufficientPrivilege.
#pragma once

#include "catalog/relation_privileges.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

const SessionAuthorization& get_authorization(const SessionState& session);

// As list_requirements().
Status check_relation_privileges(const SessionState& session, const CatalogRelation& relation, PrivilegeSet privileges);
// Whether the current user has SELECT, without which no error may show stored values of table.
bool may_read_table(const SessionState& session, const Table& table);
// Also needs USAGE on the relation's schema.
Status check_relation_owner(const SessionState& session, const CatalogRelation& relation);
Status check_owner(const SessionState& session, const NamedObject& object);
// The schema exists.
Status check_may_create_in(const SessionState& session, std::string_view schema_name);
// Needs one of privileges. The column default of an identity sequence needs none, so whoever may insert into its table
// or update it counts as having USAGE.
Status check_sequence_privileges(const SessionState& session, SequenceId sequence, PrivilegeSet privileges);

}  // namespace sidedb
