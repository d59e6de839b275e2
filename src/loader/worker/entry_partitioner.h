// The part of a map task that does not depend on its input: from rows and index entries to one block per partition.
#pragma once

#include "loader/worker/key_prefix.h"
#include "loader/worker/shuffle_block.h"
#include "loader/worker/spilled_run.h"

namespace sidedb {

// Per partition: its block, or an empty string if it has no entries.
using MapBlocks = std::vector<std::string>;

// A map task writes its entries to directory whenever they reach buffer_bytes. By default it never does.
struct MapSpillOptions {
  SpillDirectory* directory = nullptr;
  uint64_t buffer_bytes = UINT64_MAX;
  const std::atomic<bool>* is_canceled = nullptr;  // optional; once it is set, a spill is kQueryCanceled
};

struct MapOutput {
  MapResult result;
  MapBlocks blocks;
  std::vector<SpilledRun> spilled_chunks;  // each with one output
};

// For one pool thread at a time.
class EntryPartitioner {
 public:
  // plan must outlive the partitioner. expected_row_bytes is the memory to reserve.
  EntryPartitioner(const TablePlan& plan, uint32_t split, uint64_t expected_row_bytes, MapSpillOptions spill_options);

  // keys has one element per map of the table, and row belongs to the first.
  Status add_record(std::span<const std::string_view> keys, std::string_view row, uint64_t line_offset);
  // Adds record_count and partition_sizes to result. There are no blocks if it has a record_error.
  MapOutput take_output(MapResult result);

 private:
  // Finds the partitions of one map's keys.
  class MapPartitions {
   public:
    MapPartitions(std::span<const std::string> boundaries, size_t first_partition)
        : boundaries_(boundaries), prefixes_(boundaries.begin(), boundaries.end()), first_partition_(first_partition) {}
    size_t find_partition(std::string_view key) const;

   private:
    std::span<const std::string> boundaries_;
    std::vector<KeyPrefix> prefixes_;
    size_t first_partition_;
  };

  Status spill_entries();

  const MapSpillOptions spill_options_;
  const ShuffleEncoding encoding_;
  const uint32_t split_;
  std::vector<MapPartitions> maps_;
  std::vector<std::string> partitions_;  // the entries of each
  std::vector<PartitionSize> partition_sizes_;
  uint64_t record_count_ = 0;
  uint64_t buffered_bytes_ = 0;  // in partitions_
  std::vector<SpilledRun> spilled_chunks_;
};

}  // namespace sidedb
