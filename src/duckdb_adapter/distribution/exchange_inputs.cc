#include "duckdb_adapter/distribution/exchange_inputs.h"

#include <algorithm>
#include <ranges>

namespace sidedb {

void ExchangeInputs::add_reader(ReaderId reader, uint64_t expected_bytes, std::optional<InputBound> bound) {
  queues_[reader].bound = bound;
  queues_[reader].expected_bytes = expected_bytes;
}

Task<bool> ExchangeInputs::add_segment(ReaderId reader, SegmentBytes segment) {
  Queue& queue = queues_.at(reader);
  Semaphore::Permit credit = co_await queue.credits.acquire(segment->size());
  const std::scoped_lock lock(mutex_);
  if (queue.outcome) co_return false;
  queue.segments.emplace_back(std::move(segment), std::move(credit));
  // Waking the plan's thread for each small segment would cost more than decoding it.
  if (queue.segments.size() == 1 && queue.can_resume_tasks()) changed_.notify_one();
  co_return true;
}

void ExchangeInputs::finish_input(ReaderId reader, const Status& status) {
  Queue& queue = queues_.at(reader);
  const std::scoped_lock lock(mutex_);
  if (queue.outcome) return;
  queue.outcome = status;
  if (!status) queue.segments.clear();
  queue.demand.notify();
  changed_.notify_one();
}

Task<bool> ExchangeInputs::wait_for_demand(ReaderId reader) {
  Queue& queue = queues_.at(reader);
  while (true) {
    {
      const std::scoped_lock lock(mutex_);
      if (queue.outcome) co_return false;
      if (queue.segments.empty() && !queue.suspended_tasks.empty()) co_return true;
    }
    co_await queue.demand.wait_without_timeout();
  }
}

void ExchangeInputs::close_inputs() {
  for (const ReaderId reader : std::views::keys(queues_))
    finish_input(reader, Error{ErrorCode::kQueryCanceled, "the plan no longer reads its inputs"});
}

bool ExchangeInputs::is_complete() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(std::views::values(queues_),
                             [](const Queue& queue) { return queue.outcome && *queue.outcome; });
}

uint64_t ExchangeInputs::count_queued_bytes() const {
  const std::scoped_lock lock(mutex_);
  uint64_t size_bytes = 0;
  for (const Queue& queue : std::views::values(queues_)) {
    for (const SegmentBytes& segment : std::views::keys(queue.segments)) size_bytes += segment->size();
  }
  return size_bytes;
}

std::optional<Result<SegmentBytes>> ExchangeInputs::take_segment(ReaderId reader, Callback resume_task) {
  Queue& queue = queues_.at(reader);
  const std::scoped_lock lock(mutex_);
  if (!queue.segments.empty()) {
    SegmentBytes segment = std::move(queue.segments.front().first);
    queue.segments.pop_front();
    return segment;
  }
  if (queue.outcome) return *queue.outcome ? Result<SegmentBytes>(SegmentBytes()) : queue.outcome->get_error();
  if (!resume_task) return std::nullopt;
  queue.suspended_tasks.push_back(std::move(resume_task));
  queue.demand.notify();
  return std::nullopt;
}

bool ExchangeInputs::resume_tasks() {
  bool has_resumed = false;
  for (Queue& queue : std::views::values(queues_)) {
    std::vector<Callback> tasks;
    if (const std::scoped_lock lock(mutex_); queue.can_resume_tasks()) tasks.swap(queue.suspended_tasks);
    for (Callback& resume_task : tasks) resume_task();
    has_resumed |= !tasks.empty();
  }
  return has_resumed;
}

bool ExchangeInputs::wait_for_segments(Duration timeout) {
  const auto queues = std::views::values(queues_);
  std::unique_lock lock(mutex_);
  if (std::ranges::all_of(queues, [](const Queue& queue) { return queue.suspended_tasks.empty(); })) return false;
  changed_.wait_for(lock, timeout, [&] { return std::ranges::any_of(queues, &Queue::can_resume_tasks); });
  return true;
}

}  // namespace sidedb
