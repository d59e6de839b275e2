#include "sql/session/plan_execution.h"

#include <absl/cleanup/cleanup.h>

#include "pgwire/result_limits.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/executor/plan_iterator.h"
#include "sql/executor/statement_admission.h"
#include "sql/expression/constant_folding.h"
#include "sql/offload/large_write.h"
#include "sql/offload/query_offloader.h"
#include "sql/routines/running_statement.h"
#include "sql/session/plan_variants.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

using PlanPointer = std::shared_ptr<const Plan>;

struct SizedPlan {
  PlanPointer plan;
  uint64_t size_bytes = 0;
};

Result<SizedPlan> plan_again(SessionState& session, const SqlStatement& statement, MapId newest_usable_index) {
  const Computation computation(session.control);
  std::shared_ptr<const ParseTree> tree = statement.tree;
  if (!statement.literal_values.empty()) {  // unlike parameters, literals take the new types of the columns
    SIDEDB_ASSIGN(tree, ParseTree::parse(statement.text_with_literals));
  }
  BindOptions options{statement.time_zone, statement.parameter_types, newest_usable_index};
  options.search_path = &session.connection.get_settings().get_search_path();
  SIDEDB_ASSIGN(PlanPointer plan, plan_statement(tree->get_statement(0), *session.engine.get_catalog(), options));
  if (plan->columns != statement.columns) return make_changed_result_error();
  return SizedPlan{std::move(plan), computation.get_allocated_bytes()};
}

bool is_plan_current(SessionState& session, const SqlStatement& statement) {
  return statement.plan->root &&
         statement.search_path_hash == session.connection.get_settings().get_search_path_hash() &&
         statement.plan->is_valid_for(*session.engine.get_catalog());
}

Result<PlanPointer> replace_plan(SessionState& session, SqlStatement& statement) {
  SIDEDB_ASSIGN(const SizedPlan replacement, plan_again(session, statement, MapId::get_maximum()));
  if (replacement.size_bytes <= statement.maximum_plan_bytes) {
    statement.plan = replacement.plan;
    statement.search_path_hash = session.connection.get_settings().get_search_path_hash();
    statement.has_replaced_plan = true;
  }
  return replacement.plan;
}

// Returns a plan that stays valid until the transaction ends or changes the schema itself, and that the current
// user may execute. It sets the parameters of context.
Task<Result<PlanPointer>> lock_tables(Portal& portal, ExecutionContext& context) {
  SessionState& session = *context.session;
  auto& statement = static_cast<SqlStatement&>(*portal.statement);
  context.parameters = portal.parameters.empty() ? statement.literal_values : portal.parameters;
  const LockTimeoutScope timeout(session);
  get_authorization(session);  // for "$user" in the search path
  while (true) {
    PlanPointer plan = statement.plan;
    if (!is_plan_current(session, statement)) {
      SIDEDB_CO_ASSIGN(plan, replace_plan(session, statement));
    }
    SIDEDB_CO_TRY(co_await lock_relations(session.engine, *plan));
    PlanPointer variant;
    if (plan->depends_on_statistics || plan->depends_on_parameter_values) {
      SIDEDB_CO_ASSIGN(variant, co_await choose_plan_variant(statement, plan, context));
    }
    if (!plan->is_valid_for(*session.engine.get_catalog())) continue;
    SIDEDB_CO_TRY(get_authorization(session).check_requirements(plan->privilege_requirements));
    co_return variant ? std::move(variant) : std::move(plan);
  }
}

}  // namespace

MapId get_newest_usable_index(const SessionState& session, const Plan& plan, bool keeps_snapshot) {
  const bool has_one_snapshot = has_transaction_snapshot(session.transaction.isolation_level);
  if ((!has_one_snapshot && !keeps_snapshot) || !plan.newest_scanned_index) return MapId::get_maximum();
  uint32_t newest_id = has_one_snapshot ? *session.transaction.snapshot_object_id : MapId::get_maximum().value;
  for (const TableReference& reference : plan.table_references) {
    for (const Index& index : reference.table->indexes) {
      if (!session.engine.is_map_in_snapshot(index.id))
        newest_id = std::min(newest_id, index.get_object_id().value - 1);
    }
  }
  return MapId(newest_id);
}

namespace {

bool has_row_count(const Plan& plan) { return !plan.description && plan.command_tag != "CALL"; }

void prefetch_plan_rows(const Plan& plan, std::span<const Value> parameters, EngineSession& engine) {
  RowKeyList keys;
  plan.append_prefetch_keys(parameters, keys);
  engine.prefetch_rows(keys);
}

std::span<const Value> get_output_values(const Plan& plan, const ExecutionContext& context) {
  return std::span(context.frame.slots).subspan(plan.first_output_slot, plan.columns.size());
}

Status write_checked_row(std::span<const Value> values, ResultWriter& writer) {
  SIDEDB_TRY(check_result_row_size(values));
  return writer.write_row(values);
}

Status buffer_current_row(const Plan& plan, const ExecutionContext& context, BufferedResult& result) {
  const std::span<const Value> values = get_output_values(plan, context);
  const DetachableSection section;
  uint64_t byte_count = sizeof(std::vector<Value>);
  for (const Value& value : values) byte_count += value.get_memory_bytes();
  SIDEDB_TRY(result.memory.add_bytes(context.session->control.get_memory(), byte_count));
  result.rows.emplace_back(values.begin(), values.end());
  return Ok{};
}

Task<Status> buffer_rows(const Plan& plan, ExecutionContext& context, Portal& portal) {
  const RunningStatement running(*context.session, &plan, &context);
  auto result = std::make_unique<BufferedResult>();
  result->command_tag = plan.command_tag;
  result->has_row_count = has_row_count(plan);
  const auto buffer_row = [&]() -> Task<Result<Flow>> {
    SIDEDB_CO_TRY(buffer_current_row(plan, context, *result));
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan.root->produce_rows(context, kAllRows, buffer_row));
  portal.state = std::move(result);
  co_return Ok{};
}

// A query that computes only the rows that are fetched, in the view that it had at its start.
class SuspendedQuery final : public PendingResult {
 public:
  SuspendedQuery(PlanPointer plan, ExecutionContext context, std::shared_ptr<StatementView> view)
      : plan_(std::move(plan)),
        parameters_(context.parameters.begin(), context.parameters.end()),
        context_(std::move(context)),
        view_(std::move(view)) {
    context_->parameters = parameters_;
    if (!plan_->reads_system_relation) return;
    const DetachableSection section;
    get_system_catalog(*context_);  // so that the rows do not show later DDL
  }

  const Plan* find_running_plan() const override { return plan_.get(); }
  ReadSettings list_read_settings() const override { return plan_->read_settings; }

  // Computes the remaining rows, because the view ends with the transaction.
  Task<Status> prepare_for_commit() override {
    if (!context_) co_return Ok{};
    SIDEDB_CO_TRY(co_await buffer_remaining_rows());
    rows_.reset();
    view_.reset();
    const DetachableSection section;
    context_.reset();
    co_return Ok{};
  }

  Task<Result<ExecutionResult>> write_rows(ResultWriter& writer) override {
    if (!context_) co_return co_await remaining_rows_.write_rows(writer);
    EngineSession& engine = context_->get_engine();
    SIDEDB_CO_TRY(engine.enter_statement_view(view_.get()));
    const absl::Cleanup leave_view = [&] { engine.leave_statement_view(); };
    const RunningStatement running(*context_->session, plan_.get(), &*context_);
    ExecutionResult result{plan_->command_tag, 0};
    for (; writer.get_remaining_row_count() > 0; ++*result.row_count) {
      if (!rows_) rows_.emplace(*plan_->root, *context_, writer.get_remaining_row_count());
      SIDEDB_CO_ASSIGN(const bool has_row, co_await rows_->advance());
      if (!has_row) co_return result;
      SIDEDB_CO_TRY(write_checked_row(get_output_values(*plan_, *context_), writer));
      if (writer.should_flush()) SIDEDB_CO_TRY(co_await writer.flush());
    }
    release_permit(*context_, kLargeReadLimits);
    result.is_suspended = true;
    co_return result;
  }

 private:
  Task<Status> buffer_remaining_rows() {
    EngineSession& engine = context_->get_engine();
    SIDEDB_CO_TRY(engine.enter_statement_view(view_.get()));
    const absl::Cleanup leave_view = [&] { engine.leave_statement_view(); };
    const RunningStatement running(*context_->session, plan_.get(), &*context_);
    remaining_rows_.command_tag = plan_->command_tag;
    if (!rows_) rows_.emplace(*plan_->root, *context_, kAllRows);
    while (true) {
      SIDEDB_CO_ASSIGN(const bool has_row, co_await rows_->advance());
      if (!has_row) co_return Ok{};
      SIDEDB_CO_TRY(buffer_current_row(*plan_, *context_, remaining_rows_));
    }
  }

  PlanPointer plan_;
  std::vector<Value> parameters_;
  std::optional<ExecutionContext> context_;  // nullopt once remaining_rows_ is complete
  std::shared_ptr<StatementView> view_;
  std::optional<PlanIterator> rows_;
  BufferedResult remaining_rows_;
};

bool can_suspend(const Plan& plan) {
  return plan.returns_rows && !plan.must_run_to_completion && plan.command_tag != "CALL" && !plan.description;
}

// Returns false, and leaves context as it is, if the query must run to its end now.
bool try_suspend_query(const PlanPointer& plan, ExecutionContext& context, Portal& portal) {
  if (!can_suspend(*plan)) return false;
  std::shared_ptr<StatementView> view = context.get_engine().retain_statement_view();
  if (view) portal.state = std::make_unique<SuspendedQuery>(plan, std::move(context), std::move(view));
  return portal.state != nullptr;
}

// Takes the snapshot for plan, whose tables are locked, and completes context. plan is replaced if
// it uses an index that the snapshot lacks.
Status begin_execution(Portal& portal, PlanPointer& plan, ExecutionContext& context) {
  SessionState& session = *context.session;
  const auto& statement = static_cast<const SqlStatement&>(*portal.statement);
  context.statement_text =
      statement.literal_values.empty() ? statement.tree->get_statement_text(0) : statement.text_with_literals;
  context.literal_time_zone = statement.time_zone;
  for (const ExpressionPointer& expression : plan->constant_checks) {
    const Computation computation(session.control);
    SIDEDB_TRY(check_constant_subexpressions(*expression, context));
  }
  SIDEDB_TRY(check_plan_may_write(session, *plan));
  if (portal.is_holdable && (!plan->writing_command.empty() || !plan->sequences.empty()))
    return make_unsupported_error("a cursor WITH HOLD that locks rows or uses a sequence");
  session.begin_statement();
  if (const MapId newest_index = get_newest_usable_index(session, *plan); plan->newest_scanned_index > newest_index) {
    SIDEDB_ASSIGN(const SizedPlan replacement, plan_again(session, statement, newest_index));
    plan = replacement.plan;
  }
  if (plan->key_prefetches.size() > 1) prefetch_plan_rows(*plan, context.parameters, session.engine);
  context.frame.slots.resize(plan->slot_count);
  context.frame.rows.resize(plan->table_references.size());
  return Ok{};
}

}  // namespace

Status check_plan_may_write(const SessionState& session, const Plan& plan) {
  if (plan.writing_command.empty() || !session.transaction.is_read_only) return Ok{};
  const bool writes_permanent_table = std::ranges::any_of(plan.table_references, [](const TableReference& reference) {
    return reference.lock_mode != TableLockMode::kAccessShare && !is_temporary_schema(reference.table->schema_name);
  });
  return writes_permanent_table ? session.check_writable(plan.writing_command) : Ok{};
}

Task<Status> lock_relations(EngineSession& engine, const Plan& plan) {
  for (const RelationLock& lock : plan.locks) {
    const TableLockMode mode = lock.reference != nullptr ? lock.reference->lock_mode : TableLockMode::kAccessShare;
    SIDEDB_CO_TRY(co_await engine.lock_table(lock.map, mode));
  }
  co_return Ok{};
}

Status revalidate_plan(SessionState& session, SqlStatement& statement) {
  if (!statement.plan || !statement.returns_rows) return Ok{};
  get_authorization(session);  // for "$user" in the search path
  if (!is_plan_current(session, statement)) SIDEDB_TRY(replace_plan(session, statement));
  return Ok{};
}

Task<Status> start_plan(SessionState& session, Portal& portal) {
  auto& statement = static_cast<SqlStatement&>(*portal.statement);
  if (!statement.plan || !can_suspend(*statement.plan)) co_return Ok{};
  ExecutionContext context{.session = &session};
  SIDEDB_CO_ASSIGN(PlanPointer plan, co_await lock_tables(portal, context));
  SIDEDB_CO_TRY(begin_execution(portal, plan, context));
  try_suspend_query(plan, context, portal);
  co_return Ok{};
}

Task<Result<ExecutionResult>> execute_plan(SessionState& session, Portal& portal, ResultWriter& writer,
                                           bool is_in_block) {
  ExecutionContext context{.session = &session};
  SIDEDB_CO_ASSIGN(PlanPointer plan, co_await lock_tables(portal, context));
  SIDEDB_CO_TRY(begin_execution(portal, plan, context));
  if (plan->returns_rows && writer.get_remaining_row_count() != kAllRows) {
    if (!try_suspend_query(plan, context, portal)) SIDEDB_CO_TRY(co_await buffer_rows(*plan, context, portal));
    co_return co_await static_cast<PendingResult&>(*portal.state).write_rows(writer);
  }
  context.is_copied_to_client = writer.get_encoder().copy_format != nullptr;
  const RunningStatement running(session, plan.get(), &context);
  const absl::Cleanup free_node_states = [&] {
    if (context.node_states.empty()) return;
    const DetachableSection section;
    context.node_states.clear();
  };
  if (session.settings.force_offload != 0 && !is_in_block) [[unlikely]] {
    // After a load, the transaction could run no further statement.
    SIDEDB_CO_ASSIGN(const bool has_further_request, co_await session.connection.has_pipelined_request());
    if (!has_further_request) {
      Result<ExecutionResult> result = co_await run_as_load(get_parsed_statement(portal).get_node(), *plan, context);
      if (result || !is_offload_refusal(result.get_error())) co_return result;
    }
  }
  uint64_t row_count = 0;
  const auto write_row = [&]() -> Task<Result<Flow>> {
    ++row_count;
    if (!plan->returns_rows) co_return Flow::kContinue;
    SIDEDB_CO_TRY(write_checked_row(get_output_values(*plan, context), writer));
    if (writer.should_flush()) SIDEDB_CO_TRY(co_await writer.flush());
    co_return Flow::kContinue;
  };
  const Status status = co_await plan->root->produce_rows(context, kAllRows, write_row);
  if (!status) {
    const ParseNode& node = get_parsed_statement(portal).get_node();
    co_return co_await retry_as_load(node, *plan, context, status.get_error());
  }
  if (!plan->returns_rows && row_count > 0 && !context.depends_on_undurable_row)
    session.engine.set_result_dependency(plan->result_dependency);
  co_return ExecutionResult{plan->command_tag, has_row_count(*plan) ? std::optional(row_count) : std::nullopt};
}

Task<Result<ExecutionResult>> BufferedResult::write_rows(ResultWriter& writer) {
  uint64_t row_count = 0;
  for (; !rows.empty() && writer.get_remaining_row_count() > 0; ++row_count) {
    SIDEDB_CO_TRY(write_checked_row(rows.front(), writer));
    rows.pop_front();
    if (rows.empty()) memory.release_bytes();
    if (writer.should_flush() || is_time_slice_expired()) SIDEDB_CO_TRY(co_await writer.flush());
  }
  co_return ExecutionResult{command_tag, has_row_count ? std::optional(row_count) : std::nullopt,
                            writer.get_remaining_row_count() == 0};
}

}  // namespace sidedb
