#include "sql/offload/large_write.h"

#include "sql/binder/bind_context.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/constraints/violation_errors.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/sequence_functions.h"
#include "sql/offload/query_offloader.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/quoting.h"
#include "types/datetime.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// The input of a load, as the select list of parse_source_query().
struct LoadColumns {
  // The cast has no modifier, because an explicit one would truncate a string. The loader applies the column's.
  // An enum is passed as text, because naming its type would need USAGE on the type's schema.
  void add_column(const Column& column, std::string_view value) {
    const TypeId type = is_enum_type(get_scalar_type(column.type.id)) ? TypeId::kText : column.type.id;
    const bool is_char = type == TypeId::kChar || get_element_type(type) == TypeId::kChar;
    const std::string char_type_name = is_array_type(type) ? "bpchar[]" : "bpchar";
    select_list.push_back(fmt::format("CAST({} AS {})", value, is_char ? char_type_name : format_type_name(type)));
    names.push_back(column.name);
    types.push_back(type);
  }

  // Returns false if the load has the column already. A generated column stands for its inputs.
  bool add_unchanged_column(const TableReference& target, ColumnId id) {
    const Column& column = target.table->get_column(id);
    if (column.is_generated())
      return std::ranges::count_if(column.generation_columns,
                                   [&](ColumnId input) { return add_unchanged_column(target, input); }) > 0;
    if (has_column(column)) return false;
    select_list.push_back(quote_identifier(target.name) + "." + quote_identifier(column.name));
    names.push_back(column.name);
    types.push_back(column.type.id);
    return true;
  }

  bool has_column(const Column& column) const { return std::ranges::count(names, column.name) > 0; }

  // Whether SET names the column, or an input of it.
  bool is_assigned(const Table& table, ColumnId id) const {
    const Column& column = table.get_column(id);
    return std::ranges::count(std::span(names).first(assigned_count), column.name) > 0 ||
           std::ranges::any_of(column.generation_columns, [&](ColumnId input) { return is_assigned(table, input); });
  }

  LoadMode mode = LoadMode::kUpsert;
  size_t assigned_count = 0;  // the first so many columns are those of SET
  std::vector<std::string> select_list;
  std::vector<std::string> names;
  std::vector<TypeId> types;
};

// As a column of a subquery, an untyped literal would be text, whose cast takes the time zone of the execution.
Result<std::string> format_inserted_value(const Expression& value, size_t source_index, ExecutionContext& context) {
  if (value.reads_slots || value.is_asynchronous || value.volatility != Volatility::kImmutable)
    return fmt::format("c{}", source_index);
  SIDEDB_ASSIGN(const Value constant, evaluate_synchronously(value, context));
  return constant.is_null() ? "NULL" : quote_literal(format_value(value.type.id, constant));
}

// The indexes of the columns for which statement has a value other than DEFAULT, in its order.
std::vector<size_t> list_supplied_columns(const PgQuery__InsertStmt& statement, const TableReference& target) {
  const Table& table = *target.table;
  const PgQuery__SelectStmt* source = statement.select_stmt != nullptr ? statement.select_stmt->select_stmt : nullptr;
  const ParseNodeList values = source != nullptr && source->n_values_lists == 1
                                   ? SIDEDB_NODE_LIST(*source->values_lists[0]->list, items)
                                   : ParseNodeList();
  std::vector<size_t> indexes;
  for (size_t i = 0; i < target.assigned_columns.size(); ++i) {
    if (i < values.size() && values[i]->node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) continue;
    indexes.push_back(
        statement.n_cols == 0 ? i : table.get_column_index(table.find_column(statement.cols[i]->res_target->name)->id));
  }
  return indexes;
}

Result<LoadColumns> list_inserted_columns(const PgQuery__InsertStmt& statement, const ExpressionList& values,
                                          const TableReference& target, ExecutionContext& context) {
  if (values.empty()) return make_offload_refusal("it has several rows of VALUES");
  if (statement.on_conflict_clause != nullptr || statement.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE)
    return make_offload_refusal("a large INSERT can have neither ON CONFLICT nor OVERRIDING USER VALUE");
  LoadColumns columns;
  const Table& table = *target.table;
  for (const size_t index : list_supplied_columns(statement, target)) {
    SIDEDB_ASSIGN(const std::string value, format_inserted_value(*values[index], columns.names.size(), context));
    columns.add_column(table.columns[index], value);
  }
  // A load would report this as a defect of its input's header.
  for (const Column& column : table.columns) {
    if (!column.is_not_null || column.is_generated() || column.default_value.kind != DefaultKind::kNone ||
        columns.has_column(column))
      continue;
    Error error = make_not_null_error(table, column, {});
    error.detail.clear();
    return error;
  }
  return columns;
}

Result<LoadColumns> list_updated_columns(const PgQuery__UpdateStmt& statement, const TableReference& target) {
  const Table& table = *target.table;
  LoadColumns columns{.mode = LoadMode::kUpdate, .assigned_count = statement.n_target_list};
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, target_list)) {
    const PgQuery__ResTarget& assignment = *node->res_target;
    if (assignment.n_indirection > 0 || assignment.val->node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF ||
        assignment.val->node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT)
      return make_offload_refusal("a large UPDATE must have the form SET column = expression");
    columns.add_column(*table.find_column(assignment.name), "NULL");
  }
  for (const KeyColumn& part : table.primary_key) {
    if (!columns.add_unchanged_column(target, part.column))
      return make_offload_refusal("a large UPDATE cannot change the primary key");
  }
  // Loaders build an index entry from all of its columns, and a further column may be part of a further index.
  const auto is_input = [&](ColumnId id) {
    return columns.has_column(table.get_column(id)) &&
           std::ranges::count(table.primary_key, id, &KeyColumn::column) == 0;
  };
  const auto is_written = [&](ColumnId id) {
    return is_input(id) || std::ranges::any_of(table.get_column(id).generation_columns, is_input);
  };
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const Column& column : table.columns)
      has_grown |= is_written(column.id) && columns.add_unchanged_column(target, column.id);
    for (const Index& index : table.indexes) {
      const std::vector<ColumnId> read_columns = index.list_read_columns();
      if (std::ranges::none_of(read_columns, is_written)) continue;
      for (const ColumnId id : read_columns) has_grown |= columns.add_unchanged_column(target, id);
    }
  }
  return columns;
}

Result<LoadColumns> list_load_columns(const ParseNode& statement, const Plan& plan, const TableReference& target,
                                      ExecutionContext& context) {
  if (statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT)
    return list_inserted_columns(*statement.insert_stmt, plan.target_write.column_values, target, context);
  if (target.table->primary_key.empty()) return make_offload_refusal("a large UPDATE or DELETE needs a primary key");
  for (const KeyColumn& part : target.table->primary_key) {
    if (target.table->get_column(part.column).is_generated())
      return make_offload_refusal("a large UPDATE or DELETE needs a primary key without generated columns");
  }
  if (statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT)
    return list_updated_columns(*statement.update_stmt, target);
  LoadColumns columns{.mode = LoadMode::kDelete};
  for (const KeyColumn& part : target.table->primary_key) columns.add_unchanged_column(target, part.column);
  return columns;
}

// The node state of the plan of an INSERT ... SELECT.
struct InsertStart {
  bool could_prepare_load = false;
};

// A load changes no referencing row, and checks foreign keys only against its result. That cannot enforce ON UPDATE
// RESTRICT, because another row may take over a referenced value.
Status check_has_no_referential_action(const Catalog& catalog, const Table& table, const LoadColumns& columns) {
  if (columns.mode == LoadMode::kUpsert) return Ok{};
  for (const ObjectId child : table.referencing_tables) {
    for (const ForeignKey& key : catalog.find_table(child)->foreign_keys) {
      const ReferentialAction action = columns.mode == LoadMode::kDelete ? key.on_delete : key.on_update;
      if (key.referenced_table != table.get_object_id() || action == ReferentialAction::kNoAction ||
          !table.enforces_foreign_key(key))
        continue;
      const auto is_assigned = [&](ColumnId id) { return columns.is_assigned(table, id); };
      if (columns.mode == LoadMode::kDelete ? action != ReferentialAction::kRestrict
                                            : std::ranges::any_of(key.referenced_columns, is_assigned))
        return make_offload_refusal(fmt::format("a large write cannot run the action of foreign key \"{}\"", key.name));
    }
  }
  return Ok{};
}

// The sequences from which the load of statement draws values.
std::vector<SequenceId> list_used_sequences(const ParseNode& statement, const Plan& plan) {
  std::vector<SequenceId> sequences;
  sequences.reserve(plan.sequences.size());
  for (const auto& [sequence, name] : plan.sequences) sequences.push_back(sequence);
  if (statement.node_case != PG_QUERY__NODE__NODE_INSERT_STMT) return sequences;
  const TableReference& target = *std::ranges::find_if(plan.table_references, &TableReference::are_rows_locked);
  const std::vector<size_t> supplied = list_supplied_columns(*statement.insert_stmt, target);
  for (size_t i = 0; i < target.table->columns.size(); ++i) {
    const ColumnDefault& value = target.table->columns[i].default_value;
    if (value.kind == DefaultKind::kSequence && std::ranges::count(supplied, i) == 0)
      sequences.push_back(value.sequence);
  }
  return sequences;
}

Task<Result<uint64_t>> prepare_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context) {
  QueryOffloader offloader(plan, context);
  SIDEDB_CO_TRY(offloader.check_is_possible(plan.command_tag));
  if (plan.returns_rows) co_return make_offload_refusal("a large write cannot have RETURNING");
  SIDEDB_CO_TRY(offloader.get_service().check_may_prepare_load());
  const TableReference& target = *std::ranges::find_if(plan.table_references, &TableReference::are_rows_locked);
  // The load would wait for the index, and the index for this transaction.
  if (!target.table->pending_indexes.empty()) co_return make_offload_refusal("an index of its table is being built");
  SIDEDB_CO_ASSIGN(LoadColumns columns, list_load_columns(statement, plan, target, context));
  SIDEDB_CO_TRY(check_has_no_referential_action(*context.get_engine().get_catalog(), *target.table, columns));
  SIDEDB_CO_TRY(offloader.check_can_load(columns.names.size()));
  for (const SequenceId sequence : list_used_sequences(statement, plan))
    SIDEDB_CO_TRY(check_may_change_sequence(*context.session, sequence, "nextval()"));
  PrepareQueryLoad request{.table = *target.table, .column_names = std::move(columns.names), .mode = columns.mode};
  OffloadService& service = offloader.get_service();
  const IsolationLevel level = context.session->transaction.isolation_level;
  if (columns.mode != LoadMode::kUpsert &&
      (level == IsolationLevel::kReadCommitted || level == IsolationLevel::kReadUncommitted))
    SIDEDB_CO_TRY(service.begin_row_rechecks(plan, target, context));
  Result<OffloadedQuery> query =
      co_await offloader.describe_query(std::move(columns.select_list), std::move(columns.types));
  if (!query) service.discard_prepared_load();
  SIDEDB_CO_ASSIGN(request.query, std::move(query));
  co_return co_await service.prepare_load(std::move(request));
}

PublishTimeouts compute_publish_timeouts(const SessionState& session, Duration elapsed_statement_time) {
  const SessionSettings& settings = session.connection.get_settings();
  PublishTimeouts timeouts;
  if (const Duration timeout = settings.get_lock_timeout(); timeout > 0s) timeouts.lock_timeout = timeout;
  if (const Duration timeout = settings.get_statement_timeout(); timeout > 0s)
    timeouts.remaining_statement_time = timeout - elapsed_statement_time;
  if (const Duration timeout = settings.get_transaction_timeout(); timeout > 0s) {
    const int64_t now = convert_wall_time_to_timestamp(get_environment().get_wall_time());
    timeouts.transaction_deadline = get_monotonic_time() + timeout - (now - session.transaction.start_timestamp) * 1us;
  }
  return timeouts;
}

// After a load, which has drawn values that the session does not know. currval() must not return an older one.
void forget_sequence_values(SessionState& session, const ParseNode& statement, const Plan& plan) {
  for (const SequenceId sequence : list_used_sequences(statement, plan)) {
    session.current_sequence_values.erase(sequence);
    session.last_used_sequence = sequence;
  }
}

bool is_loadable(const ParseNode& statement) {
  return statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT;
}

// The transaction had no writes before the statement.
void discard_inserted_rows(SessionState& session) {
  session.engine.get_offload_service()->discard_writes();
  if (const auto& queue = session.transaction.foreign_key_queue)
    queue->roll_back_to_mark({.timing = queue->get_mark().timing});
}

}  // namespace

Task<Result<ExecutionResult>> run_as_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context) {
  if (!is_loadable(statement)) co_return make_offload_refusal("it is no INSERT, UPDATE or DELETE");
  const TimePoint start_time = get_monotonic_time();
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await prepare_load(statement, plan, context));
  OffloadService& service = *context.get_engine().get_offload_service();
  service.set_publish_timeouts(compute_publish_timeouts(*context.session, get_monotonic_time() - start_time));
  forget_sequence_values(*context.session, statement, plan);
  co_return ExecutionResult{plan.command_tag, row_count, /*is_suspended=*/false, service.get_excluded_row_count()};
}

void record_insert_start(const Plan& plan, ExecutionContext& context) {
  const OffloadService* service = context.get_engine().get_offload_service();
  context.get_node_state<InsertStart>(&plan).could_prepare_load =
      service != nullptr && service->check_may_prepare_load();
}

Task<Result<ExecutionResult>> retry_as_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context,
                                            Error error) {
  // Generated rows count little against the budget, so their INSERT meets a limit only after it has written some.
  const bool can_undo_insert = statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT &&
                               context.get_node_state<InsertStart>(&plan).could_prepare_load;
  const bool is_too_large =
      is_too_large_for_primary(error) || (can_undo_insert && error.code == ErrorCode::kOutOfMemory);
  if (!is_too_large || !is_loadable(statement)) co_return error;
  if (can_undo_insert && QueryOffloader(plan, context).check_is_possible(plan.command_tag))
    discard_inserted_rows(*context.session);
  Result<ExecutionResult> result = co_await run_as_load(statement, plan, context);
  if (!result) co_return combine_offload_errors(std::move(error), result.get_error());
  co_return result;
}

}  // namespace sidedb
