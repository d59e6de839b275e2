// Assembles ScanResponse::batch from encoded chunks and memtable rows.
#pragma once

#include <deque>

#include "storage/scan/scan_batch_format.h"
#include "storage/scan/scan_request.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

class ScanBatchWriter {
 public:
  // request must outlive the writer.
  ScanBatchWriter(const ScanRequest& request, size_t expected_bytes);

  // A bitmap of a page's rows, which is empty if all are selected; or nullopt if the batch omits the page.
  using PageSelection = std::optional<std::string_view>;
  // columns starts with the request's columns for the stripe; one whose pages the request knows may be null. selections
  // has an element per page of the stripe.
  void append_stripe(const Segment& segment, size_t stripe, std::span<const StripeColumnPointer> columns,
                     std::span<const PageSelection> selections);
  // These three add single rows, which are encoded as pages at the end. A row has the format of common/row.h; that of
  // add_row() must outlive the writer.
  void add_row(std::string_view row) { rows_.push_back(row); }
  void add_owned_row(std::string row) { add_row(owned_rows_.emplace_back(std::move(row))); }
  Status add_page_rows(const Segment& segment, size_t page, size_t page_in_stripe,
                       std::span<const StripeColumnPointer> columns, std::span<const uint16_t> rows);

  Result<std::string> finish_batch();

 private:
  void begin_section(const Segment* segment);
  // selections are those of the stripe's pages from first_index on, and have values.
  void append_pages(const Segment& segment, size_t stripe, std::span<const StripeColumnPointer> columns,
                    size_t first_index, std::span<const PageSelection> selections);
  // cells has an element per column of the request.
  Status read_cells(std::string_view row, std::span<Cell> cells) const;
  // Omits the rows outside the request's bounds.
  Status encode_rows(std::span<const std::string_view> rows);

  const ScanRequest& request_;
  std::vector<size_t> column_order_;  // indexes in request_.columns, by ascending column id
  std::vector<std::string_view> rows_;
  std::deque<std::string> owned_rows_;
  std::string bytes_;
  BatchDirectory directory_;
  std::vector<uint64_t> known_dictionaries_;
  const Segment* section_segment_ = nullptr;
};

// The value of ScanResponse::obsolete_segments.
std::vector<uint64_t> list_obsolete_segments(const ShardView& view, const ScanRequest& request);

}  // namespace sidedb
