#include "sql/copy/copy_from.h"

#include <fmt/ranges.h>

#include "common/error_reason.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/copy/copy_reader.h"
#include "sql/expression/constant_folding.h"
#include "sql/parser/quoting.h"
#include "sql/routines/running_statement.h"
#include "sql/session/lock_statement.h"

namespace sidedb {
namespace {

// The rows of a batch have their keys fetched concurrently, and are inserted between two checks for an interrupt.
constexpr size_t kMaximumBatchRows = 64;
constexpr size_t kMaximumBatchValues = 512;
// The most that a transaction with a COPY may hold, as a multiple of Settings::memory_bytes.
constexpr uint64_t kTransactionMemoryFactor = 3;

// The client's rows, as the parameters of an INSERT.
class CopySource {
 public:
  CopySource(const CopyOptions& options, SessionState& session, ResultWriter& writer)
      : session_(session),
        reader_(options, session.connection, writer),
        batch_(std::clamp<size_t>(kMaximumBatchValues / options.columns.size(), 1, kMaximumBatchRows),
               {std::vector<Value>(options.columns.size())}) {}

  void set_plan(const Plan& plan) { plan_ = &plan; }

  Task<Status> produce_rows(ExecutionContext& context, RowConsumer consume_row) {
    for (bool has_more_rows = true; has_more_rows;) {
      SIDEDB_CO_ASSIGN(has_more_rows, co_await read_batch());
      const std::span<const Row> rows = std::span(batch_).first(row_count_);
      RowKeyList keys;
      for (const Row& row : rows) plan_->append_prefetch_keys(row.values, keys);
      session_.engine.prefetch_rows(keys);
      for (const Row& row : rows) {
        if (is_time_slice_expired()) co_await yield_to_foreground();
        context.parameters = row.values;
        const Result<Flow> flow = co_await consume_row();
        const Status status = flow ? check_transaction_size() : flow.get_error();
        if (!status) co_return reader_.add_line_context(add_bulk_hint(status.get_error()), row.line_number);
      }
      SIDEDB_CO_TRY(input_status_);
      co_await session_.engine.yield_to_transactions();
      if (session_.interruption) co_return *session_.interruption;
    }
    co_return Ok{};
  }

 private:
  struct Row {
    std::vector<Value> values;
    uint64_t line_number = 0;
  };

  // Returns false if no row follows the batch. An invalid row ends the batch, so that errors keep the order of lines.
  Task<Result<bool>> read_batch() {
    constexpr size_t kMaximumBatchBytes = size_t{64} << 10;
    size_t batch_bytes = 0;
    for (row_count_ = 0; row_count_ < batch_.size() && batch_bytes < kMaximumBatchBytes;) {
      Row& row = batch_[row_count_];
      const Result<bool> has_row = take_row(row);
      if (!has_row) {
        input_status_ = has_row.get_error();
        co_return false;
      }
      if (*has_row) {
        row.line_number = reader_.get_line_number();
        for (const Value& value : row.values) batch_bytes += value.get_memory_bytes();
        ++row_count_;
        continue;
      }
      SIDEDB_CO_ASSIGN(const bool has_data, co_await reader_.receive_data());
      if (!has_data) co_return false;
    }
    co_return true;
  }

  Result<bool> take_row(Row& row) {
    const Computation computation(session_.control);
    return reader_.take_row(row.values);
  }

  Status check_transaction_size() const {
    const uint64_t limit_bytes = kTransactionMemoryFactor * session_.settings.memory_bytes;
    if (session_.engine.get_transaction_bytes() <= limit_bytes) return Ok{};
    return add_reason(
        make_error(ErrorCode::kProgramLimitExceeded,
                   "transaction with COPY holds more than {} bytes ({} times memory_bytes) of the primary", limit_bytes,
                   kTransactionMemoryFactor),
        kTransactionTooLarge);
  }

  static Error add_bulk_hint(Error error) {
    if (has_reason(error, kTransactionTooLarge) || error.code == ErrorCode::kOutOfMemory) {
      error.message += "; run this COPY on the scan endpoint, where it is a bulk load";
      error.hint = R"("sidedb status" prints the scan endpoint's URL. "sidedb load" loads files.)";
    }
    return error;
  }

  SessionState& session_;
  CopyReader reader_;
  const Plan* plan_ = nullptr;
  std::vector<Row> batch_;
  size_t row_count_ = 0;  // in batch_
  Status input_status_ = Ok{};
};

class CopyInputNode final : public PlanNode {
 public:
  explicit CopyInputNode(CopySource& source) : source_(source) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    return source_.produce_rows(context, consume_row);
  }

 private:
  CopySource& source_;
};

std::string write_insert_statement(const Table& table, const CopyOptions& options) {
  const bool has_identity = std::ranges::count(table.columns, IdentityKind::kAlways, &Column::identity) > 0;
  std::vector<std::string> names;
  std::vector<std::string> parameters;
  for (const ResultColumn& column : options.columns) {
    names.push_back(quote_identifier(column.name));
    parameters.push_back(fmt::format("${}", names.size()));
  }
  return fmt::format("INSERT INTO {}.{} ({}) {} VALUES ({})", quote_identifier(table.schema_name),
                     quote_identifier(table.name), fmt::join(names, ", "),
                     has_identity ? "OVERRIDING SYSTEM VALUE" : "", fmt::join(parameters, ", "));
}

}  // namespace

Task<Result<ExecutionResult>> copy_from_client(SessionState& session, const PgQuery__CopyStmt& statement,
                                               ResultWriter& writer) {
  ExecutionContext context{.session = &session};
  SIDEDB_CO_ASSIGN(const auto table,
                   co_await lock_table_by_name(session, *statement.relation, TableLockMode::kRowExclusive));
  SIDEDB_CO_TRY(check_relation_privileges(session, {RelationKind::kTable, table}, kInsertPrivilege));
  if (!is_temporary_schema(table->schema_name)) SIDEDB_CO_TRY(session.check_writable("COPY FROM"));
  SIDEDB_CO_ASSIGN(const CopyOptions options, read_input_options(statement, *table));
  CopySource source(options, session, writer);

  SIDEDB_CO_ASSIGN(const auto tree, ParseTree::parse(write_insert_statement(*table, options)));
  std::vector<TypeId> types;
  types.reserve(options.columns.size());
  for (const ResultColumn& column : options.columns) types.push_back(column.type.id);
  BindOptions bind_options{session.connection.get_settings().get_time_zone(), types};
  bind_options.search_path = &session.connection.get_settings().get_search_path();
  bind_options.make_insert_input = [&] { return std::make_unique<CopyInputNode>(source); };
  SIDEDB_CO_ASSIGN(const auto plan,
                   plan_statement(tree->get_statement(0), *session.engine.get_catalog(), bind_options));
  source.set_plan(*plan);
  const RunningStatement running(session, plan.get(), &context);
  // An invalid constant default fails even if no row follows.
  for (const ExpressionPointer& expression : plan->constant_checks) {
    if (!expression->reads_parameters) SIDEDB_CO_TRY(check_constant_subexpressions(*expression, context));
  }

  session.begin_statement();
  context.frame.slots.resize(plan->slot_count);
  context.frame.rows.resize(plan->table_references.size());
  uint64_t row_count = 0;
  const auto count_row = [&]() -> Task<Result<Flow>> {
    ++row_count;
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan->root->produce_rows(context, kAllRows, count_row));
  co_return ExecutionResult{"COPY", row_count};
}

}  // namespace sidedb
