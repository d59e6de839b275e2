// Direct reads that an event loop starts and completes itself, through Linux's native asynchronous I/O. Unlike
// io_uring, it is allowed by the default system-call filters of container runtimes. Internal to this library.
#pragma once

#include <linux/aio_abi.h>

#include <deque>
#include <span>

#include "runtime/task.h"
#include "runtime/watched_descriptor.h"

namespace sidedb {

// Belongs to one event loop. The reads that start during one loop iteration are submitted in one system call.
class DiskReadQueue {
 public:
  DiskReadQueue();
  DiskReadQueue(const DiskReadQueue&) = delete;
  // Waits for the submitted reads, but does not resume their awaiters.
  ~DiskReadQueue();

  // Returns the number of bytes read, or a negated errno value.
  Task<int64_t> read(int descriptor, uint64_t offset, std::span<char> buffer);

 private:
  struct PendingRead;

  void submit_reads();
  Task<> wait_for_completions();
  void complete_reads();

  aio_context_t kernel_queue_ = 0;
  WatchedDescriptor completion_event_;  // each completion is an edge, so it is never read
  std::deque<PendingRead*> waiting_reads_;
  size_t submitted_count_ = 0;
  bool is_submission_posted_ = false;
};

}  // namespace sidedb
