#include "storage/shard/changed_versions.h"

#include "storage/shard/readahead_page_loader.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// A lookup costs about as much as passing this many keys in a merge.
constexpr uint64_t kMergedKeysPerLookup = 32;

// A view with at least the keys that have a version after since_lsn and up to lsn. Its rows mean nothing. nullopt if
// every key may have one.
std::optional<ShardView> select_changed_sources(const ShardView& view, Lsn since_lsn, Lsn lsn) {
  ShardView selected{view.range};
  for (const MemtablePointer& memtable : view.memtables) {
    if (memtable->get_last_lsn() > since_lsn && memtable->get_first_lsn() <= lsn)
      selected.memtables.push_back(memtable);
  }
  for (const RunPointer& run : view.runs) {
    if (run->load_stamp && (run->load_stamp->visibility <= since_lsn || run->load_stamp->visibility > lsn)) continue;
    if (run->kind == RunKind::kDeleteAll) return std::nullopt;
    SortedRun part{.load_stamp = run->load_stamp};
    std::ranges::copy_if(run->segments, std::back_inserter(part.segments), [&](const SegmentPointer& segment) {
      return run->load_stamp ||
             (segment->get_outline().maximum_visibility > since_lsn && run->has_visible_version(*segment, lsn));
    });
    if (!part.segments.empty()) selected.runs.push_back(std::make_shared<SortedRun>(std::move(part)));
  }
  return selected;
}

// Memtables are left out: their keys are cheap to pass, and few of them need a lookup.
uint64_t estimate_run_rows(const ShardView& view) {
  uint64_t row_count = 0;
  for (const RunPointer& run : view.runs) row_count += estimate_run_size(*run, view.range).row_count;
  return row_count;
}

Result<RowVersion> read_restored_version(const ShardView& view, const std::string& key, Lsn reverted_lsn,
                                         std::span<const UndoneLoad> undone_loads,
                                         const ReadaheadPageLoader& load_page) {
  for (Lsn lsn = reverted_lsn;;) {
    SIDEDB_ASSIGN(RowVersion version, read_row(view, key, Lsn(lsn.value - 1), load_page));
    const auto load = std::ranges::find(undone_loads, version.stamp.visibility, &UndoneLoad::publish_lsn);
    const bool is_undone = load != undone_loads.end() && load->revert_lsn >= lsn;
    if (!is_undone) version.stamp = {};
    if (!is_undone || !load->is_held) return version;
    lsn = load->publish_lsn;
  }
}

}  // namespace

Result<RangeRows> read_changed_versions(const ShardView& view, const KeyRange& range, Lsn since_lsn, Lsn lsn,
                                        RangeLimits limits) {
  const ReadaheadPageLoader load_page;
  const std::optional<ShardView> changed = select_changed_sources(view, since_lsn, lsn);
  if (!changed || estimate_run_rows(*changed) * kMergedKeysPerLookup > estimate_run_rows(view)) {
    limits.since_lsn = since_lsn;
    return read_range(view, range, lsn, Direction::kForward, limits, load_page);
  }
  SIDEDB_ASSIGN(const auto cursor,
                VersionCursor::open_cursor(*changed, {range, Direction::kForward, PageAccess::kStreamed, lsn, lsn}));
  RangeRows result;
  uint64_t size_bytes = 0;
  for (uint64_t key_count = 0; cursor->has_next_key() && key_count < limits.examined_key_count &&
                               result.rows.size() < limits.row_count && size_bytes < limits.size_bytes;
       ++key_count) {
    SIDEDB_TRY(cursor->read_next_key());
    const VersionReference* candidate = cursor->find_winner(lsn);
    // A version that loses among these sources also loses in the whole view.
    if (candidate == nullptr || candidate->header.stamp.visibility <= since_lsn) continue;
    SIDEDB_ASSIGN(RowVersion version, read_row(view, cursor->get_key(), lsn, load_page));
    if (version.stamp.visibility <= since_lsn) continue;
    size_bytes += cursor->get_key().size() + version.row.size();
    result.rows.push_back({cursor->get_key(), std::move(version)});
  }
  const std::string next_key = cursor->has_next_key() ? make_next_key(cursor->get_key()) : view.range.end;
  if (!next_key.empty() && range.is_before_end(next_key)) result.remaining = KeyRange{next_key, range.end};
  return result;
}

Result<RangeRows> read_replaced_versions(const ShardView& view, const KeyRange& range, Lsn reverted_lsn,
                                         std::span<const UndoneLoad> undone_loads, Lsn lsn, RangeLimits limits) {
  constexpr uint64_t kMaximumLookupCount = 8192;
  // An undone deletion is still in effect if the record has replaced a table without that key.
  const auto first_load = std::ranges::find_if(
      undone_loads, [&](const UndoneLoad& load) { return load.is_held && load.revert_lsn > reverted_lsn; });
  const Lsn since_lsn((first_load == undone_loads.end() ? reverted_lsn : first_load->publish_lsn).value - 1);
  limits.row_count = std::min(limits.row_count, kMaximumLookupCount);
  SIDEDB_ASSIGN(RangeRows changed, read_changed_versions(view, range, since_lsn, reverted_lsn, limits));
  RangeRows result{.remaining = std::move(changed.remaining)};
  const ReadaheadPageLoader load_page;
  uint64_t size_bytes = 0;
  for (auto& [key, loaded] : changed.rows) {
    if (size_bytes >= limits.size_bytes) {
      result.remaining = KeyRange{key, range.end};
      break;
    }
    if (loaded.stamp.visibility != reverted_lsn && loaded.kind == VersionKind::kRow) continue;
    SIDEDB_ASSIGN(RowVersion earlier, read_restored_version(view, key, reverted_lsn, undone_loads, load_page));
    if (earlier.kind == VersionKind::kTombstone && loaded.kind == VersionKind::kTombstone) continue;
    SIDEDB_ASSIGN(const RowVersion current, read_row(view, key, lsn, load_page));
    if (current.stamp.visibility > reverted_lsn) {
      if (loaded.stamp.visibility != reverted_lsn) continue;
      if (loaded.kind == VersionKind::kRow) earlier = std::move(loaded);
      earlier.stamp = current.stamp;
    }
    size_bytes += key.size() + earlier.row.size();
    result.rows.push_back({std::move(key), std::move(earlier)});
  }
  return result;
}

}  // namespace sidedb
