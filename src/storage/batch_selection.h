// Decides which rows of a scan batch's stripes are current. See journal/selection-cache.md.
//
// A run is settled if all its versions are visible at the scan's LSN. Which rows of a page win among the settled runs
// does not depend on the LSN, so that bitmap is cached. Keys are merged only for the pages that have no bitmap, and for
// those that may share a key with such a page or with a memtable.
#pragma once

#include "storage/key_merge.h"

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

  // The bitmap (scan_batch_format.h) of a planned page of a stripe that is not skipped. Empty means all rows.
  std::string_view get_page_selection(size_t stripe_index, size_t page) const;
  std::vector<std::string_view> list_memtable_rows() const;

 private:
  struct PageState {
    std::string_view minimum_key;  // at most its first key
    std::string_view last_key;
    std::string_view selection;  // empty while it is unknown
    uint32_t stripe_index = 0;
    uint32_t page = 0;
    uint32_t first_position = 0;  // in MergeSource::selection
    bool is_cacheable = false;    // the merge will yield its bitmap, which is not cached yet
    bool needs_merge = false;
    bool is_in_source = false;
  };
  struct StripeState {
    size_t first_page_index = 0;  // in its run's pages
    StripeColumnPointer cached_selections;
  };
  struct RunState {
    std::string signature;  // identifies the run and all settled runs; empty if its bitmaps are not cached
    std::vector<PageState> pages;
  };

  void compute_signatures();
  void add_stripe(size_t stripe_index);
  Status add_source_pages(size_t run_index, KeyLoader load_keys);
  void mark_competing_pages();
  void combine_selections();
  void cache_selections(size_t stripe_index) const;

  const ShardView& view_;
  const ScanPlan& plan_;
  Lsn lsn_;
  std::vector<RunState> runs_;
  std::vector<StripeState> stripes_;
  std::vector<MergeSource> sources_;  // the runs, then the memtables
  std::string merged_selections_;
};

}  // namespace sidedb
