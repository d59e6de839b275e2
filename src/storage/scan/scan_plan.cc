#include "storage/scan/scan_plan.h"

#include <algorithm>
#include <set>

#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// These bound the time and memory of one batch when its columns are narrow.
constexpr uint64_t kMaximumBatchRows = 256 << 10;
constexpr uint64_t kMaximumBatchDiskBytes = 32 << 20;
constexpr uint64_t kMaximumBatchBytes = 64 << 20;

class BatchBudget {
 public:
  explicit BatchBudget(const ScanRequest& request)
      : target_bytes_(std::clamp<uint64_t>(request.target_bytes, 1, kMaximumBatchBytes)) {}

  bool is_exhausted() const {
    return batch_bytes_ >= target_bytes_ || row_count_ >= kMaximumBatchRows || disk_bytes_ >= kMaximumBatchDiskBytes;
  }

  void add_stripe(const PlannedStripe& stripe) {
    const Segment& segment = *stripe.segment;
    const size_t begin = segment.get_first_page(stripe.stripe);
    const size_t end = segment.get_first_page(stripe.stripe + 1);
    const uint64_t discount = stripe.is_skipped ? kSkippedStripeDiscount : 1;
    row_count_ += (segment.get_first_row(end) - segment.get_first_row(begin)) / discount;
    disk_bytes_ += (segment.get_page_offset(end) - segment.get_page_offset(begin)) / discount;
    batch_bytes_ += stripe.column_bytes;
  }

  void add_memtable_entry(const MemtableEntry& entry) {
    ++row_count_;
    batch_bytes_ += entry.version->row.size();
  }

 private:
  uint64_t target_bytes_;
  uint64_t batch_bytes_ = 0;
  uint64_t row_count_ = 0;
  uint64_t disk_bytes_ = 0;
};

// The sort prefix of bound, if the statistics are comparable with it. An absent cell stands for a default value that
// storage does not know, so it prevents skipping.
std::optional<uint64_t> get_comparable_prefix(const std::optional<ColumnBounds::Bound>& bound,
                                              const ColumnStatistics& statistics) {
  if (!bound) return std::nullopt;
  const CellKind kind = std::holds_alternative<int64_t>(*bound) ? CellKind::kInteger : CellKind::kBytes;
  if ((statistics.kind_mask & ~(get_kind_bit(kind) | get_kind_bit(CellKind::kNull))) != 0) return std::nullopt;
  return std::visit([](const auto& value) { return get_sort_prefix(value); }, *bound);
}

bool is_outside_bounds(const StripeMetadata& stripe, const ColumnBounds& bounds) {
  const ColumnStatistics* statistics = find_statistics(stripe, bounds.column);
  return statistics != nullptr &&
         (get_comparable_prefix(bounds.minimum, *statistics).value_or(0) > statistics->maximum ||
          get_comparable_prefix(bounds.maximum, *statistics).value_or(UINT64_MAX) < statistics->minimum);
}

PlannedStripe describe_stripe(size_t run_index, const Segment& segment, size_t stripe, const ScanRequest& request) {
  const StripeMetadata& metadata = segment.get_metadata().stripes[stripe];
  PlannedStripe result{run_index, &segment, stripe, metadata.first_key,
                       segment.get_metadata().pages[metadata.end_page - 1].last_key};
  result.is_skipped = is_stripe_skipped(metadata, request.bounds);
  if (result.is_skipped) return result;
  for (const ColumnId column : request.columns) {
    if (const auto* statistics = find_statistics(metadata, column)) result.column_bytes += statistics->size_bytes;
  }
  return result;
}

// The stripes that may hold the version of key that wins in segment at one of lsns.
Result<std::set<size_t>> find_winning_stripes(const Segment& segment, std::string_view key, std::span<const Lsn> lsns) {
  const std::vector<StripeMetadata>& stripes = segment.get_metadata().stripes;
  std::set<size_t> indexes;
  for (const Lsn lsn : lsns) {
    SIDEDB_ASSIGN(const size_t block, find_first_visible_block(segment, key, lsn, read_segment_page));
    if (block >= segment.get_metadata().blocks.size()) continue;
    for (size_t index = segment.find_stripe_of_page(segment.locate_block(block).page);
         index < stripes.size() && stripes[index].first_key <= key; ++index) {
      indexes.insert(index);
      if (stripes[index].maximum_visibility <= lsn) break;
    }
  }
  return indexes;
}

// Adds the stripes of a run in the plan's range, and shortens the range if they alone exhaust a budget. Of the stripes
// that one key fills, it adds only those that a read at one of lsns needs, because a batch cannot end within a key.
Status add_run_stripes(const SortedRun& run, size_t run_index, const ScanRequest& request, std::span<const Lsn> lsns,
                       ScanPlan& plan) {
  BatchBudget budget(request);
  std::string_view searched_key;
  std::set<size_t> winning_stripes;  // of searched_key
  Status status = Ok{};
  const auto load_segment = [&](const SegmentFile& file) -> LoadedSegment {
    Result<LoadedSegment> segment = file.load_segment();
    if (segment) return plan.segments.emplace_back(*std::move(segment));
    status = segment.get_error();
    return nullptr;
  };
  const auto may_have_winner = [&](const Segment& segment, size_t index) -> Result<bool> {
    if (!has_only_older_versions(segment, index)) return true;
    const std::string& key = segment.get_metadata().stripes[index].first_key;
    if (std::exchange(searched_key, key) != key) {
      SIDEDB_ASSIGN(winning_stripes, find_winning_stripes(segment, key, lsns));
    }
    return winning_stripes.contains(index);
  };
  visit_stripes(run, plan.range, request.lsn, load_segment, [&](const Segment& segment, size_t index) {
    const Result<bool> is_needed = may_have_winner(segment, index);
    if (!is_needed) status = is_needed.get_error();
    if (!is_needed || !*is_needed) return static_cast<bool>(is_needed);
    const PlannedStripe stripe = describe_stripe(run_index, segment, index, request);
    if (budget.is_exhausted() && stripe.first_key > plan.range.begin) {
      plan.range.end = stripe.first_key;
      return false;
    }
    budget.add_stripe(stripe);
    plan.stripes.push_back(stripe);
    return true;
  });
  return status;
}

// Shortens the range to where the stripes of all runs, which are sorted by first key, exhaust the budget.
void limit_total_size(const ScanRequest& request, ScanPlan& plan) {
  BatchBudget budget(request);
  for (const PlannedStripe& stripe : plan.stripes) {
    if (!plan.range.is_before_end(stripe.first_key)) return;
    if (budget.is_exhausted() && stripe.first_key > plan.range.begin) {
      plan.range.end = stripe.first_key;
      return;
    }
    budget.add_stripe(stripe);
  }
}

void add_memtable_entries(const Memtable& memtable, const ScanRequest& request, ScanPlan& plan) {
  BatchBudget budget(request);
  std::vector<MemtableEntry>& entries = plan.memtables.emplace_back();
  for (const auto* node = memtable.find_at_or_after(plan.range.begin);
       node != nullptr && plan.range.is_before_end(node->key); node = node->get_next()) {
    if (budget.is_exhausted()) {
      plan.range.end = node->key;
      return;
    }
    if (const Memtable::Version* version = node->find_version(request.lsn)) {
      budget.add_memtable_entry(entries.emplace_back(node->key, version));
    }
  }
}

bool overlaps_memtable(const PlannedStripe& stripe, const ScanPlan& plan) {
  return std::ranges::any_of(plan.memtables, [&](const std::vector<MemtableEntry>& entries) {
    const auto found = std::ranges::lower_bound(entries, stripe.first_key, {}, &MemtableEntry::key);
    return found != entries.end() && found->key <= stripe.last_key;
  });
}

// The stripes are sorted by first key.
void mark_merged_stripes(const ShardView& view, Lsn lsn, ScanPlan& plan) {
  for (auto stripe = plan.stripes.begin(); stripe != plan.stripes.end(); ++stripe) {
    for (auto other = stripe + 1; other != plan.stripes.end() && other->first_key <= stripe->last_key; ++other) {
      if (!stripe->is_skipped || !other->is_skipped) stripe->needs_merge = other->needs_merge = true;
    }
    const StripeMetadata& metadata = stripe->segment->get_metadata().stripes[stripe->stripe];
    const bool is_wholly_selected = are_all_rows_visible(*view.runs[stripe->run_index], metadata, lsn) &&
                                    plan.range.contains(stripe->first_key) && plan.range.contains(stripe->last_key);
    if ((!stripe->is_skipped && !is_wholly_selected) || overlaps_memtable(*stripe, plan)) stripe->needs_merge = true;
  }
}

void set_page_range(const KeyRange& range, PlannedStripe& stripe) {
  const Segment& segment = *stripe.segment;
  stripe.begin_page =
      stripe.first_key < range.begin ? segment.find_page(range.begin) : segment.get_first_page(stripe.stripe);
  stripe.end_page = range.is_before_end(stripe.last_key) ? segment.get_first_page(stripe.stripe + 1)
                                                         : segment.find_page(range.end) + 1;
}

}  // namespace

bool is_stripe_skipped(const StripeMetadata& stripe, std::span<const ColumnBounds> bounds) {
  return std::ranges::any_of(bounds, [&](const ColumnBounds& element) { return is_outside_bounds(stripe, element); });
}

bool has_only_older_versions(const Segment& segment, size_t stripe) {
  const SegmentMetadata& metadata = segment.get_metadata();
  return stripe > 0 && !metadata.stripes[stripe].has_only_live_rows &&
         metadata.pages[metadata.stripes[stripe].end_page - 1].last_key ==
             metadata.pages[metadata.stripes[stripe - 1].end_page - 1].last_key;
}

void visit_stripes(const SortedRun& run, const KeyRange& range, Lsn lsn,
                   absl::FunctionRef<LoadedSegment(const SegmentFile&)> get_segment, StripeVisitor visit) {
  for (const SegmentPointer& file : run.find_segments(range)) {
    if (!run.has_visible_version(*file, lsn)) continue;
    const LoadedSegment segment = get_segment(*file);
    if (!segment) return;
    const std::vector<StripeMetadata>& stripes = segment->get_metadata().stripes;
    for (size_t index = segment->find_stripe_of_page(segment->find_page(range.begin)); index < stripes.size();
         ++index) {
      if (!range.is_before_end(stripes[index].first_key) || !visit(*segment, index)) return;
    }
  }
}

Result<ScanPlan> plan_scan(const ShardView& view, const ScanRequest& request, std::span<const Lsn> base_lsns) {
  std::vector<Lsn> lsns(base_lsns.begin(), base_lsns.end());
  lsns.push_back(request.lsn);
  ScanPlan plan{intersect_ranges(view.range, request.range)};
  for (size_t i = 0; i < view.runs.size(); ++i) SIDEDB_TRY(add_run_stripes(*view.runs[i], i, request, lsns, plan));
  std::ranges::stable_sort(plan.stripes, {}, &PlannedStripe::first_key);
  limit_total_size(request, plan);
  for (const MemtablePointer& memtable : view.memtables) add_memtable_entries(*memtable, request, plan);

  std::erase_if(plan.stripes, [&](const PlannedStripe& stripe) { return !plan.range.is_before_end(stripe.first_key); });
  for (std::vector<MemtableEntry>& entries : plan.memtables) {
    while (!entries.empty() && !plan.range.is_before_end(entries.back().key)) entries.pop_back();
  }
  mark_merged_stripes(view, request.lsn, plan);
  std::erase_if(plan.stripes, [](const PlannedStripe& stripe) { return stripe.is_skipped && !stripe.needs_merge; });
  std::ranges::stable_sort(plan.stripes, {}, &PlannedStripe::run_index);
  for (PlannedStripe& stripe : plan.stripes) set_page_range(plan.range, stripe);
  return plan;
}

}  // namespace sidedb
