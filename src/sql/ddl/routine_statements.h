// The statements on functions, procedures and triggers, apart from those of user_object_statements.h.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> create_routine(DdlContext& context, const PgQuery__CreateFunctionStmt& statement);
Task<Status> alter_routine(DdlContext& context, const PgQuery__AlterFunctionStmt& statement);

Task<Status> create_trigger(DdlContext& context, const PgQuery__CreateTrigStmt& statement);
Task<Status> drop_trigger(DdlContext& context, const PgQuery__DropStmt& statement);
Task<Status> rename_trigger(DdlContext& context, const PgQuery__RenameStmt& statement);
Task<Status> set_trigger_comment(DdlContext& context, const PgQuery__CommentStmt& statement);
// ALTER TABLE ... ENABLE or DISABLE TRIGGER. The table is locked.
bool is_trigger_command(const PgQuery__AlterTableCmd& command);
Status set_triggers_enabled(const DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command);

// Whether UPDATE OF or the condition names column.
bool does_trigger_read_column(const Trigger& trigger, const Column& column);
// Gives the conditions of table's triggers the column names that it has changed since previous.
void follow_column_renames(const Table& previous, Table& table);

}  // namespace sidedb
