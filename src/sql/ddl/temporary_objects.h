// A session's temporary tables, views, sequences, types and functions are ordinary objects in a schema of its own. The
// end of the session drops it, and so does the first record of the next term.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// Returns the name of the session's schema, after creating it if necessary. The schema lock is held.
Result<std::string> prepare_temporary_schema(const DdlContext& context);
// For a new table: UNLOGGED and ON COMMIT.
Status set_persistence(const DdlContext& context, Table& table, const PgQuery__RangeVar& name,
                       PgQuery__OnCommitAction action);
// Fails if change makes a permanent object depend on a temporary one, or moves an object between the two kinds.
Status check_temporary_dependencies(const Catalog& catalog, const CatalogChange& change);
// Fails if change would cascade to a permanent object, which the schema lock for temporary ones does not cover.
Status check_is_temporary_change(const Catalog& catalog, const CatalogChange& change);
// False if no change of a permanent object can affect one in the temporary schema.
bool has_permanent_dependencies(const Catalog& catalog, std::string_view schema_name);

bool has_temporary_objects(const Catalog& catalog, std::string_view schema_name);
// Drops the schema, if it exists, in the open transaction.
Task<Status> drop_temporary_objects(EngineSession& engine, std::string schema_name);
// The same in a transaction of its own. engine has none.
Task<> drop_objects_of_ended_session(std::unique_ptr<EngineSession> engine, std::string schema_name);
// As check_foreign_keys_and_commit(), with SessionState::commit_actions.
Task<Status> run_commit_actions_and_commit(SessionState& session);

// For a schema of catalog on whose objects nothing outside its database, or its session, depends. The schema lock is
// held.
Task<Status> drop_whole_schema(EngineSession& engine, CatalogPointer catalog, Schema schema);

}  // namespace sidedb
