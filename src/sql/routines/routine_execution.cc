#include "sql/routines/routine_execution.h"

#include <absl/cleanup/cleanup.h>

#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/executor/statement_view.h"
#include "sql/functions/function.h"
#include "sql/functions/function_records.h"
#include "sql/routines/plpgsql_interpreter.h"
#include "sql/routines/routine_types.h"
#include "sql/statement_cache.h"
#include "types/record.h"

namespace sidedb {

struct CompiledRoutine {
  UserObjectPointer object;
  std::vector<VariableName> names;  // of an SQL function
  std::vector<NestedStatement> statements;
  std::optional<PlProgram> program;
  mutable uint64_t size_bytes = 0;  // it grows with the plans of the statements
};

// A routine that a session has called during its current request.
struct CalledRoutine {
  std::shared_ptr<const CompiledRoutine> compiled;
  std::string cache_key;
  MemoryCharge memory;  // the part of CompiledRoutine::size_bytes that this session has added
};

namespace {

constexpr size_t kMaximumCallDepth = 200;

bool has_output_parameters(const UserRoutine& routine) {
  return std::ranges::any_of(routine.parameters, &RoutineParameter::is_output);
}

PlSignature describe_signature(const UserObject& object) {
  const UserRoutine& routine = *object.get_routine();
  PlSignature signature{.returns_set = routine.returns_set,
                        .returns_value = routine.result_type.id != TypeId::kVoid && !has_output_parameters(routine)};
  const auto add_name = [&](std::string name) {
    const VariableScope previous = signature.names.empty() ? VariableScope() : signature.names.size() - 1;
    signature.names.push_back({std::move(name), object.name, signature.variable_count, previous});
  };
  size_t parameter_number = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input() || routine.language == RoutineLanguage::kPlPgSql) {
      add_name(fmt::format("${}", ++parameter_number));
      if (!parameter.name.empty()) add_name(parameter.name);
    }
    ++signature.variable_count;
  }
  for (const std::string_view name : kTriggerVariableNames) {
    if (routine.result_type.id != kTriggerType) break;
    add_name(std::string(name));
    ++signature.variable_count;
  }
  return signature;
}

Result<std::shared_ptr<const CompiledRoutine>> parse_routine(const UserObjectPointer& object) {
  const UserRoutine& routine = *object->get_routine();
  PlSignature signature = describe_signature(*object);
  auto compiled = std::make_shared<CompiledRoutine>(object);
  if (routine.language == RoutineLanguage::kPlPgSql) {
    SIDEDB_ASSIGN(compiled->program, parse_plpgsql(routine.body, std::move(signature)));
    return compiled;
  }
  compiled->names = std::move(signature.names);
  SIDEDB_ASSIGN(
      compiled->statements,
      parse_nested_statements(routine.body, compiled->names.empty() ? VariableScope() : compiled->names.size() - 1));
  return compiled;
}

Result<std::shared_ptr<const CompiledRoutine>> compile_routine(SessionState& session, MemoryCharge& memory,
                                                               const UserObjectPointer& object) {
  return run_charged(session.control, memory, [&] { return parse_routine(object); });
}

// Sessions with different settings would replace each other's plans. The cached routine keeps the address of object.
std::string make_cache_key(const UserObject& object, const SessionSettings& settings) {
  std::string key = settings.get_time_zone().name();
  append_fixed(key, std::bit_cast<uintptr_t>(&object));
  append_fixed(key, settings.get_search_path_hash());
  return key;
}

void add_routine_bytes(SessionState& session, const CalledRoutine& called, uint64_t size_bytes) {
  called.compiled->size_bytes += size_bytes;
  if (session.statement_cache == nullptr) return;
  session.statement_cache->get_routines().insert_value(called.cache_key, called.compiled, called.compiled->size_bytes);
}

Result<std::shared_ptr<CalledRoutine>> find_or_compile_routine(SessionState& session, const UserObjectPointer& object) {
  const auto found = session.called_routines.find(object->id);
  if (found != session.called_routines.end() && found->second->compiled->object == object) return found->second;
  auto called = std::make_shared<CalledRoutine>(nullptr, make_cache_key(*object, session.connection.get_settings()));
  if (session.statement_cache != nullptr)
    called->compiled = session.statement_cache->get_routines().find_value(called->cache_key);
  if (!called->compiled) {
    SIDEDB_ASSIGN(called->compiled, compile_routine(session, called->memory, object));
    add_routine_bytes(session, *called, called->memory.get_size_bytes());
  }
  return session.called_routines[object->id] = std::move(called);
}

void add_plans_of_call(CalledRoutine& called, CallFrame& frame) {
  const uint64_t size_bytes = frame.memory.get_size_bytes();
  if (size_bytes == 0) return;
  frame.memory.release_bytes();
  std::ignore = called.memory.add_bytes(frame.session.control.get_memory(), size_bytes);
  add_routine_bytes(frame.session, called, size_bytes);
}

// compares_modifiers is false for a record value, which has lost those of its fields.
Status check_row_structure(std::span<const ResultColumn> columns, std::span<const ResultColumn> expected_columns,
                           bool compares_modifiers) {
  const auto make_mismatch_error = [](std::string detail) {
    return Error{ErrorCode::kDatatypeMismatch, "structure of the returned row does not match function result type",
                 std::move(detail)};
  };
  if (columns.size() != expected_columns.size()) {
    return make_mismatch_error(fmt::format("Number of returned columns ({}) does not match expected column count ({}).",
                                           columns.size(), expected_columns.size()));
  }
  for (size_t i = 0; i < columns.size(); ++i) {
    const SqlType type = columns[i].type;
    const SqlType expected = expected_columns[i].type;
    const bool has_modifier = !compares_modifiers || expected.modifier < 0 || type.modifier == expected.modifier;
    if (type.id == expected.id && has_modifier) continue;
    return make_mismatch_error(fmt::format("Returned type {} does not match expected type {} in column {}.",
                                           format_type_name(type), format_type_name(expected), i + 1));
  }
  return Ok{};
}

// Converts what a routine returns to its result type.
class ResultCollector final : public ReturnSink {
 public:
  ResultCollector(CallFrame& frame, const UserRoutine& routine, SqlType type)
      : frame_(frame), routine_(routine), type_(type) {
    result_.columns = type.id == TypeId::kRecord ? list_row_type_columns(*frame.session.engine.get_catalog(), type)
                                                 : std::vector<ResultColumn>();
    is_composite_ = !result_.columns.empty();
    if (!is_composite_) result_.columns = {{"", type}};
  }

  Status add_value(Value value, SqlType type) override {
    if (!is_composite_) return add_converted_row({{ResultColumn{"", type}}}, {&value, 1});
    if (value.is_null()) return add_result_row({});
    Variable record{{TypeId::kRecord}};
    SIDEDB_TRY(assign_variable(frame_.session, record, std::move(value), type));
    return add_converted_row(record.columns, record.fields);
  }

  Status add_row(std::span<const ResultColumn> columns, std::span<const Value> values) override {
    const bool is_whole_row =
        columns.size() == 1 && columns[0].type.id == TypeId::kRecord && result_.columns[0].type.id != TypeId::kRecord;
    if (is_composite_ && is_whole_row) return add_value(values[0], columns[0].type);
    if (is_composite_ || type_.id != TypeId::kRecord || (columns.size() == 1 && columns[0].type.id == TypeId::kRecord))
      return add_converted_row(columns, values);
    Variable record{type_};
    SIDEDB_TRY(assign_row(frame_.session, record, columns, values));
    SIDEDB_ASSIGN(Value value, record.get_value());
    return add_result_row({std::move(value)});
  }

  Status add_output_parameters() override {
    std::vector<ResultColumn> columns;
    std::vector<Value> values;
    for (size_t i = 0; i < routine_.parameters.size(); ++i) {
      if (!routine_.parameters[i].is_output()) continue;
      columns.push_back({"", frame_.variables[i].type});
      SIDEDB_ASSIGN(values.emplace_back(), frame_.variables[i].get_value());
    }
    if (values.empty()) return add_result_row({Value::make_string("")});
    return values.size() == 1 && !routine_.is_procedure ? add_value(values[0], columns[0].type)
                                                        : add_converted_row(columns, values);
  }

  Status check_query_columns(std::span<const ResultColumn> columns) const override {
    const std::vector<ResultColumn> current_columns = list_changed_columns();
    return check_row_structure(columns, current_columns.empty() ? result_.columns : current_columns, true);
  }

  // For the last statement of an SQL function.
  Status check_columns(std::span<const ResultColumn> columns) const {
    const auto is_assignable = [](const ResultColumn& source, const ResultColumn& target) {
      return is_cast_allowed(source.type.id, target.type.id, CastContext::kAssignment);
    };
    const std::vector<ResultColumn> current_columns = list_changed_columns();
    const bool is_any_row = type_.id == TypeId::kRecord &&
                            (!is_composite_ || (columns.size() == 1 && columns[0].type.id == TypeId::kRecord));
    if (type_.id == TypeId::kVoid || (is_any_row && !columns.empty()) ||
        std::ranges::equal(columns, current_columns.empty() ? result_.columns : current_columns, is_assignable))
      return Ok{};
    return make_error(ErrorCode::kInvalidFunctionDefinition, "return type mismatch in function declared to return {}",
                      format_type_name(type_.id));
  }

  bool has_rows() const { return !result_.rows.empty(); }
  NestedResult take_result() { return std::move(result_); }

 private:
  // The columns that a composite result type has now. Empty if the catalog is that of the call's start.
  std::vector<ResultColumn> list_changed_columns() const {
    const CatalogPointer& catalog = frame_.session.engine.get_catalog();
    return catalog == initial_catalog_ ? std::vector<ResultColumn>() : list_row_type_columns(*catalog, type_);
  }

  Status add_converted_row(std::span<const ResultColumn> columns, std::span<const Value> values) {
    const std::vector<ResultColumn> current_columns = list_changed_columns();
    const std::vector<ResultColumn>& target_columns = current_columns.empty() ? result_.columns : current_columns;
    // PL/pgSQL converts a scalar, but not the fields of a row.
    if (columns.size() != target_columns.size() || (is_composite_ && routine_.language == RoutineLanguage::kPlPgSql))
      SIDEDB_TRY(check_row_structure(columns, target_columns, false));
    std::vector<Value> row(values.size());
    for (size_t i = 0; i < row.size(); ++i) {
      SIDEDB_ASSIGN(row[i], convert_assigned_value(frame_.session, values[i], columns[i].type, target_columns[i].type));
    }
    if (!current_columns.empty()) {
      SIDEDB_ASSIGN(row, map_row_values(current_columns, std::move(row), result_.columns));
    }
    return add_result_row(std::move(row));
  }

  Status add_result_row(std::vector<Value> row) {
    uint64_t byte_count = sizeof(std::vector<Value>);
    for (const Value& value : row) byte_count += value.get_memory_bytes();
    result_.rows.push_back(std::move(row));
    return result_.memory.add_bytes(frame_.session.control.get_memory(), byte_count);
  }

  CallFrame& frame_;
  const UserRoutine& routine_;
  const SqlType type_;
  const CatalogPointer initial_catalog_ = frame_.session.engine.get_catalog();
  bool is_composite_ = false;
  NestedResult result_;
};

// Gives the session the role and the settings of a routine, and keeps the state of the calling statement.
class CallScope {
 public:
  explicit CallScope(SessionState& session)
      : session_(session),
        settings_(session.connection.get_settings()),
        row_buffer_(std::exchange(session.row_buffer, {})) {
    ++session.call_depth;
  }
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  ~CallScope() {
    for (const auto& [name, value, session_value] : std::views::reverse(caller_settings_)) {
      // A SET without LOCAL in the routine outlives it.
      const std::string new_value = settings_.get_session_value(name);
      std::ignore =
          settings_.set_value(name, new_value == session_value ? value : new_value, SettingScope::kTransaction);
    }
    session_.row_buffer = std::move(row_buffer_);
    --session_.call_depth;
  }

  Status enter_routine(const UserObject& object) {
    if (session_.call_depth > kMaximumCallDepth)
      return make_error(ErrorCode::kStatementTooComplex,
                        "stack depth limit exceeded: more than {} nested calls of functions", kMaximumCallDepth);
    if (ExecutionContext* caller = session_.running_statement->get_context()) {
      caller->can_restart = false;
      caller->depends_on_undurable_row = true;
    }
    const UserRoutine& routine = *object.get_routine();
    if (routine.volatility == 'v') {
      latest_writes_.emplace(session_.engine);
    } else {
      view_.emplace(session_.engine);
    }
    if (routine.is_security_definer) definer_.emplace(session_, get_function_definer(session_, object));
    for (const auto& [name, value] : routine.settings) {
      const Result<SessionSettings::Setting> previous = settings_.get_setting(name);
      std::string previous_value(previous ? previous->value : "");
      SIDEDB_TRY(settings_.set_value(name, value, SettingScope::kTransaction));
      caller_settings_.push_back({name, std::move(previous_value), settings_.get_session_value(name)});
    }
    return Ok{};
  }

 private:
  struct CallerSetting {
    std::string name;
    std::string value;
    std::string session_value;
  };

  SessionState& session_;
  SessionSettings& settings_;
  std::string row_buffer_;
  std::optional<LatestWritesScope> latest_writes_;
  std::optional<StatementViewScope> view_;
  std::optional<DefinerScope> definer_;
  std::vector<CallerSetting> caller_settings_;
};

Task<Status> run_sql_body(const CompiledRoutine& compiled, CallFrame& frame, ResultCollector& collector,
                          SqlType result_type) {
  const bool returns_set = compiled.object->get_routine()->returns_set;
  const bool is_void = result_type.id == TypeId::kVoid;
  frame.names = compiled.names;
  frame.prefers_columns = true;
  for (const NestedStatement& statement : compiled.statements) {
    const bool gives_result = &statement == &compiled.statements.back() && !is_void;
    const uint64_t row_limit = !gives_result ? 0 : returns_set ? kAllRows : 1;
    SIDEDB_CO_ASSIGN(const NestedResult result, co_await statement.run_statement(frame, row_limit));
    if (gives_result) SIDEDB_CO_TRY(collector.check_columns(result.columns));
    for (const std::vector<Value>& row : result.rows) SIDEDB_CO_TRY(collector.add_row(result.columns, row));
  }
  if (returns_set || collector.has_rows()) co_return Ok{};
  co_return collector.add_value(Value(), result_type);
}

Task<Result<NestedResult>> run_routine(const CompiledRoutine& compiled, CallFrame& frame, SqlType result_type) {
  SessionState& session = frame.session;
  const UserRoutine& routine = *compiled.object->get_routine();
  std::optional<RunningStatement> outer_statement;
  if (session.running_statement == nullptr) outer_statement.emplace(session, nullptr, nullptr);
  CallScope scope(session);
  SIDEDB_CO_TRY(scope.enter_routine(*compiled.object));
  // A Task runs its callee on the same stack, until it is suspended.
  constexpr size_t kCallsPerStack = 4;
  if (session.call_depth % kCallsPerStack == 0) co_await yield_to_loop();
  if (session.interruption) co_return *session.interruption;
  MemoryCharge argument_memory;  // PL/pgSQL counts its own variables
  for (const Variable& variable : compiled.program ? std::span<const Variable>() : frame.variables)
    SIDEDB_CO_TRY(argument_memory.add_bytes(session.control.get_memory(), variable.value.get_memory_bytes()));
  frame.is_volatile = routine.volatility == 'v';
  ResultCollector collector(frame, routine, result_type);
  if (!compiled.program) {
    SIDEDB_CO_TRY(co_await run_sql_body(compiled, frame, collector, result_type));
    co_return collector.take_result();
  }
  SIDEDB_CO_TRY(co_await run_plpgsql(*compiled.program, frame, collector, compiled.object->name));
  if (!routine.returns_set && !collector.has_rows()) {
    if (result_type.id != TypeId::kVoid && !has_output_parameters(routine))
      co_return Error{ErrorCode::kFunctionExecutedNoReturnStatement, "control reached end of function without RETURN"};
    SIDEDB_CO_TRY(collector.add_output_parameters());
  }
  co_return collector.take_result();
}

Result<CallFrame> make_call_frame(SessionState& session, const RoutineCall& call) {
  const CatalogPointer catalog = session.engine.get_catalog();
  const UserRoutine& routine = *call.object->get_routine();
  CallFrame frame{.session = session, .row_type_catalog = catalog};
  for (const SqlType type : call.argument_types) frame.collation = std::max(frame.collation, type.collation);
  // Within the routine, it does not prevail over a COLLATE clause.
  if (frame.collation == Collation::kExplicitDefault) frame.collation = Collation::kDefault;
  if (frame.collation == Collation::kExplicitC) frame.collation = Collation::kC;
  size_t argument_index = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    const bool has_argument = (parameter.is_input() || routine.is_procedure) && argument_index < call.arguments.size();
    SqlType type = parameter.type;
    if (is_polymorphic_type(type.id)) {
      const SqlType actual_type = has_argument ? call.argument_types[argument_index] : call.result_type;
      // The modifier of a record identifies its row type.
      type = {actual_type.id, actual_type.id == TypeId::kRecord ? actual_type.modifier : -1};
    }
    Variable& variable = frame.variables.emplace_back(make_variable(*catalog, type));
    if (has_argument && parameter.is_input())
      SIDEDB_TRY(
          assign_variable(session, variable, call.arguments[argument_index], call.argument_types[argument_index]));
    if (has_argument) ++argument_index;
  }
  return frame;
}

}  // namespace

Task<Result<NestedResult>> call_routine(SessionState& session, RoutineCall call) {
  if (call.result_type.id == kTriggerType)
    co_return Error{ErrorCode::kFeatureNotSupported, "trigger functions can only be called as triggers"};
  SIDEDB_CO_ASSIGN(const auto called, find_or_compile_routine(session, call.object));
  SIDEDB_CO_ASSIGN(CallFrame frame, make_call_frame(session, call));
  Result<NestedResult> result = co_await run_routine(*called->compiled, frame, call.result_type);
  add_plans_of_call(*called, frame);
  co_return result;
}

Task<Result<NestedResult>> call_trigger_function(SessionState& session, UserObjectPointer function,
                                                 std::vector<Variable> variables) {
  SIDEDB_CO_ASSIGN(const auto called, find_or_compile_routine(session, function));
  const SqlType row_type = variables.front().type;
  CallFrame frame{
      .session = session, .variables = std::move(variables), .row_type_catalog = session.engine.get_catalog()};
  Result<NestedResult> result = co_await run_routine(*called->compiled, frame, row_type);
  add_plans_of_call(*called, frame);
  co_return result;
}

Task<Status> execute_do_block(SessionState& session, const PgQuery__DoStmt& statement) {
  UserRoutine routine{.language = RoutineLanguage::kPlPgSql, .result_type = {TypeId::kVoid}};
  for (const ParseNode* option : SIDEDB_NODE_LIST(statement, args)) {
    const std::string_view value = get_string(*option->def_elem->arg);
    if (std::string_view(option->def_elem->defname) == "as") {
      routine.body = value;
    } else if (value != "plpgsql") {
      co_return make_unsupported_error(fmt::format("DO with language {}", value));
    }
  }
  MemoryCharge memory;
  SIDEDB_CO_ASSIGN(const auto compiled,
                   compile_routine(session, memory,
                                   std::make_shared<const UserObject>(
                                       UserObject{.name = "inline_code_block", .definition = std::move(routine)})));
  session.begin_statement();
  ExecutionContext context{.session = &session};
  const RunningStatement running(session, nullptr, &context);
  CallFrame frame{session};
  SIDEDB_CO_TRY(co_await run_routine(*compiled, frame, {TypeId::kVoid}));
  co_return Ok{};
}

Status validate_routine(SessionState& session, const UserObjectPointer& object) {
  MemoryCharge memory;
  SIDEDB_ASSIGN(const auto compiled, compile_routine(session, memory, object));
  const UserRoutine& routine = *object->get_routine();
  if (compiled->program || std::ranges::any_of(routine.list_input_types(), is_polymorphic_type)) return Ok{};
  CallScope scope(session);
  SIDEDB_TRY(scope.enter_routine(*object));
  SIDEDB_ASSIGN(CallFrame frame, make_call_frame(session, {object}));
  frame.names = compiled->names;
  frame.prefers_columns = true;
  std::vector<ResultColumn> columns;
  for (const NestedStatement& statement : compiled->statements) {
    columns.clear();
    if (!is_plannable_statement(statement.get_node())) continue;
    SIDEDB_ASSIGN(columns, statement.describe_statement(frame));
  }
  return ResultCollector(frame, routine, routine.result_type).check_columns(columns);
}

}  // namespace sidedb
