#include "storage/shard/version_cursor.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>

#include "common/row_update.h"
#include "storage/encoding/key_order.h"
#include "storage/shard/deferred_runs.h"

namespace sidedb {

class VersionCursor::Source {
 public:
  virtual ~Source() = default;

  // The next key in the cursor's range and direction; empty after the last.
  std::string_view get_key() const { return key_; }
  bool is_deferred() const { return is_deferred_; }
  // Appends the versions of `key`, which is a copy of get_key(), and moves to the next key. With
  // CursorOptions::splits_keys, a run stops at the end of a page instead.
  virtual Status pop_versions(std::string_view key, std::vector<VersionReference>& versions) = 0;
  // After such a stop: the greatest stamp among the key's remaining versions.
  VersionStamp get_next_stamp() const { return next_stamp_; }

 protected:
  explicit Source(const CursorOptions& options, const SortedRun* run = nullptr)
      : options_(options), is_deferred_(run != nullptr && run->is_deferred()) {}

  const CursorOptions& get_options() const { return options_; }
  bool is_forward() const { return options_.direction == Direction::kForward; }
  void set_next_stamp(VersionStamp stamp) { next_stamp_ = stamp; }
  // For a key that is known to be in the range.
  void set_key_in_range(std::string_view key) { key_ = key; }
  void set_key(std::string_view key) {
    const KeyRange& range = options_.range;
    const bool is_in_range =
        is_forward() ? range.end.empty() || compare_keys(key, range.end) < 0 : compare_keys(key, range.begin) >= 0;
    key_ = is_in_range ? key : std::string_view();
  }

 private:
  const CursorOptions& options_;
  bool is_deferred_;
  std::string_view key_;
  VersionStamp next_stamp_;
};

namespace {

// Merging this many pages takes a few milliseconds.
constexpr size_t kPagesPerProgressCall = 2;

class MemtableSource : public VersionCursor::Source {
 public:
  // It omits the versions that cannot win from minimum_lsn on.
  MemtableSource(const Memtable& memtable, const CursorOptions& options, Lsn minimum_lsn)
      : Source(options), memtable_(memtable), minimum_lsn_(minimum_lsn) {
    set_node(is_forward() ? memtable.find_at_or_after(options.range.begin) : memtable.find_before(options.range.end));
  }

  Status pop_versions(std::string_view key, std::vector<VersionReference>& versions) override {
    for (const auto* version = node_->find_version(get_options().maximum_lsn); version != nullptr;
         version = version->older) {
      versions.push_back({{version->kind, version->get_stamp()}, version->row});
      if (version->lsn <= minimum_lsn_) break;
    }
    set_node(is_forward() ? node_->get_next() : memtable_.find_before(key));
    return Ok{};
  }

 private:
  void set_node(const Memtable::Node* node) {
    node_ = node;
    set_key(node == nullptr ? std::string_view() : node->key);
  }

  const Memtable& memtable_;
  Lsn minimum_lsn_;
  const Memtable::Node* node_ = nullptr;
};

class RunSource : public VersionCursor::Source {
 public:
  RunSource(const SortedRun& run, const CursorOptions& options, std::span<const Lsn> base_lsns,
            std::vector<PagePointer>& passed_pages)
      : Source(options, &run),
        run_(run),
        segments_(run.find_segments(options.range)),
        base_lsns_(base_lsns),
        passed_pages_(passed_pages) {}

  // Moves to the next segment. If the range includes the segment's first key in the cursor's direction, no page is read
  // before that key is popped, so a read with a limit does not touch the runs that it does not reach.
  Status enter_next_segment() {
    set_key({});
    stripe_pages_.clear();
    const SegmentFile* file = nullptr;
    do {
      if (segments_.empty()) return Ok{};
      file = (is_forward() ? segments_.front() : segments_.back()).get();
      segments_ = segments_.subspan(is_forward() ? 1 : 0, segments_.size() - 1);
    } while (!run_.has_visible_version(*file, get_options().maximum_lsn));
    SIDEDB_ASSIGN(LoadedSegment segment, get_options().load_page.load_segment(*file));
    segment_ = entered_segments_.emplace_back(std::move(segment)).get();

    const KeyRange& range = get_options().range;
    const SegmentMetadata& metadata = segment_->get_metadata();
    const std::string& first_key = is_forward() ? metadata.stripes.front().first_key : metadata.pages.back().last_key;
    if (range.contains(first_key)) {
      page_index_ = is_forward() ? 0 : get_page_count() - 1;
      set_key(first_key);
      return Ok{};
    }
    return seek_bound(is_forward() ? range.begin : range.end);
  }

  Status pop_versions(std::string_view key, std::vector<VersionReference>& versions) override {
    while (row_ + 1 < decoded_row_count_) {
      versions.emplace_back(decoded_keys_.get_header(row_), std::string_view(), page_.get(), row_);
      set_key_in_range(decoded_keys_.keys[++row_]);
      if (compare_keys(get_key(), key) != 0) return Ok{};
    }
    return pop_undecoded_versions(key, versions);
  }

 private:
  // Moves to the first row at or after bound, or backward to the last row before it. bound is at most the segment's
  // last key.
  Status seek_bound(std::string_view bound) {
    page_index_ = reads_blocks() ? segment_->find_block(bound) : segment_->find_page(bound);
    SIDEDB_TRY(load_page());
    row_ = page_->get_keys().find_row(bound);
    if (!is_forward()) return move_to_next_row();
    if (row_ == page_->get_keys().get_row_count()) return segment_->make_chunk_error(page_index_, kKeyColumn);
    set_key(page_->get_keys().get_key(row_, key_buffer_));
    return Ok{};
  }

  // Whether the current key's versions fill the next page in the cursor's direction.
  bool fills_next_page(std::string_view key) const {
    const size_t page = is_forward() ? page_index_ + 1 : page_index_ - 2;
    if (page >= get_page_count()) return false;
    const SegmentMetadata& metadata = segment_->get_metadata();
    return compare_keys(reads_blocks() ? get_block_key(metadata, page) : metadata.pages[page].last_key, key) == 0;
  }

  // Appends the versions of key that may win a read from minimum_lsn to maximum_lsn.
  Status append_readable_versions(std::string_view key, Lsn minimum_lsn, Lsn maximum_lsn,
                                  std::vector<VersionReference>& versions) {
    const CursorOptions& options = get_options();
    SIDEDB_ASSIGN(size_t block, find_first_visible_block(*segment_, key, maximum_lsn, options.load_page));
    for (KeyBuffer buffer; block < segment_->get_metadata().blocks.size(); ++block) {
      SIDEDB_ASSIGN(const PagePointer page, options.load_page(*segment_, block));
      passed_pages_.push_back(page);
      const KeyChunk& keys = page->get_keys();
      for (size_t row = keys.find_row(key); row < keys.get_row_count(); ++row) {
        if (keys.get_key(row, buffer) != key) return Ok{};
        versions.push_back({keys.get_header(row, run_.load_stamp), {}, page.get(), row});
        if (versions.back().header.stamp.is_visible_at(minimum_lsn)) return Ok{};
      }
    }
    return Ok{};
  }

  // A frequently updated row may have thousands of blocks, of which this reads a few.
  Status pop_versions_by_search(std::string_view key, std::vector<VersionReference>& versions) {
    SIDEDB_TRY(append_readable_versions(key, get_options().minimum_lsn, get_options().maximum_lsn, versions));
    for (const Lsn lsn : base_lsns_) SIDEDB_TRY(append_readable_versions(key, lsn, lsn, versions));
    release_page();
    if (!is_forward()) return seek_bound(key);
    if (key == segment_->get_metadata().pages.back().last_key) return enter_next_segment();
    return seek_bound(make_next_key(key));
  }

  [[gnu::noinline]] Status pop_undecoded_versions(std::string_view key, std::vector<VersionReference>& versions) {
    const bool splits_keys = get_options().splits_keys;
    if (!splits_keys && fills_next_page(key)) return pop_versions_by_search(key, versions);
    do {
      if (page_ == nullptr) SIDEDB_TRY(load_page());
      versions.push_back({page_->get_keys().get_header(row_, run_.load_stamp), {}, page_.get(), row_});
      SIDEDB_TRY(move_to_next_row());
      if (compare_keys(get_key(), key) != 0) return Ok{};
    } while (!splits_keys || page_ == nullptr || row_ > 0);
    set_next_stamp(page_->get_keys().get_header(row_, run_.load_stamp).stamp);
    return Ok{};
  }

  void release_page() {
    if (page_ != nullptr) passed_pages_.push_back(std::exchange(page_, nullptr));
    decoded_row_count_ = 0;
  }

  // If true, each block counts as a page here.
  bool reads_blocks() const { return get_options().access == PageAccess::kCached; }
  size_t get_page_count() const {
    return reads_blocks() ? segment_->get_metadata().blocks.size() : segment_->get_metadata().pages.size();
  }

  Status move_to_next_row() {
    if (row_ != (is_forward() ? page_->get_keys().get_row_count() - 1 : 0)) {
      row_ += is_forward() ? 1 : -1;
    } else {
      release_page();
      if (page_index_ == (is_forward() ? get_page_count() - 1 : 0)) return enter_next_segment();
      if (!is_forward()) {
        set_key(get_block_key(segment_->get_metadata(), --page_index_));
        return Ok{};
      }
      ++page_index_;
      SIDEDB_TRY(load_page());
    }
    set_key(page_->get_keys().get_key(row_, key_buffer_));
    return Ok{};
  }

  // Loads page page_index_ and moves to its first row in the cursor's direction.
  Status load_page() {
    row_ = 0;
    if (reads_blocks()) {
      SIDEDB_ASSIGN(page_, get_options().load_page(*segment_, page_index_));
      if (!is_forward()) row_ = page_->get_keys().get_row_count() - 1;
      return Ok{};
    }
    const bool needs_read = page_index_ - stripe_first_page_ >= stripe_pages_.size();
    if (get_options().on_stripe_read && (needs_read || page_index_ % kPagesPerProgressCall == 0)) {
      SIDEDB_TRY(get_options().on_stripe_read());
    }
    if (needs_read) {
      const size_t stripe = segment_->find_stripe_of_page(page_index_);
      stripe_first_page_ = segment_->get_first_page(stripe);
      SIDEDB_ASSIGN(stripe_pages_, segment_->read_stripe_pages(stripe));
    }
    std::shared_ptr<Page> page = std::move(stripe_pages_[page_index_ - stripe_first_page_]);
    if (get_options().access == PageAccess::kDecoded) SIDEDB_TRY(page->decode_columns(get_options().coded_columns));
    page_ = std::move(page);
    page_->get_keys().decode_rows(run_.load_stamp, decoded_keys_);
    const std::string& end = get_options().range.end;
    decoded_row_count_ = end.empty() ? decoded_keys_.keys.size() : page_->get_keys().find_row(end);
    return Ok{};
  }

  const SortedRun& run_;
  std::span<const SegmentPointer> segments_;  // not entered yet
  std::span<const Lsn> base_lsns_;
  std::vector<PagePointer>& passed_pages_;
  // A SegmentBuilder may use their pages until it finishes.
  absl::InlinedVector<LoadedSegment, 1> entered_segments_;
  const Segment* segment_ = nullptr;
  size_t page_index_ = 0;
  PagePointer page_;  // null if the current row is the page's first in the cursor's direction and is not loaded yet
  size_t row_ = 0;
  KeyBuffer key_buffer_;
  DecodedKeys decoded_keys_;      // of a streamed page
  size_t decoded_row_count_ = 0;  // those of its rows that are before the range's end
  size_t stripe_first_page_ = 0;
  std::vector<std::shared_ptr<Page>> stripe_pages_;
};

}  // namespace

Result<size_t> find_first_visible_block(const Segment& segment, std::string_view key, Lsn lsn, PageLoader load_page) {
  const SegmentMetadata& metadata = segment.get_metadata();
  size_t begin = segment.find_block(key);
  if (metadata.maximum_stamp.precedence <= lsn || begin + 1 >= metadata.blocks.size() ||
      get_block_key(metadata, begin + 1) != key) {
    return begin;
  }
  // These blocks end with a version of key. Precedences descend, and no version is visible before its precedence.
  for (size_t end = segment.find_block(make_next_key(key)); begin < end;) {
    const size_t middle = std::midpoint(begin, end);
    SIDEDB_ASSIGN(const PagePointer page, load_page(segment, middle));
    const KeyChunk& keys = page->get_keys();
    if (keys.get_header(keys.get_row_count() - 1, std::nullopt).stamp.precedence > lsn) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

Result<RowVersion> VersionReference::read_version(const ColumnSelection& selection) const {
  RowVersion version{header.kind, header.stamp};
  if (header.kind == VersionKind::kTombstone) return version;
  if (page == nullptr) {
    version.row = memtable_row;
  } else {
    SIDEDB_ASSIGN(version.row, page->read_row(page_row, selection));
  }
  return version;
}

VersionCursor::VersionCursor(CursorOptions options) : options_(std::move(options)) {}
VersionCursor::~VersionCursor() = default;

Result<std::unique_ptr<VersionCursor>> VersionCursor::open_cursor(const ShardView& view, CursorOptions options) {
  SIDEDB_CHECK(options.access == PageAccess::kCached || options.direction == Direction::kForward,
               "a cursor that streams stripes cannot move backward");
  options.range = intersect_ranges(options.range, view.range);
  std::unique_ptr<VersionCursor> cursor(new VersionCursor(std::move(options)));
  if (cursor->options_.range.is_empty()) return cursor;
  cursor->base_lsns_ = list_deferred_base_lsns(view, cursor->options_.maximum_lsn);
  cursor->options_.splits_keys &= cursor->base_lsns_.empty();
  const Lsn minimum_lsn = std::min(cursor->options_.minimum_lsn, find_deferred_base_lsn(view));
  for (const MemtablePointer& memtable : view.memtables) {
    cursor->sources_.push_back(std::make_unique<MemtableSource>(*memtable, cursor->options_, minimum_lsn));
  }
  // The remaining runs are entered after a failure too, so that a PageFetcher can read all their pages at once.
  Status status = Ok{};
  for (const RunPointer& run : view.runs) {
    if (run->is_deferred() && run->kind == RunKind::kDeleteAll &&
        run->load_stamp->is_visible_at(cursor->options_.maximum_lsn)) {
      cursor->delete_all_versions_.push_back({{VersionKind::kTombstone, *run->load_stamp}});
    }
    if (run->is_deferred() && run->kind == RunKind::kExtractUpdates)
      cursor->extract_update_stamps_.push_back(*run->load_stamp);
    auto source = std::make_unique<RunSource>(*run, cursor->options_, cursor->base_lsns_, cursor->passed_pages_);
    if (Status entered = source->enter_next_segment(); status) status = std::move(entered);
    if (cursor->options_.access != PageAccess::kCached) SIDEDB_TRY(status);
    if (!source->get_key().empty()) cursor->sources_.push_back(std::move(source));
  }
  SIDEDB_TRY(status);
  std::erase_if(cursor->sources_, [](const auto& source) { return source->get_key().empty(); });
  for (size_t i = cursor->sources_.size(); i > 0; --i) cursor->order_source(i - 1);
  return cursor;
}

inline void VersionCursor::order_source(size_t index) {
  const std::string_view key = sources_[index]->get_key();
  const bool is_forward = options_.direction == Direction::kForward;
  for (; index + 1 < sources_.size(); ++index) {
    const std::strong_ordering order = compare_keys(key, sources_[index + 1]->get_key());
    if (is_forward ? order <= 0 : order >= 0) return;
    sources_[index].swap(sources_[index + 1]);
  }
}

inline Status VersionCursor::pop_source(size_t index) {
  Source& source = *sources_[index];
  SIDEDB_TRY(source.pop_versions(key_, source.is_deferred() ? deferred_versions_ : versions_));
  if (source.get_key().empty()) {
    exhausted_sources_.push_back(std::move(sources_[index]));
    sources_.erase(sources_.begin() + index);
  } else {
    order_source(index);
  }
  return Ok{};
}

Status VersionCursor::read_older_versions() {
  versions_ = std::exchange(older_versions_, {});
  std::erase_if(passed_pages_, [&](const PagePointer& page) {
    return std::ranges::find(versions_, page.get(), &VersionReference::page) == versions_.end();
  });
  SIDEDB_TRY(pop_source(find_newest_source()));
  sort_versions();
  split_versions();
  return Ok{};
}

size_t VersionCursor::find_newest_source() const {
  const auto end = std::ranges::find_if(sources_, [&](const auto& source) { return source->get_key() != key_; });
  return std::ranges::max_element(sources_.begin(), end, {}, &Source::get_next_stamp) - sources_.begin();
}

void VersionCursor::split_versions() {
  has_older_versions_ = !sources_.empty() && sources_.front()->get_key() == key_;
  if (!has_older_versions_) return;
  const VersionStamp next_stamp = sources_[find_newest_source()]->get_next_stamp();
  const auto end = std::ranges::partition_point(
      versions_, [&](const VersionReference& version) { return version.header.stamp >= next_stamp; });
  older_versions_.assign(end, versions_.end());
  versions_.erase(end, versions_.end());
}

inline void VersionCursor::sort_versions() {
  if (versions_.size() == 2) {
    if (versions_[0].header.stamp < versions_[1].header.stamp) std::swap(versions_[0], versions_[1]);
  } else if (versions_.size() > 2) {
    std::ranges::sort(versions_, std::greater(), [](const VersionReference& version) { return version.header.stamp; });
  }
}

Status VersionCursor::read_next_key() {
  if (has_older_versions_) [[unlikely]]
    return read_older_versions();
  assign_key(key_, sources_.front()->get_key());
  versions_.clear();
  passed_pages_.clear();
  size_t stopped_count = 0;  // of the sources that have stopped within the key, which stay at the front
  do {
    const Source& source = *sources_[stopped_count];
    SIDEDB_TRY(pop_source(stopped_count));
    // Only the end of a page stops a source.
    if (!passed_pages_.empty() && compare_keys(source.get_key(), key_) == 0) ++stopped_count;
  } while (stopped_count < sources_.size() && compare_keys(sources_[stopped_count]->get_key(), key_) == 0);
  if (options_.add_other_versions) SIDEDB_TRY(options_.add_other_versions(key_, versions_));
  if (!deferred_versions_.empty() || !delete_all_versions_.empty()) SIDEDB_TRY(resolve_deferred_versions());
  sort_versions();
  if (stopped_count > 0) split_versions();
  return Ok{};
}

Status VersionCursor::resolve_deferred_versions() {
  resolved_rows_.clear();
  std::ranges::copy(delete_all_versions_, std::back_inserter(deferred_versions_));
  // A later load may depend on the result of an earlier one.
  std::ranges::sort(deferred_versions_, {},
                    [](const VersionReference& version) { return version.header.stamp.visibility; });
  for (const VersionReference& deferred : deferred_versions_) {
    const VersionReference* base = nullptr;
    for (const VersionReference& version : versions_) {
      if (version.header.stamp.visibility >= deferred.header.stamp.visibility) continue;
      if (base == nullptr || version.header.stamp > base->header.stamp) base = &version;
    }
    if (base != nullptr && base->header.stamp > deferred.header.stamp) continue;
    if (base == nullptr || base->header.kind == VersionKind::kTombstone) {
      if (std::ranges::count(extract_update_stamps_, deferred.header.stamp) > 0)
        versions_.push_back({{VersionKind::kTombstone, deferred.header.stamp}});
      continue;
    }
    std::string_view row;
    if (deferred.header.kind == VersionKind::kRow) {
      SIDEDB_ASSIGN(const RowVersion old_version, base->read_version(options_.resolved_columns));
      SIDEDB_ASSIGN(const RowVersion new_cells, deferred.read_version(options_.resolved_columns));
      row = resolved_rows_.emplace_front(update_row_columns(old_version.row, new_cells.row));
    }
    versions_.push_back({deferred.header, row});
  }
  deferred_versions_.clear();
  return Ok{};
}

const VersionReference* VersionCursor::find_winner(Lsn lsn) const {
  const auto winner =
      std::ranges::find_if(versions_, [&](const auto& version) { return version.header.stamp.is_visible_at(lsn); });
  return winner == versions_.end() ? nullptr : &*winner;
}

const VersionReference* VersionCursor::find_existing_row(Lsn lsn) const {
  const VersionReference* winner = find_winner(lsn);
  return winner != nullptr && winner->header.kind == VersionKind::kRow ? winner : nullptr;
}

}  // namespace sidedb
