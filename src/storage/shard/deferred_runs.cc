#include "storage/shard/deferred_runs.h"

#include "runtime/bulk_pacing.h"
#include "storage/scan/scan_batch_writer.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// A batch starts by reading a stripe of every run, so it should cover several.
constexpr uint64_t kRowBytesPerBatchByte = 8;
constexpr uint64_t kMaximumKeysPerBatch = 262'144;
// A lookup costs about as much as passing this many keys of a stripe.
constexpr uint64_t kStreamedKeysPerLookup = 1024;
// The rows that a deferred run changes may be larger than the average.
constexpr uint64_t kEstimateMargin = 4;

bool is_deletion(const SortedRun& run) {
  return !run.segments.empty() && run.segments.front()->get_outline().tombstone_count > 0;
}

uint64_t estimate_tombstone_bytes(const SortedRun& run, const KeyRange& range) {
  size_t key_bytes = 0;
  for (const SegmentPointer& segment : run.find_segments(range))
    key_bytes = std::max(key_bytes, segment->get_summary().range.end.size());
  return key_bytes;
}

// Appends the resolved versions with stamp that win a read at its publish.
Status append_resolved_versions(const ShardView& view, CursorOptions options, VersionStamp stamp,
                                SegmentBuilder& output) {
  options.minimum_lsn = options.maximum_lsn = stamp.visibility;
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(view, std::move(options)));
  for (size_t key_count = 1; cursor->has_next_key(); ++key_count) {
    if (key_count % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(cursor->read_next_key());
    const VersionReference* winner = cursor->find_winner(stamp.visibility);
    if (winner == nullptr || winner->header.stamp != stamp) continue;
    SIDEDB_ASSIGN(const RowVersion version, winner->read_version());
    SIDEDB_TRY(output.append_row(cursor->get_key(), version.kind, {}, version.row));
  }
  return Ok{};
}

Status append_versions_by_lookup(const ShardView& view, const SortedRun& run, SegmentBuilder& output) {
  const ShardView key_view{view.range, {}, {std::make_shared<SortedRun>(SortedRun{run.segments, run.load_stamp})}};
  SIDEDB_ASSIGN(const auto keys, VersionCursor::open_cursor(key_view, {.access = PageAccess::kStreamed}));
  while (keys->has_next_key()) {
    SIDEDB_TRY(keys->read_next_key());
    const CursorOptions options{.range = {keys->get_key(), make_next_key(keys->get_key())},
                                .load_page = read_uncached_page};
    SIDEDB_TRY(append_resolved_versions(view, options, *run.load_stamp, output));
  }
  return Ok{};
}

Result<ScanResponse> scan_by_cursor(const ShardView& view, const ScanRequest& request, PageAccess access) {
  const CursorOptions options{.range = request.range,
                              .access = access,
                              .minimum_lsn = request.lsn,
                              .maximum_lsn = request.lsn,
                              .load_page = read_uncached_page,
                              .resolved_columns = request.columns};
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(view, options));
  ScanBatchWriter writer(request, 0);
  uint64_t row_bytes = 0;
  for (size_t key_count = 1; cursor->has_next_key() && !is_resolved_batch_full(request, key_count, row_bytes);
       ++key_count) {
    if (key_count % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(cursor->read_next_key());
    const VersionReference* winner = cursor->find_existing_row(request.lsn);
    if (winner == nullptr) continue;
    SIDEDB_ASSIGN(RowVersion version, winner->read_version(options.resolved_columns));
    row_bytes += version.row.size();
    writer.add_owned_row(std::move(version.row));
  }
  SIDEDB_ASSIGN(std::string batch, writer.finish_batch());
  std::string end_key =
      cursor->has_next_key() ? make_next_key(cursor->get_key()) : intersect_ranges(request.range, view.range).end;
  if (end_key == request.range.end) end_key.clear();
  return ScanResponse{std::move(batch), std::move(end_key)};
}

}  // namespace

Lsn find_deferred_base_lsn(const ShardView& view) {
  Lsn base_lsn = Lsn::get_maximum();
  for (const RunPointer& run : view.runs) {
    if (run->is_deferred()) base_lsn = std::min(base_lsn, Lsn(run->load_stamp->visibility.value - 1));
  }
  return base_lsn;
}

std::vector<Lsn> list_deferred_base_lsns(const ShardView& view, Lsn lsn) {
  std::vector<Lsn> base_lsns;
  for (const RunPointer& run : view.runs) {
    if (run->is_deferred() && run->load_stamp->is_visible_at(lsn))
      base_lsns.emplace_back(run->load_stamp->visibility.value - 1);
  }
  return base_lsns;
}

bool has_deferred_versions(const SortedRun& run, const ScanRequest& request) {
  return run.is_deferred() && run.load_stamp->is_visible_at(request.lsn) && run.overlaps_range(request.range);
}

bool is_resolved_batch_full(const ScanRequest& request, size_t key_count, uint64_t row_bytes) {
  return key_count > kMaximumKeysPerBatch || row_bytes > request.target_bytes * kRowBytesPerBatchByte;
}

Result<ScanResponse> scan_resolved_rows(const ShardView& view, const ScanRequest& request) {
  return scan_by_cursor(view, request, PageAccess::kStreamed);
}

Result<ScanResponse> scan_row_blocks(const ShardView& view, const ScanRequest& request) {
  return scan_by_cursor(view, request, PageAccess::kCached);
}

Status materialize_run(const ShardView& view, const RunPointer& run, SegmentBuilder& output) {
  ShardView older_view = view;
  std::erase(older_view.runs, run);
  output.suggest_symbols(find_current_symbols(older_view));
  const bool is_sparse =
      run->kind != RunKind::kDeleteAll &&
      estimate_run_size(*run, view.range).row_count * kStreamedKeysPerLookup < estimate_view_size(view).row_count;
  SIDEDB_TRY(is_sparse ? append_versions_by_lookup(view, *run, output)
                       : append_resolved_versions(view, {.access = PageAccess::kStreamed}, *run->load_stamp, output));
  return output.finish();
}

uint64_t estimate_materialized_bytes(const ShardView& view, const SortedRun& run) {
  const SizeEstimate own_size = estimate_run_size(run, view.range);
  if (is_deletion(run)) return own_size.size_bytes;
  uint64_t size_bytes = estimate_view_size({view.range, view.memtables}).size_bytes;
  if (run.kind == RunKind::kExtractUpdates) size_bytes += own_size.size_bytes;  // its keys without a row
  for (const RunPointer& other : view.runs) {
    const SizeEstimate size = estimate_run_size(*other, view.range);
    if (size.row_count == 0) continue;
    const uint64_t expected_bytes = run.kind == RunKind::kDeleteAll
                                        ? size.row_count * estimate_tombstone_bytes(*other, view.range)
                                        : own_size.row_count * (size.size_bytes / size.row_count + 1);
    size_bytes += std::min(size.size_bytes, kEstimateMargin * expected_bytes);
  }
  return size_bytes;
}

uint64_t estimate_copied_row_bytes(const ShardView& view, const SortedRun& run) {
  if (run.kind == RunKind::kVersions || run.kind == RunKind::kDeleteAll || is_deletion(run)) return 0;
  ShardView rows = view;
  std::erase_if(rows.runs, [](const RunPointer& other) { return other->is_deferred(); });
  const SizeEstimate size = estimate_view_size(rows);
  const uint64_t row_count = std::min(estimate_run_size(run, view.range).row_count, size.row_count);
  return row_count == 0 ? 0 : row_count * (size.size_bytes / size.row_count + 1);
}

}  // namespace sidedb
