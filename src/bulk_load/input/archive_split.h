// The input of a map task that reads a key range of an archived table. Sent between nodes: see common/serialization.h.
#pragma once

#include "archive/layer_blocks.h"
#include "bulk_load/input/table_split.h"

namespace sidedb {

// A task reports a damaged archive with it. After kDataCorrupted, the driver would try other loaders for a minute.
constexpr ErrorCode kDamagedArchiveCode = ErrorCode::kBadCopyFileFormat;

struct ArchiveSplit {
  TableSplit table;  // without lsn and sample_keys
  std::string url;
  std::vector<LayerSlice> slices;
};

}  // namespace sidedb
