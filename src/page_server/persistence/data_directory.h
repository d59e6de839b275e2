// The files of a page server:
//
//   identity                                   the node's name and the directory's format version
//   checkpoint                                 see server_checkpoint.h
//   scrub-position                             the last segment that an unfinished pass of the scrubber has verified
//   outlines                                   see outline_file.h
//   catalogs/CHECKSUM                          see history/catalog_files.h
//   segments/run-RANDOM.segment                written by a flush, a compaction or a shard copy
//   segments/load-LOAD-TASK-ATTEMPT-SEQUENCE.segment
//   segments/load-LOAD-HASH.manifest
//   segments/*.tmp                             unfinished; removed at startup
//
// A name is never reused for other contents, on any server.
#pragma once

#include "common/cluster_config.h"
#include "page_server/persistence/monitored_file_system.h"
#include "page_server/persistence/verified_files.h"
#include "protocol/load_manifest.h"
#include "storage/segment/segment_file_sink.h"
#include "storage/shard/compaction.h"

namespace sidedb {

constexpr uint32_t kPageServerFormatVersion = 2;

// Stored: see common/serialization.h before changing it.
struct StoredSegment {
  std::string file_name;
  uint64_t size_bytes = 0;
  uint64_t footer_hash = 0;  // zero if an earlier release stored it
};

std::string make_object_file_name(LoadId load, const ObjectName& name);
std::string make_manifest_file_name(LoadId load, uint64_t manifest_hash);
// Zero if the file does not belong to a load.
LoadId parse_load_id(std::string_view file_name);
// True if file_name has the form of a segment's name, and so cannot leave the segment directory.
bool is_segment_file_name(std::string_view file_name);

// Thread-safe. It must outlive its segments. Functions that return a Result block.
class DataDirectory {
 public:
  DataDirectory(Environment& environment, const NodeConfig& config);

  // Creates the directory, or checks that it belongs to this node and release. Removes unfinished files and returns
  // the names of the others in the segment directory.
  Result<std::vector<std::string>> open_directory();
  // kConfigFileError unless owner, a name stored in the directory, is this node.
  Status check_owner(const NodeName& owner) const;

  MonitoredFileSystem& get_file_system() { return file_system_; }
  PageCache& get_page_cache() { return page_cache_; }
  // What the footers take of cache_bytes, beyond their share of memory_bytes.
  uint64_t count_borrowed_cache_bytes() const;
  std::string get_checkpoint_path() const { return config_.data_directory + "/checkpoint"; }
  std::string get_scrub_position_path() const { return config_.data_directory + "/scrub-position"; }
  std::string get_outline_path() const { return config_.data_directory + "/outlines"; }
  std::string get_catalog_directory() const { return config_.data_directory + "/catalogs"; }
  std::string get_path(std::string_view file_name) const { return fmt::format("{}/{}", segment_directory_, file_name); }
  std::string make_run_file_name() { return fmt::format("run-{:016x}.segment", environment_.draw_random()); }
  std::string make_temporary_file_name() { return fmt::format("{:016x}.tmp", environment_.draw_random()); }

  Result<SegmentPointer> open_segment(std::string_view file_name);
  // As open_segment(), but kDataCorrupted unless the file is the segment that stored describes.
  Result<SegmentPointer> open_stored_segment(const StoredSegment& stored);
  // Verifies all of an open segment, and that a restart would find it under its name.
  Status verify_segment(const SegmentFile& segment);
  // Writes what append_versions appends to the builder, which it must finish. The files are synced, but their directory
  // is not. A failure leaves no file.
  Result<SortedRun> write_segments(absl::FunctionRef<Status(SegmentBuilder&)> append_versions);
  // As write_segments(), for the output of merge_versions().
  Result<SortedRun> write_run(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons);
  // Tries every file, and returns the last error.
  Status remove_files(const std::vector<std::string>& file_names);
  Status sync_segment_directory() { return file_system_.sync_directory(segment_directory_); }
  // Writes and removes a file in the segment directory.
  Status check_writability();
  // kDiskFull if fewer than required_bytes are free.
  Status check_free_space(uint64_t required_bytes);
  // kDiskFull if writing size_bytes would use the space that flushes need.
  Status check_space_for_rewrite(uint64_t size_bytes) {
    return check_free_space(size_bytes + config_.settings.memory_bytes);
  }

  // The greatest size that check_space_for_rewrite() accepts, or zero.
  Result<uint64_t> measure_rewrite_space();

  // Has only the segments of open loads.
  VerifiedFiles& get_verified_files() { return verified_files_; }

 private:
  Status check_identity();
  uint64_t get_reserved_metadata_bytes() const { return config_.settings.memory_bytes / 8; }

  Environment& environment_;
  const NodeConfig& config_;
  std::string segment_directory_;
  MonitoredFileSystem file_system_;
  PageCache page_cache_;
  VerifiedFiles verified_files_;
};

// The files of a run that is being written. Not thread-safe.
class RunFiles {
 public:
  explicit RunFiles(DataDirectory& directory);
  RunFiles(const RunFiles&) = delete;

  SegmentSink& get_sink() { return sink_; }
  // Blocks. Call it once, after the last write. If write_status or the result is an error, it removes the files.
  Result<SortedRun> open_run(const Status& write_status);

 private:
  DataDirectory& directory_;
  std::vector<std::string> file_names_;
  SegmentFileSink sink_;
};

}  // namespace sidedb
