#include "sql/executor/prefetch_node.h"

#include "sql/executor/subquery_function.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumBatchRows = kMaximumPrefetchedRanges;
constexpr uint64_t kMaximumBatchBytes = uint64_t{1} << 20;

class PrefetchNode : public PlanNode {
 public:
  PrefetchNode(PlanNodePointer input, FrameLayout layout, FirstScan scan, ExpressionList subqueries)
      : input_(std::move(input)), layout_(std::move(layout)), scan_(scan) {
    if (scan.node != nullptr) readers_.push_back({&scan_});
    for (const ExpressionPointer& call : subqueries) {
      const SubqueryFunction& function = *find_subquery_function(*call);
      Reader& reader = readers_.emplace_back(&function.first_scan);
      for (size_t i = 0; i < call->arguments.size(); ++i)
        reader.arguments.push_back({call->arguments[i], function.argument_slots[i]});
    }
  }

  PrefetchNode(PlanNodePointer input, FrameLayout layout, std::unique_ptr<const PrefetchableScan> scan)
      : PrefetchNode(std::move(input), std::move(layout), {scan.get()}, {}) {
    owned_scan_ = std::move(scan);
  }

  // A batch ends with the current row of input, so input finds the frame as it left it.
  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    if (context.calls_volatile_routines)
      co_return co_await input_->produce_rows(context, expected_row_count, consume_row);
    RowBuffer batch(layout_, context);
    std::vector<PendingReads> reads(readers_.size());
    uint64_t batch_size = std::clamp<uint64_t>(expected_row_count, 1, kMaximumBatchRows);
    const auto produce_batch = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_TRY(co_await start_reads(context, reads, expected_row_count));
      Flow flow = Flow::kContinue;
      for (size_t i = 0; i < batch.get_row_count() && flow == Flow::kContinue; ++i) {
        if (i > 0 && is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        batch.move_row_to_frame(i);
        SIDEDB_CO_ASSIGN(flow, co_await consume_row());
      }
      batch.clear_rows();
      batch_size = std::min(batch_size * 2, kMaximumBatchRows);
      co_return flow;
    };
    const auto buffer_row = [&]() -> Task<Result<Flow>> {
      for (size_t i = 0; i < readers_.size(); ++i) readers_[i].append_reads(context, reads[i]);
      SIDEDB_CO_TRY(batch.append_current_row());
      if (batch.get_row_count() < batch_size && batch.get_byte_count() < kMaximumBatchBytes) co_return Flow::kContinue;
      co_return co_await produce_batch();
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, expected_row_count, buffer_row));
    SIDEDB_CO_TRY(co_await produce_batch());
    co_return Ok{};
  }

 private:
  struct Reader {
    const FirstScan* scan = nullptr;  // that of a subquery is planned after this node
    std::vector<Projection> arguments;

    void append_reads(ExecutionContext& context, PendingReads& reads) const {
      if (scan->node == nullptr) return;
      for (const auto& [expression, slot] : arguments) {
        Result<Value> value = evaluate_synchronously(*expression, context);
        if (!value) return;
        context.frame.slots[slot] = *std::move(value);
      }
      scan->node->append_reads(context, reads);
    }
  };

  // Empties reads.
  Task<Status> start_reads(ExecutionContext& context, std::span<PendingReads> reads,
                           uint64_t expected_row_count) const {
    for (size_t i = 0; i < reads.size(); ++i) {
      const PendingReads pending = std::exchange(reads[i], {});
      if (pending.keys.size() + pending.ranges.size() < 2) continue;
      const FirstScan& scan = *readers_[i].scan;
      const uint64_t row_count =
          &scan == &scan_ ? std::min(scan.expected_row_count, expected_row_count) : scan.expected_row_count;
      SIDEDB_CO_TRY(co_await scan.node->prefetch_reads(context, pending, row_count));
    }
    co_return Ok{};
  }

  PlanNodePointer input_;
  FrameLayout layout_;
  FirstScan scan_;
  std::unique_ptr<const PrefetchableScan> owned_scan_;  // null if another node owns scan_.node
  std::vector<Reader> readers_;
};

class LockedRowReader : public PrefetchableScan {
 public:
  explicit LockedRowReader(std::vector<const TableReference*> references) : references_(std::move(references)) {}

  // The lock nodes read the rows.
  Task<Status> produce_rows(ExecutionContext& /*context*/, uint64_t /*expected_row_count*/,
                            RowConsumer /*consume_row*/) const override {
    co_return Ok{};
  }

  void append_reads(ExecutionContext& context, PendingReads& reads) const override {
    for (const TableReference* reference : references_) {
      const KeyedRow& row = context.frame.rows[reference->row_index];
      if (row.row) reads.keys.push_back({reference->table->id, row.key});
    }
  }

  Task<Status> prefetch_reads(ExecutionContext& context, const PendingReads& reads,
                              uint64_t /*expected_row_count*/) const override {
    context.get_engine().prefetch_rows(reads.keys);
    co_return Ok{};
  }

 private:
  std::vector<const TableReference*> references_;
};

class TargetBufferNode : public PlanNode {
 public:
  TargetBufferNode(PlanNodePointer input, FrameLayout layout, const TableReference& target)
      : input_(std::move(input)), layout_(std::move(layout)), target_(target) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    if (context.calls_volatile_routines)
      co_return co_await input_->produce_rows(context, expected_row_count, consume_row);
    RowBuffer rows(layout_, context);
    uint64_t checked_bytes = context.session->settings.memory_bytes / kTargetMemoryDivisor;
    // A join can repeat a wide target row many times, of which the consumer keeps only one.
    const auto buffer_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_TRY(rows.append_current_row());
      if (rows.get_byte_count() < checked_bytes) co_return Flow::kContinue;
      if (has_mostly_repeated_targets(rows)) co_return co_await produce_buffered_rows(context, rows, consume_row);
      checked_bytes *= 2;
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, kAllRows, buffer_row));
    SIDEDB_CO_TRY(co_await produce_buffered_rows(context, rows, consume_row));
    co_return Ok{};
  }

 private:
  static constexpr uint64_t kTargetMemoryDivisor = 16;  // of memory_bytes

  // Empties rows.
  Task<Result<Flow>> produce_buffered_rows(ExecutionContext& context, RowBuffer& rows, RowConsumer consume_row) const {
    Flow flow = Flow::kContinue;
    for (size_t i = 0; i < rows.get_row_count() && flow == Flow::kContinue; ++i) {
      if (i > 0 && is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      if (i % kMaximumBatchRows == 0 && i + 1 < rows.get_row_count()) prefetch_batch(context.get_engine(), rows, i);
      rows.release_row_to_frame(i);
      SIDEDB_CO_ASSIGN(flow, co_await consume_row());
    }
    rows.clear_rows();
    co_return flow;
  }

  bool has_mostly_repeated_targets(const RowBuffer& rows) const {
    const DetachableSection section(rows.get_byte_count());
    absl::flat_hash_set<std::string_view> keys;
    for (size_t i = 0; i < rows.get_row_count(); ++i) keys.insert(rows.get_stored_row(i, target_).key);
    return 2 * keys.size() <= rows.get_row_count();
  }

  void prefetch_batch(EngineSession& engine, const RowBuffer& rows, size_t first_index) const {
    RowKeyList keys;
    for (size_t i = first_index; i < std::min(rows.get_row_count(), first_index + kMaximumBatchRows); ++i)
      keys.push_back({target_.table->id, rows.get_stored_row(i, target_).key});
    engine.prefetch_rows(keys);
  }

  PlanNodePointer input_;
  FrameLayout layout_;
  const TableReference& target_;
};

}  // namespace

PlanNodePointer make_prefetch_node(PlanNodePointer input, FrameLayout layout, FirstScan scan,
                                   ExpressionList subqueries) {
  if (scan.node == nullptr && subqueries.empty()) return input;
  return std::make_unique<PrefetchNode>(std::move(input), std::move(layout), scan, std::move(subqueries));
}

PlanNodePointer make_key_prefetch_node(PlanNodePointer input, FrameLayout layout,
                                       std::unique_ptr<const PrefetchableScan> scan) {
  return std::make_unique<PrefetchNode>(std::move(input), std::move(layout), std::move(scan));
}

PlanNodePointer make_lock_prefetch_node(PlanNodePointer input, FrameLayout layout,
                                        std::vector<const TableReference*> references) {
  return make_key_prefetch_node(std::move(input), std::move(layout),
                                std::make_unique<LockedRowReader>(std::move(references)));
}

PlanNodePointer make_target_buffer_node(PlanNodePointer input, FrameLayout layout, const TableReference& target) {
  return std::make_unique<TargetBufferNode>(std::move(input), std::move(layout), target);
}

}  // namespace sidedb
