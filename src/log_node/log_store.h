// A log node's copy of the log: the checkpoint at its start, its entries on disk, and its recent tail in memory.
// Appends take effect in memory at once; one write at a time stores and syncs all that have accumulated since the
// previous one. It runs on a dedicated thread. Thread-safe.
#pragma once

#include "log_node/extent_index.h"
#include "log_node/log_directory.h"
#include "log_node/term_history.h"
#include "protocol/log_messages.h"

namespace sidedb {

struct LogPositions {
  LogPosition start;
  LogPosition committed;
  LogPosition flushed;   // the last durable record boundary
  LogPosition boundary;  // the last record boundary
  LogPosition end;
};

// A lost position about which nothing is known. No log reaches it.
constexpr LogPosition kUnknownPosition{Term::get_maximum(), Lsn::get_maximum()};

class LogStore {
 public:
  struct RecoveryResult {
    Term highest_term;
    // The node held the log up to here and now lacks a part of it: the flush mark says so, or entries follow a damaged
    // part. Otherwise zero.
    LogPosition lost_position;
    // As lost_position, but the missing write may have been torn before it was acknowledged.
    LogPosition uncertain_position;
    // The greatest boundary that the log had during the replay.
    LogPosition highest_boundary;
    std::optional<FlushRecord> mark;
    bool has_unlisted_file = false;  // see LogDirectory::WriteEvidence
  };

  LogStore(LogDirectory& directory, const Settings& settings);

  // Reads the checkpoint and the log files. Call it once, first.
  Task<Result<RecoveryResult>> recover_log();
  // Releases obsolete files unless may_release_files returns false, preallocates files, looks for lost ones, and
  // resumes writing after the disk was full. It runs forever.
  Task<> run_maintenance(std::function<bool()> may_release_files);

  LogPositions get_positions() const;
  TermHistory get_history() const;
  LogCheckpoint get_checkpoint() const;
  // The last position of each known term, also before the log's start, ascending.
  std::vector<LogPosition> list_term_ends() const;
  // The position at lsn, which is committed. kLogTruncated before the log's start.
  Result<LogPosition> find_position(Lsn lsn) const;
  // Whether the committed log has reached position, which a reader has taken from some log node's committed log.
  // kObjectNotInPrerequisiteState if it never will, because its history is another one.
  Result<bool> has_committed(LogPosition position) const;
  LsnWatermark& get_commit_watermark() { return commit_watermark_; }
  // True once a read or verify_extent() has found a damaged entry, or a log file is lost.
  bool has_damaged_entry() const { return has_damaged_entry_ || has_lost_file(); }
  bool has_lost_file() const { return directory_.has_lost_file(); }

  // Appends the entries that the log lacks, truncating it first where it differs. Returns false at an entry that is
  // malformed, does not connect to the log or would replace committed entries, or if too many bytes await the disk.
  bool append_entries(const LogEntries& entries);
  // Returns true once everything that was appended before the call is durable.
  Task<bool> wait_for_flush(Duration timeout);
  // Marks the log as committed as far as it provably matches the log of committed, a committed record boundary.
  void advance_commit(LogPosition committed);

  // At least one entry that ends after from_lsn, unless the log ends there. kLogTruncated before the log's start.
  Task<Result<LogEntries>> read_entries(Lsn from_lsn, size_t maximum_bytes);
  // Reads the extent at lsn, or at the log's start if that is later, from the disk even if it is in memory. Returns the
  // extent's end, or nullopt if the log on disk ends before it.
  Task<std::optional<Lsn>> verify_extent(Lsn lsn);

  // A position at or before limit_lsn at which a checkpoint would make a file obsolete.
  std::optional<LogPosition> find_checkpoint_position(Lsn limit_lsn) const;
  // Durably makes checkpoint, which is committed, the start of the log, unless the log starts later. A log that does
  // not contain its position is discarded. If that log is committed beyond the position, the node restarts.
  Task<Status> install_checkpoint(LogCheckpoint checkpoint);
  // Stores checkpoint, which may precede the current one and replace committed entries, and restarts the node. After an
  // empty one, the node copies the log from its peers.
  Task<Status> restart_with_checkpoint(LogCheckpoint checkpoint, std::string_view reason);
  // Writes the checkpoint's file anew if a restart would not read the current checkpoint from it.
  Task<Status> repair_checkpoint();

 private:
  void replay_entry(ScannedEntry scanned, const std::shared_ptr<const LogFile>& file, RecoveryResult& result);

  // These three require mutex_.
  bool append_entry(const LogEntryPointer& entry);
  void schedule_write();
  // Returns the new value for written_bytes_.
  uint64_t finish_write(const LogDirectory::WriteLocation& location);

  void write_batch();
  // As read_extent(), on read_pool_. It records damage.
  Task<Result<LogEntries>> read_stored_entries(LogExtent extent, Lsn from_lsn);

  LogDirectory& directory_;
  const size_t cache_limit_bytes_;
  const Duration file_check_interval_;
  Executor& write_thread_;
  Executor& read_pool_;
  Semaphore checkpoint_mutex_{1};
  LsnWatermark commit_watermark_;
  // Counts entry bytes like appended_bytes_. Unlike LSNs, these counts do not decrease at a truncation.
  LsnWatermark written_bytes_;
  std::atomic<bool> has_damaged_entry_ = false;
  LogEntries batch_;  // being written; used by write_batch()

  mutable std::mutex mutex_;
  LogCheckpoint checkpoint_;
  TermHistory history_;
  LogPosition committed_;
  LogPosition flushed_;
  LogPosition boundary_;
  ExtentIndex extents_;
  LogEntryBuffer cache_;                           // the end of the log, including every entry that is not durable
  std::deque<LogEntryPointer> unwritten_entries_;  // including those of batch_
  uint64_t appended_bytes_ = 0;
  uint64_t last_written_sequence_ = 0;  // of the file that received the last write
  bool is_write_scheduled_ = false;
};

}  // namespace sidedb
