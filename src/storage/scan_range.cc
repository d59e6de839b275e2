// scan_range(): plans a batch, reads its stripes, merges their keys and writes the selected pages.
#include "storage/batch_selection.h"
#include "storage/deferred_runs.h"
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
  const PlannedStripe* plan = nullptr;  // null until it is loaded
  // The requested columns, then the keys if they are needed. If there are few matches, the former may be null.
  std::vector<StripeColumnPointer> columns;
  std::optional<StripeMatches> matches;  // nullopt if the rows were not filtered
};

// Loads the columns that the filter tests, and the others if enough rows match.
Status load_columns(const ScanRequest& request, StripeFilter& filter,
                    std::span<const PrefetchedColumn> prefetched_columns, bool needs_keys, LoadedStripe& stripe) {
  const Segment& segment = *stripe.plan->segment;
  const size_t index = stripe.plan->stripe;
  std::vector<ColumnId> columns = request.columns;
  if (needs_keys) columns.push_back(kKeyColumn);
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
  const bool has_keys = !needs_keys || stripe.columns.back() != nullptr;
  return has_few_matches && has_keys ? Status(Ok{}) : read_columns(0);
}

// Takes the matches of a page that are in selection, which is empty if all rows are. If they are few, it writes them as
// rows; otherwise it sets matched_selection to their bitmap.
Status write_matches(const LoadedStripe& stripe, size_t page, size_t page_in_stripe, std::string_view selection,
                     ScanBatchWriter& writer, std::string& matched_selection) {
  const Segment& segment = *stripe.plan->segment;
  absl::InlinedVector<uint16_t, 32> rows;
  for (const uint16_t row : stripe.matches->get_page_rows(page_in_stripe)) {
    if (selection.empty() || test_bitmap_bit(selection, row)) rows.push_back(row);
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
  matched_selection.resize(get_selection_bytes(row_count));
  for (const uint16_t row : rows) set_bitmap_bit(matched_selection.data(), row);
  return Ok{};
}

Status write_stripe(const LoadedStripe& stripe, size_t stripe_index, const BatchSelection& selections,
                    ScanBatchWriter& writer) {
  const Segment& segment = *stripe.plan->segment;
  const size_t first_page = segment.get_first_page(stripe.plan->stripe);
  const size_t page_count = segment.get_first_page(stripe.plan->stripe + 1) - first_page;
  absl::InlinedVector<ScanBatchWriter::PageSelection, 32> page_selections(page_count);
  std::vector<std::string> matched_selections(stripe.matches ? page_count : 0);
  for (size_t page = stripe.plan->begin_page; page < stripe.plan->end_page; ++page) {
    const std::string_view selection = selections.get_page_selection(stripe_index, page);
    const size_t index = page - first_page;
    if (stripe.matches) {
      SIDEDB_TRY(write_matches(stripe, page, index, selection, writer, matched_selections[index]));
      if (!matched_selections[index].empty()) page_selections[index] = matched_selections[index];
    } else {
      page_selections[index] = selection;
    }
  }
  writer.append_stripe(segment, stripe.plan->stripe, stripe.columns, page_selections);
  return Ok{};
}

}  // namespace

Result<ScanResponse> scan_range(const ShardView& view, const ScanRequest& request,
                                std::span<const PrefetchedColumn> prefetched_columns) {
  for (const ColumnId column : request.columns) {
    if (column != kKeyColumn && column != kSelectionColumn) continue;
    return make_error(ErrorCode::kInvalidParameterValue, "scan request names the reserved column id {}", column);
  }
  if (has_deferred_versions(view, request)) return scan_resolved_rows(view, request);
  const ScanPlan plan = plan_scan(view, request);
  std::vector<LoadedStripe> stripes(plan.stripes.size());
  StripeFilter filter(request);
  const auto load_stripe = [&](size_t index, bool needs_keys) -> Status {
    if (std::exchange(stripes[index].plan, &plan.stripes[index]) != nullptr) return Ok{};
    return load_columns(request, filter, prefetched_columns, needs_keys, stripes[index]);
  };
  BatchSelection selections(view, plan, request.lsn);
  SIDEDB_TRY(selections.select_rows([&](size_t index) -> Result<const StripeColumn*> {
    SIDEDB_TRY(load_stripe(index, /*needs_keys=*/true));
    return stripes[index].columns.back().get();
  }));
  uint64_t expected_bytes = 0;
  for (size_t i = 0; i < stripes.size(); ++i) {
    if (plan.stripes[i].is_skipped) continue;
    SIDEDB_TRY(load_stripe(i, /*needs_keys=*/false));
    if (!stripes[i].matches) expected_bytes += plan.stripes[i].column_bytes;
  }

  ScanBatchWriter writer(request, expected_bytes);
  for (size_t i = 0; i < stripes.size(); ++i) {
    if (!plan.stripes[i].is_skipped) SIDEDB_TRY(write_stripe(stripes[i], i, selections, writer));
  }
  for (const std::string_view row : selections.list_memtable_rows()) writer.add_row(row);
  SIDEDB_ASSIGN(std::string batch, writer.finish_batch());
  return ScanResponse{.batch = std::move(batch),
                      .begin_key = request.range.begin,
                      .resume_key = plan.range.end == request.range.end ? std::string() : plan.range.end,
                      .obsolete_segments = list_obsolete_segments(view, request)};
}

}  // namespace sidedb
