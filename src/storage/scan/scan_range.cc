// scan_range(): plans a batch, reads its stripes, merges their keys and writes the selected pages.
#include "storage/scan/batch_selection.h"
#include "storage/scan/deferred_rows.h"
#include "storage/scan/scan_batch_writer.h"
#include "storage/scan/scan_plan.h"
#include "storage/scan/stripe_filter.h"
#include "storage/segment/page.h"
#include "storage/shard/deferred_runs.h"

namespace sidedb {
namespace {

// A disk request costs about as much as transferring this many more bytes.
constexpr uint64_t kRequestCostBytes = 64 << 10;
// The matches of a page are sent as rows if at most one in this many rows matches.
constexpr size_t kMinimumRowsPerSparseMatch = 40;

// A stripe whose chunks were read.
struct LoadedStripe {
  const PlannedStripe* plan = nullptr;  // null until it is loaded
  // The requested columns, then the keys if they are needed. If there are few matches, the former may be null.
  std::vector<StripeColumnPointer> columns;
  std::optional<StripeMatches> matches;  // nullopt if the rows were not filtered
};

// The end of the consecutive stripes of a segment, from plan.stripes[index] on, that need the same columns.
size_t find_readahead_end(const ScanPlan& plan, size_t index) {
  const PlannedStripe& first = plan.stripes[index];
  size_t end_stripe = first.stripe;
  for (const PlannedStripe& stripe : std::span(plan.stripes).subspan(index)) {
    if (stripe.segment != first.segment || stripe.stripe != end_stripe || stripe.is_skipped != first.is_skipped) break;
    ++end_stripe;
  }
  return end_stripe;
}

// Loads the columns that the filter tests, and the others if enough rows match.
Status load_columns(const ScanRequest& request, StripeFilter& filter, StripeReader& reader, size_t readahead_end,
                    bool needs_keys, LoadedStripe& stripe) {
  static const auto kKnownColumn = std::make_shared<const StripeColumn>();  // the writer does not read it
  const Segment& segment = *stripe.plan->segment;
  const size_t index = stripe.plan->stripe;
  std::vector<ColumnId> columns = request.columns;
  if (needs_keys) columns.push_back(kKeyColumn);
  stripe.columns.resize(columns.size());
  const auto read_columns = [&](size_t begin, size_t end) {
    return reader.read_columns(segment, index, readahead_end, std::span(columns).subspan(begin, end - begin),
                               std::span(stripe.columns).subspan(begin, end - begin));
  };
  SIDEDB_TRY(read_columns(request.columns.size(), columns.size()));
  if (stripe.plan->is_skipped) return Ok{};

  const auto is_known = [&](ColumnId column) { return is_column_known(request, segment, index, column); };
  const auto needs_transfer = [&](ColumnId column) {
    return !is_known(column) && !find_constant(segment.get_metadata().stripes[index], column);
  };
  if (filter.is_enabled() && std::ranges::any_of(request.columns, needs_transfer)) {
    for (const size_t i : filter.list_column_indexes()) SIDEDB_TRY(read_columns(i, i + 1));
    SIDEDB_ASSIGN(stripe.matches, filter.match_rows(segment, index, stripe.columns));
  }
  if (stripe.matches) {
    reader.find_columns(segment, index, columns, stripe.columns);
    std::vector<ColumnId> missing_columns;
    for (size_t i = 0; i < columns.size(); ++i) {
      if (stripe.columns[i] == nullptr) missing_columns.push_back(columns[i]);
    }
    // Each match would cost a read of its block.
    const uint64_t read_bytes = estimate_read_bytes(segment, index, missing_columns);
    if (stripe.matches->rows.size() <= 1 + read_bytes / kRequestCostBytes) return Ok{};
  } else {
    for (size_t i = 0; i < request.columns.size(); ++i) {
      if (is_known(columns[i])) stripe.columns[i] = kKnownColumn;
    }
  }
  return read_columns(0, columns.size());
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
    PagePointer contents;
    BlockLocation location;
    for (const uint16_t row : rows) {
      if (row >= location.end_row) {
        const size_t block = segment.find_block_of_row(page, row);
        location = segment.locate_block(block);
        SIDEDB_ASSIGN(contents, segment.read_uncached_block(block));
      }
      SIDEDB_ASSIGN(std::string bytes, contents->read_row(row - location.first_row));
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

// view has no deferred run that affects request; deferred_runs has those. Returns nullopt if they have too many rows.
Result<std::optional<ScanResponse>> scan_columns(const ShardView& view, const ShardView& deferred_runs,
                                                 const ScanRequest& request,
                                                 std::span<const PrefetchedColumn> prefetched_columns) {
  SIDEDB_ASSIGN(ScanPlan plan, plan_scan(view, request, list_deferred_base_lsns(deferred_runs, request.lsn)));
  for (PlannedStripe& stripe : plan.stripes) stripe.needs_merge |= !deferred_runs.runs.empty();
  std::vector<LoadedStripe> stripes(plan.stripes.size());
  StripeFilter filter(request);
  StripeReader reader(request, prefetched_columns);
  const auto load_stripe = [&](size_t index, bool needs_keys) -> Status {
    if (std::exchange(stripes[index].plan, &plan.stripes[index]) != nullptr) return Ok{};
    return load_columns(request, filter, reader, find_readahead_end(plan, index), needs_keys, stripes[index]);
  };
  BatchSelection selections(view, plan, request.lsn);
  const auto load_keys = [&](size_t index) -> Result<const StripeColumn*> {
    SIDEDB_TRY(load_stripe(index, /*needs_keys=*/true));
    return stripes[index].columns.back().get();
  };
  SIDEDB_TRY(selections.select_rows(load_keys));
  std::optional<std::vector<std::string>> resolved_rows{std::in_place};
  if (!deferred_runs.runs.empty()) {
    SIDEDB_ASSIGN(resolved_rows, resolve_deferred_rows(deferred_runs, request, plan, selections, reader, load_keys));
    if (!resolved_rows) return std::nullopt;
  }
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
  for (const std::string& row : *resolved_rows) writer.add_row(row);
  SIDEDB_ASSIGN(std::string batch, writer.finish_batch());
  return ScanResponse{.batch = std::move(batch),
                      .resume_key = plan.range.end == request.range.end ? std::string() : plan.range.end,
                      .obsolete_segments = list_obsolete_segments(view, request)};
}

}  // namespace

Result<ScanResponse> scan_range(const ShardView& view, const ScanRequest& request,
                                std::span<const PrefetchedColumn> prefetched_columns) {
  for (const ColumnId column : request.columns) {
    if (column != kKeyColumn && column != kSelectionColumn) continue;
    return make_error(ErrorCode::kInvalidParameterValue, "scan request names the reserved column id {}", column);
  }
  const auto is_deferred = [&](const RunPointer& run) { return has_deferred_versions(*run, request); };
  ShardView deferred_runs{view.range};
  std::ranges::copy_if(view.runs, std::back_inserter(deferred_runs.runs), is_deferred);
  std::optional<ScanResponse> response;
  if (deferred_runs.runs.empty()) {
    SIDEDB_ASSIGN(response, scan_columns(view, deferred_runs, request, prefetched_columns));
  } else if (std::ranges::count(deferred_runs.runs, RunKind::kDeleteAll, &SortedRun::kind) == 0) {
    ShardView other_runs = view;
    std::erase_if(other_runs.runs, is_deferred);
    ScanRequest unbounded_request = request;
    unbounded_request.bounds.clear();  // an update may bring any row within them
    SIDEDB_ASSIGN(response, scan_columns(other_runs, deferred_runs, unbounded_request, prefetched_columns));
  }
  if (!response) return scan_resolved_rows(view, request);
  return *std::move(response);
}

}  // namespace sidedb
