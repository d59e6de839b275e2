// The files of a log node: log files, which it preallocates, recycles and writes, and metadata files.
#pragma once

#include <mutex>

#include "common/cluster_config.h"
#include "common/serialization.h"
#include "log_node/flush_mark.h"
#include "log_node/log_file.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Terminates the node if status is an error other than a lack of disk space or descriptors: after a failed write or
// fsync, the contents of the file are unknown. Returns status.
Status terminate_on_io_error(Status status);

class LogDirectory {
 public:
  struct WriteLocation {
    std::shared_ptr<const LogFile> file;
    uint64_t offset = 0;
  };

  // What the directory shows of earlier writes, apart from their entries.
  struct WriteEvidence {
    std::optional<FlushMark::Recovered> mark;
    ScanSummary tail;
    bool lacks_file = false;  // a file that may hold the last write is missing, truncated or cannot be opened
  };

  explicit LogDirectory(const NodeConfig& config);

  // Calls visit_entry for every intact entry, in the order of writing. Files that exist now
  // are not appended to, because a torn write may have left entries after their end. Call it once, first. It blocks.
  Result<WriteEvidence> open_files(
      absl::FunctionRef<void(ScannedEntry, const std::shared_ptr<const LogFile>&)> visit_entry);

  // Durably changes the flush mark.
  Task<Status> update_mark(std::function<void(FlushRecord&)> change_record);

  // Appends entries durably, and advances the flush mark. After kDiskFull, the next call must have the same entries.
  // One call at a time; it blocks.
  Result<WriteLocation> write_entries(const LogEntries& entries);

  // Recycles or removes the files before first_needed_sequence, and preallocates a spare file if there is none.
  // The file being written is always kept. It also syncs the flush mark. One call at a time.
  Task<Status> maintain_files(uint64_t first_needed_sequence);
  // Returns after timeout, or earlier if a spare file was taken.
  Task<bool> wait_for_file_switch(Duration timeout) { return file_switch_.wait_for(timeout); }
  // Thread-safe.
  uint64_t get_disk_bytes() const;

  // A missing file is kUndefinedFile and a damaged one kDataCorrupted.
  template <typename T>
  Task<Result<T>> read_metadata(std::string_view file_name) {
    SIDEDB_CO_ASSIGN(const std::string payload, co_await run_blocking(maintenance_pool_, [&] {
                       return read_metadata_file(file_system_, get_path(file_name), kMetadataFormatVersion);
                     }));
    co_return deserialize<T>(payload);
  }

  // Replaces the file atomically and durably. One call at a time per file_name.
  template <typename T>
  Task<Status> write_metadata(std::string_view file_name, T value) {
    co_return co_await run_blocking(maintenance_pool_, [&] {
      return terminate_on_io_error(
          write_metadata_file(file_system_, get_path(file_name), kMetadataFormatVersion, serialize(value)));
    });
  }

 private:
  static constexpr uint32_t kMetadataFormatVersion = 1;

  struct AllocatedFile {
    std::shared_ptr<const LogFile> file;
    uint64_t size = 0;
  };

  std::string get_path(std::string_view file_name) const { return fmt::format("{}/{}", path_, file_name); }
  std::string get_path(LogFileName name) const { return get_path(format_log_file_name(name)); }
  LogFileName allocate_name() { return {next_sequence_++, get_environment().draw_random()}; }
  Result<std::shared_ptr<const LogFile>> open_file(LogFileName name, OpenMode mode);
  // Durably lists, in the flush mark, the files that must exist after a restart.
  Status mark_files(std::optional<AllocatedFile> new_spare = std::nullopt);
  Status check_free_space(uint64_t required_bytes);
  size_t get_spare_file_limit() const;  // requires mutex_
  Status release_file(const AllocatedFile& obsolete);
  Task<Status> preallocate_file(LogFileName name, uint64_t size);
  Status add_spare_file(AllocatedFile spare);

  const std::string path_;
  const uint64_t maximum_file_bytes_;
  const uint64_t minimum_file_bytes_;
  FileSystem& file_system_;
  Executor& maintenance_pool_;
  Notifier file_switch_;
  FlushMark mark_{file_system_, path_};

  // Used by maintain_files().
  uint64_t next_sequence_ = 1;
  uint64_t next_file_bytes_;
  std::deque<AllocatedFile> obsolete_files_;

  // Used by write_entries().
  AlignedBuffer write_buffer_;
  uint64_t write_offset_ = 0;

  mutable std::mutex mutex_;
  std::deque<AllocatedFile> full_files_;
  AllocatedFile current_file_;  // changed only by write_entries()
  std::deque<AllocatedFile> spare_files_;
  TimePoint file_switch_time_ = TimePoint::min();
};

}  // namespace sidedb
