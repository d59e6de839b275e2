// The parsed form of a PL/pgSQL body. It belongs to one event loop, because its SQL statements keep their plans.
#pragma once

#include "sql/routines/nested_statement.h"

namespace sidedb {

struct PlStatement;
using PlStatements = std::vector<PlStatement>;
// An expression is stored as a SELECT of it.
using OptionalExpression = std::optional<NestedStatement>;

struct PlDeclaration {
  size_t variable_index = 0;
  std::shared_ptr<const ParseTree> type;  // SELECT NULL::type; null for %TYPE and %ROWTYPE
  std::vector<std::string> copied_name;   // the name before those
  VariableScope scope;                    // of that name
  bool is_row_type = false;
  bool is_array = false;  // of the copied type
  bool is_not_null = false;
  OptionalExpression initial_value;
};

struct PlHandler {
  std::vector<ErrorCode> conditions;
  bool has_others = false;
  PlStatements body;
};

struct PlBlock {
  std::vector<PlDeclaration> declarations;
  PlStatements body;
  std::vector<PlHandler> handlers;
  size_t sqlstate_index = 0;  // with handlers: the variable SQLSTATE, which SQLERRM follows
};

struct PlAssignment {
  VariablePath target;
  std::vector<NestedStatement> subscripts;
  NestedStatement value;
};

// IF and CASE.
struct PlConditional {
  std::optional<PlAssignment> operand;                                // of a simple CASE
  std::vector<std::pair<OptionalExpression, PlStatements>> branches;  // ELSE has no condition
  bool requires_match = false;
};

// A statement that is written in the body, or EXECUTE.
struct PlQuery {
  NestedStatement statement;  // if is_dynamic, the expression that gives its text
  bool is_dynamic = false;
  std::vector<NestedStatement> arguments;  // of USING
};

struct PlExecution {
  PlQuery query;
  std::vector<VariablePath> targets;  // of INTO
  bool is_strict = false;
  bool discards_rows = false;  // PERFORM and EXECUTE
};

struct PlLoop {
  enum class Kind : uint8_t { kWhile, kIntegers, kRows, kElements };

  Kind kind = Kind::kWhile;
  std::vector<NestedStatement> operands;  // the condition, if any; both bounds and any step; or the array
  std::optional<PlQuery> query;
  std::vector<VariablePath> targets;
  bool is_reverse = false;
  PlStatements body;
};

// EXIT and CONTINUE.
struct PlJump {
  bool is_exit = true;
  std::string label;
  OptionalExpression condition;
};

struct PlReturn {
  bool adds_rows = false;  // RETURN NEXT and RETURN QUERY
  OptionalExpression value;
  std::optional<size_t> variable_index;  // in place of value, if that is only a variable
  std::optional<PlQuery> query;
};

// Also ASSERT.
struct PlRaise {
  std::string level = "exception";  // empty to raise the current error again
  std::optional<std::string> format;
  std::vector<NestedStatement> arguments;
  std::string condition;  // a name or a SQLSTATE
  std::vector<std::pair<std::string, NestedStatement>> options;
  OptionalExpression assertion;
};

struct PlDiagnostics {
  bool is_stacked = false;
  std::vector<std::pair<VariablePath, std::string>> items;
};

struct PlStatement {
  std::variant<PlBlock, PlAssignment, PlConditional, PlExecution, PlLoop, PlJump, PlReturn, PlRaise, PlDiagnostics>
      action;
  std::string label;
  size_t line_number = 0;
};

// What the body may refer to, apart from its own variables.
struct PlSignature {
  std::vector<VariableName> names;  // a chain, whose last element is the scope
  size_t variable_count = 0;
  bool returns_set = false;
  bool returns_value = false;  // RETURN or RETURN NEXT takes an expression
};

struct PlProgram {
  std::vector<VariableName> names;
  size_t variable_count = 0;
  size_t found_index = 0;  // of the variable FOUND
  bool prefers_columns = false;
  PlStatement root;
};

Result<PlProgram> parse_plpgsql(const std::string& body, PlSignature signature);

}  // namespace sidedb
