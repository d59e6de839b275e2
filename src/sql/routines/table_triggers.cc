#include "sql/routines/table_triggers.h"

#include "catalog/user_object_lookup.h"
#include "sql/routines/routine_execution.h"
#include "types/record.h"

namespace sidedb {
namespace {

Variable make_text_variable(std::string_view text, TypeId type = TypeId::kText) {
  return {{type}, Value::make_string(std::string(text))};
}

// As in PostgreSQL, a generated column is updated with its inputs, and always if a BEFORE trigger could assign those.
bool is_column_updated(const Table& table, const TableTriggers::ColumnSet& assigned_columns, ColumnId id) {
  const auto is_assigned = [&](ColumnId column) { return assigned_columns.contains(table.get_column_index(column)); };
  const auto may_assign_columns = [](const Trigger& trigger) {
    constexpr uint8_t kFlags = kBefore | kForEachRow | kOnUpdate;
    return (trigger.flags & kFlags) == kFlags;
  };
  const Column& column = table.get_column(id);
  return is_assigned(id) || std::ranges::any_of(column.generation_columns, is_assigned) ||
         (column.is_generated() && std::ranges::any_of(table.triggers, may_assign_columns));
}

}  // namespace

bool has_enabled_triggers(const Table& table) { return std::ranges::any_of(table.triggers, &Trigger::is_enabled); }

std::span<const VariableName> get_condition_names() {
  static const std::array<VariableName, 2> names = {VariableName{"new", "", 0}, {"old", "", 1, 0}};
  return names;
}

Variable make_null_row(const Table& table) {
  Variable row{.type = make_row_type(compute_oid(table.get_object_id(), OidKind::kRowType)),
               .fields = std::vector<Value>(table.columns.size())};
  for (const Column& column : table.columns)
    row.columns.push_back({column.name, column.get_collated_type(), 0, static_cast<uint16_t>(column.id.value)});
  return row;
}

TableTriggers::TableTriggers(std::shared_ptr<const Table> table)
    : table_(std::move(table)), codec_(*table_), null_row_(make_null_row(*table_)) {}

Result<Variable> TableTriggers::make_row_variable(const RowPointer& row) const {
  Variable variable = null_row_;
  if (!row) return variable;
  CellList cells(table_->columns.size());
  SIDEDB_TRY(codec_.decode_row(*row, cells));
  for (size_t i = 0; i < cells.size(); ++i)
    variable.fields[i] = convert_cell_to_value(table_->columns[i].type, cells[i]);
  variable.is_null_record = false;
  return variable;
}

Task<Result<bool>> TableTriggers::should_fire(SessionState& session, size_t trigger_index, uint8_t flags,
                                              const ColumnSet& assigned_columns, const RowPointer& old_row,
                                              const RowPointer& new_row) const {
  constexpr uint8_t kKindFlags = kBefore | kForEachRow;
  const Trigger& trigger = table_->triggers[trigger_index];
  const auto is_updated = [&](ColumnId column) { return is_column_updated(*table_, assigned_columns, column); };
  if (!trigger.is_enabled || (trigger.flags & (flags | kKindFlags)) != flags ||
      ((flags & kOnUpdate) != 0 && !trigger.columns.empty() && std::ranges::none_of(trigger.columns, is_updated)))
    co_return false;
  if (trigger.condition.empty()) co_return true;
  if (!conditions_.contains(trigger_index)) {
    SIDEDB_CO_ASSIGN(NestedStatement parsed,
                     NestedStatement::parse_statement(fmt::format("SELECT ({}) IS TRUE", trigger.condition),
                                                      get_condition_names().size() - 1));
    conditions_.emplace(trigger_index, std::move(parsed));
  }
  CallFrame frame{
      .session = session, .names = get_condition_names(), .is_volatile = false, .is_stored_definition = true};
  SIDEDB_CO_ASSIGN(frame.variables.emplace_back(), make_row_variable(new_row));
  SIDEDB_CO_ASSIGN(frame.variables.emplace_back(), make_row_variable(old_row));
  SIDEDB_CO_ASSIGN(const NestedResult result, co_await conditions_.at(trigger_index).run_statement(frame));
  co_return result.rows[0][0].get_boolean();
}

Task<Result<NestedResult>> TableTriggers::call_function(SessionState& session, const Trigger& trigger,
                                                        TriggerFlag operation, const RowPointer& old_row,
                                                        const RowPointer& new_row) const {
  const UserObjectPointer function = find_user_object(*session.engine.get_catalog(), compute_oid(trigger.function));
  if (!function)
    co_return make_error(ErrorCode::kUndefinedFunction, "the function of trigger \"{}\" does not exist", trigger.name);
  ArrayBuilder arguments;
  for (const std::string& argument : trigger.arguments) arguments.append_cell(Cell::make_bytes(argument));
  std::vector<Variable> variables;
  variables.reserve(2 * std::size(kTriggerVariableNames));
  SIDEDB_CO_ASSIGN(variables.emplace_back(), make_row_variable(new_row));
  SIDEDB_CO_ASSIGN(variables.emplace_back(), make_row_variable(old_row));
  variables.push_back(make_text_variable(trigger.name, TypeId::kName));
  variables.push_back(make_text_variable((trigger.flags & kBefore) != 0 ? "BEFORE" : "AFTER"));
  variables.push_back(make_text_variable((trigger.flags & kForEachRow) != 0 ? "ROW" : "STATEMENT"));
  variables.push_back(make_text_variable(operation == kOnInsert   ? "INSERT"
                                         : operation == kOnUpdate ? "UPDATE"
                                         : operation == kOnDelete ? "DELETE"
                                                                  : "TRUNCATE"));
  variables.push_back({{TypeId::kOid}, Value::make_integer(compute_oid(table_->get_object_id()))});
  for (const std::string* name : {&table_->name, &table_->name, &table_->schema_name})
    variables.push_back(make_text_variable(*name, TypeId::kName));
  variables.push_back({{TypeId::kInteger}, Value::make_integer(std::ssize(trigger.arguments))});
  variables.push_back({{TypeId::kTextArray}});
  if (!trigger.arguments.empty()) {
    SIDEDB_CO_ASSIGN(variables.back().value, arguments.build_array(0));
  }
  co_return co_await call_trigger_function(session, function, std::move(variables));
}

Task<Result<RowPointer>> TableTriggers::fire_before_row(SessionState& session, const ColumnSet& assigned_columns,
                                                        RowPointer old_row, RowPointer new_row) const {
  const TriggerFlag operation = get_row_operation(old_row, new_row);
  for (size_t i = 0; i < table_->triggers.size(); ++i) {
    SIDEDB_CO_ASSIGN(const bool fires, co_await should_fire(session, i, operation | kBefore | kForEachRow,
                                                            assigned_columns, old_row, new_row));
    if (!fires) continue;
    SIDEDB_CO_ASSIGN(const NestedResult result,
                     co_await call_function(session, table_->triggers[i], operation, old_row, new_row));
    const std::vector<Value>& values = result.rows.front();
    if (values.empty() || (table_->columns.empty() && values[0].is_null())) co_return RowPointer();
    if (!new_row) continue;
    std::string row;
    RowWriter writer(row);
    CellArena arena;
    for (size_t j = 0; j < table_->columns.size(); ++j)
      writer.append_cell(table_->columns[j].id, convert_value_to_cell(table_->columns[j].type, values[j], arena));
    new_row = RowPointer(row);
  }
  co_return new_row ? new_row : old_row;
}

Task<Status> TableTriggers::fire_before_statement(SessionState& session, TriggerQueue& queue,
                                                  const ColumnSet& assigned_columns, TriggerFlag operation) const {
  if (!queue.operations.try_emplace({table_->id, operation}).second) co_return Ok{};
  const RowPointer no_row;
  for (size_t i = 0; i < table_->triggers.size(); ++i) {
    SIDEDB_CO_ASSIGN(const bool fires,
                     co_await should_fire(session, i, operation | kBefore, assigned_columns, no_row, no_row));
    if (fires) SIDEDB_CO_TRY(co_await call_function(session, table_->triggers[i], operation, no_row, no_row));
  }
  co_return Ok{};
}

Task<Status> TableTriggers::add_events(ExecutionContext& context, TriggerQueue& queue,
                                       const ColumnSet& assigned_columns, TriggerFlag operation, RowPointer old_row,
                                       RowPointer new_row) const {
  const bool is_row = old_row || new_row;
  const uint8_t flags = operation | (is_row ? kForEachRow : 0);
  if (!is_row) {
    for (const size_t index : std::exchange(queue.operations[{table_->id, operation}], {})) queue.events[index] = {};
  }
  for (size_t i = 0; i < table_->triggers.size(); ++i) {
    SIDEDB_CO_ASSIGN(const bool fires,
                     co_await should_fire(*context.session, i, flags, assigned_columns, old_row, new_row));
    if (!fires) continue;
    if (!is_row) queue.operations[{table_->id, operation}].push_back(queue.events.size());
    // A row's triggers fire in the order of their names, and PostgreSQL gives those of foreign keys this prefix.
    const bool precedes_keys = is_row && table_->triggers[i].name < "RI_ConstraintTrigger";
    queue.events.push_back({shared_from_this(), i, operation, old_row, new_row,
                            precedes_keys ? queue.key_event_count_before_row : queue.key_event_count});
    SIDEDB_CO_TRY(context.count_buffered_bytes(sizeof(TriggerEvent) + (old_row ? old_row.get_memory_bytes() : 0)));
  }
  co_return Ok{};
}

Task<Status> TableTriggers::fire_events(ExecutionContext& context, TriggerQueue& queue,
                                        uint64_t finished_key_event_count) {
  while (queue.fired_event_count < queue.events.size() &&
         queue.events[queue.fired_event_count].preceding_key_event_count <= finished_key_event_count) {
    const TriggerEvent event = std::move(queue.events[queue.fired_event_count++]);
    const auto& [triggers, trigger_index, operation, old_row, new_row, key_event_count] = event;
    if (!triggers) continue;
    if (is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    SIDEDB_CO_TRY(co_await triggers->call_function(*context.session, triggers->table_->triggers[trigger_index],
                                                   operation, old_row, new_row));
  }
  co_return Ok{};
}

}  // namespace sidedb
