#include "sql/executor/scan_node.h"

#include <algorithm>
#include <ranges>

#include "sql/executor/candidate_rows.h"
#include "sql/executor/row_buffer.h"
#include "sql/executor/statement_admission.h"

namespace sidedb {
namespace {

// Also the number of rows that are fetched concurrently, and that are processed without yielding to the loop.
constexpr uint64_t kMaximumBatchRows = 256;
// A long scan of a table needs no further reads for its rows, so its batches grow to this size.
constexpr uint64_t kMaximumTableBatchRows = 2048;
// The rows of each range that are read ahead.
constexpr uint64_t kMaximumPrefetchedRangeRows = 32;
// A scan of up to this many rows costs less than a look at its alternatives.
constexpr uint64_t kRowsWithoutAlternatives = 32;
// For each row of a scan, this many entries of each alternative are read.
constexpr uint64_t kAlternativeEntriesPerRow = 3;
// The range of the number of entries that are read before a scan without conditions starts.
constexpr uint64_t kMinimumInitialEntries = 128;
constexpr uint64_t kMaximumInitialEntries = 4096;
// With its plan, a queued statement should stay below MemoryAccount::kStepBytes.
constexpr uint64_t kMaximumUnqueuedBytes = uint64_t{32} << 10;

Result<KeyList> compute_ordered_prefixes(const KeySearch& search, ExecutionContext& context) {
  Result<KeyList> prefixes = compute_key_prefixes(search.equalities, context);
  if (prefixes && search.direction == Direction::kBackward) std::ranges::reverse(*prefixes);
  return prefixes;
}

uint64_t compute_memory_bytes(std::span<const KeyedRow> rows) {
  uint64_t byte_count = rows.size_bytes();
  for (const KeyedRow& row : rows) byte_count += row.row.get_memory_bytes();
  return byte_count;
}

// Whether the statement must have a permit of kLargeReadLimits before it holds a batch of batch_bytes.
bool should_queue_read(const ExecutionContext& context, uint64_t batch_bytes) {
  if (context.buffered_memory.get_size_bytes() + batch_bytes <= kMaximumUnqueuedBytes) [[likely]]
    return false;
  // Other transactions may be waiting for the row locks.
  return context.get_engine().get_row_lock_count() == 0 && needs_admission(context, kLargeReadLimits) &&
         context.session->control.get_memory().is_pool_busy();
}

class KeyScanNode : public PrefetchableScan {
 public:
  KeyScanNode(const TableReference& reference, KeySearch search)
      : reference_(reference), map_(reference.table->id), search_(std::move(search)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(KeyList keys, compute_ordered_prefixes(search_, context));
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i % kMaximumBatchRows == 0) {
        if (i > 0) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        if (i + 1 < keys.size()) prefetch_first_batch(context, std::span(keys).subspan(i + 1));
      }
      if (i > 0 && is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      SIDEDB_CO_TRY(context.count_examined_rows(1));
      SIDEDB_CO_ASSIGN(RowPointer row, co_await read_candidate_row(context, reference_, map_, keys[i]));
      if (!row) continue;
      SIDEDB_CO_TRY(reference_.load_row(context.frame, {std::move(keys[i]), std::move(row)}));
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

  void append_reads(ExecutionContext& context, PendingReads& reads) const override {
    Result<KeyList> keys = compute_ordered_prefixes(search_, context);
    if (!keys) return;
    for (std::string& key : *keys | std::views::take(kMaximumBatchRows - reads.keys.size())) {
      reads.keys.push_back({map_, std::move(key)});
    }
  }

  Task<Status> prefetch_reads(ExecutionContext& context, const PendingReads& reads,
                              uint64_t /*expected_row_count*/) const override {
    context.get_engine().prefetch_rows(reads.keys);
    co_return Ok{};
  }

 private:
  void prefetch_first_batch(ExecutionContext& context, std::span<const std::string> keys) const {
    RowKeyList batch;
    for (const std::string& key : keys | std::views::take(kMaximumBatchRows - 1)) batch.push_back({map_, key});
    context.get_engine().prefetch_rows(batch);
  }

  const TableReference& reference_;
  MapId map_;
  KeySearch search_;
};

class RangeScanNode : public PrefetchableScan {
 public:
  RangeScanNode(const TableReference& reference, KeySearch search, std::vector<SearchUnion> alternatives)
      : reference_(reference),
        table_(*reference.table),
        search_(std::move(search)),
        alternatives_(std::move(alternatives)),
        map_(search_.index_position ? table_.indexes[*search_.index_position].id : table_.id) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    uint64_t batch_size = std::clamp<uint64_t>(expected_row_count, 1, kMaximumBatchRows);
    SIDEDB_CO_ASSIGN(const KeyList prefixes, compute_ordered_prefixes(search_, context));
    bool is_first_batch = true;
    std::unique_ptr<Narrowing> narrowing;
    if (!alternatives_.empty() && find_candidate_rows(context, reference_) == nullptr)
      narrowing = std::make_unique<Narrowing>(expected_row_count);
    for (size_t i = 0; i < prefixes.size(); ++i) {
      if (i % kMaximumPrefetchedRanges == 0 && i + 1 < prefixes.size() && !(narrowing && narrowing->candidates)) {
        SIDEDB_CO_TRY(co_await prefetch_prefixes(context, std::span(prefixes).subspan(i), expected_row_count));
      }
      SIDEDB_CO_ASSIGN(std::optional<KeyRange> range, compute_key_range(search_, prefixes[i], context));
      while (range) {
        if (!std::exchange(is_first_batch, false)) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
        Task<Result<RowBatch>> read =
            narrowing ? read_narrowed_batch(context, *range, batch_size, i + 1 == prefixes.size(), *narrowing)
                      : read_batch(context, *range, batch_size);
        SIDEDB_CO_ASSIGN(RowBatch batch, co_await std::move(read));
        const uint64_t batch_bytes = compute_memory_bytes(batch.rows);
        if (should_queue_read(context, batch_bytes)) [[unlikely]] {
          batch = RowBatch();  // it is read again, so that a queued statement holds no batch
          SIDEDB_CO_TRY(co_await admit_statement(context, kLargeReadLimits));
          continue;
        }
        if (batch.rows.empty() && (prefixes.size() > 1 || search_.reads_slots))
          SIDEDB_CO_TRY(context.count_examined_rows(1));
        BufferedByteCount batch_memory(context);
        SIDEDB_CO_TRY(batch_memory.add_bytes(batch_bytes));
        SIDEDB_CO_ASSIGN(const Flow flow,
                         co_await consume_batch(context, batch.rows, narrowing && narrowing->candidates, consume_row));
        if (flow == Flow::kStop) co_return Ok{};
        range = std::move(batch.remaining);
        batch_size = std::min(batch_size * 2, search_.index_position ? kMaximumBatchRows : kMaximumTableBatchRows);
      }
    }
    co_return Ok{};
  }

  void append_reads(ExecutionContext& context, PendingReads& reads) const override {
    const Result<KeyList> prefixes = compute_ordered_prefixes(search_, context);
    // An execution with several prefixes reads them concurrently by itself.
    if (prefixes && prefixes->size() == 1 && !starts_with_alternatives()) append_ranges(context, *prefixes, reads);
  }

  Task<Status> prefetch_reads(ExecutionContext& context, const PendingReads& reads,
                              uint64_t expected_row_count) const override {
    const uint64_t row_limit = std::clamp<uint64_t>(expected_row_count, 1, kMaximumPrefetchedRangeRows);
    SIDEDB_CO_ASSIGN(std::vector<RowBatch> batches,
                     co_await context.get_engine().read_ranges(map_, reads.ranges, search_.direction, row_limit));
    auto& prefetched_batches = context.get_node_state<PrefetchedBatches>(this);
    prefetched_batches.clear();
    for (size_t i = 0; i < batches.size(); ++i) {
      if (search_.index_position) SIDEDB_CO_TRY(prefetch_indexed_rows(context, batches[i].rows));
      prefetched_batches.emplace_back(reads.ranges[i], std::move(batches[i]));
    }
    co_return Ok{};
  }

 private:
  using PrefetchedBatch = std::pair<KeyRange, RowBatch>;
  using PrefetchedBatches = std::vector<PrefetchedBatch>;

  // The state of an execution that has alternatives.
  struct Narrowing {
    uint64_t expected_row_count = 0;
    uint64_t row_count = 0;    // read by the scan itself
    uint64_t entry_limit = 0;  // of the latest look at the alternatives
    std::optional<AlternativeSearches> searches;
    std::optional<std::vector<KeyedRow>> candidates;  // once set, they replace the scan's own reads
  };

  bool starts_with_alternatives() const { return !alternatives_.empty() && !search_.has_condition(); }

  Task<Status> find_candidates(ExecutionContext& context, uint64_t entry_limit, Narrowing& narrowing) const {
    if (entry_limit < narrowing.entry_limit * 3 / 2) co_return Ok{};
    narrowing.entry_limit = entry_limit;
    if (!narrowing.searches) narrowing.searches.emplace(reference_, alternatives_, context);
    SIDEDB_CO_ASSIGN(narrowing.candidates,
                     co_await narrowing.searches->find_candidates(entry_limit, search_.index_position));
    co_return Ok{};
  }

  Task<Result<RowBatch>> read_narrowed_batch(ExecutionContext& context, KeyRange range, uint64_t row_limit,
                                             bool is_last_range, Narrowing& narrowing) const {
    if (narrowing.entry_limit == 0 && starts_with_alternatives()) {
      const uint64_t entry_count =
          std::min(narrowing.expected_row_count, kMaximumInitialEntries) * kAlternativeEntriesPerRow;
      SIDEDB_CO_TRY(co_await find_candidates(
          context, std::clamp(entry_count, kMinimumInitialEntries, kMaximumInitialEntries), narrowing));
    }
    if (!narrowing.candidates) {
      SIDEDB_CO_ASSIGN(RowBatch batch, co_await read_batch(context, range, row_limit));
      narrowing.row_count += batch.rows.size();
      // At the end of the scan, an alternative only helps if it is smaller than the last batch.
      const bool is_last_batch = is_last_range && !batch.remaining;
      if ((is_last_batch ? batch.rows.size() : narrowing.row_count) > kRowsWithoutAlternatives) {
        const uint64_t entry_limit =
            is_last_batch ? batch.rows.size() / 2 : narrowing.row_count * kAlternativeEntriesPerRow;
        SIDEDB_CO_TRY(co_await find_candidates(context, entry_limit, narrowing));
      }
      if (!narrowing.candidates) co_return batch;
    }
    co_return search_sorted_rows(*narrowing.candidates, range, search_.direction,
                                 std::min(row_limit, kMaximumBatchRows));
  }

  void append_ranges(ExecutionContext& context, std::span<const std::string> prefixes, PendingReads& reads) const {
    for (const std::string& prefix : prefixes | std::views::take(kMaximumPrefetchedRanges - reads.ranges.size())) {
      Result<std::optional<KeyRange>> range = compute_key_range(search_, prefix, context);
      if (range && *range && std::ranges::count(reads.ranges, **range) == 0) reads.ranges.push_back(std::move(**range));
    }
  }

  Task<Status> prefetch_prefixes(ExecutionContext& context, std::span<const std::string> prefixes,
                                 uint64_t expected_row_count) const {
    PendingReads reads;
    append_ranges(context, prefixes, reads);
    co_return co_await prefetch_reads(context, reads, expected_row_count);
  }

  Task<Result<RowBatch>> read_batch(ExecutionContext& context, KeyRange range, uint64_t row_limit) const {
    if (context.node_states.empty()) return read_engine_batch(context, std::move(range), row_limit);
    return read_batch_with_state(context, std::move(range), row_limit);
  }

  Task<Result<RowBatch>> read_engine_batch(ExecutionContext& context, KeyRange range, uint64_t row_limit) const {
    // A statement compares or rewrites the whole of a row that it locks.
    if (search_.index_position || reference_.are_rows_locked() ||
        reference_.column_slots.size() == table_.columns.size())
      return context.get_engine().read_range(map_, std::move(range), search_.direction, row_limit);
    return read_used_columns(context, std::move(range), row_limit);
  }

  Task<Result<RowBatch>> read_used_columns(ExecutionContext& context, KeyRange range, uint64_t row_limit) const {
    absl::InlinedVector<ColumnId, 16> columns;
    for (const ColumnSlot& slot : reference_.column_slots) columns.push_back(table_.columns[slot.column_index].id);
    co_return co_await context.get_engine().read_range_columns(map_, std::move(range), search_.direction, row_limit,
                                                               columns);
  }

  // Uses the candidate rows and the prefetched batches.
  Task<Result<RowBatch>> read_batch_with_state(ExecutionContext& context, KeyRange range, uint64_t row_limit) const {
    if (const CandidateRows* candidates = find_candidate_rows(context, reference_))
      co_return search_sorted_rows(candidates->at(map_), range, search_.direction, row_limit);
    const auto& prefetched_batches = context.get_node_state<PrefetchedBatches>(this);
    const auto prefetched = std::ranges::find(prefetched_batches, range, &PrefetchedBatch::first);
    if (prefetched != prefetched_batches.end()) co_return prefetched->second;
    co_return co_await read_engine_batch(context, std::move(range), row_limit);
  }

  // With has_candidates, batch is a part of the result of AlternativeSearches::find_candidates().
  Task<Result<Flow>> consume_batch(ExecutionContext& context, std::span<KeyedRow> batch, bool has_candidates,
                                   RowConsumer consume_row) const {
    if (search_.index_position || has_candidates) SIDEDB_CO_TRY(prefetch_indexed_rows(context, batch));
    for (size_t i = 0; i < batch.size(); ++i) {
      if (i > 0 && (i % kMaximumBatchRows == 0 || is_time_slice_expired()))
        SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      KeyedRow& item = batch[i];
      if (search_.index_position) {
        // The batch of entries is small, but the consumer may buffer their rows.
        if (should_queue_read(context, 0)) [[unlikely]]
          SIDEDB_CO_TRY(co_await admit_statement(context, kLargeReadLimits));
        SIDEDB_CO_ASSIGN(item, co_await read_indexed_row(context, item.key));
        if (!item.row) continue;  // a load has left the entry, so it does not count against the row budget
      } else if (has_candidates) {
        SIDEDB_CO_ASSIGN(item.row, co_await read_candidate_row(context, reference_, table_.id, item.key));
        if (!item.row) continue;
      }
      if (!search_.index_position || !has_candidates) SIDEDB_CO_TRY(context.count_examined_rows(1));
      SIDEDB_CO_TRY(reference_.load_row(context.frame, std::move(item)));
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return flow;
    }
    co_return Flow::kContinue;
  }

  Status prefetch_indexed_rows(ExecutionContext& context, std::span<const KeyedRow> entries) const {
    RowKeyList keys;
    for (const KeyedRow& entry : entries) {
      SIDEDB_ASSIGN(const auto key, reference_.extract_primary_key(search_.index_position, entry.key));
      keys.emplace_back(table_.id).key = key;
    }
    context.get_engine().prefetch_rows(keys);
    return Ok{};
  }

  // The row is null if the entry is stale.
  Task<Result<KeyedRow>> read_indexed_row(ExecutionContext& context, std::string_view entry_key) const {
    SIDEDB_CO_ASSIGN(const auto key, reference_.codec.extract_primary_key(*search_.index_position, entry_key));
    SIDEDB_CO_ASSIGN(RowPointer row, co_await read_candidate_row(context, reference_, table_.id, key));
    if (!row) co_return KeyedRow{};
    SIDEDB_CO_ASSIGN(const bool is_current, is_entry_current(entry_key, key, *row));
    co_return is_current ? KeyedRow{std::string(key), std::move(row)} : KeyedRow{};
  }

  Result<bool> is_entry_current(std::string_view entry_key, std::string_view primary_key, std::string_view row) const {
    CellList cells;
    SIDEDB_TRY(reference_.decode_row(row, cells));
    std::string expected_key;
    expected_key.reserve(entry_key.size());
    SIDEDB_TRY(reference_.codec.append_index_key(expected_key, *search_.index_position, cells, primary_key));
    return expected_key == entry_key;
  }

  const TableReference& reference_;
  const Table& table_;
  KeySearch search_;
  std::vector<SearchUnion> alternatives_;
  MapId map_;
};

}  // namespace

std::unique_ptr<const PrefetchableScan> make_scan_node(const TableReference& reference, KeySearch search,
                                                       std::vector<SearchUnion> alternatives) {
  if (search.is_point_lookup) return std::make_unique<KeyScanNode>(reference, std::move(search));
  return std::make_unique<RangeScanNode>(reference, std::move(search), std::move(alternatives));
}

}  // namespace sidedb
