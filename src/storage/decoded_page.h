// All cells of one page, which a compaction copies column by column.
#pragma once

#include "storage/decoded_column.h"

namespace sidedb {

// It must not outlive the page's segment.
struct DecodedPage {
  struct Column {
    ColumnId column;
    DecodedColumn cells;
  };

  std::vector<Column> columns;         // ascending; without those that are absent from all rows
  std::vector<uint32_t> string_bytes;  // per row, of all its byte strings
  std::shared_ptr<const void> encoded_bytes;
};
using DecodedPagePointer = std::shared_ptr<const DecodedPage>;

}  // namespace sidedb
