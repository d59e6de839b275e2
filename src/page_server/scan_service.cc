#include "page_server/scan_service.h"

#include "storage/cached_ranges.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;
constexpr size_t kMaximumQueuedRequests = 4096;
constexpr size_t kMaximumProbeResponseBytes = 1 << 20;
constexpr uint32_t kMaximumTargetBytes = 8 << 20;

}  // namespace

Task<Status> ScanService::admit_request(Lsn lsn) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(lsn, kApplyTimeout));
  if (pool_slots_.get_waiter_count() + disk_slot_.get_waiter_count() >= kMaximumQueuedRequests) {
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

Task<Result<ScanResponse>> ScanService::scan_range(ScanRange scan) {
  ScanRequest& request = scan.request;
  request.target_bytes = std::min(request.target_bytes, kMaximumTargetBytes);
  SIDEDB_CO_TRY(co_await admit_request(request.lsn));
  SIDEDB_CO_ASSIGN(BatchSource source, choose_batch_source(scan));
  const std::vector<PrefetchedColumn> recent_columns =
      history_.record_request(scan.map, request.columns, get_monotonic_time());
  Semaphore::Permit disk_slot;
  if (!source.cached_range) {
    source = {};  // compaction may replace its files during the wait
    disk_slot = co_await disk_slot_.acquire();
    SIDEDB_CO_ASSIGN(source, choose_batch_source(scan));
    if (source.cached_range) disk_slot.reset();
  }
  request.range = source.cached_range ? *source.cached_range
                                      : limit_disk_range(source.contents, request,
                                                         intersect_ranges(source.range, source.contents.range));
  const Semaphore::Permit pool_slot = co_await pool_slots_.acquire();
  Result<ScanResponse> response =
      co_await run_blocking(pool_, [&] { return sidedb::scan_range(source.contents, request, recent_columns); });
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

Task<Result<ProbeLoad::Response>> ScanService::probe_load(ProbeLoad request) {
  if (request.keys.empty() || !std::ranges::is_sorted(request.keys)) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "the keys of a probe are empty or not sorted");
  }
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.seal_lsn, kApplyTimeout));
  const ReadSnapshot snapshot(store_);
  const KeyRange range{request.keys.front(), make_next_key(request.keys.back())};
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
