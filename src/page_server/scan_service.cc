#include "page_server/scan_service.h"

#include "page_server/load_preview.h"
#include "page_server/row_export.h"
#include "storage/cached_ranges.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;
constexpr size_t kMaximumQueuedRequests = 4096;
constexpr size_t kMaximumProbeResponseBytes = 1 << 20;
constexpr uint32_t kMaximumTargetBytes = 8 << 20;
// Shorter than the delay after which a client repeats a request on the other replica, whose disk would be read too.
constexpr Duration kMaximumDiskWait = 250ms;
constexpr Duration kPausePollInterval = 2ms;

}  // namespace

Task<Status> ScanService::admit_request(Lsn lsn) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(lsn, kApplyTimeout));
  if (pool_slots_.get_waiter_count() + disk_turns_.get_ticket_count() >= kMaximumQueuedRequests) {
    co_return make_error(ErrorCode::kInsufficientResources, "page server {} has {} scans queued",
                         store_.get_config().name, kMaximumQueuedRequests);
  }
  co_return Ok{};
}

Result<ScanService::BatchSource> ScanService::choose_batch_source(const ScanRange& scan) const {
  ScanRequest request = scan.request;
  if (scan.has_sparse_matches) {
    std::erase_if(request.columns, [&](ColumnId column) {
      return std::ranges::count(request.bounds, column, &ColumnBounds::column) == 0;
    });
  }
  const ReadSnapshot snapshot(store_);
  SIDEDB_ASSIGN(const ShardView* contents,
                snapshot.get_contents(scan.map, request.range.begin, request.lsn, request.lsn));
  for (const KeyRange& range : scan.unread_ranges) {
    const Result<const ShardView*> view = snapshot.get_contents(scan.map, range.begin, request.lsn, request.lsn);
    if (!view || range.is_empty()) continue;
    if (auto cached_range = find_cached_range(**view, request, intersect_ranges(range, (*view)->range))) {
      return BatchSource{**view, range, std::move(cached_range)};
    }
  }
  return BatchSource{*contents, request.range};
}

Task<Result<std::optional<ScanService::BatchSource>>> ScanService::wait_for_batch_source(const ScanRange& scan,
                                                                                         DiskTurns::Ticket& ticket) {
  const TimePoint deadline = get_monotonic_time() + kMaximumDiskWait;
  for (uint64_t known_batch_count = disk_batch_count_;;) {
    const TimePoint now = get_monotonic_time();
    const bool may_read = ticket.try_start_read(now);
    if (may_read || std::exchange(known_batch_count, disk_batch_count_) != disk_batch_count_) {
      SIDEDB_CO_ASSIGN(BatchSource source, choose_batch_source(scan));
      if (may_read || source.cached_range) co_return std::optional(std::move(source));
    }
    if (scan.scan_id != 0 && now >= deadline) co_return std::nullopt;
    const Future<> wakeup = disk_waiters_.emplace_back();
    const Duration timeout = now < deadline ? deadline - now : kMaximumDiskWait;
    co_await wakeup.wait_for(ticket.is_next() ? kPausePollInterval : timeout);
  }
}

void ScanService::wake_disk_waiters() {
  for (const Future<>& waiter : std::exchange(disk_waiters_, {})) waiter.set_value({});
}

Task<Result<ScanResponse>> ScanService::scan_range(ScanRange scan) {
  ScanRequest& request = scan.request;
  request.target_bytes = std::min(request.target_bytes, kMaximumTargetBytes);
  SIDEDB_CO_TRY(co_await admit_request(request.lsn));
  SIDEDB_CO_ASSIGN(BatchSource source, choose_batch_source(scan));
  const std::vector<PrefetchedColumn> recent_columns =
      history_.record_request(scan.map, request.columns, get_monotonic_time());
  std::optional<DiskTurns::Ticket> ticket;
  if (!source.cached_range) {
    source = {};  // compaction may replace its files during the wait
    auto awaited = co_await wait_for_batch_source(scan, ticket.emplace(disk_turns_, scan, get_monotonic_time()));
    if (!awaited || !*awaited || (*awaited)->cached_range) {
      ticket.reset();
      wake_disk_waiters();
    }
    SIDEDB_CO_TRY(awaited);
    if (!*awaited) co_return ScanResponse{.is_deferred = true};
    source = **std::move(awaited);
  }
  request.range = source.cached_range ? *source.cached_range
                                      : limit_disk_range(source.contents, request,
                                                         intersect_ranges(source.range, source.contents.range));
  const Semaphore::Permit pool_slot = co_await pool_slots_.acquire();
  Result<ScanResponse> response =
      co_await run_blocking(pool_, [&] { return sidedb::scan_range(source.contents, request, recent_columns); });
  if (ticket) {
    ticket->finish_read(get_monotonic_time());
    ticket.reset();
    ++disk_batch_count_;
    wake_disk_waiters();
  }
  disk_turns_.record_batch(scan, source.cached_range && response && !response->resume_key.empty(),
                           get_monotonic_time());
  if (!response) co_return store_.report_read_error(response.get_error());
  if (response->resume_key.empty() && request.range.end != source.range.end) response->resume_key = request.range.end;
  sent_bytes_ += response->batch.size();
  co_return response;
}

Task<Result<std::optional<KeyedVersion>>> ScanService::find_load_conflict(FindLoadConflict request) {
  SIDEDB_CO_TRY(co_await admit_request(request.lsn));
  const Semaphore::Permit pool_slot = co_await pool_slots_.acquire();
  const ReadSnapshot snapshot(store_);
  // The shard may have been split since the caller read the shard map.
  for (KeyRange remaining = request.range; !remaining.is_empty();) {
    SIDEDB_CO_ASSIGN(const ShardView* contents,
                     snapshot.get_contents(request.map, remaining.begin, request.lsn, request.lsn));
    const KeyRange range = intersect_ranges(remaining, contents->range);
    SIDEDB_CO_ASSIGN(const RunPointer run,
                     prepared_loads_.make_staged_run(snapshot.get_catalog(), request.load, request.map, range));
    Result<std::optional<KeyedVersion>> conflict =
        co_await run_blocking(pool_, [&] { return find_first_common_key(*contents, run, range, request.lsn); });
    if (!conflict) co_return store_.report_read_error(conflict.get_error());
    if (*conflict) {
      (*conflict)->version.stamp = {};
      co_return conflict;
    }
    if (range.end.empty()) break;
    remaining.begin = range.end;
  }
  co_return std::nullopt;
}

template <typename Request>
Task<Result<typename Request::Response>> ScanService::serve_export(Request request) {
  if (request.range.is_empty()) co_return typename Request::Response{};
  SIDEDB_CO_TRY(co_await admit_request(request.lsn));
  const Semaphore::Permit pool_slot = co_await pool_slots_.acquire();
  const ReadSnapshot snapshot(store_);
  bool is_forward = true;
  if constexpr (std::same_as<Request, ExportRows>) is_forward = request.direction == Direction::kForward;
  SIDEDB_CO_ASSIGN(const ShardView* contents,
                   is_forward ? snapshot.get_contents(request.map, request.range.begin, request.lsn, request.lsn)
                              : snapshot.get_contents_before(request.map, request.range.end, request.lsn, request.lsn));
  auto response = co_await run_blocking(pool_, [&] { return answer_request(*contents, request); });
  if (!response) co_return store_.report_read_error(response.get_error());
  co_return response;
}

template Task<Result<RangeReadResult>> ScanService::serve_export(ExportRows);
template Task<Result<MapSample>> ScanService::serve_export(SampleMap);
template Task<Result<DuplicateSearch>> ScanService::serve_export(FindDuplicateEntry);

Task<Result<PreviewBatch>> ScanService::preview_load(PreviewLoad request) {
  SIDEDB_CO_TRY(co_await admit_request(request.source.lsn));
  if (request.source.is_urgent()) co_return co_await serve_preview(store_, prepared_loads_, probe_pool_, request);
  const Semaphore::Permit pool_slot = co_await pool_slots_.acquire();
  co_return co_await serve_preview(store_, prepared_loads_, pool_, request);
}

Task<Result<ProbeLoad::Response>> ScanService::probe_load(ProbeLoad request) {
  if (request.keys.empty()) co_return make_error(ErrorCode::kInvalidParameterValue, "the probe has no keys");
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.seal_lsn, kApplyTimeout));
  const ReadSnapshot snapshot(store_);
  const auto [first_key, last_key] = std::ranges::minmax_element(request.keys);
  const KeyRange range{*first_key, make_next_key(*last_key)};
  SIDEDB_CO_ASSIGN(RunPointer run,
                   prepared_loads_.make_staged_run(snapshot.get_catalog(), request.load, request.map, range));
  if (!request.reads_pages) {
    ProbeLoad::Response results(request.keys.size());
    std::ranges::transform(request.keys, results.begin(), [&](const std::string& key) {
      const Segment* segment = run->find_segment(key);
      return ProbeResult{.is_known = segment == nullptr || !segment->get_metadata().key_filter.may_contain(key)};
    });
    co_return results;
  }
  const ShardView view{range, {}, {std::move(run)}};
  co_return co_await run_blocking(probe_pool_, [&]() -> Result<ProbeLoad::Response> {
    ProbeLoad::Response versions;
    for (size_t size_bytes = 0; versions.size() < request.keys.size() && size_bytes < kMaximumProbeResponseBytes;) {
      SIDEDB_ASSIGN(std::optional<RowVersion> version, read_staged_row(view, request.keys[versions.size()]));
      size_bytes += version ? version->row.size() : 0;
      versions.push_back({true, std::move(version)});
    }
    return versions;
  });
}

}  // namespace sidedb
