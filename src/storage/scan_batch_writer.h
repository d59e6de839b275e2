// Assembles ScanResponse::batch from encoded chunks and memtable rows.
#pragma once

#include "storage/scan_batch_format.h"
#include "storage/scan_request.h"
#include "storage/segment.h"

namespace sidedb {

class ScanBatchWriter {
 public:
  // request must outlive the writer.
  ScanBatchWriter(const ScanRequest& request, size_t expected_bytes);

  // columns starts with the request's columns for the page's stripe. selection has a byte per row of the page, 1 or 0;
  // an empty one selects all rows.
  void append_page(const Segment& segment, size_t page, size_t page_in_stripe,
                   std::span<const StripeColumnPointer> columns, std::span<const uint8_t> selection);
  // Encodes rows, in the format of common/row.h, as pages.
  Status append_rows(std::span<const std::string_view> rows);

  std::string finish_batch();

 private:
  void begin_section(const Segment* segment);

  const ScanRequest& request_;
  std::string bytes_;
  BatchDirectory directory_;
  std::vector<uint64_t> known_dictionaries_;
  const Segment* section_segment_ = nullptr;
};

}  // namespace sidedb
