#include "page_server/reads/row_service.h"

#include <absl/cleanup/cleanup.h>

#include "storage/shard/readahead_page_loader.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 200ms;
// The caller of an older request has timed out.
constexpr Duration kQueueTimeout = 10s;
constexpr uint64_t kMaximumQueuedReads = 65'536;
constexpr size_t kTargetResponseBytes = 1 << 20;
// A range read within these limits takes less time than handing it to another thread.
constexpr RangeLimits kShortRangeLimits{.row_count = 32, .size_bytes = 64 << 10, .examined_key_count = 256};

Lsn get_required_lsn(const ReadPosition& position) { return std::min(position.not_modified_since, position.lsn); }

Result<const ShardView*> get_contents(const ReadSnapshot& snapshot, const RowRead& read) {
  return snapshot.get_contents(read.map, read.key, read.position.lsn, get_required_lsn(read.position));
}

size_t count_row_bytes(const RowReadResult& result) {
  return result.version.row.size() + (result.staged_version ? result.staged_version->row.size() : 0);
}

}  // namespace

template <typename Read>
Task<std::invoke_result_t<Read, PageLoader>> RowService::run_long_read(Read read) {
  const TimePoint deadline = get_monotonic_time() + kQueueTimeout;
  co_return co_await run_blocking(pool_, [&]() -> std::invoke_result_t<Read, PageLoader> {
    if (get_monotonic_time() > deadline) {
      return make_error(ErrorCode::kTimeout, "a read was queued on page server {} for over {} s",
                        store_.get_config().name, kQueueTimeout / 1s);
    }
    return read(ReadaheadPageLoader(ReadaheadPageLoader::CacheUse::kReadAndFill));
  });
}

Task<Result<std::vector<RowReadResult>>> RowService::read_rows(ReadRows request) {
  SIDEDB_CO_TRY(check_queue_length());
  const size_t read_count = request.reads.size();
  queued_read_count_ += read_count;
  const absl::Cleanup dequeue_reads = [&] { queued_read_count_ -= read_count; };
  const uint64_t earlier_read_count = row_read_count_.fetch_add(read_count, std::memory_order_relaxed);

  Lsn required_lsn;
  for (const RowRead& read : request.reads) required_lsn = std::max(required_lsn, get_required_lsn(read.position));
  // After a timeout, the reads whose own position is applied still succeed.
  if (store_.get_applied_lsn() < required_lsn)
    std::ignore = co_await store_.wait_until_applied(required_lsn, kApplyTimeout);

  const ReadSnapshot snapshot(store_);
  if (read_count > 0) {
    const RowRead& sample = request.reads[earlier_read_count % read_count];
    snapshot.count_reads(sample.map, sample.key, read_count);
  }
  std::vector<RowReadResult> results(read_count);
  size_t remaining_count = read_count;
  size_t response_bytes = 0;
  const Future<> all_finished;
  const auto answer_read = [&](size_t index) -> Task<> {
    Result<RowReadResult> result = RowReadResult{};
    if (response_bytes < kTargetResponseBytes) {
      result = co_await read_version(snapshot, request.reads[index], /*is_batched=*/read_count > 1);
    }
    if (response_bytes >= kTargetResponseBytes) {
      result = make_error(ErrorCode::kInsufficientResources, "the response already has {} bytes", response_bytes);
    }
    if (result) response_bytes += count_row_bytes(*result);
    results[index] = result ? *std::move(result) : RowReadResult{store_.report_read_error(result.get_error())};
    if (--remaining_count == 0) all_finished.set_value({});
  };
  for (size_t i = 0; i < read_count; ++i) spawn(answer_read(i));
  if (remaining_count > 0) co_await all_finished;
  co_return results;
}

Task<Result<RowReadResult>> RowService::read_version(const ReadSnapshot& snapshot, const RowRead& read,
                                                     bool is_batched) {
  RowReadResult result;
  SIDEDB_CO_ASSIGN(const ShardView* contents, get_contents(snapshot, read));
  if (read.staged_load) {
    const KeyRange key_range{read.key, make_next_key(read.key)};
    SIDEDB_CO_ASSIGN(RunPointer run,
                     prepared_loads_.make_staged_run(snapshot.get_catalog(), read.staged_load, read.map, key_range));
    const ShardView staged_view{key_range, {}, {std::move(run)}};
    const auto read_staged = [&](PageLoader load_page) { return read_staged_row(staged_view, read.key, load_page); };
    Result<std::optional<RowVersion>> staged_version = co_await page_fetcher_.run_read(read_staged, is_batched);
    if (staged_version.has_error(ErrorCode::kProgramLimitExceeded))
      staged_version = co_await run_long_read(read_staged);
    SIDEDB_CO_ASSIGN(result.staged_version, std::move(staged_version));
    if (read.is_staged_only) co_return result;
  }
  const auto read_stored = [&](PageLoader load_page) {
    return read_row(*contents, read.key, read.position.lsn, load_page);
  };
  Result<RowVersion> version = co_await page_fetcher_.run_read(read_stored, is_batched);
  if (version.has_error(ErrorCode::kProgramLimitExceeded)) version = co_await run_long_read(read_stored);
  SIDEDB_CO_ASSIGN(result.version, std::move(version));
  co_return result;
}

Task<Result<RangeReadResult>> RowService::read_range(ReadRange request) {
  if (request.range.is_empty()) co_return RangeReadResult{};
  SIDEDB_CO_TRY(check_queue_length());
  ++queued_read_count_;
  const absl::Cleanup dequeue_read = [this] { --queued_read_count_; };
  const Lsn lsn = request.position.lsn;
  const Lsn required_lsn = get_required_lsn(request.position);
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(required_lsn, kApplyTimeout));

  const ReadSnapshot snapshot(store_);
  SIDEDB_CO_ASSIGN(const ShardView* contents,
                   request.direction == Direction::kForward
                       ? snapshot.get_contents(request.map, request.range.begin, lsn, required_lsn)
                       : snapshot.get_contents_before(request.map, request.range.end, lsn, required_lsn));
  snapshot.count_reads(request.map, contents->range.begin, 1);
  RangeLimits limits;
  if (request.row_limit > 0) limits.row_count = request.row_limit;
  const Direction direction = request.direction == Direction::kForward ? Direction::kForward : Direction::kBackward;
  const bool is_short = limits.row_count <= kShortRangeLimits.row_count;
  if (is_short) limits = {limits.row_count, kShortRangeLimits.size_bytes, kShortRangeLimits.examined_key_count};
  limits.columns = request.columns;
  const auto read_rows = [&](PageLoader load_page) {
    return sidedb::read_range(*contents, request.range, lsn, direction, limits, load_page);
  };
  Result<RangeRows> rows = RangeRows{};
  if (is_short) rows = co_await page_fetcher_.run_read(read_rows);
  if (!is_short || rows.has_error(ErrorCode::kProgramLimitExceeded)) rows = co_await run_long_read(read_rows);
  if (!rows) co_return store_.report_read_error(rows.get_error());
  co_return RangeReadResult{std::move(rows->rows), std::move(rows->remaining), std::move(rows->tombstone_marks)};
}

Status RowService::check_queue_length() const {
  if (queued_read_count_ < kMaximumQueuedReads) return Ok{};
  return make_error(ErrorCode::kUnavailable, "page server {} has {} reads queued", store_.get_config().name,
                    queued_read_count_.load());
}

}  // namespace sidedb
