// Iterates over the keys of a view in order, with the versions of each key from all memtables and runs.
#pragma once

#include <forward_list>

#include "storage/encoding/shared_symbols.h"
#include "storage/segment/page.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

// A version whose row is not decoded yet.
struct VersionReference {
  VersionHeader header;
  std::string_view memtable_row;
  const Page* page = nullptr;  // null for a version in a memtable, and for a resolved one
  size_t page_row = 0;

  // The row may have more cells than the selected ones.
  Result<RowVersion> read_version(const ColumnSelection& selection = {}) const;
};

// The block at which a read of key at lsn starts: the key's versions in earlier blocks are too new. It loads a
// logarithmic number of the key's blocks, and none unless the key ends at least two.
Result<size_t> find_first_visible_block(const Segment& segment, std::string_view key, Lsn lsn, PageLoader load_page);

enum class PageAccess : uint8_t {
  kCached,    // single blocks through CursorOptions::load_page
  kStreamed,  // whole stripes, bypassing the cache; forward only
  kDecoded,   // as kStreamed, and Page::get_decoded_page() is available
};

struct CursorOptions {
  KeyRange range;
  Direction direction = Direction::kForward;
  PageAccess access = PageAccess::kCached;
  // The cursor may omit the versions that cannot win a read at any LSN from minimum_lsn to maximum_lsn.
  Lsn minimum_lsn;
  Lsn maximum_lsn = Lsn::get_maximum();
  ProgressCallback on_stripe_read;
  PageLoader load_page = read_segment_page;    // for PageAccess::kCached
  std::span<const CodedColumn> coded_columns;  // for kDecoded
  ColumnSelection resolved_columns;            // those that the rows of deferred runs must have
  // If it is set, it appends each key's versions from outside the view, whose rows stay valid until the next key.
  std::function<Status(std::string_view key, std::vector<VersionReference>& versions)> add_other_versions;
  // Returns a key whose versions span pages several times, each time with about a page of versions from each run. The
  // memory of a cursor from minimum_lsn to a later maximum_lsn is unbounded otherwise. It is for streamed access, and
  // has no effect on a view with a visible deferred run.
  bool splits_keys = false;
};

// Not thread-safe. The view must outlive it.
class VersionCursor {
 public:
  static Result<std::unique_ptr<VersionCursor>> open_cursor(const ShardView& view, CursorOptions options);
  ~VersionCursor();

  bool has_next_key() const { return !sources_.empty(); }
  // Moves to the next key, or to the next versions of the current one. has_next_key() must be true.
  Status read_next_key();
  // With CursorOptions::splits_keys: whether the next move returns the same key, with stamps that are no greater.
  bool has_older_versions() const { return has_older_versions_; }

  // These describe the current key, and are valid until the next move.
  const std::string& get_key() const { return key_; }
  // Greatest stamp first. A version that several sources hold is repeated. The versions of deferred runs are
  // resolved, which may leave none.
  std::span<const VersionReference> get_versions() const { return versions_; }
  // Null if no version is visible at lsn.
  const VersionReference* find_winner(Lsn lsn) const;
  // Null if no row exists at lsn.
  const VersionReference* find_existing_row(Lsn lsn) const;

  // A memtable or a run.
  class Source;

 private:
  explicit VersionCursor(CursorOptions options);

  // Moves sources_[index] to its position among the later sources, which are in order.
  void order_source(size_t index);
  // Appends the next versions of key_ in sources_[index], and moves that source to its new position.
  Status pop_source(size_t index);
  // The index of the source with the greatest next stamp, among those that have stopped within key_.
  size_t find_newest_source() const;
  void sort_versions();
  // Makes older_versions_ the current versions, and adds the next page of find_newest_source().
  Status read_older_versions();
  // Moves the versions that may follow one that no source has returned yet to older_versions_.
  void split_versions();
  // Replaces deferred_versions_ by what they stand for, in versions_.
  Status resolve_deferred_versions();

  CursorOptions options_;
  std::vector<std::unique_ptr<Source>> sources_;            // those that have a next key, in the order of those keys
  std::vector<std::unique_ptr<Source>> exhausted_sources_;  // they may own the pages of versions_
  std::string key_;
  std::vector<VersionReference> versions_;
  std::vector<VersionReference> older_versions_;       // of key_; at most a page of each run
  bool has_older_versions_ = false;                    // if so, sources_ starts with those that have some
  std::vector<Lsn> base_lsns_;                         // see list_deferred_base_lsns()
  std::vector<PagePointer> passed_pages_;              // keeps the pages of versions_ and older_versions_ alive
  std::vector<VersionReference> delete_all_versions_;  // one per RunKind::kDeleteAll run
  std::vector<VersionStamp> extract_update_stamps_;    // one per RunKind::kExtractUpdates run
  std::vector<VersionReference> deferred_versions_;
  std::forward_list<std::string> resolved_rows_;
};

}  // namespace sidedb
