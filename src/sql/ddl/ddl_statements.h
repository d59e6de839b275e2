// The statements that define and change schemas and the objects in them. They are part of the session's open
// transaction.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

class DdlContext;
class VariableResolver;

// Only the query of CREATE TABLE AS or SELECT INTO sees these.
struct QueryArguments {
  VariableResolver* variables = nullptr;  // of the calling routine
  std::span<const TypeId> parameter_types;
  std::span<const Value> parameter_values;
};

// Any other statement is kFeatureNotSupported.
Task<Result<ExecutionResult>> execute_ddl_statement(SessionState& session, const ParseTree& tree, bool is_in_block,
                                                    QueryArguments arguments = {});
// Completes declared_types by binding the query, if statement is a CREATE TABLE AS or SELECT INTO with parameters.
// nullopt for any other statement.
Result<std::optional<std::vector<TypeId>>> infer_ddl_parameter_types(SessionState& session, const ParseNode& statement,
                                                                     std::span<const TypeId> declared_types);

Task<Status> create_table(DdlContext& context, const PgQuery__CreateStmt& statement);
Task<Result<ExecutionResult>> create_table_as(DdlContext& context, const PgQuery__CreateTableAsStmt& statement,
                                              std::string_view statement_text, const QueryArguments& arguments);
Task<Status> create_index(DdlContext& context, const PgQuery__IndexStmt& statement);
Task<Status> create_sequence(DdlContext& context, const PgQuery__CreateSeqStmt& statement);
Task<Status> create_view(DdlContext& context, const PgQuery__ViewStmt& statement, std::string_view statement_text);
Task<Status> create_schema(DdlContext& context, const PgQuery__CreateSchemaStmt& statement);
Task<Status> alter_table(DdlContext& context, const PgQuery__AlterTableStmt& statement);
Task<Status> alter_sequence(DdlContext& context, const PgQuery__AlterSeqStmt& statement);
Task<Status> rename_object(DdlContext& context, const PgQuery__RenameStmt& statement);
Task<Status> move_relation(DdlContext& context, const PgQuery__AlterObjectSchemaStmt& statement);
Task<Status> drop_objects(DdlContext& context, const PgQuery__DropStmt& statement);
Task<Status> truncate_tables(DdlContext& context, const PgQuery__TruncateStmt& statement);
Task<Status> set_comment(DdlContext& context, const PgQuery__CommentStmt& statement);
Task<Status> set_constraint_timing(DdlContext& context, const PgQuery__ConstraintsSetStmt& statement);
// It only checks its names: there are no dead rows or planner statistics to change.
Task<Status> vacuum_tables(DdlContext& context, const PgQuery__VacuumStmt& statement);

}  // namespace sidedb
