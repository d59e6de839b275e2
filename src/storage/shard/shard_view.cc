#include "storage/shard/shard_view.h"

#include <absl/container/inlined_vector.h>

#include "storage/shard/deleted_ranges.h"
#include "storage/shard/readahead_page_loader.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// Passing this many keys takes about as long as a request.
constexpr uint64_t kAbsentKeysPerMark = 1024;
// Bounds the duration of a range read that passes large deleted rows.
constexpr uint64_t kMaximumLoadedBytes = 64 << 20;
// The same for a read of some columns, whose result may be far smaller than its pages.
constexpr uint64_t kMaximumLoadedBytesForColumns = 8 << 20;

// Finds the winning version of one key.
class KeyLookup {
 public:
  KeyLookup(std::string_view key, Lsn lsn, PageLoader load_page) : key_(key), lsn_(lsn), load_page_(load_page) {}

  Status search_view(const ShardView& view) {
    if (!view.range.contains(key_)) return Ok{};
    for (const MemtablePointer& memtable : view.memtables) {
      const Memtable::Node* node = memtable->find_key(key_);
      if (node == nullptr) continue;
      if (const auto* version = node->find_version(lsn_); version != nullptr && is_better(version->get_stamp())) {
        winner_ = {{version->kind, version->get_stamp()}, version->row};
      }
    }
    for (const RunPointer& run : view.runs) {
      if (run->is_deferred() && may_win(*run)) [[unlikely]] {
        SIDEDB_ASSIGN(const bool may_have_key, may_hold_key(*run));
        if (may_have_key) return resolve_versions(view);
      }
      const SegmentFile* file = run->find_segment(key_);
      if (file == nullptr || !run->has_visible_version(*file, lsn_) || !is_better(run->get_maximum_stamp(*file)))
        continue;
      SIDEDB_ASSIGN(LoadedSegment segment, load_page_.load_segment(*file));
      if (!segment->get_metadata().key_filter.may_contain(key_)) continue;
      SIDEDB_TRY(search_segment(*run, *searched_segments_.emplace_back(std::move(segment))));
    }
    return Ok{};
  }

  VersionReference get_winner() const { return winner_.value_or(VersionReference{{VersionKind::kTombstone}}); }

 private:
  bool is_better(VersionStamp stamp) const { return !winner_ || stamp > winner_->header.stamp; }

  Result<bool> may_hold_key(const SortedRun& run) const {
    const SegmentFile* file = run.find_segment(key_);
    if (file == nullptr) return run.kind == RunKind::kDeleteAll;
    SIDEDB_ASSIGN(const LoadedSegment segment, load_page_.load_segment(*file));
    return segment->get_metadata().key_filter.may_contain(key_);
  }

  bool may_win(const SortedRun& deferred_run) const {
    return deferred_run.load_stamp->is_visible_at(lsn_) && is_better(*deferred_run.load_stamp);
  }

  // Finds the winner among all versions of the key.
  Status resolve_versions(ShardView view) {
    for (RunPointer& run : std::exchange(view.runs, {})) {
      SIDEDB_ASSIGN(const bool may_have_key, may_hold_key(*run));
      if (may_have_key) view.runs.push_back(std::move(run));
    }
    const CursorOptions options{.range = {std::string(key_), make_next_key(key_)},
                                .minimum_lsn = lsn_,
                                .maximum_lsn = lsn_,
                                .load_page = load_page_};
    SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(view, options));
    if (cursor->has_next_key()) SIDEDB_TRY(cursor->read_next_key());
    if (const VersionReference* winner = cursor->find_winner(lsn_)) {
      SIDEDB_ASSIGN(RowVersion version, winner->read_version());
      resolved_row_ = std::move(version.row);
      winner_ = {winner->header, resolved_row_};
    }
    return Ok{};
  }

  // The stamps of a key descend, so its first visible version is the segment's best. They may span several blocks.
  Status search_segment(const SortedRun& run, const Segment& segment) {
    KeyBuffer buffer;
    SIDEDB_ASSIGN(size_t index, find_first_visible_block(segment, key_, lsn_, load_page_));
    for (; index < segment.get_metadata().blocks.size(); ++index) {
      SIDEDB_ASSIGN(PagePointer page, load_page_(segment, index));
      const KeyChunk& keys = page->get_keys();
      for (size_t row = keys.find_row(key_); row < keys.get_row_count(); ++row) {
        const VersionHeader header = keys.get_header(row, run.load_stamp);
        if (keys.get_key(row, buffer) != key_ || !is_better(header.stamp)) return Ok{};
        if (header.stamp.is_visible_at(lsn_)) {
          winner_ = {header, {}, page.get(), row};
          winner_page_ = std::move(page);
          return Ok{};
        }
      }
    }
    return Ok{};
  }

  std::string_view key_;
  Lsn lsn_;
  PageLoader load_page_;
  std::optional<VersionReference> winner_;
  absl::InlinedVector<LoadedSegment, 2> searched_segments_;  // winner_page_ points into one of them
  PagePointer winner_page_;
  std::string resolved_row_;
};

// A part of range that contains all keys that the view has in range. nullopt if it has none. It reads no page.
std::optional<KeyRange> find_occupied_range(const ShardView& view, const KeyRange& range) {
  std::optional<KeyRange> hull;
  const auto extend_hull = [&](const KeyRange& other) {
    if (!hull) hull = other;
    hull->begin = std::min(hull->begin, other.begin);
    hull->end = hull->end.empty() || other.end.empty() ? std::string() : std::max(hull->end, other.end);
  };
  for (const MemtablePointer& memtable : view.memtables) {
    const auto* node = memtable->find_at_or_after(range.begin);
    if (node != nullptr && range.is_before_end(node->key)) extend_hull({std::string(node->key), range.end});
  }
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->find_segments(range)) {
      extend_hull(intersect_ranges(segment->get_summary().range, range));
    }
  }
  return hull;
}

// Decodes the rows of one range read. Once the read has proved long, it decodes the next rows of a page together.
class RangeDecoder {
 public:
  RangeDecoder(Direction direction, ColumnSelection columns) : direction_(direction), columns_(columns) {}

  // Call it for each loaded page. Pages are identified by their addresses, and it may have that of a freed one.
  void discard_rows(const Page& page) { groups_.erase(&page); }

  // About expected_row_count rows will be read, this one included.
  Result<RowVersion> read_version(const VersionReference& version, size_t expected_row_count) {
    const Page* page = version.page;
    if (page != nullptr && page->get_decoded_page()) return read_decoded_version(version);
    if (page == nullptr && columns_) return select_memtable_cells(version);
    if (page == nullptr || expected_row_count < kMinimumGroupRows || !page->has_columns())
      return version.read_version(columns_);
    if (groups_.size() >= kMaximumGroupCount) groups_.clear();
    auto& [first_row, rows] = groups_[page];
    const size_t row = version.page_row;
    if (row - first_row >= rows.size()) {
      const bool is_forward = direction_ == Direction::kForward;
      const size_t row_count = std::min(
          {expected_row_count, kMaximumGroupRows, is_forward ? page->get_keys().get_row_count() - row : row + 1});
      first_row = is_forward ? row : row + 1 - row_count;
      SIDEDB_ASSIGN(rows, page->read_rows(first_row, row_count, columns_));
    }
    return RowVersion{version.header.kind, version.header.stamp, std::move(rows[row - first_row])};
  }

 private:
  static constexpr size_t kMinimumGroupRows = 8;
  static constexpr size_t kMaximumGroupRows = 128;
  static constexpr size_t kMaximumGroupCount = 64;

  bool is_selected(ColumnId column) const { return !columns_ || std::ranges::count(*columns_, column) > 0; }

  Result<RowVersion> select_memtable_cells(const VersionReference& version) const {
    RowVersion selected{version.header.kind, version.header.stamp};
    RowWriter writer(selected.row);
    RowReader reader(version.memtable_row);
    while (reader.read_next()) {
      if (is_selected(reader.get_column())) writer.append_cell(reader.get_column(), reader.get_cell());
    }
    if (reader.has_failed()) return Error{ErrorCode::kDataCorrupted, "a memtable has a malformed row"};
    return selected;
  }

  RowVersion read_decoded_version(const VersionReference& version) {
    row_buffer_.clear();
    RowWriter writer(row_buffer_);
    for (const auto& [column, cells] : version.page->get_decoded_page()->columns) {
      if (is_selected(column)) writer.append_cell(column, cells.get_cell(version.page_row));
    }
    return {version.header.kind, version.header.stamp, row_buffer_};
  }

  struct RowGroup {
    size_t first_row = 0;
    std::vector<std::string> rows;
  };

  Direction direction_;
  ColumnSelection columns_;
  std::string row_buffer_;
  absl::flat_hash_map<const Page*, RowGroup> groups_;
};

}  // namespace

std::span<const SegmentPointer> SortedRun::find_segments(const KeyRange& range) const {
  if (range.is_empty()) return {};
  const auto begin = std::ranges::partition_point(
      segments, [&](const SegmentPointer& segment) { return segment->get_summary().range.end <= range.begin; });
  return {begin, std::partition_point(begin, segments.end(), [&](const SegmentPointer& segment) {
            return range.is_before_end(segment->get_summary().range.begin);
          })};
}

const SegmentFile* SortedRun::find_segment(std::string_view key) const {
  const auto found = std::ranges::partition_point(
      segments, [&](const SegmentPointer& segment) { return segment->get_summary().range.end <= key; });
  return found != segments.end() && (*found)->get_summary().range.begin <= key ? found->get() : nullptr;
}

Lsn SortedRun::compute_maximum_visibility() const {
  Lsn lsn = load_stamp ? load_stamp->visibility : Lsn();
  for (const SegmentPointer& segment : segments) lsn = std::max(lsn, segment->get_outline().maximum_visibility);
  return lsn;
}

Result<RowVersion> read_row(const ShardView& view, std::string_view key, Lsn lsn, PageLoader load_page) {
  KeyLookup lookup(key, lsn, load_page);
  SIDEDB_TRY(lookup.search_view(view));
  return lookup.get_winner().read_version();
}

Result<RangeRows> read_range(const ShardView& view, const KeyRange& range, Lsn lsn, Direction direction,
                             const RangeLimits& limits, PageLoader load_page) {
  const bool reads_stripes = limits.bypasses_cache && direction == Direction::kForward;
  const PageAccess access = reads_stripes ? PageAccess::kDecoded : PageAccess::kCached;
  RangeDecoder decoder(direction, limits.columns);
  const uint64_t maximum_loaded_bytes = limits.columns ? kMaximumLoadedBytesForColumns : kMaximumLoadedBytes;
  uint64_t loaded_bytes = 0;
  const auto load_counted_page = [&](const Segment& segment, size_t page_index) {
    Result<PagePointer> page = load_page(segment, page_index);
    if (!page) return page;
    decoder.discard_rows(**page);
    loaded_bytes += (*page)->get_encoded_bytes();
    return page;
  };
  SIDEDB_ASSIGN(const auto cursor,
                VersionCursor::open_cursor(
                    view, {range, direction, access, lsn, lsn, {}, {load_counted_page, load_page.may_block()}}));
  const bool is_forward = direction == Direction::kForward;
  RangeRows result;
  uint64_t size_bytes = 0;
  uint64_t examined_key_count = 0;
  uint64_t absent_key_count = 0;  // since the last row or mark
  const auto get_unread_range = [&] {
    return is_forward ? KeyRange{make_next_key(cursor->get_key()), range.end}
                      : KeyRange{range.begin, cursor->get_key()};
  };
  bool may_have_more_rows = true;      // in the view
  std::optional<KeyRange> live_range;  // what follows the last mark, without the deleted keys at its start
  while (may_have_more_rows && cursor->has_next_key() && result.rows.size() < limits.row_count &&
         size_bytes < limits.size_bytes && examined_key_count < limits.examined_key_count &&
         (loaded_bytes < maximum_loaded_bytes || examined_key_count == 0)) {
    SIDEDB_TRY(cursor->read_next_key());
    ++examined_key_count;
    const VersionReference* winner = limits.since_lsn ? cursor->find_winner(lsn) : cursor->find_existing_row(lsn);
    if (limits.since_lsn && (winner == nullptr || winner->header.stamp.visibility <= *limits.since_lsn)) continue;
    if (winner != nullptr && winner->header.kind == VersionKind::kTombstone) {
      size_bytes += cursor->get_key().size();
      result.rows.push_back({cursor->get_key(), {VersionKind::kTombstone, winner->header.stamp}});
    } else if (winner != nullptr) {
      const size_t expected_row_count = std::min<size_t>(result.rows.size(), limits.row_count - result.rows.size());
      SIDEDB_ASSIGN(RowVersion version, decoder.read_version(*winner, expected_row_count));
      size_bytes += cursor->get_key().size() + version.row.size();
      result.rows.push_back({cursor->get_key(), std::move(version)});
      absent_key_count = 0;
    } else if (++absent_key_count == std::min(limits.examined_key_count, kAbsentKeysPerMark)) {
      result.tombstone_marks.push_back(cursor->get_key());
      absent_key_count = 0;
      // Deleted keys that reach beyond a whole interval between two marks are worth another request.
      if (live_range && !live_range->contains(cursor->get_key())) break;
      SIDEDB_ASSIGN(live_range, skip_deleted_keys(view, get_unread_range(), direction, load_page));
      may_have_more_rows = live_range.has_value();
    }
  }

  KeyRange remaining = range;
  if (!may_have_more_rows || !cursor->has_next_key()) {
    const std::string& view_bound = is_forward ? view.range.end : view.range.begin;
    if (view_bound.empty()) return result;
    remaining = intersect_ranges(range, is_forward ? KeyRange{view_bound, {}} : KeyRange{{}, view_bound});
  } else if (examined_key_count > 0) {
    remaining = intersect_ranges(get_unread_range(), live_range.value_or(range));
  }
  if (!remaining.is_empty()) result.remaining = std::move(remaining);
  return result;
}

Result<PagePointer> read_uncached_page(const Segment& segment, size_t index) {
  SIDEDB_ASSIGN(PagePointer page, segment.read_uncached_block(index));
  return page;
}

Result<std::optional<KeyedVersion>> find_first_common_key(const ShardView& view, const RunPointer& load,
                                                          const KeyRange& range, Lsn lsn,
                                                          std::optional<std::pair<Lsn, Lsn>> precedences,
                                                          std::optional<VersionKind> required_kind,
                                                          bool includes_first_commit) {
  const ReadaheadPageLoader load_page;
  // A load of new keys mostly lies outside the keys of the view, where it need not be read.
  const std::optional<KeyRange> occupied_range = find_occupied_range(view, intersect_ranges(range, view.range));
  if (!occupied_range) return std::nullopt;
  const ShardView load_view{*occupied_range, {}, {load}};
  SIDEDB_ASSIGN(const auto cursor,
                VersionCursor::open_cursor(load_view, {range, Direction::kForward, PageAccess::kStreamed}));
  while (cursor->has_next_key()) {
    SIDEDB_TRY(cursor->read_next_key());
    KeyLookup lookup(cursor->get_key(), lsn, load_page);
    SIDEDB_TRY(lookup.search_view(view));
    const auto [kind, stamp] = lookup.get_winner().header;
    if (required_kind && kind != *required_kind) continue;
    if (precedences ? stamp > VersionStamp{precedences->first, includes_first_commit ? Lsn() : precedences->first} &&
                          stamp.precedence <= precedences->second
                    : kind == VersionKind::kRow) {
      SIDEDB_ASSIGN(RowVersion version, cursor->get_versions().front().read_version());
      return KeyedVersion{cursor->get_key(), std::move(version)};
    }
  }
  return std::nullopt;
}

}  // namespace sidedb
