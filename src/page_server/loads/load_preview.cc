#include "page_server/loads/load_preview.h"

#include "common/row_update.h"
#include "page_server/loads/range_cursor.h"
#include "page_server/reads/read_snapshot.h"
#include "runtime/bulk_pacing.h"
#include "storage/shard/readahead_page_loader.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;
constexpr uint64_t kResponseBytes = uint64_t{4} << 20;
constexpr uint64_t kMaximumExaminedKeys = 131'072;

bool is_single_key(const KeyRange& range) {
  return range.end.size() == range.begin.size() + 1 && range.end.back() == '\0' && range.end.starts_with(range.begin);
}

class BatchReader {
 public:
  BatchReader(const ShardView& contents, const OpenLoad& load, const RunPointer& staged_run, const PreviewLoad& request)
      : request_(request), view_(contents), lsn_(request.source.lsn.value + 1) {
    ShardView staged_view{contents.range};
    if (staged_run) staged_view.runs = {staged_run};
    const bool keeps_staged_rows =
        load.begin.mode != LoadMode::kUpdate && load.begin.policy != ConflictPolicy::kKeepNewer;
    const PreviewRows rows = request.rows;
    if (rows == PreviewRows::kStaged || (rows == PreviewRows::kLoadedKeys && keeps_staged_rows)) {
      view_ = std::move(staged_view);
      return;
    }
    if (rows == PreviewRows::kLoadedKeys || rows == PreviewRows::kReplaced) key_view_ = std::move(staged_view);
    if (!staged_run || rows == PreviewRows::kWithoutLoad || rows == PreviewRows::kReplaced) return;
    for (SortedRun& run : list_published_runs(load, request.map, *staged_run, lsn_)) {
      view_.runs.insert(view_.runs.begin(), std::make_shared<SortedRun>(std::move(run)));
    }
  }

  Result<PreviewBatch> read_batch() {
    RangeCursor keys = make_cursor(key_view_ ? *key_view_ : view_);
    RangeCursor rows = make_cursor(view_);
    for (const KeyRange& range : request_.ranges) {
      if (is_full() || !view_.range.contains(range.begin)) {
        batch_.resume_key = range.begin;
      } else if (request_.source.is_urgent() && !key_view_ && request_.rows != PreviewRows::kStaged &&
                 is_single_key(range)) {
        SIDEDB_ASSIGN(RowVersion version, read_row(view_, range.begin, lsn_));
        if (version.kind == VersionKind::kRow) add_row(range.begin, std::move(version.row));
      } else {
        SIDEDB_TRY(read_key_range(range, keys, rows));
      }
      if (!batch_.resume_key.empty()) break;
    }
    return std::move(batch_);
  }

 private:
  bool is_full() const {
    return size_bytes_ >= kResponseBytes || examined_key_count_ >= kMaximumExaminedKeys ||
           batch_.rows.size() >= std::max<uint64_t>(request_.row_limit, 1);
  }

  void count_examined_key() {
    if (examined_key_count_++ % kRowsPerPacingCall == 0 && !request_.source.is_urgent()) pace_bulk_thread();
  }

  RangeCursor make_cursor(const ShardView& view) {
    const bool is_urgent = request_.source.is_urgent();
    const CursorOptions options{.minimum_lsn = lsn_,
                                .maximum_lsn = lsn_,
                                .load_page = is_urgent ? PageLoader(read_segment_page) : PageLoader(page_loader_),
                                .resolved_columns = request_.columns};
    return {view, options, request_.ranges.back().end, is_urgent ? 0 : RangeCursor::kInitialCredit};
  }

  // rows is used only if keys reads key_view_.
  Status read_key_range(const KeyRange& range, RangeCursor& keys, RangeCursor& rows) {
    SIDEDB_ASSIGN(const VersionCursor* cursor, keys.seek_range(range));
    if (cursor == nullptr) count_examined_key();
    while (cursor != nullptr) {
      if (is_full()) {
        batch_.resume_key = cursor->get_key();
        return Ok{};
      }
      count_examined_key();
      const VersionCursor* row_cursor = cursor;
      if (key_view_) {
        SIDEDB_ASSIGN(row_cursor, rows.seek_range({cursor->get_key(), make_next_key(cursor->get_key())}));
      }
      if (row_cursor != nullptr) SIDEDB_TRY(add_current_row(*row_cursor));
      SIDEDB_ASSIGN(cursor, keys.read_next_key(range));
    }
    if (!view_.range.end.empty() && range.is_before_end(view_.range.end)) batch_.resume_key = view_.range.end;
    return Ok{};
  }

  Status add_current_row(const VersionCursor& cursor) {
    const VersionReference* winner = cursor.find_existing_row(lsn_);
    if (winner == nullptr && request_.rows == PreviewRows::kStaged) add_row(cursor.get_key(), {});
    if (winner == nullptr) return Ok{};
    SIDEDB_ASSIGN(RowVersion version, winner->read_version(request_.columns));
    add_row(cursor.get_key(), std::move(version.row));
    return Ok{};
  }

  void add_row(const std::string& key, std::string row) {
    size_bytes_ += key.size() + row.size();
    batch_.rows.push_back({key, std::move(row)});
  }

  const PreviewLoad& request_;
  ShardView view_;
  std::optional<ShardView> key_view_;  // if set, only its keys are read from view_
  const Lsn lsn_;                      // of the assumed publish; no record has it, because records are longer
  ReadaheadPageLoader page_loader_;
  PreviewBatch batch_;
  uint64_t size_bytes_ = 0;
  uint64_t examined_key_count_ = 0;
};

}  // namespace

std::vector<SortedRun> list_published_runs(const OpenLoad& load, MapId map, SortedRun staged, Lsn publish_lsn) {
  std::vector<SortedRun> runs;
  if (load.begin.mode == LoadMode::kReplaceTable) {
    runs.push_back({{}, make_replacement_stamp(publish_lsn), RunKind::kDeleteAll});
  }
  staged.load_stamp = load.get_stamp(map, publish_lsn);
  // Under keep-newer, a tombstone also overrides the row of an earlier extract that is published later.
  // Releases before segment format 3 attached all tombstones of a delete load, and another replica may have done so.
  const bool defers_deletions = load.begin.mode == LoadMode::kDelete &&
                                load.begin.policy != ConflictPolicy::kKeepNewer && !staged.segments.empty() &&
                                staged.segments.front()->get_format_version() >= 3;
  if ((load.begin.mode == LoadMode::kUpdate || defers_deletions) && std::ranges::count(load.begin.tables, map) > 0) {
    // The records of releases up to 0.3.0 have no updated_columns, so all replicas replay them alike.
    staged.kind = load.begin.updated_columns.contains(map) ? RunKind::kExtractUpdates : RunKind::kColumnUpdates;
  }
  runs.push_back(std::move(staged));
  return runs;
}

Task<Result<PreviewBatch>> serve_preview(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool,
                                         const PreviewLoad& request) {
  if (request.ranges.empty()) co_return PreviewBatch{};
  const PreviewSource& source = request.source;
  SIDEDB_CO_TRY(co_await store.wait_until_applied(source.lsn, kApplyTimeout));
  const Lsn lsn = request.rows == PreviewRows::kStaged ? store.get_applied_lsn() : source.lsn;
  const ReadSnapshot snapshot(store);
  const Catalog& catalog = snapshot.get_catalog();
  const OpenLoad* load = catalog.find_open_load(source.load);
  const ShardMap* map = catalog.find_map(request.map);
  if (load == nullptr || map == nullptr) {
    co_return make_error(ErrorCode::kLoadNotSealed, "load {} is closed, or map {} was dropped", source.load,
                         request.map);
  }
  SIDEDB_CO_ASSIGN(const ShardView* contents,
                   snapshot.get_contents(request.map, request.ranges.front().begin, lsn, lsn));
  RunPointer staged_run;
  if (std::ranges::count(load->begin.tables, map->table) > 0) {
    SIDEDB_CO_ASSIGN(staged_run, prepared_loads.make_staged_run(catalog, source.load, request.map, contents->range));
  }
  Result<PreviewBatch> batch =
      co_await run_blocking(pool, [&] { return BatchReader(*contents, *load, staged_run, request).read_batch(); });
  if (!batch) co_return store.report_read_error(batch.get_error());
  co_return batch;
}

}  // namespace sidedb
