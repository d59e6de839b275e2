// Follows the committed log and applies it to the replicas.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/persistence/flusher.h"
#include "page_server/replicas/log_binding.h"
#include "page_server/replicas/memtable_writer.h"

namespace sidedb {

// Belongs to the apply loop. It applies each batch without suspending, so other coroutines of that loop always see the
// state at exactly the applied position.
class LogApplier {
 public:
  LogApplier(ReplicaStore& store, Checkpointer& checkpointer, Flusher& flusher, PreparedLoads& prepared_loads,
             LabelStore& labels, LogBinding& binding, std::unique_ptr<LogReader> log_reader)
      : store_(store),
        checkpointer_(checkpointer),
        flusher_(flusher),
        prepared_loads_(prepared_loads),
        labels_(labels),
        binding_(binding),
        log_reader_(std::move(log_reader)) {}

  // Must have returned before any other task of the server starts.
  Task<> wait_for_confirmation() { return binding_.wait_for_confirmation(*log_reader_); }
  // Never returns.
  Task<> follow_log();

 private:
  // Tells the checkpointer when the flushed position reaches the end that the log has now.
  Task<> detect_catch_up();
  // Tells an idle log from an unreachable one. Never returns.
  Task<> probe_log();
  // Returns the size of the batch's mutations.
  uint64_t apply_batch(LogBatch& batch);
  void apply_catalog_changes(Lsn record_lsn, std::string serialized_changes);
  // See LogReader::list_gained_maps.
  std::vector<MapId> list_gained_maps(Lsn record_lsn, std::string_view serialized_changes) const;
  // Continues at the log's checkpoint after the applied position was truncated.
  Task<Status> skip_truncated_log();
  void update_filter();

  ReplicaStore& store_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
  PreparedLoads& prepared_loads_;
  LabelStore& labels_;
  LogBinding& binding_;
  std::unique_ptr<LogReader> log_reader_;
  MemtableWriter memtable_writer_{store_.get_config().settings.thread_count};
  std::optional<std::vector<MapRange>> filter_;
  uint64_t catch_up_count_ = 0;  // only the latest detect_catch_up() reports
};

}  // namespace sidedb
