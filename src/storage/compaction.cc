#include "storage/compaction.h"

#include "storage/version_cursor.h"

namespace sidedb {
namespace {

bool may_hold_older_version(const ShardView& view, std::string_view key, VersionStamp stamp) {
  for (const MemtablePointer& memtable : view.memtables) {
    if (!memtable->is_empty() && memtable->get_first_lsn() <= stamp.precedence) return true;
  }
  return std::ranges::any_of(view.runs, [&](const RunPointer& run) {
    const Segment* segment = run->find_segment(key);
    return segment != nullptr && run->get_minimum_stamp(*segment) < stamp &&
           segment->get_metadata().key_filter.may_contain(key);
  });
}

Status append_version(std::string_view key, const VersionReference& version, SegmentBuilder& output) {
  const auto& [kind, stamp] = version.header;
  if (kind == VersionKind::kTombstone) return output.append_row(key, kind, stamp, {});
  if (version.page == nullptr) return output.append_row(key, kind, stamp, version.memtable_row);
  return output.append_page_row(key, stamp, version.page->get_decoded_page(), version.page_row);
}

}  // namespace

Status merge_versions(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                      SegmentBuilder& output, const ProgressCallback& on_progress) {
  CodedColumns coded_columns;
  if (inputs.memtables.empty()) {
    SIDEDB_ASSIGN(coded_columns, choose_shared_symbols(inputs));
  }
  output.set_coded_columns(coded_columns);
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(inputs, {.access = PageAccess::kDecoded,
                                                                       .minimum_lsn = horizons.history,
                                                                       .on_stripe_read = on_progress,
                                                                       .coded_columns = coded_columns}));
  const Lsn tombstone_limit = std::min(horizons.history, horizons.tombstone);
  size_t memtable_bytes = 0;  // since the last call of on_progress
  while (cursor->has_next_key()) {
    SIDEDB_TRY(cursor->read_next_key());
    const std::string& key = cursor->get_key();
    // A version wins the reads from its visibility up to the least visibility among the versions with greater stamps.
    std::optional<Lsn> superseded_at;
    for (const VersionReference& version : cursor->get_versions()) {
      const auto& [kind, stamp] = version.header;
      if (version.page == nullptr) memtable_bytes += key.size() + version.memtable_row.size();
      const Lsn first_read = std::max(stamp.visibility, horizons.history);
      if (superseded_at && first_read >= *superseded_at) continue;
      superseded_at = first_read;
      if (kind == VersionKind::kTombstone && stamp.visibility <= tombstone_limit &&
          !may_hold_older_version(others, key, stamp)) {
        continue;
      }
      SIDEDB_TRY(append_version(key, version, output));
    }
    if (memtable_bytes >= kSegmentPartBytes && on_progress) {
      memtable_bytes = 0;
      SIDEDB_TRY(on_progress());
    }
  }
  return output.finish();
}

}  // namespace sidedb
