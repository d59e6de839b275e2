#include "sql/executor/plan_iterator.h"

namespace sidedb {

Task<Result<bool>> PlanIterator::advance() {
  if (!std::exchange(is_started_, true)) {
    producer_.await_ready();
  } else if (!final_status_) {
    std::exchange(paused_producer_, {}).resume();
  }
  if (!paused_producer_ && !final_status_) co_await Suspension{{}, waiting_consumer_};
  if (final_status_) SIDEDB_CO_TRY(*final_status_);
  co_return !final_status_;
}

Task<> PlanIterator::run_producer(const PlanNode& input, ExecutionContext& context, uint64_t expected_row_count) {
  const auto pause = [&]() -> Task<Result<Flow>> {
    wake_consumer();
    co_await Suspension{{}, paused_producer_};
    co_return Flow::kContinue;
  };
  final_status_ = co_await input.produce_rows(context, expected_row_count, pause);
  wake_consumer();
}

// The loop resumes the consumer, because the producer's coroutines are still on the stack here.
void PlanIterator::wake_consumer() {
  if (waiting_consumer_) get_current_loop().post(std::exchange(waiting_consumer_, {}));
}

}  // namespace sidedb
