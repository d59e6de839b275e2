// The queues through which the rows of other stages reach the exchange readers of one plan. Free of DuckDB's headers.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>

#include "runtime/synchronization.h"

namespace sidedb {

using ReaderId = uint32_t;  // unique in a query
using SegmentBytes = std::shared_ptr<const std::string>;

// Upper bounds on all that a reader returns.
struct InputBound {
  uint64_t row_count = 0;
  uint64_t uncompressed_bytes = 0;
};

// Thread-safe. Coroutines fill the queues, and DuckDB's tasks empty them. A task that finds its queue empty is
// suspended instead of holding a thread, which fragments of the same worker may need to produce its rows.
class ExchangeInputs {
 public:
  // Call it for each reader before any other function. expected_bytes decides how many threads read.
  void add_reader(ReaderId reader, uint64_t expected_bytes, std::optional<InputBound> bound = std::nullopt);

  // Waits while the reader's queue has no credit. Returns false once the queue is finished or closed.
  Task<bool> add_segment(ReaderId reader, SegmentBytes segment);
  // The first call for a reader counts. An error replaces the segments that have not been taken.
  void finish_input(ReaderId reader, const Status& status);
  // Returns true once the reader waits at its empty queue, and false once that is closed. One caller at a time.
  Task<bool> wait_for_demand(ReaderId reader);
  // Fails all inputs.
  void close_inputs();
  // Whether every input has been added in full.
  bool is_complete() const;
  uint64_t count_queued_bytes() const;

  uint64_t get_expected_bytes(ReaderId reader) const { return queues_.at(reader).expected_bytes; }
  std::optional<InputBound> get_bound(ReaderId reader) const { return queues_.at(reader).bound; }
  // The next segment, or null after the last. If there is none yet, it returns nullopt and keeps resume_task,
  // unless that is null.
  std::optional<Result<SegmentBytes>> take_segment(ReaderId reader, Callback resume_task);
  // Resumes the tasks whose queues are no longer empty. The thread that drives the plan calls it between two tasks.
  // Returns false if there were none.
  bool resume_tasks();
  // Returns false at once if no task is suspended. Otherwise waits until one can resume, or for timeout.
  bool wait_for_segments(Duration timeout);

 private:
  static constexpr uint64_t kCreditBytes = uint64_t{4} << 20;

  struct Queue {
    bool can_resume_tasks() const { return !suspended_tasks.empty() && (!segments.empty() || outcome); }

    uint64_t expected_bytes = 0;
    std::optional<InputBound> bound;
    Semaphore credits{kCreditBytes};
    std::deque<std::pair<SegmentBytes, Semaphore::Permit>> segments;
    std::optional<Status> outcome;
    std::vector<Callback> suspended_tasks;
    Notifier demand;
  };

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::map<ReaderId, Queue> queues_;
};

}  // namespace sidedb
