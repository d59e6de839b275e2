#include "sql/ddl/ddl_statements.h"

#include <absl/cleanup/cleanup.h>
#include "sql/access/access_statements.h"
#include "sql/ddl/database_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/routines/routine_execution.h"
#include "sql/session/uncommitted_ddl.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

struct ObjectTags {
  PgQuery__ObjectType type;
  std::string_view alter_tag;
  std::string_view drop_tag;
};

constexpr ObjectTags kObjectTags[] = {
    {PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "ALTER TABLE", "DROP TABLE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT, "ALTER TABLE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_INDEX, "ALTER INDEX", "DROP INDEX"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE, "ALTER SEQUENCE", "DROP SEQUENCE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_VIEW, "ALTER VIEW", "DROP VIEW"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW, "ALTER MATERIALIZED VIEW", "DROP MATERIALIZED VIEW"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA, "ALTER SCHEMA", "DROP SCHEMA"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_TYPE, "ALTER TYPE", "DROP TYPE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION, "ALTER EXTENSION", "DROP EXTENSION"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION, "ALTER FUNCTION", "DROP FUNCTION"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE, "ALTER PROCEDURE", "DROP PROCEDURE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE, "ALTER ROUTINE", "DROP ROUTINE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER, "ALTER TRIGGER", "DROP TRIGGER"},
};

// The task has not started.
struct Command {
  std::string_view tag;
  Task<Status> task;
  bool is_write = true;
};

// verb is ALTER or DROP.
Result<Command> make_object_command(std::string_view verb, PgQuery__ObjectType type, Task<Status> task) {
  for (const ObjectTags& tags : kObjectTags) {
    if (tags.type == type) return Command{verb == "DROP" ? tags.drop_tag : tags.alter_tag, std::move(task)};
  }
  return make_unsupported_error(fmt::format("{} {}", verb, format_object_type(type)));
}

// nullopt unless node is a statement on a type, a function, an extension or a trigger.
Result<std::optional<Command>> make_user_object_command(DdlContext& context, const ParseNode& node) {
  const auto select_command = [](std::string_view verb, PgQuery__ObjectType type,
                                 Task<Status> task) -> Result<std::optional<Command>> {
    if (!is_user_object_type(type) && type != PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER) return std::nullopt;
    SIDEDB_ASSIGN(Command command, make_object_command(verb, type, std::move(task)));
    return command;
  };
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
      return Command{"CREATE TYPE", create_enum(context, *node.create_enum_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
      return Command{"ALTER TYPE", alter_enum(context, *node.alter_enum_stmt)};
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      return Command{"CREATE EXTENSION", create_extension(context, *node.create_extension_stmt)};
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
      return Command{node.create_function_stmt->is_procedure != 0 ? "CREATE PROCEDURE" : "CREATE FUNCTION",
                     create_routine(context, *node.create_function_stmt)};
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return Command{"CREATE TRIGGER", create_trigger(context, *node.create_trig_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_FUNCTION_STMT:
      return select_command("ALTER", node.alter_function_stmt->objtype,
                            alter_routine(context, *node.alter_function_stmt));
    case PG_QUERY__NODE__NODE_RENAME_STMT: {
      const PgQuery__ObjectType type = node.rename_stmt->rename_type;
      return select_command(
          "ALTER", type, (is_user_object_type(type) ? rename_user_object : rename_trigger)(context, *node.rename_stmt));
    }
    case PG_QUERY__NODE__NODE_DROP_STMT: {
      const PgQuery__ObjectType type = node.drop_stmt->remove_type;
      return select_command("DROP", type,
                            (is_user_object_type(type) ? drop_user_objects : drop_trigger)(context, *node.drop_stmt));
    }
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      return select_command("ALTER", node.alter_object_schema_stmt->object_type,
                            move_user_object(context, *node.alter_object_schema_stmt));
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return select_command("ALTER", node.alter_owner_stmt->object_type,
                            change_user_object_owner(context, *node.alter_owner_stmt));
    default:
      return std::nullopt;
  }
}

Result<Command> make_access_command(DdlContext& context, const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return Command{"CREATE ROLE", create_role(context, *node.create_role_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return Command{"ALTER ROLE", alter_role(context, *node.alter_role_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return Command{"ALTER ROLE", alter_role_defaults(context, *node.alter_role_set_stmt)};
    case PG_QUERY__NODE__NODE_CREATEDB_STMT:
      return Command{"CREATE DATABASE", create_database(context, *node.createdb_stmt)};
    case PG_QUERY__NODE__NODE_DROPDB_STMT:
      return Command{"DROP DATABASE", drop_database(context, *node.dropdb_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT:
      return Command{"ALTER DATABASE", alter_database_defaults(context, *node.alter_database_set_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_STMT:
      return Command{"ALTER DATABASE", alter_database(context, *node.alter_database_stmt)};
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return Command{"DROP ROLE", drop_roles(context, *node.drop_role_stmt)};
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return Command{node.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE",
                     change_memberships(context, *node.grant_role_stmt)};
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return Command{node.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE", change_privileges(context, *node.grant_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return Command{"ALTER DEFAULT PRIVILEGES",
                     change_default_privileges(context, *node.alter_default_privileges_stmt)};
    case PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT:
      return Command{"REASSIGN OWNED", reassign_owned(context, *node.reassign_owned_stmt)};
    case PG_QUERY__NODE__NODE_DROP_OWNED_STMT:
      return Command{"DROP OWNED", drop_owned(context, *node.drop_owned_stmt)};
    default:
      return make_unsupported_error(node);
  }
}

Result<Command> make_command(DdlContext& context, const ParseNode& node, std::string_view text) {
  SIDEDB_ASSIGN(std::optional<Command> command, make_user_object_command(context, node));
  if (command) return *std::move(command);
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return Command{"CREATE TABLE", create_table(context, *node.create_stmt)};
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return Command{"CREATE INDEX", create_index(context, *node.index_stmt)};
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return Command{"CREATE SEQUENCE", create_sequence(context, *node.create_seq_stmt)};
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return Command{"CREATE VIEW", create_view(context, *node.view_stmt, text)};
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
      return Command{"REFRESH MATERIALIZED VIEW", refresh_materialized_view(context, *node.refresh_mat_view_stmt)};
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      return Command{"CREATE SCHEMA", create_schema(context, *node.create_schema_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
      return Command{"ALTER SEQUENCE", alter_sequence(context, *node.alter_seq_stmt)};
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return make_object_command("ALTER", node.alter_table_stmt->objtype, alter_table(context, *node.alter_table_stmt));
    case PG_QUERY__NODE__NODE_RENAME_STMT: {
      const PgQuery__RenameStmt& statement = *node.rename_stmt;
      if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_ROLE)
        return Command{"ALTER ROLE", rename_role(context, statement)};
      const bool is_column = statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
      return make_object_command("ALTER", is_column ? statement.relation_type : statement.rename_type,
                                 rename_object(context, statement));
    }
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      return make_object_command("ALTER", node.alter_object_schema_stmt->object_type,
                                 move_relation(context, *node.alter_object_schema_stmt));
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return make_object_command("ALTER", node.alter_owner_stmt->object_type,
                                 change_schema_owner(context, *node.alter_owner_stmt));
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return make_object_command("DROP", node.drop_stmt->remove_type, drop_objects(context, *node.drop_stmt));
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return Command{"TRUNCATE TABLE", truncate_tables(context, *node.truncate_stmt)};
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return Command{"COMMENT", set_comment(context, *node.comment_stmt)};
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      return Command{"SET CONSTRAINTS", set_constraint_timing(context, *node.constraints_set_stmt), false};
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return Command{node.vacuum_stmt->is_vacuumcmd != 0 ? "VACUUM" : "ANALYZE",
                     vacuum_tables(context, *node.vacuum_stmt), false};
    default:
      return make_access_command(context, node);
  }
}

// The schema lock of such a statement admits DDL on the relations whose definitions it reads.
bool creates_temporary_relation(const DdlContext& context, const ParseNode& node) {
  const PgQuery__RangeVar* name = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_STMT) name = node.create_stmt->relation;
  if (node.node_case == PG_QUERY__NODE__NODE_VIEW_STMT) name = node.view_stmt->view;
  return name != nullptr &&
         (*name->relpersistence == 't' || context.choose_lock_mode(name->schemaname, SchemaLockMode::kAddition) ==
                                              SchemaLockMode::kTemporaryDependencies);
}

// At the end of a DDL statement, releases the modes of the schema lock that its changes do not need. Any role can run a
// statement that changes nothing or creates a temporary table, which must not block the others.
class SchemaLockScope {
 public:
  explicit SchemaLockScope(SessionState& session) : session_(session) {}
  SchemaLockScope(const SchemaLockScope&) = delete;
  SchemaLockScope& operator=(const SchemaLockScope&) = delete;

  ~SchemaLockScope() {
    if (is_nested_) return;
    session_.is_running_ddl = false;
    EngineSession& engine = session_.engine;
    engine.unlock_unchanged_schema();
    const std::string& schema_name = session_.connection.get_settings().get_temporary_schema();
    if (initial_mode_ < SchemaLockMode::kTemporaryDependencies &&
        engine.get_schema_lock_mode() == SchemaLockMode::kTemporaryDependencies &&
        !has_permanent_dependencies(*initial_catalog_, schema_name) &&
        !has_permanent_dependencies(*engine.get_catalog(), schema_name))
      engine.unlock_temporary_dependencies();
  }

 private:
  SessionState& session_;
  const bool is_nested_ = std::exchange(session_.is_running_ddl, true);  // the outer statement needs its locks
  const std::optional<SchemaLockMode> initial_mode_ = session_.engine.get_schema_lock_mode();
  const CatalogPointer initial_catalog_ = session_.engine.get_catalog();
};

}  // namespace

Task<Result<ExecutionResult>> execute_ddl_statement(SessionState& session, const ParseTree& tree, bool is_in_block,
                                                    QueryArguments arguments) {
  const ParseNode& statement = tree.get_statement(0);
  if (statement.node_case == PG_QUERY__NODE__NODE_DO_STMT) {
    SIDEDB_CO_TRY(co_await execute_do_block(session, *statement.do_stmt));
    co_return ExecutionResult{"DO"};
  }
  const RunningStatement running(session, nullptr, nullptr);
  DdlContext context(session, is_in_block);
  const absl::Cleanup show_own_changes = [&] { session.transaction.snapshot_catalog = nullptr; };
  const SchemaLockScope lock_scope(session);
  if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {  // with INTO
    PgQuery__SelectStmt select = *statement.select_stmt;
    ParseNode query = statement;
    query.select_stmt = &select;
    const PgQuery__CreateTableAsStmt creation{.query = &query,
                                              .into = std::exchange(select.into_clause, nullptr),
                                              .objtype = PG_QUERY__OBJECT_TYPE__OBJECT_TABLE};
    co_return co_await create_table_as(context, creation, tree.get_statement_text(0), arguments);
  }
  if (statement.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT) {
    co_return co_await create_table_as(context, *statement.create_table_as_stmt, tree.get_statement_text(0), arguments);
  }
  SIDEDB_CO_ASSIGN(Command command, make_command(context, statement, tree.get_statement_text(0)));
  if (command.is_write) SIDEDB_CO_TRY(session.check_writable(command.tag));
  if (creates_temporary_relation(context, statement)) SIDEDB_CO_TRY(co_await lock_named_relations(session, tree));
  const Status status = co_await std::move(command.task);
  if (!status) co_return print_user_type_names(*context.get_catalog(), context.get_search_path(), status.get_error());
  co_return ExecutionResult{command.tag};
}

}  // namespace sidedb
