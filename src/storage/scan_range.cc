// scan_range(): plans a batch, reads its stripes, merges their keys and writes the selected pages.
#include "storage/key_merge.h"
#include "storage/page_filter.h"
#include "storage/scan_batch_writer.h"
#include "storage/scan_plan.h"

namespace sidedb {
namespace {

// A stripe whose chunks were read.
struct LoadedStripe {
  const PlannedStripe* plan;
  // The requested columns unless all pages are excluded, then the keys if it needs a merge.
  std::vector<StripeColumnPointer> columns;
  size_t begin_page = 0;  // the pages that may overlap the batch's key range
  size_t end_page = 0;
  size_t first_position = 0;         // of begin_page in MergeSource::selection
  std::vector<bool> excluded_pages;  // by the column bounds; empty if the plan skips the stripe
};

Result<LoadedStripe> load_stripe(const PlannedStripe& plan, const KeyRange& range, const ScanRequest& request,
                                 std::span<const ColumnId> prefetched_columns) {
  const Segment& segment = *plan.segment;
  LoadedStripe stripe{&plan, {}, segment.get_first_page(plan.stripe), segment.get_first_page(plan.stripe + 1)};
  if (!plan.is_skipped) {
    SIDEDB_ASSIGN(stripe.excluded_pages, find_excluded_pages(segment, plan.stripe, request.bounds));
  }
  std::vector<ColumnId> columns;
  if (std::ranges::count(stripe.excluded_pages, false) > 0) columns = request.columns;
  if (plan.needs_merge) columns.push_back(kKeyColumn);
  SIDEDB_ASSIGN(stripe.columns, segment.read_stripe_columns(plan.stripe, columns, prefetched_columns));
  if (plan.first_key < range.begin) stripe.begin_page = segment.find_page(range.begin);
  if (!range.is_before_end(plan.last_key)) stripe.end_page = segment.find_page(range.end) + 1;
  return stripe;
}

Status add_merge_pages(LoadedStripe& stripe, const SortedRun& run, const KeyRange& range, Lsn lsn,
                       MergeSource& source) {
  const PlannedStripe& plan = *stripe.plan;
  const Segment& segment = *plan.segment;
  const StripeMetadata& metadata = segment.get_metadata().stripes[plan.stripe];
  source.load_stamp = run.load_stamp;
  source.minimum_stamp = std::min(source.minimum_stamp, run.get_minimum_stamp(segment));
  source.maximum_stamp = std::max(source.maximum_stamp, run.get_maximum_stamp(segment));
  size_t position = stripe.first_position = source.selection.size();
  for (size_t page = stripe.begin_page; page < stripe.end_page; ++page) {
    const size_t row_count = segment.get_page_row_count(page);
    std::optional<KeyChunk> keys =
        KeyChunk::parse_bytes(stripe.columns.back()->get_chunk(page - segment.get_first_page(plan.stripe)), row_count);
    if (!keys) return segment.make_chunk_error(page, kKeyColumn);
    const size_t begin_row =
        page == stripe.begin_page && plan.first_key < range.begin ? keys->find_row(range.begin) : 0;
    const bool is_last_page = page + 1 == stripe.end_page && !range.is_before_end(plan.last_key);
    const size_t end_row = is_last_page ? keys->find_row(range.end) : row_count;
    source.pages.push_back({*std::move(keys), begin_row, end_row, are_all_rows_visible(run, metadata, lsn), position});
    position += row_count;
  }
  source.selection.resize(position);
  return Ok{};
}

MergeSource make_memtable_source(std::span<const MemtableEntry> entries) {
  MergeSource source{.entries = entries, .selection = std::vector<uint8_t>(entries.size())};
  for (const MemtableEntry& entry : entries) {
    source.minimum_stamp = std::min(source.minimum_stamp, entry.version->get_stamp());
    source.maximum_stamp = std::max(source.maximum_stamp, entry.version->get_stamp());
  }
  return source;
}

void write_stripe(const LoadedStripe& stripe, const MergeSource& source, ScanBatchWriter& writer) {
  const Segment& segment = *stripe.plan->segment;
  size_t position = stripe.first_position;
  for (size_t page = stripe.begin_page; page < stripe.end_page; ++page) {
    std::span<const uint8_t> selection;
    if (stripe.plan->needs_merge)
      selection = std::span(source.selection).subspan(position, segment.get_page_row_count(page));
    position += selection.size();
    const size_t page_in_stripe = page - segment.get_first_page(stripe.plan->stripe);
    if (!stripe.excluded_pages[page_in_stripe])
      writer.append_page(segment, page, page_in_stripe, stripe.columns, selection);
  }
}

}  // namespace

Result<ScanResponse> scan_range(const ShardView& view, const ScanRequest& request,
                                std::span<const ColumnId> prefetched_columns) {
  if (std::ranges::count(request.columns, kKeyColumn) > 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "scan request names column id 0; column ids start at 1");
  }
  const ScanPlan plan = plan_scan(view, request);
  std::vector<LoadedStripe> stripes;
  std::vector<MergeSource> sources(view.runs.size());
  uint64_t expected_bytes = 0;
  for (const PlannedStripe& planned : plan.stripes) {
    SIDEDB_ASSIGN(stripes.emplace_back(), load_stripe(planned, plan.range, request, prefetched_columns));
    expected_bytes += planned.column_bytes;
    if (!planned.needs_merge) continue;
    SIDEDB_TRY(add_merge_pages(stripes.back(), *view.runs[planned.run_index], plan.range, request.lsn,
                               sources[planned.run_index]));
  }
  for (const std::vector<MemtableEntry>& entries : plan.memtables) sources.push_back(make_memtable_source(entries));
  select_winning_rows(sources, request.lsn);

  ScanBatchWriter writer(request, expected_bytes);
  for (const LoadedStripe& stripe : stripes) {
    if (!stripe.plan->is_skipped) write_stripe(stripe, sources[stripe.plan->run_index], writer);
  }
  std::vector<std::string_view> memtable_rows;
  for (const MergeSource& source : sources) {
    for (size_t i = 0; i < source.entries.size(); ++i) {
      if (source.selection[i] != 0) memtable_rows.push_back(source.entries[i].version->row);
    }
  }
  SIDEDB_TRY(writer.append_rows(memtable_rows));
  return ScanResponse{writer.finish_batch(), request.range.begin,
                      plan.range.end == request.range.end ? std::string() : plan.range.end};
}

}  // namespace sidedb
