#include "sql/ddl/query_result_table.h"

#include "catalog/staging_tables.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/bulk_ddl.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/executor/deferred_output.h"
#include "sql/executor/table_writer.h"
#include "sql/expression/constant_folding.h"
#include "sql/offload/query_offloader.h"
#include "sql/session/plan_execution.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

constexpr uint64_t kBufferMemoryDivisor = 4;  // of memory_bytes

class ResultTableBuilder {
 public:
  ResultTableBuilder(DdlContext& context, Table table, const Plan& query, std::string_view statement_text,
                     std::span<const Value> parameters)
      : context_(context), session_(context.get_session()), table_(std::move(table)), query_(query) {
    execution_.session = &session_;
    execution_.statement_text = statement_text;
    execution_.parameters = parameters;
    execution_.literal_time_zone = context.get_bind_options().time_zone;
    execution_.frame.slots.resize(query.slot_count);
    execution_.frame.rows.resize(query.table_references.size());
    for (const Column& column : table_.columns)
      values_.push_back(make_slot_reference(column.type, query.first_output_slot + values_.size()));
  }

  Task<Result<uint64_t>> build_table() {
    get_system_catalog(execution_);  // now, so that the query does not find the new table in the system catalogs
    for (const ExpressionPointer& expression : query_.constant_checks)
      SIDEDB_CO_TRY(check_constant_subexpressions(*expression, execution_));

    if (session_.settings.force_offload != 0) [[unlikely]] {
      const Result<uint64_t> row_count = co_await load_table();
      if (row_count || !is_offload_refusal(row_count.get_error())) co_return row_count;
    }

    const auto write_row = [this] { return write_current_row(); };
    FrameLayout layout;
    for (const ExpressionPointer& value : values_) layout.slots.push_back(value->index);
    DeferredOutput output(layout, execution_, write_row, kAllRows, UINT64_MAX);
    uint64_t row_count = 0;
    std::optional<Result<uint64_t>> load_result;
    const auto add_row = [&]() -> Task<Result<Flow>> {
      const bool is_large = ++row_count > execution_.get_row_budget() ||
                            output.get_buffered_bytes() > session_.settings.memory_bytes / kBufferMemoryDivisor;
      if (!is_large || load_result) co_return co_await output.add_current_row();
      load_result = co_await load_table();
      if (*load_result || !is_offload_refusal(load_result->get_error())) co_return Flow::kStop;
      // Generated rows may still fit in the transaction.
      SIDEDB_CO_TRY(co_await output.add_current_row());
      SIDEDB_CO_TRY(co_await add_empty_table());
      co_return co_await output.end_buffering();
    };
    const Status status = co_await query_.root->produce_rows(execution_, kAllRows, add_row);
    if (!status) {
      if (!is_too_large_for_primary(status.get_error())) co_return status.get_error();
      if (!load_result) load_result = co_await load_table();
      if (!*load_result) co_return combine_offload_errors(status.get_error(), load_result->get_error());
    }
    if (!output.is_buffering()) co_return row_count;
    if (load_result) co_return *load_result;
    SIDEDB_CO_TRY(co_await add_empty_table());
    SIDEDB_CO_TRY(co_await output.end_buffering());
    co_return row_count;
  }

 private:
  // A table that is replaced stays readable until now.
  Task<Status> put_table() {
    if (context_.get_catalog()->find_table(table_.get_object_id()))
      SIDEDB_CO_TRY(co_await context_.lock_table(table_.get_object_id()));
    co_return context_.change_catalog(PutTable{table_});
  }

  Task<Status> add_empty_table() {
    SIDEDB_CO_TRY(co_await put_table());
    SIDEDB_CO_ASSIGN(const auto table, context_.get_table(table_.get_object_id()));
    target_.emplace(table, table->name, 0, RowBuilder(*table));
    writer_.emplace(*target_, execution_, nullptr);
    co_return Ok{};
  }

  Task<Result<Flow>> write_current_row() {
    SIDEDB_CO_ASSIGN(RowPointer row, co_await writer_->build_row(values_));
    SIDEDB_CO_TRY(session_.engine.write_row(table_.id, session_.engine.generate_hidden_key(), std::move(row)));
    co_return Flow::kContinue;
  }

  // Fills a staging table, whose map the transaction then takes over.
  Task<Result<uint64_t>> load_table() {
    QueryOffloader offloader(query_, execution_);
    SIDEDB_CO_TRY(offloader.check_is_possible("SELECT"));
    SIDEDB_CO_TRY(offloader.check_can_load(table_.columns.size()));
    BulkDdlService& service = *session_.engine.get_bulk_ddl_service();
    PrepareQueryLoad request;
    std::vector<TypeId> types;
    for (const Column& column : table_.columns) {
      request.column_names.push_back(column.name);
      types.push_back(column.type.id);
    }
    SIDEDB_CO_ASSIGN(request.query, co_await offloader.describe_query({}, std::move(types)));
    update_environment(*context_.get_catalog(), table_);
    SIDEDB_CO_ASSIGN(const StagingTablePointer staging_table,
                     service.create_staging_table(table_.get_object_id(), make_staging_layout(table_)));
    request.table = *context_.get_catalog()->find_table(staging_table->id);
    SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await offloader.get_service().fill_staging_table(std::move(request)));
    service.keep_until_transaction_ends(staging_table);
    table_.object_id = table_.get_object_id();
    table_.id = staging_table->id;
    SIDEDB_CO_TRY(co_await put_table());
    co_return row_count;
  }

  DdlContext& context_;
  SessionState& session_;
  Table table_;
  const Plan& query_;
  ExecutionContext execution_;
  ExpressionList values_;
  std::optional<TableReference> target_;
  std::optional<TableWriter> writer_;
};

}  // namespace

Task<Result<std::shared_ptr<const Plan>>> plan_source_query(const DdlContext& context, const ParseNode& query,
                                                            const QueryArguments& arguments) {
  SessionState& session = context.get_session();
  BindOptions options = context.get_bind_options();
  options.variables = arguments.variables;
  if (!arguments.parameter_types.empty()) options.parameter_types = arguments.parameter_types;
  if (has_transaction_snapshot(session.transaction.isolation_level))
    options.newest_usable_index = MapId(*session.transaction.snapshot_object_id);
  const LockTimeoutScope timeout(session);
  while (true) {
    SIDEDB_CO_ASSIGN(auto plan, plan_statement(query, *context.get_catalog(), options));
    if (plan->parameter_types.size() > arguments.parameter_values.size())
      co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", plan->parameter_types.size());
    SIDEDB_CO_TRY(get_authorization(session).check_requirements(plan->privilege_requirements));
    SIDEDB_CO_TRY(co_await lock_relations(session.engine, *plan));
    // The schema lock of a temporary table admits DDL on the query's tables.
    if (!plan->is_valid_for(*context.get_catalog())) continue;
    session.begin_statement();
    const MapId newest_index = get_newest_usable_index(session, *plan);
    if (plan->newest_scanned_index <= newest_index) co_return plan;
    options.newest_usable_index = newest_index;
  }
}

Task<Result<uint64_t>> store_query_result(DdlContext& context, Table table, const Plan& query,
                                          std::string_view statement_text, std::span<const Value> parameters) {
  ResultTableBuilder builder(context, std::move(table), query, statement_text, parameters);
  co_return co_await builder.build_table();
}

}  // namespace sidedb
