// A load's plan and finished tasks. The driver keeps a copy at the controller, from which a later run of the same
// command continues. The outputs themselves stay on the loaders and page servers as long as the load is open.
#pragma once

#include "bulk_load/driver/load_plan.h"
#include "bulk_load/driver/partition_cover.h"

namespace sidedb {

struct MappedSplit {
  uint64_t input_checksum = 0;
  uint64_t record_count = 0;
  PartitionCover partitions;
  NodeName loader;
  uint32_t attempt = 0;
  uint64_t skipped_record_count = 0;
  uint32_t spilled_chunk_count = 0;
};

struct MapProgress {
  std::map<uint32_t, MappedSplit> splits;
  std::vector<PartitionSize> partition_sizes;  // the sums over splits
};

struct BuiltPartition {
  std::vector<LoadObject> objects;
  uint64_t dropped_entry_count = 0;
};

struct LoadCheckpoint {
  uint64_t command_hash = 0;  // of the input's fingerprint and of the options that affect the rows
  LoadPlan plan;
  MapProgress map_progress;
  std::map<uint32_t, BuiltPartition> built_partitions;
};

}  // namespace sidedb
