// Shared by the storage tests: segment files on a simulated disk, keys, rows and scans.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "simulator/simulated_disk.h"
#include "storage/cache/chunk_cache.h"
#include "storage/shard/compaction.h"

namespace sidedb {

// 8 bytes, big-endian.
std::string make_integer_key(uint64_t value);
// cells[i] belongs to column i + 1.
std::string make_row(const std::vector<Cell>& cells);
VersionStamp make_stamp(uint64_t lsn);
KeyedVersion make_row_version(uint64_t key, VersionStamp stamp, std::string row);
KeyedVersion make_tombstone(uint64_t key, VersionStamp stamp);
// Text whose words repeat but which, as a whole, differs for each seed.
std::string make_address(uint64_t seed);
// nullopt if the read needs a page that is not cached.
Result<std::optional<RowVersion>> read_cached_row(const ShardView& view, std::string_view key, Lsn lsn);
inline LoadedSegment load_first_segment(const RunPointer& run) { return *run->segments.at(0)->load_segment(); }
// Every existing row of the view at the greatest LSN.
Result<std::vector<KeyedVersion>> read_all_rows(const ShardView& view);

// Scans the request's range up to the end of the view. Each result is a row whose column i + 1 is request.columns[i].
// Also checks decode_rows() against decode_column().
Result<std::vector<std::string>> scan_all_rows(const ShardView& view, ScanRequest request,
                                               ChunkCache* chunk_cache = nullptr, TimePoint now = {});

// Keeps the segments of a builder in memory, and checks the contract of SegmentSink.
class MemorySink : public SegmentSink {
 public:
  Status write_part(uint64_t offset, std::string_view part) override;
  Status finish_segment(const SegmentSummary& summary) override;

  std::vector<std::string> files;
  std::vector<SegmentSummary> summaries;
};

class StorageTest : public testing::Test {
 public:
  Result<SegmentPointer> open_segment(std::string_view file_bytes);
  LoadedSegment load_segment(std::string_view file_bytes) { return *(*open_segment(file_bytes))->load_segment(); }
  RunPointer open_run(const MemorySink& sink, std::optional<VersionStamp> load_stamp = {});
  // versions is sorted.
  MemorySink build_segments(const std::vector<KeyedVersion>& versions) const;
  RunPointer build_run(const std::vector<KeyedVersion>& versions, std::optional<VersionStamp> load_stamp = {});
  // A load at lsn of the keys begin, begin + step, ... below end. Column 1 is the key's value and column 2 is lsn.
  RunPointer build_load(uint64_t begin, uint64_t end, uint64_t step, uint64_t lsn);
  RunPointer merge_view(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons);

  EventQueue events{1};
  SimulatedDisk disk{events};
  std::unique_ptr<FileSystem> file_system = disk.create_file_system([] { return true; });
  SegmentOptions options;
  std::unique_ptr<PageCache> cache = std::make_unique<PageCache>(16 << 20);

 private:
  uint64_t file_count_ = 0;
};

}  // namespace sidedb
