// The RPCs that loaders offer, on their bulk address, to load drivers and to each other.
//
// Any loader that has the plan of a table can run any of its tasks, any number of times. The only state
// of a loader is the output of its map tasks, the text of the files that it has decoded and the plans of the tables,
// and it may lose all of them.
#pragma once

#include "bulk_load/input/archive_split.h"
#include "bulk_load/input/file_split.h"
#include "bulk_load/input/input_errors.h"
#include "bulk_load/input/table_split.h"
#include "catalog/shard_map.h"
#include "protocol/load_manifest.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

// Served on both ports of a loader.
struct GetImportDirectories {
  static constexpr std::string_view kMethod = "loader.get_import_directories";
  using Response = std::vector<std::string>;
};

// True if the recipient has the host and the import directories of loader, according to its cluster file as it was at
// its start and as it is now.
struct CompareImportDirectories {
  static constexpr std::string_view kMethod = "loader.compare_import_directories";
  using Response = bool;
  NodeName loader;
};

// The matching files inside the loader's import directories. Fails as check_volumes_are_mounted() does.
struct ListImportFiles {
  static constexpr std::string_view kMethod = "loader.list_import_files";
  using Response = std::vector<InputFile>;
  std::string pattern;
  ReadOptions options;
};

// Decodes an imported file, keeps its text until the load is no longer open, and returns the completed description.
struct DecodeImportFile {
  static constexpr std::string_view kMethod = "loader.decode_import_file";
  using Response = std::shared_ptr<const InputFile>;
  LoadId load;
  std::shared_ptr<const InputFile> file;
};

// For a map task of another loader. The file is decoded first if the loader does not have its text.
struct ReadDecodedSplit {
  static constexpr std::string_view kMethod = "loader.read_decoded_split";
  using Response = SplitText;
  LoadId load;
  FileSplit split;
};

constexpr uint64_t kDigestTaskBytes = uint64_t{256} << 20;

// The digest (formats/file_digest.h) of a range of an imported file, as it is stored.
struct DigestImportFile {
  static constexpr std::string_view kMethod = "loader.digest_import_file";
  using Response = uint64_t;
  std::shared_ptr<const InputFile> file;
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The records of one map task. Each alternative has an InputSource in the driver, and overloads of sample_input() and
// map_input() in the loader.
using SplitInput = std::variant<FileSplit, TableSplit, ArchiveSplit>;

struct SampledKey {
  std::string key;
  uint64_t represented_bytes = 0;  // the sort memory of the entries that it stands for
  uint32_t split = 0;              // set by the driver
};

struct SplitSample {
  uint64_t estimated_row_count = 0;
  std::vector<std::vector<SampledKey>> keys;  // per map, in the order of Table::list_maps()
  std::vector<std::string> rows;
  uint64_t host_core_count = 0;  // as in MapResult
};

struct SampleSize {
  uint32_t probe_count = 0;  // a few records are read at each of this many evenly spaced positions
  uint64_t row_bytes = 0;    // the records in this many bytes at the start of the split are returned as rows
};

// Skips invalid records.
struct SampleSplit {
  static constexpr std::string_view kMethod = "loader.sample_split";
  using Response = SplitSample;
  LoadId load;
  SplitInput input;
  SampleSize size;
};

// Per map of a table, the ascending keys at which its second and later partitions begin. A table's partitions are
// numbered consecutively through its maps.
using PartitionBoundaries = std::vector<std::vector<std::string>>;

struct MapOutputId {
  uint32_t split = 0;
  uint32_t attempt = 0;
  uint32_t chunk = 0;  // up to MapResult::spilled_chunk_count; zero for the entries that the task did not spill

  auto operator<=>(const MapOutputId&) const = default;
};

struct PartitionSize {
  uint64_t entry_count = 0;
  uint64_t entry_bytes = 0;  // uncompressed
};

enum class ShuffleEncoding : uint8_t { kCompressed, kPlain };

// What all tasks of a table share. Its dictionaries have hundreds of KiB, so a loader receives it once, and tasks name
// it by its hash. They fail with kUnavailable on a loader that lacks it.
struct TablePlan {
  PartitionBoundaries boundaries;
  std::vector<StoredDictionary> shared_dictionaries;  // shuffled rows hold coded strings in these columns
  ShuffleEncoding encoding = ShuffleEncoding::kCompressed;
};
using TablePlanPointer = std::shared_ptr<const TablePlan>;

// Keeps a plan until the load is no longer open. kUndefinedObject if it cannot be fetched.
struct StoreTablePlan {
  static constexpr std::string_view kMethod = "loader.store_table_plan";
  static constexpr bool kIsCompressible = true;
  using Response = Ok;
  LoadId load;
  uint64_t plan_hash = 0;
  std::variant<TablePlanPointer, NodeName> source;  // the plan, or a loader that has it
};

struct FetchTablePlan {
  static constexpr std::string_view kMethod = "loader.fetch_table_plan";
  using Response = TablePlanPointer;
  LoadId load;
  uint64_t plan_hash = 0;
};

struct RecordOrigin {
  uint32_t split = 0;
  uint64_t line_offset = 0;

  auto operator<=>(const RecordOrigin&) const = default;
};

// The primary key of a skipped record, which supersedes the earlier records of that key.
struct RejectedKey {
  std::string key;
  RecordOrigin origin;

  auto operator<=>(const RejectedKey&) const = default;
};

struct MapResult {
  SplitSummary summary;         // only of a file
  uint64_t input_checksum = 0;  // equal in all attempts
  uint64_t record_count = 0;
  std::optional<RecordError> record_error;  // it may be the effect of a wrong guess; there is no output
  std::vector<PartitionSize> partition_sizes;
  uint64_t host_core_count = 0;  // zero if the loader is confined to cores of its own
  uint64_t skipped_record_count = 0;
  bool is_shuffle_memory_full = false;        // with the outputs of the tasks that the loader has already, and one more
  uint32_t spilled_chunk_count = 0;           // how often the entries filled the memory of the task
  std::vector<RecordError> rejected_records;  // see RowLayout::maximum_rejected_count
  std::vector<RejectedKey> rejected_keys;     // see RowLayout::reports_rejected_keys
};

// Encodes a split's records and keeps them, by partition, until the load is no longer open.
struct MapSplit {
  static constexpr std::string_view kMethod = "loader.map_split";
  using Response = MapResult;
  LoadId load;
  MapOutputId output;
  SplitInput input;
  std::optional<uint64_t> plan_hash;  // nullopt: only count the records
  bool is_urgent = false;             // more input waits for its loaders than for the others
};

struct ShuffleBlocks {
  std::string bytes;
  std::vector<uint64_t> block_sizes;  // they divide bytes

  static constexpr auto kBulkField = &ShuffleBlocks::bytes;
};

// In any order, the partition's block (worker/shuffle_block.h) of each of a non-empty prefix of outputs.
// kUndefinedObject if the loader does not have one of them.
struct FetchShuffleBlocks {
  static constexpr std::string_view kMethod = "loader.fetch_shuffle_blocks";
  using Response = ShuffleBlocks;
  LoadId load;
  uint32_t partition = 0;
  std::vector<MapOutputId> outputs;
};

struct ShuffleSource {
  NodeName loader;
  std::vector<MapOutputId> outputs;
};

struct DuplicateKey {
  std::string row;
  RecordOrigin first;
  RecordOrigin second;
};

struct FailedSource {
  uint32_t index = 0;           // into BuildPartition::sources
  bool is_unreachable = false;  // otherwise it lacks an output, or has sent a corrupt one

  bool operator==(const FailedSource&) const = default;
};

// Unless it has a duplicate_key or failed_sources, FinishBuild tells the outcome of the task.
struct BuildResult {
  std::optional<DuplicateKey> duplicate_key;
  std::vector<FailedSource> failed_sources;
  uint64_t dropped_entry_count = 0;  // those whose key another entry or a later rejected record has too
  std::optional<RecordOrigin> located_record;
};

// Fetches and sorts one partition, and builds its segments. Their uploads continue after the response.
struct BuildPartition {
  static constexpr std::string_view kMethod = "loader.build_partition";
  using Response = BuildResult;
  LoadId load;
  uint32_t task = 0;
  uint32_t attempt = 0;
  MapId map;
  bool is_index = false;
  uint32_t partition = 0;
  PartitionSize size;
  std::vector<ShuffleSource> sources;
  std::vector<Shard> shards;  // those that overlap the partition
  uint64_t plan_hash = 0;
  bool ends_segments_at_shards = false;  // otherwise a segment may span several, and all their replicas store it
  bool keeps_last_duplicate = false;     // by RecordOrigin
  bool writes_tombstones = false;
  std::string located_key;  // if not empty, the task builds nothing and only finds the last record with this key
  std::vector<RejectedKey> rejected_keys;  // sorted; with keeps_last_duplicate
  bool deletes_empty_rows = false;
  bool is_coalesced = false;  // see LoadPlan::coalesced_maps
};

struct UploadedObjects {
  std::vector<LoadObject> objects;  // in key order; each has at least one holder
  std::optional<Error> error;       // no replica accepted an object, so objects is incomplete
};

// Waits for the uploads of a BuildPartition, once. kUnavailable if the loader has restarted since.
struct FinishBuild {
  static constexpr std::string_view kMethod = "loader.finish_build";
  using Response = UploadedObjects;
  LoadId load;
  uint32_t task = 0;
  uint32_t attempt = 0;
};

// Frees the load's map outputs. Without it, a loader does so a few seconds after the load has been published or
// aborted.
struct ReleaseLoad {
  static constexpr std::string_view kMethod = "loader.release_load";
  using Response = Ok;
  LoadId load;
};

}  // namespace sidedb
