// Builds single rows from the column chunks of one page.
#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/encoding/column_chunk.h"
#include "storage/segment/segment.h"

namespace sidedb {

// The segment and the chunks must outlive it.
class PageRowReader {
 public:
  // chunks starts with the stripe's chunks of each of columns.
  static Result<PageRowReader> open_page(const Segment& segment, size_t page, size_t page_in_stripe,
                                         std::span<const ColumnId> columns,
                                         std::span<const StripeColumnPointer> chunks);

  // In the format of common/row.h.
  Result<std::string> read_row(size_t row);

 private:
  PageRowReader(const Segment& segment, size_t page) : segment_(&segment), page_(page) {}

  const Segment* segment_;
  size_t page_;
  absl::InlinedVector<std::pair<ColumnId, ColumnChunk>, 8> chunks_;  // ascending by column
  std::string scratch_;
};

}  // namespace sidedb
