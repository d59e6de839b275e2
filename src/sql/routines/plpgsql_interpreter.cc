#include "sql/routines/plpgsql_interpreter.h"

#include <absl/cleanup/cleanup.h>

#include "sql/functions/overload_resolution.h"
#include "sql/parser/expression_text.h"
#include "sql/routines/error_conditions.h"
#include "sql/routines/routine_types.h"
#include "sql/routines/subtransaction.h"
#include "types/array_assignment.h"

namespace sidedb {
namespace {

constexpr SqlType kPlBooleanType{TypeId::kBoolean};
constexpr SqlType kPlIntegerType{TypeId::kInteger};
constexpr SqlType kPlTextType{TypeId::kText};
constexpr char kContextField = 'W';

// The names of a field of an error in RAISE and in GET STACKED DIAGNOSTICS.
struct ErrorFieldNames {
  char code;
  std::string_view option;
  std::string_view item;
};
constexpr ErrorFieldNames kErrorFieldNames[] = {
    {'c', "column", "column_name"},        {'n', "constraint", "constraint_name"},
    {'d', "datatype", "pg_datatype_name"}, {'t', "table", "table_name"},
    {'s', "schema", "schema_name"},        {kContextField, "", "pg_exception_context"}};

struct TypedValue {
  Value value;
  SqlType type;
  MemoryCharge memory;
};

// How a statement has ended.
struct Outcome {
  enum class Kind : uint8_t { kNext, kExit, kContinue, kReturn };

  Kind kind = Kind::kNext;
  std::string_view label;
};

std::string read_diagnostic_item(const Error& error, std::string_view item) {
  if (item == "returned_sqlstate") return format_sqlstate(error.code);
  if (item == "message_text") return error.message;
  if (item == "pg_exception_detail") return error.detail;
  if (item == "pg_exception_hint") return error.hint;
  const auto field =
      std::ranges::find(error.fields, std::ranges::find(kErrorFieldNames, item, &ErrorFieldNames::item)->code,
                        &std::pair<char, std::string>::first);
  return field == error.fields.end() ? "" : field->second;
}

uint64_t estimate_error_bytes(const Error& error) {
  uint64_t byte_count = error.message.size() + error.detail.size() + error.hint.size();
  for (const auto& [code, value] : error.fields) byte_count += value.size();
  return byte_count;
}

bool is_handled_by(const PlHandler& handler, const Error& error) {
  if (handler.has_others && matches_others(error)) return true;
  return std::ranges::any_of(handler.conditions,
                             [&](ErrorCode condition) { return matches_error_condition(error.code, condition); });
}

class PlInterpreter {
 public:
  PlInterpreter(const PlProgram& program, CallFrame& frame, ReturnSink& sink)
      : program_(program), frame_(frame), session_(frame.session), sink_(sink) {}

  size_t get_line_number() const { return line_number_; }

  Task<Status> run_program() {
    frame_.variables.resize(program_.variable_count);
    frame_.variables[program_.found_index] = {kPlBooleanType, Value::make_boolean(false)};
    SIDEDB_CO_TRY(co_await run_statements({&program_.root, 1}));
    co_return Ok{};
  }

 private:
  Task<Result<Outcome>> run_statements(std::span<const PlStatement> statements) {
    SIDEDB_CO_TRY(co_await check_progress());
    for (const PlStatement& statement : statements) {
      line_number_ = statement.line_number;
      Task<Result<Outcome>> task =
          std::visit([&](const auto& action) { return run_action(action, statement.label); }, statement.action);
      SIDEDB_CO_ASSIGN(const Outcome outcome, co_await std::move(task));
      if (assigned_bytes_ >= DetachableSection::kMinimumBytes) SIDEDB_CO_TRY(charge_variables());
      const bool leaves_statement =
          outcome.kind == Outcome::Kind::kExit && !outcome.label.empty() && outcome.label == statement.label;
      if (outcome.kind != Outcome::Kind::kNext && !leaves_statement) co_return outcome;
    }
    co_return Outcome();
  }

  Status charge_variables() {
    assigned_bytes_ = 0;
    uint64_t byte_count = 0;
    for (const Variable& variable : frame_.variables) {
      byte_count += variable.value.get_memory_bytes();
      for (const Value& field : variable.fields) byte_count += field.get_memory_bytes();
    }
    return memory_.set_bytes(session_.control.get_memory(), byte_count);
  }

  // Lets other sessions and a cancellation run.
  Task<Status> check_progress() {
    SIDEDB_CO_TRY(charge_variables());
    ExecutionContext context{.session = &session_};
    if (++step_count_ % 256 == 0 || is_time_slice_expired())
      SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    co_return Ok{};
  }

  Task<Result<TypedValue>> evaluate_select(const NestedStatement& expression) {
    SIDEDB_CO_ASSIGN(NestedResult result, co_await expression.run_statement(frame_, 2));
    if (result.columns.size() != 1)
      co_return make_error(ErrorCode::kSyntaxError, "query returned {} columns", result.columns.size());
    if (result.rows.size() > 1) co_return Error{ErrorCode::kCardinalityViolation, "query returned more than one row"};
    co_return TypedValue{result.rows.empty() ? Value() : std::move(result.rows[0][0]), result.columns[0].type,
                         std::move(result.memory)};
  }

  Task<Result<Value>> evaluate_as(const NestedStatement& expression, SqlType type) {
    SIDEDB_CO_ASSIGN(TypedValue result, co_await evaluate_select(expression));
    co_return convert_assigned_value(session_, std::move(result.value), result.type, type);
  }

  // An absent condition is true.
  Task<Result<bool>> test_condition(const NestedStatement* condition) {
    if (condition == nullptr) co_return true;
    SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_as(*condition, kPlBooleanType));
    co_return !value.is_null() && value.get_boolean();
  }

  // nullopt for NULL.
  Task<Result<std::optional<std::string>>> evaluate_text(const NestedStatement& expression) {
    SIDEDB_CO_ASSIGN(const TypedValue result, co_await evaluate_select(expression));
    if (result.value.is_null()) co_return std::nullopt;
    co_return std::optional(
        format_value(result.type.id, result.value, session_.connection.get_settings().get_text_options()));
  }

  Status assign_target(const VariablePath& target, Value value, SqlType type) {
    assigned_bytes_ += value.get_memory_bytes();
    frame_.update_row_types();
    Variable& variable = frame_.variables[target.variable_index];
    if (target.field.empty()) return assign_variable(session_, variable, std::move(value), type);
    SIDEDB_ASSIGN(const size_t index, find_field_index(variable, target.field));
    SIDEDB_ASSIGN(variable.fields[index],
                  convert_assigned_value(session_, std::move(value), type, variable.columns[index].type));
    variable.is_null_record = false;
    return Ok{};
  }

  Status assign_targets(std::span<const VariablePath> targets, std::span<const ResultColumn> columns,
                        std::span<const Value> values) {
    frame_.update_row_types();
    if (Variable& first = frame_.variables[targets[0].variable_index];
        targets.size() == 1 && targets[0].field.empty() && first.is_record()) {
      for (const Value& value : values) assigned_bytes_ += value.get_memory_bytes();
      return assign_row(session_, first, columns, values);
    }
    for (size_t i = 0; i < targets.size(); ++i)
      SIDEDB_TRY(i < values.size() ? assign_target(targets[i], values[i], columns[i].type)
                                   : assign_target(targets[i], Value(), kPlTextType));
    return Ok{};
  }

  void set_found(bool is_found) { frame_.variables[program_.found_index].value = Value::make_boolean(is_found); }

  Task<Result<NestedResult>> run_query(const PlQuery& query, uint64_t row_limit,
                                       const RowHandler* handle_row = nullptr) {
    if (!query.is_dynamic) co_return co_await query.statement.run_statement(frame_, row_limit, handle_row);
    SIDEDB_CO_ASSIGN(const std::optional<std::string> text, co_await evaluate_text(query.statement));
    if (!text) co_return Error{ErrorCode::kNullValueNotAllowed, "query string argument of EXECUTE is null"};
    std::vector<VariableName> names;
    CallFrame frame{.session = session_, .is_volatile = frame_.is_volatile, .runs_queries_to_end = true};
    VariableScope scope;
    for (const NestedStatement& argument : query.arguments) {
      SIDEDB_CO_ASSIGN(TypedValue result, co_await evaluate_select(argument));
      SIDEDB_CO_TRY(frame.memory.add_bytes(session_.control.get_memory(), result.value.get_memory_bytes()));
      result.type.collation = Collation::kDefault;  // USING passes no collation
      names.push_back({fmt::format("${}", names.size() + 1), "", names.size(), std::exchange(scope, names.size())});
      frame.variables.push_back(make_variable(*session_.engine.get_catalog(), result.type));
      SIDEDB_CO_TRY(assign_variable(session_, frame.variables.back(), std::move(result.value), result.type));
    }
    frame.names = names;
    SIDEDB_CO_ASSIGN(const std::vector<NestedStatement> statements, run_charged(session_.control, frame.memory, [&] {
                       return parse_nested_statements(*text, scope);
                     }));
    Result<NestedResult> result = NestedResult();
    for (size_t i = 0; i < statements.size() && result; ++i)
      result =
          co_await statements[i].run_statement(frame, row_limit, i + 1 == statements.size() ? handle_row : nullptr);
    co_return result;
  }

  Result<SqlType> resolve_declared_type(const PlDeclaration& declaration) const {
    if (declaration.type)
      return resolve_permitted_type(session_, *ParsedExpression{declaration.type}.get_node().type_cast->type_name);
    const std::vector<std::string_view> parts(declaration.copied_name.begin(), declaration.copied_name.end());
    const auto path = declaration.is_row_type ? std::nullopt : find_variable(frame_.names, declaration.scope, parts);
    const Variable* variable = path ? &frame_.variables[path->variable_index] : nullptr;
    SqlType type;
    if (variable != nullptr && path->field.empty()) {
      type = variable->type;
    } else if (variable != nullptr && variable->is_record()) {
      SIDEDB_ASSIGN(const size_t index, find_field_index(*variable, path->field));
      type = variable->columns[index].type;
    } else {
      SIDEDB_ASSIGN(type, resolve_permitted_type(session_, parts, declaration.is_row_type));
    }
    if (declaration.is_array && !is_array_type(type.id)) {
      SIDEDB_ASSIGN(type.id, resolve_array_type(type.id));
    }
    return type;
  }

  // A scan, whose engine has no offload service, has also interrupted its reader and its connection's context.
  bool can_clear_interrupt() const {
    return session_.interruption && session_.interruption->code == ErrorCode::kQueryCanceled &&
           session_.engine.get_offload_service() != nullptr;
  }

  Task<Result<Outcome>> run_action(const PlBlock& block, std::string_view /*label*/) {
    for (const PlDeclaration& declaration : block.declarations) {
      SIDEDB_CO_ASSIGN(const SqlType type, resolve_declared_type(declaration));
      Variable& variable = frame_.variables[declaration.variable_index] =
          make_variable(*session_.engine.get_catalog(), type);
      variable.is_not_null = declaration.is_not_null;
      if (!declaration.initial_value) continue;
      SIDEDB_CO_ASSIGN(TypedValue result, co_await evaluate_select(*declaration.initial_value));
      SIDEDB_CO_TRY(assign_target({declaration.variable_index}, std::move(result.value), result.type));
      if (assigned_bytes_ >= DetachableSection::kMinimumBytes) SIDEDB_CO_TRY(charge_variables());
    }
    if (block.handlers.empty()) co_return co_await run_statements(block.body);
    std::optional<Subtransaction> subtransaction(std::in_place, session_);
    const Result<Outcome> outcome = co_await run_statements(block.body);
    const bool is_canceled = outcome.has_error(ErrorCode::kQueryCanceled) && can_clear_interrupt();
    if (outcome || (session_.interruption && !is_canceled)) co_return outcome;
    const auto handler = std::ranges::find_if(
        block.handlers, [&](const PlHandler& candidate) { return is_handled_by(candidate, outcome.get_error()); });
    if (handler == block.handlers.end()) co_return outcome;
    if (is_canceled) {
      session_.interruption.reset();
      session_.engine.clear_interrupt();
      session_.control.clear_interrupt();
    }
    subtransaction->roll_back();
    subtransaction.reset();
    const Error& error = outcome.get_error();
    MemoryCharge error_memory;
    SIDEDB_CO_TRY(error_memory.add_bytes(session_.control.get_memory(), estimate_error_bytes(error)));
    frame_.variables[block.sqlstate_index] = {kPlTextType, Value::make_string(format_sqlstate(error.code))};
    frame_.variables[block.sqlstate_index + 1] = {kPlTextType, Value::make_string(error.message)};
    const absl::Cleanup restore_error = [this, outer_error = std::exchange(handled_error_, &error)] {
      handled_error_ = outer_error;
    };
    co_return co_await run_statements(handler->body);
  }

  Task<Result<Outcome>> run_action(const PlAssignment& assignment, std::string_view /*label*/) {
    // The target's type decides that of the subscripts, so its error comes first.
    if (!assignment.subscripts.empty()) SIDEDB_CO_TRY(read_array_target(assignment.target));
    std::vector<Value> subscripts;
    for (const NestedStatement& subscript : assignment.subscripts) {
      SIDEDB_CO_ASSIGN(subscripts.emplace_back(), co_await evaluate_as(subscript, kPlIntegerType));
    }
    SIDEDB_CO_ASSIGN(TypedValue result, co_await evaluate_select(assignment.value));
    if (!subscripts.empty()) {
      SIDEDB_CO_ASSIGN(result, replace_element(assignment.target, subscripts, std::move(result)));
    }
    SIDEDB_CO_TRY(assign_target(assignment.target, std::move(result.value), result.type));
    co_return Outcome();
  }

  Result<TypedValue> read_array_target(const VariablePath& target) const {
    const Variable& variable = frame_.variables[target.variable_index];
    TypedValue array{variable.value, variable.type};
    if (!target.field.empty()) {
      SIDEDB_TRY(variable.field_status);
      SIDEDB_ASSIGN(const size_t index, find_field_index(variable, target.field));
      array = {variable.fields[index], variable.columns[index].type};
    }
    if (is_array_type(array.type.id)) return array;
    if (array.type.id == TypeId::kJsonb) return make_unsupported_error("an assignment to a subscript of type jsonb");
    return make_error(ErrorCode::kDatatypeMismatch, "cannot subscript type {} because it does not support subscripting",
                      format_type_name(array.type));
  }

  // The new value of the array target.
  Result<TypedValue> replace_element(const VariablePath& target, std::span<const Value> subscripts,
                                     TypedValue element) {
    SIDEDB_ASSIGN(TypedValue array, read_array_target(target));
    const SqlType element_type{get_element_type(array.type.id), array.type.modifier};
    SIDEDB_ASSIGN(const Value value,
                  convert_assigned_value(session_, std::move(element.value), element.type, element_type));
    SIDEDB_ASSIGN(array.value, assign_array_element(element_type.id, array.value, subscripts, value));
    return array;
  }

  Task<Result<Outcome>> run_action(const PlConditional& conditional, std::string_view label) {
    if (conditional.operand) {
      frame_.variables[conditional.operand->target.variable_index] = {};
      SIDEDB_CO_TRY(co_await run_action(*conditional.operand, label));
    }
    for (const auto& [condition, body] : conditional.branches) {
      SIDEDB_CO_ASSIGN(const bool is_selected, co_await test_condition(condition ? &*condition : nullptr));
      if (is_selected) co_return co_await run_statements(body);
    }
    if (conditional.requires_match)
      co_return Error{ErrorCode::kCaseNotFound, "case not found", "", "CASE statement is missing ELSE part."};
    co_return Outcome();
  }

  Task<Result<Outcome>> call_procedure(const NestedStatement& call) {
    SIDEDB_CO_ASSIGN(const std::vector<VariablePath> targets, call.list_output_variables(frame_));
    SIDEDB_CO_ASSIGN(const NestedResult result, co_await call.run_statement(frame_));
    for (size_t i = 0; i < std::min(targets.size(), result.columns.size()); ++i)
      SIDEDB_CO_TRY(assign_target(targets[i], result.rows[0][i], result.columns[i].type));
    co_return Outcome();
  }

  Task<Result<Outcome>> run_action(const PlExecution& execution, std::string_view /*label*/) {
    const bool has_targets = !execution.targets.empty();
    if (!has_targets && !execution.query.is_dynamic &&
        execution.query.statement.get_node().node_case == PG_QUERY__NODE__NODE_CALL_STMT)
      co_return co_await call_procedure(execution.query.statement);
    const uint64_t row_limit = !has_targets ? 0 : execution.is_strict ? 2 : 1;
    SIDEDB_CO_ASSIGN(const NestedResult result, co_await run_query(execution.query, row_limit));
    row_count_ = result.row_count;
    if (result.is_query && !execution.query.is_dynamic) set_found(result.row_count > 0);
    if (!has_targets) {
      if (!result.returns_rows || execution.discards_rows) co_return Outcome();
      co_return Error{ErrorCode::kSyntaxError, "query has no destination for result data", "",
                      "If you want to discard the results of a SELECT, use PERFORM instead."};
    }
    if (!result.returns_rows)
      co_return Error{ErrorCode::kSyntaxError, "INTO used with a command that cannot return data"};
    const bool writes_rows = !execution.query.is_dynamic &&
                             execution.query.statement.get_node().node_case != PG_QUERY__NODE__NODE_SELECT_STMT;
    if (result.row_count == 0 && execution.is_strict)
      co_return Error{ErrorCode::kNoDataFound, "query returned no rows"};
    if (result.row_count > 1 && (execution.is_strict || writes_rows))
      co_return Error{ErrorCode::kTooManyRows, "query returned more than one row"};
    SIDEDB_CO_TRY(assign_targets(execution.targets, result.columns,
                                 result.rows.empty() ? std::span<const Value>() : result.rows[0]));
    co_return Outcome();
  }

  // The loop continues if the result is kNext.
  Task<Result<Outcome>> run_iteration(const PlLoop& loop, std::string_view label) {
    SIDEDB_CO_ASSIGN(const Outcome outcome, co_await run_statements(loop.body));
    const bool continues =
        outcome.kind == Outcome::Kind::kContinue && (outcome.label.empty() || outcome.label == label);
    co_return continues ? Outcome() : outcome;
  }

  Outcome finish_loop(const PlLoop& loop, size_t iteration_count, Outcome last_outcome) {
    if (loop.kind != PlLoop::Kind::kWhile) set_found(iteration_count > 0);
    return last_outcome.kind == Outcome::Kind::kExit && last_outcome.label.empty() ? Outcome() : last_outcome;
  }

  // begin_iteration gets the number of earlier iterations, and returns false at the end of the loop.
  Task<Result<Outcome>> repeat_body(const PlLoop& loop, std::string_view label,
                                    absl::FunctionRef<Task<Result<bool>>(size_t)> begin_iteration) {
    Outcome outcome;
    size_t count = 0;
    while (outcome.kind == Outcome::Kind::kNext) {
      SIDEDB_CO_ASSIGN(const bool has_iteration, co_await begin_iteration(count));
      if (!has_iteration) break;
      ++count;
      SIDEDB_CO_ASSIGN(outcome, co_await run_iteration(loop, label));
    }
    co_return finish_loop(loop, count, outcome);
  }

  Task<Result<Outcome>> run_row_loop(const PlLoop& loop, std::string_view label) {
    Outcome outcome;
    size_t count = 0;
    const auto run_body = [&](std::span<const ResultColumn> columns,
                              std::span<const Value> values) -> Task<Result<Flow>> {
      ++count;
      SIDEDB_CO_TRY(assign_targets(loop.targets, columns, values));
      SIDEDB_CO_ASSIGN(outcome, co_await run_iteration(loop, label));
      co_return outcome.kind == Outcome::Kind::kNext ? Flow::kContinue : Flow::kStop;
    };
    const RowHandler handle_row = run_body;
    SIDEDB_CO_ASSIGN(const NestedResult result, co_await run_query(*loop.query, kAllRows, &handle_row));
    if (!result.returns_rows)
      co_return Error{ErrorCode::kInvalidCursorDefinition, "the statement of a FOR loop returns no rows"};
    for (size_t i = 0; i < result.rows.size() && outcome.kind == Outcome::Kind::kNext; ++i)
      SIDEDB_CO_TRY(co_await run_body(result.columns, result.rows[i]));
    if (count == 0) SIDEDB_CO_TRY(assign_targets(loop.targets, result.columns, {}));
    co_return finish_loop(loop, count, outcome);
  }

  Task<Result<Outcome>> run_integer_loop(const PlLoop& loop, std::string_view label) {
    std::array<int64_t, 3> operands = {0, 0, 1};
    for (size_t i = 0; i < loop.operands.size(); ++i) {
      SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_as(loop.operands[i], kPlIntegerType));
      if (value.is_null())
        co_return Error{ErrorCode::kNullValueNotAllowed, "the bounds and the step of a FOR loop cannot be null"};
      operands[i] = value.get_integer();
    }
    if (operands[2] <= 0)
      co_return Error{ErrorCode::kInvalidParameterValue, "BY value of FOR loop must be greater than zero"};
    const auto set_counter = [&](size_t count) -> Task<Result<bool>> {
      const int64_t counter =
          operands[0] + static_cast<int64_t>(count) * (loop.is_reverse ? -operands[2] : operands[2]);
      frame_.variables[loop.targets[0].variable_index] = {kPlIntegerType, Value::make_integer(counter)};
      co_return loop.is_reverse ? counter >= operands[1] : counter <= operands[1];
    };
    co_return co_await repeat_body(loop, label, set_counter);
  }

  Task<Result<Outcome>> run_element_loop(const PlLoop& loop, std::string_view label) {
    SIDEDB_CO_ASSIGN(const TypedValue array, co_await evaluate_select(loop.operands[0]));
    if (array.value.is_null()) co_return Error{ErrorCode::kNullValueNotAllowed, "FOREACH expression must not be null"};
    if (!is_array_type(array.type.id) || loop.targets.size() > 1)
      co_return Error{ErrorCode::kDatatypeMismatch, "FOREACH needs an array and one variable"};
    ArrayReader reader(array.value.get_string());
    const auto set_element = [&](size_t /*count*/) -> Task<Result<bool>> {
      if (reader.is_at_end()) co_return false;
      const TypeId type = get_element_type(array.type.id);
      SIDEDB_CO_TRY(assign_target(loop.targets[0], reader.read_value(type), {type}));
      co_return true;
    };
    co_return co_await repeat_body(loop, label, set_element);
  }

  Task<Result<Outcome>> run_action(const PlLoop& loop, std::string_view label) {
    if (loop.kind == PlLoop::Kind::kIntegers) co_return co_await run_integer_loop(loop, label);
    if (loop.kind == PlLoop::Kind::kElements) co_return co_await run_element_loop(loop, label);
    if (loop.kind == PlLoop::Kind::kRows) co_return co_await run_row_loop(loop, label);
    const auto test_again = [&](size_t /*count*/) {
      return test_condition(loop.operands.empty() ? nullptr : loop.operands.data());
    };
    co_return co_await repeat_body(loop, label, test_again);
  }

  Task<Result<Outcome>> run_action(const PlJump& jump, std::string_view /*label*/) {
    SIDEDB_CO_ASSIGN(const bool is_taken, co_await test_condition(jump.condition ? &*jump.condition : nullptr));
    if (!is_taken) co_return Outcome();
    co_return Outcome{jump.is_exit ? Outcome::Kind::kExit : Outcome::Kind::kContinue, jump.label};
  }

  Task<Result<Outcome>> run_action(const PlReturn& statement, std::string_view /*label*/) {
    if (statement.query) {
      SIDEDB_CO_ASSIGN(const NestedResult result, co_await run_query(*statement.query, kAllRows));
      SIDEDB_CO_TRY(sink_.check_query_columns(result.columns));
      for (const std::vector<Value>& row : result.rows) SIDEDB_CO_TRY(sink_.add_row(result.columns, row));
      row_count_ = result.row_count;
      set_found(row_count_ > 0);
    } else if (statement.variable_index) {
      frame_.update_row_types();
      const Variable& variable = frame_.variables[*statement.variable_index];
      SIDEDB_CO_TRY(variable.field_status);
      const bool is_row = variable.is_record() && !variable.is_null_record;
      SIDEDB_CO_TRY(is_row ? sink_.add_row(variable.columns, variable.fields)
                           : sink_.add_value(variable.value, variable.type));
    } else if (statement.value) {
      SIDEDB_CO_ASSIGN(TypedValue result, co_await evaluate_select(*statement.value));
      SIDEDB_CO_TRY(sink_.add_value(std::move(result.value), result.type));
    } else if (statement.adds_rows) {
      SIDEDB_CO_TRY(sink_.add_output_parameters());
    }
    co_return Outcome{statement.adds_rows ? Outcome::Kind::kNext : Outcome::Kind::kReturn};
  }

  Task<Result<std::string>> format_raised_message(const PlRaise& raise) {
    std::string message;
    MemoryCharge memory;
    auto argument = raise.arguments.begin();
    const std::string& format = *raise.format;
    for (size_t i = 0; i < format.size() && message.size() <= kMaximumValueBytes; ++i) {
      if (format[i] != '%' || format[i + 1] == '%') {
        message += format[i];
        i += format[i] == '%' ? 1 : 0;
        continue;
      }
      SIDEDB_CO_ASSIGN(const auto text, co_await evaluate_text(*argument++));
      message += text.value_or("<NULL>");
      SIDEDB_CO_TRY(memory.set_bytes(session_.control.get_memory(), message.size()));
    }
    co_return message;
  }

  Task<Status> build_raised_error(const PlRaise& raise, Error& error) {
    error.code = raise.level == "exception" ? ErrorCode::kRaiseException
                 : raise.level == "warning" ? ErrorCode::kWarning
                                            : ErrorCode::kSuccessfulCompletion;
    std::string condition = raise.condition;
    std::optional<std::string> message;
    if (raise.format) {
      SIDEDB_CO_ASSIGN(message, co_await format_raised_message(raise));
    }
    MemoryCharge memory;
    for (const auto& [name, expression] : raise.options) {
      SIDEDB_CO_TRY(memory.set_bytes(session_.control.get_memory(),
                                     estimate_error_bytes(error) + (message ? message->size() : 0)));
      SIDEDB_CO_ASSIGN(std::optional<std::string> text, co_await evaluate_text(expression));
      if (!text && raise.assertion) continue;
      if (!text) co_return Error{ErrorCode::kNullValueNotAllowed, "RAISE statement option cannot be null"};
      if (const auto* field = std::ranges::find(kErrorFieldNames, name, &ErrorFieldNames::option);
          field != std::end(kErrorFieldNames)) {
        error.fields.emplace_back(field->code, *std::move(text));
      } else {
        (name == "message"  ? message.emplace()
         : name == "detail" ? error.detail
         : name == "hint"   ? error.hint
                            : condition) = *std::move(text);
      }
    }
    if (!condition.empty()) {
      SIDEDB_CO_ASSIGN(const std::vector<ErrorCode> codes, resolve_error_condition(condition));
      if (codes.front() != ErrorCode::kSuccessfulCompletion) error.code = codes.front();
    }
    error.message = message.value_or(condition.empty() ? format_sqlstate(error.code) : condition);
    co_return Ok{};
  }

  Task<Result<Outcome>> run_action(const PlRaise& raise, std::string_view /*label*/) {
    if (raise.level.empty()) {
      if (handled_error_ != nullptr) co_return *handled_error_;
      co_return Error{ErrorCode::kStackedDiagnosticsWithoutHandler,
                      "RAISE without parameters cannot be used outside an exception handler"};
    }
    if (raise.assertion) {
      SIDEDB_CO_ASSIGN(const bool is_true, co_await test_condition(&*raise.assertion));
      if (is_true) co_return Outcome();
    }
    Error error;
    SIDEDB_CO_TRY(co_await build_raised_error(raise, error));
    if (raise.level == "exception") co_return add_reason(std::move(error), kRaisedByRoutine);
    if (raise.level == "debug" || raise.level == "log") co_return Outcome();
    session_.connection.send_notice(raise.level == "warning" ? Severity::kWarning : Severity::kNotice, error);
    // Nothing is sent before the statement's reply, so the notices count as session memory.
    SIDEDB_CO_TRY(session_.control.get_memory().check_status());
    co_return Outcome();
  }

  Task<Result<Outcome>> run_action(const PlDiagnostics& diagnostics, std::string_view /*label*/) {
    if (diagnostics.is_stacked && handled_error_ == nullptr)
      co_return Error{ErrorCode::kStackedDiagnosticsWithoutHandler,
                      "GET STACKED DIAGNOSTICS cannot be used outside an exception handler"};
    for (const auto& [target, item] : diagnostics.items) {
      SIDEDB_CO_TRY(
          diagnostics.is_stacked
              ? assign_target(target, Value::make_string(read_diagnostic_item(*handled_error_, item)), kPlTextType)
              : assign_target(target, Value::make_integer(static_cast<int64_t>(row_count_)), {TypeId::kBigint}));
    }
    co_return Outcome();
  }

  const PlProgram& program_;
  CallFrame& frame_;
  SessionState& session_;
  ReturnSink& sink_;
  MemoryCharge memory_;
  uint64_t assigned_bytes_ = 0;  // since charge_variables()
  const Error* handled_error_ = nullptr;
  uint64_t row_count_ = 0;  // of the latest SQL statement
  uint64_t step_count_ = 0;
  size_t line_number_ = 0;
};

}  // namespace

Task<Status> run_plpgsql(const PlProgram& program, CallFrame& frame, ReturnSink& sink, std::string_view name) {
  frame.names = program.names;
  frame.prefers_columns = program.prefers_columns;
  PlInterpreter interpreter(program, frame, sink);
  const Status status = co_await interpreter.run_program();
  if (status) co_return status;
  Error error = status.get_error();
  auto context = std::ranges::find(error.fields, kContextField, &std::pair<char, std::string>::first);
  if (context == error.fields.end()) context = error.fields.insert(context, {kContextField, ""});
  context->second += fmt::format("{}PL/pgSQL function {} line {}", context->second.empty() ? "" : "\n", name,
                                 interpreter.get_line_number());
  co_return error;
}

}  // namespace sidedb
