// The division of a load into map tasks (splits of its input) and build tasks (partitions of its maps' keys).
#pragma once

#include "bulk_load/load_driver.h"
#include "bulk_load/loader_messages.h"

namespace sidedb {

struct PlannedTable {
  std::shared_ptr<const Table> table;  // with the columns and indexes that the load writes
  uint64_t input_bytes = 0;            // as text, or an estimate of that
  // Set by choose_partitions().
  TablePlan shared;
  size_t first_partition = 0;  // index into LoadPlan::partitions
  bool is_sampled = false;
};

struct PlannedSplit {
  size_t table_index = 0;
  uint64_t input_bytes = 0;
  bool is_sent_by_driver = false;   // its requests hold input_bytes of text
  bool continues_previous = false;  // its quote state and line numbers follow from the previous split's summary
  uint64_t first_line = 1;          // unless continues_previous
  // One element per column that takes a sequence's values. assign_sequence_values() sets them, for this many records.
  std::vector<SequenceValues> sequence_values;
  std::optional<uint64_t> maximum_record_count;
};

struct PlannedPartition {
  size_t table_index = 0;
  MapId map;
  KeyRange range;
};

struct LoadPlan {
  std::vector<PlannedTable> tables;
  std::vector<PlannedSplit> splits;          // in the order of the input
  std::vector<PlannedPartition> partitions;  // by table, map and key
  uint64_t input_fingerprint = 0;
  GenerationSeed seed;
  uint64_t schema_version = 0;  // of a catalog from before sequence values were assigned
  size_t loader_count = 0;
  ShuffleEncoding shuffle_encoding = ShuffleEncoding::kCompressed;
  uint64_t partition_bytes = 0;  // the intended sort memory of a partition
  uint64_t thread_count = 0;     // of all loader_count loaders
  // Their partitions may be many times partition_bytes, so a task takes one thread's memory and sorts in spill files.
  std::vector<MapId> coalesced_maps;

  std::vector<MapId> list_tables() const;
  // The index of the loader that should map a split, if the shuffle crosses a network. Consecutive splits share one, so
  // that input in key order has most partitions on a single loader. See journal/shuffle-bytes.md.
  std::optional<size_t> find_split_home(size_t split_index) const;
};

// Sets plan's loader_count, thread_count, shuffle_encoding and partition_bytes from the input_bytes of its tables, and
// returns the size of a split. loaders is not empty.
uint64_t choose_task_sizes(LoadPlan& plan, std::span<const NodeConfig* const> loaders, const LoadOptions& options);

// Per map of a table, its sampled keys in ascending order.
using TableSample = std::vector<std::vector<SampledKey>>;

// Divides each map at its shard boundaries, and within shards at sampled keys. A map without a sample is one partition.
// Neighbors are coalesced if the shuffle would otherwise have very many tiny blocks. See
// journal/shuffle-bookkeeping.md.
void plan_partitions(LoadPlan& plan, const Catalog& catalog, std::span<const TableSample> samples);

// The keys that divide sorted_keys into part_count parts of about equal represented_bytes. They ascend, but may repeat.
std::vector<std::string> choose_quantile_keys(std::span<const SampledKey> sorted_keys, uint64_t part_count);

uint64_t sum_represented_bytes(std::span<const SampledKey> keys);

}  // namespace sidedb
