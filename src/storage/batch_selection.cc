#include "storage/batch_selection.h"

#include <ranges>

#include "common/serialization.h"
#include "storage/key_order.h"
#include "storage/scan_batch_format.h"

namespace sidedb {
namespace {

// With more memtable entries than one in this many pages, most pages need a merge anyway, and the cache is not used.
constexpr size_t kMinimumPagesPerMemtableEntry = 2;

bool is_key_less(std::string_view left, std::string_view right) { return compare_keys(left, right) < 0; }

bool is_run_settled(const SortedRun& run, Lsn lsn) {
  if (run.load_stamp) return run.load_stamp->visibility <= lsn;
  return std::ranges::all_of(
      run.segments, [&](const SegmentPointer& segment) { return segment->get_metadata().maximum_visibility <= lsn; });
}

// Calls visit for each of the ascending pages whose bounds contain one of the ascending keys get_key(begin) to
// get_key(end - 1).
void visit_pages_of_keys(auto& pages, uint32_t begin, uint32_t end, auto get_key, auto visit) {
  for (auto page = pages.begin(); begin < end;) {
    const std::string_view key = get_key(begin++);
    page = std::partition_point(page, pages.end(), [&](const auto& other) { return is_key_less(other.last_key, key); });
    if (page == pages.end()) return;
    if (is_key_less(key, page->minimum_key)) continue;
    for (auto next = page; next != pages.end() && !is_key_less(key, next->minimum_key); ++next) visit(*next);
    const auto indexes = std::views::iota(begin, end);
    const auto is_inside = [&](uint32_t index) { return is_key_less(get_key(index), page->last_key); };
    begin += std::ranges::partition_point(indexes, is_inside) - indexes.begin();
  }
}

MergeSource make_memtable_source(std::span<const MemtableEntry> entries) {
  MergeSource source{.entries = entries, .selection = std::vector<uint8_t>(entries.size())};
  for (const MemtableEntry& entry : entries) {
    source.minimum_stamp = std::min(source.minimum_stamp, entry.version->get_stamp());
    source.maximum_stamp = std::max(source.maximum_stamp, entry.version->get_stamp());
  }
  return source;
}

}  // namespace

BatchSelection::BatchSelection(const ShardView& view, const ScanPlan& plan, Lsn lsn)
    : view_(view), plan_(plan), lsn_(lsn), runs_(view.runs.size()), stripes_(plan.stripes.size()) {
  size_t page_count = 0;
  size_t entry_count = 0;
  for (const PlannedStripe& stripe : plan.stripes) {
    if (stripe.needs_merge) page_count += stripe.end_page - stripe.begin_page;
  }
  for (const RunPointer& run : view.runs) sources_.push_back({.load_stamp = run->load_stamp});
  for (const std::vector<MemtableEntry>& entries : plan.memtables) {
    sources_.push_back(make_memtable_source(entries));
    entry_count += entries.size();
  }
  if (entry_count * kMinimumPagesPerMemtableEntry < page_count) compute_signatures();
  for (size_t i = 0; i < plan.stripes.size(); ++i) {
    if (plan.stripes[i].needs_merge) add_stripe(i);
  }
}

void BatchSelection::compute_signatures() {
  std::string settled_runs;
  std::vector<size_t> settled_indexes;
  for (size_t i = 0; i < runs_.size(); ++i) {
    const SortedRun& run = *view_.runs[i];
    if (!is_run_settled(run, lsn_)) continue;
    settled_indexes.push_back(i);
    append_serialized(settled_runs, run.load_stamp);
    append_varint(settled_runs, run.segments.size());
    for (const SegmentPointer& segment : run.segments) append_varint(settled_runs, segment->get_id());
  }
  // The order of the runs decides between equal versions, so it is a part of the signature.
  for (size_t i = 0; i < settled_indexes.size(); ++i) {
    append_fixed(runs_[settled_indexes[i]].signature, compute_checksum(settled_runs, i));
  }
}

void BatchSelection::add_stripe(size_t stripe_index) {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  const Segment& segment = *stripe.segment;
  const std::vector<PageMetadata>& metadata = segment.get_metadata().pages;
  const size_t first_page = segment.get_first_page(stripe.stripe);
  RunState& run = runs_[stripe.run_index];
  const bool uses_cache = !run.signature.empty();
  StripeColumnPointer cached = uses_cache ? segment.find_cached_selections(stripe.stripe) : nullptr;
  if (cached && !cached->bytes.ends_with(run.signature)) cached = nullptr;
  stripes_[stripe_index] = {run.pages.size(), cached};

  MergeSource& source = sources_[stripe.run_index];
  source.minimum_stamp = std::min(source.minimum_stamp, view_.runs[stripe.run_index]->get_minimum_stamp(segment));
  source.maximum_stamp = std::max(source.maximum_stamp, view_.runs[stripe.run_index]->get_maximum_stamp(segment));
  const bool is_stripe_inside = plan_.range.contains(stripe.first_key) && plan_.range.contains(stripe.last_key);
  size_t position = source.selection.size();
  for (size_t index = stripe.begin_page; index < stripe.end_page; ++index) {
    const std::string_view minimum_key = index == first_page ? stripe.first_key : metadata[index - 1].last_key;
    PageState& page = run.pages.emplace_back(minimum_key, metadata[index].last_key, std::string_view(), stripe_index,
                                             index, position);
    position += segment.get_page_row_count(index);
    // A skipped page matters only if it hides the rows of another.
    if (uses_cache && stripe.is_skipped) continue;
    const bool is_inside =
        is_stripe_inside || (plan_.range.contains(minimum_key) && plan_.range.contains(page.last_key));
    if (cached && is_inside) page.selection = cached->get_chunk(index - first_page);
    page.needs_merge = page.selection.empty();
    page.is_cacheable = page.needs_merge && uses_cache && is_inside;
  }
  source.selection.resize(position);
}

Status BatchSelection::add_source_pages(size_t run_index, KeyLoader load_keys) {
  std::vector<MergePage>& source_pages = sources_[run_index].pages;
  const auto previous_count = std::ssize(source_pages);
  source_pages.reserve(std::ranges::count_if(runs_[run_index].pages, &PageState::needs_merge));
  for (PageState& page : runs_[run_index].pages) {
    if (!page.needs_merge || std::exchange(page.is_in_source, true)) continue;
    const PlannedStripe& stripe = plan_.stripes[page.stripe_index];
    const Segment& segment = *stripe.segment;
    const size_t row_count = segment.get_page_row_count(page.page);
    SIDEDB_ASSIGN(const StripeColumn* column, load_keys(page.stripe_index));
    std::optional<KeyChunk> keys =
        KeyChunk::parse_bytes(column->get_chunk(page.page - segment.get_first_page(stripe.stripe)), row_count);
    if (!keys) return segment.make_chunk_error(page.page, kKeyColumn);
    const bool crosses_begin = page.page == stripe.begin_page && stripe.first_key < plan_.range.begin;
    const bool crosses_end = page.page + 1 == stripe.end_page && !plan_.range.is_before_end(stripe.last_key);
    const size_t begin_row = crosses_begin ? keys->find_row(plan_.range.begin) : 0;
    const size_t end_row = crosses_end ? keys->find_row(plan_.range.end) : row_count;
    const StripeMetadata& metadata = segment.get_metadata().stripes[stripe.stripe];
    source_pages.emplace_back(*std::move(keys), begin_row, end_row,
                              are_all_rows_visible(*view_.runs[run_index], metadata, lsn_), page.first_position);
  }
  std::ranges::inplace_merge(source_pages, source_pages.begin() + previous_count, {}, &MergePage::first_position);
  return Ok{};
}

// Every page that may hold a key of the sources joins the merge. If that key is not a settled run's, the page's result
// is specific to this scan.
void BatchSelection::mark_competing_pages() {
  KeyBuffer buffer;
  for (RunState& run : runs_) {
    if (run.signature.empty()) continue;
    const bool are_all_merged = std::ranges::all_of(run.pages, &PageState::needs_merge);
    for (size_t i = 0; i < sources_.size(); ++i) {
      const bool is_settled = i < runs_.size() && !runs_[i].signature.empty();
      if (is_settled && are_all_merged) continue;
      const auto mark_page = [&](PageState& page) {
        page.needs_merge = true;
        page.is_cacheable &= is_settled;
      };
      const std::span<const MemtableEntry> entries = sources_[i].entries;
      const auto get_entry_key = [&](size_t index) { return entries[index].key; };
      visit_pages_of_keys(run.pages, 0, entries.size(), get_entry_key, mark_page);
      for (const MergePage& page : sources_[i].pages) {
        const auto get_row_key = [&](size_t row) { return page.keys.get_key(row, buffer); };
        visit_pages_of_keys(run.pages, page.begin_row, page.end_row, get_row_key, mark_page);
      }
    }
  }
}

// A page that has a bitmap was merged with only some of its competitors; the bitmap accounts for the others.
void BatchSelection::combine_selections() {
  size_t size_bytes = 0;
  for (const MergeSource& source : sources_) {
    for (const MergePage& page : source.pages) size_bytes += get_selection_bytes(page.keys.get_row_count());
  }
  merged_selections_.resize(size_bytes);
  char* bitmap = merged_selections_.data();
  for (size_t i = 0; i < runs_.size(); ++i) {
    auto source_page = sources_[i].pages.begin();
    for (PageState& page : runs_[i].pages) {
      if (!page.needs_merge) continue;
      const size_t row_count = source_page++->keys.get_row_count();
      pack_selection(std::span(sources_[i].selection).subspan(page.first_position, row_count), bitmap);
      std::ranges::transform(page.selection, std::span(bitmap, page.selection.size()), bitmap, std::bit_and());
      page.selection = {bitmap, get_selection_bytes(row_count)};
      bitmap += page.selection.size();
    }
  }
}

// The entry has a chunk per page, which is empty if the bitmap is unknown, and ends with the signature.
void BatchSelection::cache_selections(size_t stripe_index) const {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  const RunState& run = runs_[stripe.run_index];
  const auto& [first_page_index, previous] = stripes_[stripe_index];
  const auto pages = std::span(run.pages).subspan(first_page_index, stripe.end_page - stripe.begin_page);
  if (std::ranges::none_of(pages, &PageState::is_cacheable)) return;
  const auto selections = std::make_shared<StripeColumn>();
  const size_t first_page = stripe.segment->get_first_page(stripe.stripe);
  for (size_t page = first_page; page < stripe.segment->get_first_page(stripe.stripe + 1); ++page) {
    if (page >= stripe.begin_page && page < stripe.end_page && pages[page - stripe.begin_page].is_cacheable) {
      selections->bytes += pages[page - stripe.begin_page].selection;
    } else if (previous) {
      selections->bytes += previous->get_chunk(page - first_page);
    }
    selections->end_offsets.push_back(selections->bytes.size());
  }
  selections->bytes.append(run.signature).shrink_to_fit();
  stripe.segment->cache_selections(stripe.stripe, selections);
}

Status BatchSelection::select_rows(KeyLoader load_keys) {
  for (size_t i = 0; i < runs_.size(); ++i) SIDEDB_TRY(add_source_pages(i, load_keys));
  mark_competing_pages();
  for (size_t i = 0; i < runs_.size(); ++i) SIDEDB_TRY(add_source_pages(i, load_keys));
  select_winning_rows(sources_, lsn_);
  combine_selections();
  for (size_t i = 0; i < stripes_.size(); ++i) {
    if (plan_.stripes[i].needs_merge) cache_selections(i);
  }
  return Ok{};
}

std::string_view BatchSelection::get_page_selection(size_t stripe_index, size_t page) const {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  if (!stripe.needs_merge) return {};
  return runs_[stripe.run_index].pages[stripes_[stripe_index].first_page_index + page - stripe.begin_page].selection;
}

std::vector<std::string_view> BatchSelection::list_memtable_rows() const {
  std::vector<std::string_view> rows;
  for (const MergeSource& source : sources_) {
    for (size_t i = 0; i < source.entries.size(); ++i) {
      if (source.selection[i] != 0) rows.push_back(source.entries[i].version->row);
    }
  }
  return rows;
}

}  // namespace sidedb
