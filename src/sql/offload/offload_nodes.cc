#include "sql/offload/offload_nodes.h"

#include "sql/executor/deferred_output.h"
#include "sql/offload/large_write.h"
#include "sql/offload/query_offloader.h"

namespace sidedb {
namespace {

// A query that has this much output within the row budget will hardly have a result that is within it.
constexpr uint64_t kMaximumBufferedBytes = uint64_t{8} << 20;

struct QueryShape {
  std::string_view command_tag;
  std::vector<std::string> select_list;
  size_t first_slot = 0;
  std::vector<TypeId> types;
};

class OffloadNode final : public PlanNode {
 public:
  OffloadNode(PlanNodePointer input, const Plan& plan, QueryShape shape, uint64_t maximum_buffered_bytes)
      : input_(std::move(input)),
        plan_(plan),
        shape_(std::move(shape)),
        maximum_buffered_bytes_(maximum_buffered_bytes) {
    for (size_t i = 0; i < shape_.types.size(); ++i) layout_.slots.push_back(shape_.first_slot + i);
  }

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    if (context.get_row_budget() == UINT64_MAX) return input_->produce_rows(context, expected_row_count, consume_row);
    if (shape_.command_tag != "SELECT") record_insert_start(plan_, context);
    if (context.is_copied_to_client && shape_.command_tag == "SELECT") return produce_copied_rows(context, consume_row);
    if (context.session->settings.force_offload != 0) [[unlikely]]
      return try_workers_first(context, expected_row_count, consume_row);
    return try_input_first(context, expected_row_count, consume_row);
  }

 private:
  Task<Status> try_workers_first(ExecutionContext& context, uint64_t expected_row_count,
                                 RowConsumer consume_row) const {
    const Result<OffloadedRows> rows = co_await run_on_workers(context);
    if (rows) co_return co_await produce_offloaded_rows(context, *rows, consume_row);
    if (!is_offload_refusal(rows.get_error()) && !is_too_large_for_primary(rows.get_error()))
      co_return rows.get_error();
    co_return co_await try_input_first(context, expected_row_count, consume_row);
  }

  Task<Status> try_input_first(ExecutionContext& context, uint64_t expected_row_count, RowConsumer consume_row) const {
    DeferredOutput output(layout_, context, consume_row, expected_row_count, maximum_buffered_bytes_);
    const auto add_row = [&] { return output.add_current_row(); };
    const Status status = co_await input_->produce_rows(context, expected_row_count, add_row);
    if (!output.is_buffering()) co_return status;
    if (status || !has_reason(status.get_error(), kRowBudgetExceeded)) {
      SIDEDB_CO_TRY(co_await output.end_buffering());  // also the rows before an error
      co_return status;
    }
    const Result<OffloadedRows> rows = co_await run_on_workers(context);
    if (!rows) co_return combine_offload_errors(status.get_error(), rows.get_error());
    co_return co_await produce_offloaded_rows(context, *rows, consume_row);
  }

  // A worker takes over before the first row is sent: when the input exceeds the row budget or fills the buffer.
  Task<Status> produce_copied_rows(ExecutionContext& context, RowConsumer consume_row) const {
    DeferredOutput output(layout_, context, consume_row, kAllRows, /*maximum_bytes=*/UINT64_MAX);
    std::optional<Error> refusal;
    // Returns false, and sets refusal, if no worker can run the query.
    const auto try_streaming = [&]() -> Task<Result<bool>> {
      bool has_rows = false;
      const Status status = co_await stream_from_worker(context, consume_row, has_rows);
      if (status) co_return true;
      if (has_rows || !is_offload_refusal(status.get_error())) co_return status.get_error();
      refusal = status.get_error();
      co_return false;
    };
    bool is_streamed = false;
    const auto add_row = [&]() -> Task<Result<Flow>> {
      if (!output.is_buffering() || output.get_buffered_bytes() < maximum_buffered_bytes_)
        co_return co_await output.add_current_row();
      SIDEDB_CO_TRY(co_await output.add_current_row());
      SIDEDB_CO_ASSIGN(is_streamed, co_await try_streaming());
      if (is_streamed) co_return Flow::kStop;
      co_return co_await output.end_buffering();
    };
    const Status status = co_await input_->produce_rows(context, kAllRows, add_row);
    if (!status && has_reason(status.get_error(), kRowBudgetExceeded)) {
      if (!refusal) {
        SIDEDB_CO_ASSIGN(is_streamed, co_await try_streaming());
      }
      co_return is_streamed ? Status(Ok{}) : combine_offload_errors(status.get_error(), *refusal);
    }
    if (status && !is_streamed && output.is_buffering()) SIDEDB_CO_TRY(co_await output.end_buffering());
    co_return status;
  }

  Task<Status> stream_from_worker(ExecutionContext& context, RowConsumer consume_row, bool& has_rows) const {
    QueryOffloader offloader(plan_, context);
    SIDEDB_CO_TRY(offloader.check_is_possible(shape_.command_tag));
    SIDEDB_CO_ASSIGN(OffloadedQuery query, co_await offloader.describe_query(shape_.select_list, shape_.types));
    const auto consume_uncounted_row = [&] {
      context.memory_row_count = 0;
      return consume_row();
    };
    const auto consume_rows = [&](const OffloadedRows& rows) -> Task<Status> {
      has_rows = true;
      SIDEDB_CO_TRY(co_await produce_offloaded_rows(context, rows, consume_uncounted_row));
      context.buffered_memory.remove_bytes(rows.messages.size());
      co_return Ok{};
    };
    co_return co_await offloader.get_service().stream_query(std::move(query), consume_rows);
  }

  Task<Status> produce_offloaded_rows(ExecutionContext& context, const OffloadedRows& rows,
                                      RowConsumer consume_row) const {
    context.examined_row_count = context.memory_row_count = 0;
    QueryOffloader offloader(plan_, context);
    co_return co_await offloader.produce_rows(rows, shape_.types,
                                              std::span(context.frame.slots).subspan(shape_.first_slot), consume_row);
  }

  Task<Result<OffloadedRows>> run_on_workers(ExecutionContext& context) const {
    QueryOffloader offloader(plan_, context);
    SIDEDB_CO_TRY(offloader.check_is_possible(shape_.command_tag));
    SIDEDB_CO_ASSIGN(OffloadedQuery query, co_await offloader.describe_query(shape_.select_list, shape_.types));
    co_return co_await offloader.run_query(std::move(query));
  }

  PlanNodePointer input_;
  const Plan& plan_;
  QueryShape shape_;
  uint64_t maximum_buffered_bytes_;
  FrameLayout layout_;
};

}  // namespace

PlanNodePointer make_query_offload_node(PlanNodePointer input, const Plan& plan) {
  const bool has_only_point_lookups = plan.key_prefetches.size() >= plan.table_references.size();
  if (has_only_point_lookups || !plan.writing_command.empty()) return input;
  QueryShape shape{"SELECT", {}, plan.first_output_slot};
  for (const ResultColumn& column : plan.columns) shape.types.push_back(column.type.id);
  return std::make_unique<OffloadNode>(std::move(input), plan, std::move(shape), kMaximumBufferedBytes);
}

PlanNodePointer make_insert_offload_node(PlanNodePointer input, const Plan& plan, size_t first_slot,
                                         std::vector<TypeId> types) {
  QueryShape shape{"INSERT 0", {}, first_slot, std::move(types)};
  for (TypeId& type : shape.types) {
    // The INSERT evaluates an untyped literal or parameter itself, and ignores its slot.
    shape.select_list.push_back(type == TypeId::kUnknown ? "NULL" : fmt::format("c{}", shape.select_list.size()));
    if (type == TypeId::kUnknown) type = TypeId::kText;
  }
  return std::make_unique<OffloadNode>(std::move(input), plan, std::move(shape), /*maximum_buffered_bytes=*/0);
}

}  // namespace sidedb
