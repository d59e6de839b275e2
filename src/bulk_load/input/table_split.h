// The input of a map task that reads a key range of a table. Sent between nodes: see common/serialization.h.
#pragma once

#include "catalog/table_copy.h"
#include "common/key_range.h"
#include "common/undone_load.h"

namespace sidedb {

struct TableSplit {
  TableCopy copy;
  uint32_t number = 0;
  KeyRange range;
  Lsn lsn;
  uint64_t estimated_row_count = 0;
  uint64_t estimated_output_bytes = 0;
  std::vector<std::string> sample_keys;  // evenly spaced in range
  Lsn reverted_lsn;  // see ExportRows; tombstones become empty rows, and the keys written since are skipped
  std::vector<UndoneLoad> undone_loads;  // see ExportRows
};

}  // namespace sidedb
