// scan_range(): plans a batch, reads its stripes, merges their keys and writes the selected pages.
#include "storage/key_merge.h"
#include "storage/page.h"
#include "storage/scan_batch_writer.h"
#include "storage/scan_plan.h"
#include "storage/stripe_filter.h"

namespace sidedb {
namespace {

// For at most this many matches in a stripe, their pages are read instead of the stripe.
constexpr size_t kMaximumPageReadCount = 4;
// The matches of a page are sent as rows if at most one in this many rows matches.
constexpr size_t kMinimumRowsPerSparseMatch = 40;

// A stripe whose chunks were read.
struct LoadedStripe {
  const PlannedStripe* plan;
  // The requested columns, then the keys if it needs a merge. If there are few matches, the former may be null.
  std::vector<StripeColumnPointer> columns;
  size_t begin_page = 0;  // the pages that may overlap the batch's key range
  size_t end_page = 0;
  size_t first_position = 0;             // of begin_page in MergeSource::selection
  std::optional<StripeMatches> matches;  // nullopt if the rows were not filtered
};

// Loads the columns that the filter tests, and the others if enough rows match.
Status load_columns(const ScanRequest& request, StripeFilter& filter,
                    std::span<const PrefetchedColumn> prefetched_columns, LoadedStripe& stripe) {
  const Segment& segment = *stripe.plan->segment;
  const size_t index = stripe.plan->stripe;
  std::vector<ColumnId> columns = request.columns;
  if (stripe.plan->needs_merge) columns.push_back(kKeyColumn);
  stripe.columns.resize(columns.size());
  const auto read_columns = [&](size_t begin) {
    return segment.read_stripe_columns(index, std::span(columns).subspan(begin), prefetched_columns,
                                       std::span(stripe.columns).subspan(begin));
  };
  if (stripe.plan->is_skipped) return read_columns(request.columns.size());
  if (!filter.is_enabled()) return read_columns(0);

  segment.find_cached_columns(index, columns, stripe.columns);
  if (std::ranges::any_of(filter.list_column_indexes(), [&](size_t i) { return stripe.columns[i] == nullptr; })) {
    SIDEDB_TRY(read_columns(0));
  }
  SIDEDB_ASSIGN(stripe.matches, filter.match_rows(segment, index, stripe.columns));
  const bool has_few_matches = stripe.matches && stripe.matches->rows.size() <= kMaximumPageReadCount;
  const bool has_keys = !stripe.plan->needs_merge || stripe.columns.back() != nullptr;
  return has_few_matches && has_keys ? Status(Ok{}) : read_columns(0);
}

Result<LoadedStripe> load_stripe(const PlannedStripe& plan, const KeyRange& range, const ScanRequest& request,
                                 StripeFilter& filter, std::span<const PrefetchedColumn> prefetched_columns) {
  const Segment& segment = *plan.segment;
  LoadedStripe stripe{&plan, {}, segment.get_first_page(plan.stripe), segment.get_first_page(plan.stripe + 1)};
  SIDEDB_TRY(load_columns(request, filter, prefetched_columns, stripe));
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

// Writes the matches of a page that are in selection, which is empty if all rows are.
Status write_matches(const LoadedStripe& stripe, size_t page, size_t page_in_stripe, std::span<const uint8_t> selection,
                     ScanBatchWriter& writer) {
  const Segment& segment = *stripe.plan->segment;
  absl::InlinedVector<uint16_t, 32> rows;
  for (const uint16_t row : stripe.matches->get_page_rows(page_in_stripe)) {
    if (selection.empty() || selection[row] != 0) rows.push_back(row);
  }
  if (rows.empty()) return Ok{};
  if (std::ranges::count(stripe.columns, nullptr) > 0) {
    SIDEDB_ASSIGN(const PagePointer contents, segment.read_uncached_page(page));
    for (const uint16_t row : rows) {
      SIDEDB_ASSIGN(std::string bytes, contents->read_row(row));
      writer.add_owned_row(std::move(bytes));
    }
    return Ok{};
  }
  const size_t row_count = segment.get_page_row_count(page);
  if (rows.size() * kMinimumRowsPerSparseMatch <= row_count) {
    return writer.add_page_rows(segment, page, page_in_stripe, stripe.columns, rows);
  }
  std::vector<uint8_t> matched_selection(row_count);
  for (const uint16_t row : rows) matched_selection[row] = 1;
  writer.append_page(segment, page, page_in_stripe, stripe.columns, matched_selection);
  return Ok{};
}

Status write_stripe(const LoadedStripe& stripe, const MergeSource& source, ScanBatchWriter& writer) {
  const Segment& segment = *stripe.plan->segment;
  size_t position = stripe.first_position;
  for (size_t page = stripe.begin_page; page < stripe.end_page; ++page) {
    std::span<const uint8_t> selection;
    if (stripe.plan->needs_merge)
      selection = std::span(source.selection).subspan(position, segment.get_page_row_count(page));
    position += selection.size();
    const size_t page_in_stripe = page - segment.get_first_page(stripe.plan->stripe);
    if (stripe.matches) {
      SIDEDB_TRY(write_matches(stripe, page, page_in_stripe, selection, writer));
    } else {
      writer.append_page(segment, page, page_in_stripe, stripe.columns, selection);
    }
  }
  return Ok{};
}

}  // namespace

Result<ScanResponse> scan_range(const ShardView& view, const ScanRequest& request,
                                std::span<const PrefetchedColumn> prefetched_columns) {
  if (std::ranges::count(request.columns, kKeyColumn) > 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "scan request names column id 0; column ids start at 1");
  }
  const ScanPlan plan = plan_scan(view, request);
  std::vector<LoadedStripe> stripes;
  std::vector<MergeSource> sources(view.runs.size());
  StripeFilter filter(request);
  uint64_t expected_bytes = 0;
  for (const PlannedStripe& planned : plan.stripes) {
    SIDEDB_ASSIGN(stripes.emplace_back(), load_stripe(planned, plan.range, request, filter, prefetched_columns));
    if (!stripes.back().matches) expected_bytes += planned.column_bytes;
    if (!planned.needs_merge) continue;
    SIDEDB_TRY(add_merge_pages(stripes.back(), *view.runs[planned.run_index], plan.range, request.lsn,
                               sources[planned.run_index]));
  }
  for (const std::vector<MemtableEntry>& entries : plan.memtables) sources.push_back(make_memtable_source(entries));
  select_winning_rows(sources, request.lsn);

  ScanBatchWriter writer(request, expected_bytes);
  for (const LoadedStripe& stripe : stripes) {
    if (!stripe.plan->is_skipped) SIDEDB_TRY(write_stripe(stripe, sources[stripe.plan->run_index], writer));
  }
  for (const MergeSource& source : sources) {
    for (size_t i = 0; i < source.entries.size(); ++i) {
      if (source.selection[i] != 0) writer.add_row(source.entries[i].version->row);
    }
  }
  SIDEDB_ASSIGN(std::string batch, writer.finish_batch());
  return ScanResponse{std::move(batch), request.range.begin,
                      plan.range.end == request.range.end ? std::string() : plan.range.end};
}

}  // namespace sidedb
