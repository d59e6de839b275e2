// All cells of one page, which a compaction copies column by column.
#pragma once

#include "storage/encoding/decoded_column.h"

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
  // Where the PageEncoder that last got one of its rows keeps it. So only one thread may copy rows from it at a time.
  mutable size_t encoder_index = 0;
};
using DecodedPagePointer = std::shared_ptr<const DecodedPage>;

}  // namespace sidedb
