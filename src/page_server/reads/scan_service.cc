#include "page_server/reads/scan_service.h"

#include "page_server/loads/load_preview.h"
#include "page_server/reads/row_export.h"
#include "storage/scan/batch_extent.h"
#include "storage/shard/deferred_runs.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;
constexpr size_t kMaximumQueuedRequests = 4096;
constexpr size_t kMaximumProbeResponseBytes = 1 << 20;
constexpr uint32_t kMaximumTargetBytes = 8 << 20;
// A load waits for its slowest replica, whereas a scan can use another. So beside a backlog of uploads a batch takes
// this many slots, for twice its duration. That also frees what no budget covers: the event loop and the network
// interface.
constexpr uint64_t kSlotsBesideUploadBacklog = 4;
constexpr Duration kMaximumSlotDelay = 200ms;

Task<> release_slots_after(Semaphore::Permit /*slots*/, Duration delay) { co_await sleep_for(delay); }

}  // namespace

Task<Status> ScanService::admit_request(Lsn lsn) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(lsn, kApplyTimeout));
  if (pool_slots_.get_waiter_count() + disk_slots_.get_waiter_count() >= kMaximumQueuedRequests) {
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
  return BatchSource{*contents, find_batch_extent(*contents, request)};
}

Task<Result<ScanResponse>> ScanService::scan_range(ScanRange scan) {
  ScanRequest& request = scan.request;
  request.target_bytes = std::min(request.target_bytes, kMaximumTargetBytes);
  SIDEDB_CO_TRY(co_await admit_request(request.lsn));
  SIDEDB_CO_ASSIGN(BatchSource source, choose_batch_source(scan));
  const std::vector<PrefetchedColumn> recent_columns =
      history_.record_request(scan.map, request.columns, get_monotonic_time());
  DiskSlotQueue::Slot disk_slot;
  if (source.extent.read_bytes > 0) {
    // Compaction may replace the source's files during the wait.
    const uint64_t read_bytes = std::exchange(source, {}).extent.read_bytes;
    disk_slot = co_await disk_slots_.acquire_slot(read_bytes);
    SIDEDB_CO_ASSIGN(source, choose_batch_source(scan));
    if (source.extent.read_bytes == 0) disk_slot.reset();  // another batch has read the columns
  }
  const KeyRange requested_range = std::exchange(request.range, source.extent.range);
  Semaphore::Permit pool_slot =
      co_await pool_slots_.acquire(upload_backlog_.is_active() ? kSlotsBesideUploadBacklog : 1);
  const TimePoint start_time = get_monotonic_time();
  Result<ScanResponse> response =
      co_await run_blocking(pool_, [&] { return sidedb::scan_range(source.contents, request, recent_columns); });
  // A batch reads whole stripes, so the damage may be outside its range.
  if (response.has_error(ErrorCode::kDataCorrupted)) {
    store_.report_read_error(response.get_error());
    response = co_await run_blocking(pool_, [&] { return scan_row_blocks(source.contents, request); });
  }
  if (upload_backlog_.is_active())
    spawn(release_slots_after(std::move(pool_slot),
                              std::min<Duration>(get_monotonic_time() - start_time, kMaximumSlotDelay)));
  if (!response) co_return store_.report_read_error(response.get_error());
  if (response->resume_key.empty() && request.range.end != requested_range.end)
    response->resume_key = request.range.end;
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
    Result<std::optional<KeyedVersion>> conflict = co_await run_blocking(pool_, [&] {
      return find_first_common_key(*contents, run, range, request.lsn, request.precedences, request.required_kind,
                                   request.includes_first_commit);
    });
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
  if constexpr (std::same_as<Request, ExportRows>) {
    std::vector<Lsn> publish_lsns;
    for (const UndoneLoad& load : request.undone_loads) {
      if (load.is_held) publish_lsns.push_back(load.publish_lsn);
    }
    if (request.reverted_lsn) publish_lsns.push_back(request.reverted_lsn);
    for (const Lsn publish_lsn : publish_lsns) {
      for (const Lsn lsn : {publish_lsn, Lsn(publish_lsn.value - 1)})
        SIDEDB_CO_TRY(snapshot.get_contents(request.map, request.range.begin, lsn, request.lsn));
    }
  }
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
      const SegmentFile* file = run->find_segment(key);
      if (file == nullptr) return ProbeResult{.is_known = true};
      const LoadedSegment segment = file->find_loaded_segment();
      return ProbeResult{.is_known = segment != nullptr && !segment->get_metadata().key_filter.may_contain(key)};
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
