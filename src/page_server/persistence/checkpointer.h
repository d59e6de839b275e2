// Writes checkpoints, and removes a file once a durable checkpoint no longer refers to it.
#pragma once

#include "page_server/history/label_store.h"
#include "page_server/persistence/server_checkpoint.h"

namespace sidedb {

// Belongs to the apply loop.
class Checkpointer {
 public:
  // orphan_files are in the segment directory, but belong to neither a replica nor a staged load.
  Checkpointer(ReplicaStore& store, DataDirectory& directory, LabelStore& labels, Executor& pool,
               FileNameSet orphan_files);

  // Writes a checkpoint after each request, and periodically while the state changes. Never returns.
  Task<> write_checkpoints();

  // Returns the number of the first checkpoint that will include the current state.
  uint64_t request_checkpoint();
  bool is_durable(uint64_t checkpoint_number) const { return checkpoint_number <= durable_number_; }
  // Returns false, and requests a checkpoint, if a restart would not find the last one.
  Task<bool> verify_checkpoint();
  // After a restart the server needs only the log after it.
  Lsn get_flushed_lsn() const { return flushed_lsn_; }

  // Takes ownership of a file: the first checkpoint at which no replica uses it removes it.
  void track_file(std::string file_name);
  void track_run(const SortedRun& run);
  // Takes ownership of files, and returns once those that no replica uses are removed.
  Task<Ok> collect_files(std::vector<std::string> file_names);

  // Postpones the removal of files until release_pin() or the end of duration.
  void add_pin(uint64_t pin_id, FileNameSet file_names, Duration duration);
  void release_pin(uint64_t pin_id);
  // If so, its removal has not begun.
  bool is_file_in_use(const std::string& file_name) const;

  // Orphans may hold the last copy of lost data, so they are kept until the server has caught up with the log and all
  // its replicas are complete. This turns all tracked files into orphans.
  void orphan_all_files();
  void add_orphan_files(FileNameSet file_names) { orphan_files_.merge(file_names); }
  // Lets the next checkpoint remove them.
  void release_orphan_files() { tracked_files_.merge(std::exchange(orphan_files_, {})); }
  void set_caught_up(bool is_caught_up) { is_caught_up_ = is_caught_up; }
  // Checkpoints or segments cannot be written, although the disk is not full.
  bool is_unwritable() const { return is_unwritable_; }
  bool is_caught_up() const { return is_caught_up_ && !is_unwritable_; }
  bool is_recovering() const { return !is_caught_up() || store_.get_view()->count_incomplete_replicas() > 0; }

 private:
  struct Pin {
    FileNameSet file_names;
    TimePoint expiration_time;
  };

  // Grows with time, with the log and with the bytes written.
  uint64_t measure_earned_bytes() const;
  Task<Status> write_next_checkpoint();
  std::vector<std::string> list_unused_files() const;
  void record_file_ranges();
  // Removes the unused files of shards that the server no longer has, without a checkpoint. A restart finds those
  // replicas incomplete, until it applies their removal again.
  Task<Status> remove_files_of_removed_shards();

  ReplicaStore& store_;
  DataDirectory& directory_;
  LabelStore& labels_;
  Executor& pool_;
  Notifier request_notifier_;
  uint64_t started_number_ = 0;
  uint64_t requested_number_ = 0;
  uint64_t durable_number_ = 0;
  std::multimap<uint64_t, Future<>> collection_waiters_;  // by checkpoint number
  std::weak_ptr<const ServerView> durable_view_;
  Lsn durable_catalog_lsn_;
  uint64_t due_earned_bytes_ = 0;  // of the next periodic checkpoint
  const TimePoint start_time_ = get_monotonic_time();
  Lsn durable_position_;
  std::optional<uint64_t> durable_checksum_;  // of the last checkpoint that this process wrote
  Semaphore file_mutex_{1};
  Lsn flushed_lsn_;
  FileNameSet tracked_files_;
  FileNameSet orphan_files_;
  std::map<std::string, std::pair<MapId, KeyRange>> file_ranges_;  // of the files that replicas have used
  std::map<uint64_t, Pin> pins_;
  bool is_caught_up_ = false;
  bool is_unwritable_ = false;
};

}  // namespace sidedb
