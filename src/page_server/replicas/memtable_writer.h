// Inserts the mutations of log records into the replicas' memtables, each memtable on one thread.
#pragma once

#include "page_server/replicas/replica.h"
#include "protocol/log_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class MemtableWriter {
 public:
  // thread_count includes the calling thread.
  explicit MemtableWriter(size_t thread_count);

  // It does not suspend, because the view must not change meanwhile. The calling thread takes each replica that no
  // other has started, so it never waits for a thread to wake.
  void insert_records(const ServerView& view, std::span<const FilteredRecord> records);

 private:
  struct Batch;

  void insert_batch(const std::shared_ptr<Batch>& batch);

  const size_t thread_count_;
  Executor& pool_;
};

}  // namespace sidedb
