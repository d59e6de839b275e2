#include "sql/session/plan_execution.h"

#include "pgwire/result_limits.h"
#include "sql/binder/statement_binder.h"
#include "sql/expression/constant_folding.h"

namespace sidedb {
namespace {

using PlanPointer = std::shared_ptr<const Plan>;

Result<PlanPointer> plan_again(SessionState& session, const SqlStatement& statement, MapId newest_usable_index) {
  BindOptions options{statement.time_zone, statement.plan->parameter_types, newest_usable_index};
  options.search_path = &session.connection.get_settings().get_search_path();
  SIDEDB_ASSIGN(PlanPointer plan, plan_statement(statement.get_node(), *session.engine.get_catalog(), options));
  if (plan->columns != statement.columns) return make_changed_result_error();
  return plan;
}

// Returns a plan that stays valid until the transaction ends or changes the schema itself.
Task<Result<PlanPointer>> lock_tables(SessionState& session, SqlStatement& statement) {
  const LockTimeoutScope timeout(session);
  const uint64_t search_path_hash = session.connection.get_settings().get_search_path_hash();
  while (true) {
    if (statement.search_path_hash != search_path_hash ||
        !statement.plan->is_valid_for(*session.engine.get_catalog())) {
      SIDEDB_CO_ASSIGN(statement.plan, plan_again(session, statement, MapId::get_maximum()));
      statement.search_path_hash = search_path_hash;
    }
    PlanPointer plan = statement.plan;
    for (const TableReference& reference : plan->table_references) {
      SIDEDB_CO_TRY(co_await session.engine.lock_table(reference.table->id, reference.lock_mode));
    }
    if (plan->is_valid_for(*session.engine.get_catalog())) co_return plan;
  }
}

// An index that was created after a transaction's snapshot has no entries in that snapshot.
MapId get_newest_usable_index(const TransactionProperties& transaction) {
  return has_transaction_snapshot(transaction.isolation_level) ? MapId(*transaction.snapshot_object_id)
                                                               : MapId::get_maximum();
}

void prefetch_plan_rows(const Plan& plan, std::span<const Value> parameters, EngineSession& engine) {
  RowKeyList keys;
  plan.append_prefetch_keys(parameters, keys);
  engine.prefetch_rows(keys);
}

std::span<const Value> get_output_values(const Plan& plan, const ExecutionContext& context) {
  return std::span(context.frame.slots).subspan(plan.first_output_slot, plan.columns.size());
}

Task<Result<ExecutionResult>> buffer_and_write_rows(const Plan& plan, ExecutionContext& context, Portal& portal,
                                                    ResultWriter& writer) {
  auto result = std::make_unique<BufferedResult>();
  result->command_tag = plan.command_tag;
  result->has_row_count = !plan.description;
  const auto buffer_row = [&]() -> Task<Result<Flow>> {
    const std::span<const Value> values = get_output_values(plan, context);
    for (const Value& value : values) SIDEDB_CO_TRY(context.count_buffered_bytes(value.get_memory_bytes()));
    result->rows.emplace_back(values.begin(), values.end());
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan.root->produce_rows(context, kAllRows, buffer_row));
  BufferedResult& rows = *result;
  portal.state = std::move(result);
  co_return co_await write_buffered_rows(rows, writer);
}

}  // namespace

Task<Result<ExecutionResult>> execute_plan(SessionState& session, Portal& portal, ResultWriter& writer) {
  auto& statement = static_cast<SqlStatement&>(*portal.statement);
  const int64_t start_timestamp = get_current_timestamp();
  SIDEDB_CO_ASSIGN(PlanPointer plan, co_await lock_tables(session, statement));
  const std::span<const Value> parameters = portal.parameters.empty() ? statement.literal_values : portal.parameters;
  ExecutionContext context{.session = &session, .parameters = parameters, .statement_timestamp = start_timestamp};
  for (const ExpressionPointer& expression : plan->constant_checks) {
    SIDEDB_CO_TRY(check_constant_subexpressions(*expression, context));
  }
  if (!plan->writing_command.empty()) SIDEDB_CO_TRY(session.check_writable(plan->writing_command));
  session.begin_statement();
  if (const MapId newest_index = get_newest_usable_index(session.transaction);
      plan->newest_scanned_index > newest_index) {
    SIDEDB_CO_ASSIGN(plan, plan_again(session, statement, newest_index));
  }
  if (plan->key_prefetches.size() > 1) prefetch_plan_rows(*plan, parameters, session.engine);

  context.frame.slots.resize(plan->slot_count);
  context.frame.rows.resize(plan->table_references.size());
  if (plan->returns_rows && writer.get_remaining_row_count() != kAllRows) {
    co_return co_await buffer_and_write_rows(*plan, context, portal, writer);
  }
  uint64_t row_count = 0;
  const auto write_row = [&]() -> Task<Result<Flow>> {
    ++row_count;
    if (!plan->returns_rows) co_return Flow::kContinue;
    const std::span<const Value> values = get_output_values(*plan, context);
    SIDEDB_CO_TRY(check_result_row_size(values));
    writer.write_row(values);
    if (writer.should_flush()) SIDEDB_CO_TRY(co_await writer.flush());
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan->root->produce_rows(context, kAllRows, write_row));
  co_return ExecutionResult{plan->command_tag, plan->description ? std::nullopt : std::optional(row_count)};
}

Task<Result<ExecutionResult>> write_buffered_rows(BufferedResult& result, ResultWriter& writer) {
  uint64_t row_count = 0;
  for (; !result.rows.empty() && writer.get_remaining_row_count() > 0; ++row_count) {
    SIDEDB_CO_TRY(check_result_row_size(result.rows.front()));
    writer.write_row(result.rows.front());
    result.rows.pop_front();
    if (writer.should_flush()) SIDEDB_CO_TRY(co_await writer.flush());
  }
  co_return ExecutionResult{result.command_tag, result.has_row_count ? std::optional(row_count) : std::nullopt,
                            writer.get_remaining_row_count() == 0};
}

}  // namespace sidedb
