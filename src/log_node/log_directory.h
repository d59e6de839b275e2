// The files of a log node: log files, which it preallocates, recycles and writes, and metadata files.
#pragma once

#include <mutex>

#include "common/cluster_config.h"
#include "common/serialization.h"
#include "log_node/flush_mark.h"
#include "log_node/log_file.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Terminates the node if status is an error other than a missing file or a lack of disk space or descriptors: after a
// failed write or fsync, the contents of the file are unknown. Returns status.
Status terminate_on_io_error(Status status);

class LogDirectory {
 public:
  struct WriteLocation {
    std::shared_ptr<const LogFile> file;
    uint64_t offset = 0;
  };

  // What the directory shows of earlier writes, apart from their entries.
  struct WriteEvidence {
    std::optional<FlushRecord> mark;
    ScanSummary tail;
    bool lacks_file = false;  // a file that may hold the last write is missing, truncated or cannot be opened
    // A file has entries that were written after the flush mark, or in another copy of the directory.
    bool has_unlisted_file = false;
  };

  explicit LogDirectory(const NodeConfig& config);

  // Calls visit_entry for every intact entry, in the order of writing. Files that exist now
  // are not appended to, because a torn write may have left entries after their end. Call it once, first. It blocks.
  Result<WriteEvidence> open_files(
      absl::FunctionRef<void(ScannedEntry, const std::shared_ptr<const LogFile>&)> visit_entry);

  // Durably changes the flush mark.
  Task<Status> update_mark(std::function<void(FlushRecord&)> change_record);

  // The next maintain_files() stores these in the flush mark. Thread-safe.
  void set_primary_time(int64_t unix_microseconds) { primary_unix_microseconds_ = unix_microseconds; }
  void set_commit_time(CommitTime commit_time);

  // See FlushMark::repair_file().
  Task<Status> repair_mark();

  // Appends entries durably, and advances the flush mark. After kDiskFull, the next call must have the same entries.
  // One call at a time; it blocks.
  Result<WriteLocation> write_entries(const LogEntries& entries);

  // Recycles or removes the files before first_needed_sequence, and preallocates a spare file if there is none.
  // The file being written is always kept. It also syncs the flush mark. One call at a time.
  Task<Status> maintain_files(uint64_t first_needed_sequence);
  // Looks for log files that were removed, replaced or truncated from outside. Not during maintain_files().
  Task<> verify_log_files();
  // True once verify_log_files() has found one. write_entries() fails from then on. Thread-safe.
  bool has_lost_file() const { return has_lost_file_; }
  // Returns after timeout, or earlier if a spare file was taken.
  Task<bool> wait_for_file_switch(Duration timeout) { return file_switch_.wait_for(timeout); }
  // Thread-safe.
  uint64_t get_disk_bytes() const;
  // The bytes that can still be written before only the space for recovery is left. Thread-safe.
  uint64_t get_available_bytes() const;
  // True if restarts must not take space for good. Thread-safe.
  bool is_space_short() const;
  // Keeps this much more space free, for the next checkpoint. Thread-safe.
  void reserve_checkpoint_space(uint64_t size_bytes) { checkpoint_bytes_ = size_bytes; }

  // A missing file is kUndefinedFile, a damaged one kDataCorrupted, and that of a later release kFeatureNotSupported.
  template <typename T>
  Task<Result<T>> read_metadata(std::string_view file_name) {
    SIDEDB_CO_ASSIGN(const std::string payload, co_await run_blocking(maintenance_pool_, [&] {
                       return read_metadata_file(file_system_, get_path(file_name), kMetadataFormatVersion);
                     }));
    record_checksum(file_name, payload);
    co_return deserialize_intact_file<T>(payload, get_path(file_name));
  }

  // Replaces the file atomically and durably. One call at a time per file_name, including those of verify_metadata().
  template <typename T>
  Task<Status> write_metadata(std::string_view file_name, T value) {
    co_return co_await run_blocking(maintenance_pool_,
                                    [&] { return terminate_on_io_error(write_payload(file_name, serialize(value))); });
  }

  // Returns false, and logs an error, if the file no longer has the contents that were last read or written.
  Task<bool> verify_metadata(std::string_view file_name);

 private:
  // The releases of version 1 exit at a later version, but overwrite a file that they merely cannot parse.
  static constexpr uint32_t kMetadataFormatVersion = 2;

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
  Status write_payload(std::string_view file_name, std::string_view payload);
  void record_checksum(std::string_view file_name, std::string_view payload);
  std::vector<AllocatedFile> list_files() const;
  bool is_file_lost(const AllocatedFile& file) const;
  Status measure_free_space();
  Status check_free_space(uint64_t required_bytes);
  size_t get_spare_file_limit() const;  // requires mutex_
  Status trim_files();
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
  std::vector<AllocatedFile> trimmable_files_;  // of full_files_, with the size that their writes take

  // Used by write_entries().
  AlignedBuffer write_buffer_;

  std::atomic<bool> has_lost_file_ = false;
  std::atomic<uint64_t> checkpoint_bytes_ = 0;
  std::atomic<int64_t> primary_unix_microseconds_ = 0;
  std::atomic<uint64_t> free_bytes_ = 0;  // at the last measure_free_space()

  mutable std::mutex mutex_;
  std::map<std::string, uint64_t, std::less<>> metadata_checksums_;  // by file name
  CommitTime commit_time_;
  std::deque<AllocatedFile> full_files_;
  AllocatedFile current_file_;  // changed only by write_entries()
  uint64_t write_offset_ = 0;   // likewise
  std::deque<AllocatedFile> spare_files_;
  TimePoint file_switch_time_ = TimePoint::min();
};

}  // namespace sidedb
