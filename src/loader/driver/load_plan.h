// The division of a load into map tasks (splits of its files) and build tasks (partitions of its maps' keys).
#pragma once

#include "loader/driver/input_listing.h"
#include "loader/messages.h"

namespace sidedb {

struct PlannedTable {
  std::shared_ptr<const Table> table;
  uint64_t input_bytes = 0;
  std::vector<StoredDictionary> shared_dictionaries;  // set by choose_partitions()
  // Set by plan_partitions().
  std::shared_ptr<const PartitionBoundaries> boundaries;
  size_t first_partition = 0;  // index into LoadPlan::partitions
};

struct PlannedFile {
  ListedFile listing;
  size_t table_index = 0;
  RowLayout layout;
};

struct PlannedSplit {
  size_t file_index = 0;
  SplitRange range;
  // Set by assign_sequence_values(), for a file whose layout has sequence values.
  std::optional<RowLayout> layout;
  std::optional<uint64_t> record_count;
};

struct PlannedPartition {
  size_t table_index = 0;
  MapId map;
  KeyRange range;
};

struct LoadPlan {
  std::vector<PlannedTable> tables;
  std::vector<PlannedFile> files;
  std::vector<PlannedSplit> splits;          // by file and offset
  std::vector<PlannedPartition> partitions;  // by table, map and key
  uint64_t input_fingerprint = 0;
  size_t loader_count = 0;
  ShuffleEncoding shuffle_encoding = ShuffleEncoding::kCompressed;
  uint64_t partition_bytes = 0;  // the intended sort memory of a partition

  std::vector<MapId> list_tables() const;
  InputSplit make_input_split(size_t split_index) const;
};

// Checks the files' headers against catalog's tables and divides the files into splits. timestamp_text is the value of
// columns that default to the current time.
Result<LoadPlan> plan_splits(const ClusterConfig& cluster, const Catalog& catalog, const LoadOptions& options,
                             std::span<const ListedFile> files, const std::string& timestamp_text);

// Per map of a table, its sampled keys in ascending order.
using TableSample = std::vector<std::vector<SampledKey>>;

// Divides each map at its shard boundaries, and within shards at sampled keys. A map without a sample is one partition.
void plan_partitions(LoadPlan& plan, const Catalog& catalog, std::span<const TableSample> samples);

// The keys that divide sorted_keys into part_count parts of about equal represented_bytes. They ascend, but may repeat.
std::vector<std::string> choose_quantile_keys(std::span<const SampledKey> sorted_keys, uint64_t part_count);

uint64_t sum_represented_bytes(std::span<const SampledKey> keys);

}  // namespace sidedb
