#include "storage/shard/compaction.h"

#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

Result<bool> may_hold_older_version(const ShardView& view, std::string_view key, VersionStamp stamp) {
  for (const MemtablePointer& memtable : view.memtables) {
    if (!memtable->is_empty() && memtable->get_first_lsn() <= stamp.precedence) return true;
  }
  for (const RunPointer& run : view.runs) {
    const SegmentFile* file = run->find_segment(key);
    if (file == nullptr || run->get_minimum_stamp(*file) >= stamp) continue;
    SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
    if (segment->get_metadata().key_filter.may_contain(key)) return true;
  }
  return false;
}

Status append_version(std::string_view key, const VersionReference& version, SegmentBuilder& output) {
  const auto& [kind, stamp] = version.header;
  if (kind == VersionKind::kTombstone) return output.append_row(key, kind, stamp, {});
  if (version.page == nullptr) return output.append_row(key, kind, stamp, version.memtable_row);
  return output.append_page_row(key, stamp, version.page->get_decoded_page(), version.page_row);
}

}  // namespace

LsnSet RetentionHorizons::get_collected_positions() const {
  LsnSet positions;
  positions.add_set(gaps);  // they may come from a message, in any order
  positions.add_range({Lsn(), history});
  return positions;
}

Status merge_versions(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                      SegmentBuilder& output, const ProgressCallback& on_progress) {
  SIDEDB_TRY(VersionMerger(inputs, others, horizons, output, on_progress).merge_keys([] { return false; }));
  return Ok{};
}

VersionMerger::VersionMerger(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                             SegmentBuilder& output, ProgressCallback on_progress)
    : inputs_(inputs), others_(others), horizons_(horizons), output_(output), on_progress_(std::move(on_progress)) {}

VersionMerger::~VersionMerger() = default;

Status VersionMerger::open_inputs() {
  if (inputs_.memtables.empty()) {
    SIDEDB_ASSIGN(coded_columns_, choose_shared_symbols(inputs_));
  }
  output_.set_coded_columns(coded_columns_);
  SIDEDB_ASSIGN(cursor_, VersionCursor::open_cursor(inputs_, {.access = PageAccess::kDecoded,
                                                              .minimum_lsn = horizons_.history,
                                                              .on_stripe_read = on_progress_,
                                                              .coded_columns = coded_columns_,
                                                              .splits_keys = true}));
  return Ok{};
}

Status VersionMerger::append_tombstones() {
  for (const VersionStamp stamp : tombstones_)
    SIDEDB_TRY(output_.append_row(cursor_->get_key(), VersionKind::kTombstone, stamp, {}));
  tombstones_.clear();
  return Ok{};
}

Status VersionMerger::append_winners() {
  const std::string& key = cursor_->get_key();
  const Lsn tombstone_limit = std::min(horizons_.get_continuous_begin(), horizons_.tombstone);
  // A version wins the reads from its visibility up to the least visibility among the versions with greater stamps.
  for (const VersionReference& version : cursor_->get_versions()) {
    const auto& [kind, stamp] = version.header;
    const Lsn first_read = std::max(stamp.visibility, horizons_.history);
    if (superseded_at_ && first_read >= *superseded_at_) continue;
    const std::optional<Lsn> end = std::exchange(superseded_at_, first_read);
    if (end && horizons_.gaps.contains_range({first_read, *end})) continue;
    if (kind == VersionKind::kTombstone && stamp.visibility <= tombstone_limit) {
      tombstones_.push_back(stamp);
    } else {
      SIDEDB_TRY(append_tombstones());
      SIDEDB_TRY(append_version(key, version, output_));
    }
  }
  if (cursor_->has_older_versions()) return Ok{};
  superseded_at_.reset();
  // A tombstone that hides no version is equivalent to the absence of its key.
  for (; !tombstones_.empty(); tombstones_.pop_back()) {
    SIDEDB_ASSIGN(const bool may_hide_version, may_hold_older_version(others_, key, tombstones_.back()));
    if (may_hide_version) break;
  }
  return append_tombstones();
}

Result<bool> VersionMerger::merge_keys(absl::FunctionRef<bool()> should_pause) {
  if (cursor_ == nullptr) SIDEDB_TRY(open_inputs());
  size_t memtable_bytes = 0;  // since the last call of on_progress_
  while (cursor_->has_next_key()) {
    SIDEDB_TRY(cursor_->read_next_key());
    const std::string& key = cursor_->get_key();
    if (!inputs_.memtables.empty()) {
      for (const VersionReference& version : cursor_->get_versions()) {
        if (version.page == nullptr) memtable_bytes += key.size() + version.memtable_row.size();
      }
    }
    // The usual case: every retained position sees the same row.
    if (const auto versions = cursor_->get_versions();
        !versions.empty() && !superseded_at_ && !cursor_->has_older_versions() &&
        versions[0].header.kind == VersionKind::kRow && versions[0].header.stamp.visibility <= horizons_.history) {
      SIDEDB_TRY(append_version(key, versions[0], output_));
    } else {
      SIDEDB_TRY(append_winners());
    }
    if (memtable_bytes >= kSegmentPartBytes && on_progress_) {
      memtable_bytes = 0;
      SIDEDB_TRY(on_progress_());
    }
    if (should_pause()) return false;
  }
  SIDEDB_TRY(output_.finish());
  return true;
}

}  // namespace sidedb
