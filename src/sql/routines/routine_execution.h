// Runs SQL and PL/pgSQL routines in the session's open transaction.
#pragma once

#include "sql/routines/nested_statement.h"

namespace sidedb {

struct RoutineCall {
  UserObjectPointer object;
  std::span<const Value> arguments;     // of the input parameters; of all parameters for a procedure
  std::vector<SqlType> argument_types;  // which are not polymorphic
  SqlType result_type;
};

// Each row has the columns of a composite result, and otherwise one. The row of a NULL composite value is empty. A
// routine that returns no set has one row.
Task<Result<NestedResult>> call_routine(SessionState& session, RoutineCall call);

// The variables of a trigger function, which are named in this order.
constexpr std::string_view kTriggerVariableNames[] = {
    "new",      "old",        "tg_name",       "tg_when",         "tg_level", "tg_op",
    "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema", "tg_nargs", "tg_argv"};
// As call_routine(), for a result of the type of NEW.
Task<Result<NestedResult>> call_trigger_function(SessionState& session, UserObjectPointer function,
                                                 std::vector<Variable> variables);

Task<Status> execute_do_block(SessionState& session, const PgQuery__DoStmt& statement);

// Parses the body, and binds the queries of an SQL function.
Status validate_routine(SessionState& session, const UserObjectPointer& object);

}  // namespace sidedb
