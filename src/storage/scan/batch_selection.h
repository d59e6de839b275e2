// Decides which rows of a scan batch's stripes are current. See journal/selection-cache.md.
//
// A run is settled if all its versions are visible at the scan's LSN. Which rows win among the settled runs does not
// depend on the LSN, so those bitmaps are computed once and cached. Each scan then compares only the keys of the
// memtables and of the other runs with the pages that may hold them.
#pragma once

#include "storage/scan/key_merge.h"

namespace sidedb {

// Not thread-safe. A stripe index is a position in ScanPlan::stripes.
class BatchSelection {
 public:
  // Takes a stripe index and returns the stripe's keys, which must outlive this object.
  using KeyLoader = absl::FunctionRef<Result<const StripeColumn*>(size_t)>;

  // view and plan must outlive this object.
  BatchSelection(const ShardView& view, const ScanPlan& plan, Lsn lsn);

  // Call it once, before the other methods. load_keys may be called several times for a stripe, or never.
  Status select_rows(KeyLoader load_keys);

  // Takes a stripe index, a page and a row of it.
  using RowVisitor = absl::FunctionRef<Status(size_t, size_t, size_t, VersionHeader)>;
  // Deselects all versions of key. It visits each of those in the merged stripes, and the newest visible one of each
  // memtable. The keys of consecutive calls must ascend, within the plan's range.
  Status remove_key(std::string_view key, KeyLoader load_keys, RowVisitor visit_row,
                    absl::FunctionRef<void(const Memtable::Version*)> visit_memtable);

  // The bitmap (scan_batch_format.h) of a planned page of a stripe that is not skipped. Empty means all rows.
  std::string_view get_page_selection(size_t stripe_index, size_t page) const;
  std::vector<std::string_view> list_memtable_rows() const;

 private:
  using Bitmap = std::array<uint64_t, kMaximumPageRows / 64>;

  // What the cache holds for each page of a stripe.
  struct SettledRows {
    Bitmap known_rows{};  // those that have been in a batch's range
    Bitmap winning_rows{};
  };
  struct PageState {
    std::string_view minimum_key;  // at most its first key
    std::string_view last_key;
    uint32_t stripe_index = 0;
    uint32_t page = 0;
    uint32_t row_count = 0;
    uint32_t begin_row = 0;  // the rows in the plan's range
    uint32_t end_row = 0;
    bool needs_merge = false;
    Bitmap selection{};
  };
  struct RunState {
    std::optional<uint64_t> signature;     // set if it is settled; identifies the run and all settled runs
    std::vector<PageState> pages;          // of the stripes whose needs_merge is set
    size_t removal_page_index = 0;         // remove_key() has passed the earlier pages
    std::optional<KeyChunk> removal_keys;  // of that page
  };

  // An entry of a memtable, and the page of a settled run that may have the best version of its key.
  struct KeyProbe {
    PageState* page;
    uint32_t source_index;  // in sources_
    uint32_t entry_index;
  };

  void compute_signatures();
  Result<KeyChunk> parse_keys(const PageState& page, KeyLoader load_keys) const;
  Status add_stripe(size_t stripe_index, KeyLoader load_keys);
  std::span<PageState> get_stripe_pages(size_t stripe_index);
  // Returns the pages of the run whose needs_merge is set.
  Result<MergeSource> make_source(size_t run_index, KeyLoader load_keys) const;
  // Removes from the selections of those pages the rows that have lost in source.
  static void apply_merge(const MergeSource& source, RunState& run);

  // One element per page of the stripe.
  std::vector<SettledRows> find_settled_rows(size_t stripe_index) const;
  size_t get_cache_index(const PlannedStripe& stripe) const;
  // Returns false if the cache lacks a row.
  bool try_apply_cached_rows(size_t stripe_index);
  void cache_settled_rows(size_t stripe_index);
  Status select_settled_rows(KeyLoader load_keys);
  // Appends the probes of one memtable in a settled run, or sets needs_merge of the pages that would have many.
  void plan_probes(uint32_t source_index, RunState& run, std::vector<KeyProbe>& probes) const;
  // Deselects the loser of each probe whose key is in its page, unless the page is merged.
  Status apply_probes(std::span<const KeyProbe> probes, KeyLoader load_keys);
  Status select_recent_rows(KeyLoader load_keys);

  const ShardView& view_;
  const ScanPlan& plan_;
  Lsn lsn_;
  size_t settled_run_count_ = 0;
  std::vector<RunState> runs_;
  std::vector<size_t> first_page_indexes_;  // of each stripe, in its run's pages
  std::vector<MergeSource> sources_;        // of select_recent_rows(): the runs, then the memtables
};

}  // namespace sidedb
