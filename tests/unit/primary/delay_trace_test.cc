#include "primary/delay_trace.h"

#include <gtest/gtest.h>

#include <random>

namespace sidedb {
namespace {

TEST(DelayTraceTest, DividesTheTimeByCauseAndStartsAgainAfterFinishing) {
  DelayTrace trace;
  const TimePoint start(1h);
  trace.set_cause(DelayCause::kExecution, start);
  trace.set_cause(DelayCause::kMiss, start + 1ms);
  trace.set_cause(DelayCause::kClient, start + 4ms);
  trace.set_cause(DelayCause::kMiss, start + 24ms);
  const TransactionDelays delays = trace.finish(start + 26ms);
  EXPECT_EQ(delays.format_causes(), "execution 1.0 ms, client 20.0 ms, miss 5.0 ms");
  EXPECT_EQ(delays.get_server_time(), 6ms);

  trace.set_cause(DelayCause::kLog, start + 1s);
  EXPECT_EQ(trace.finish(start + 1s + 2ms).format_causes(), "log 2.0 ms");
}

TEST(DelayTraceTest, CountsTheWaitForTheEventLoopAsExecution) {
  DelayTrace trace;
  const TimePoint start(1h);
  trace.begin_execution(start, start + 5ms);
  trace.set_cause(DelayCause::kClient, start + 6ms);
  trace.begin_execution(start + 8ms, start + 11ms);
  EXPECT_EQ(trace.finish(start + 12ms).format_causes(), "execution 10.0 ms, client 2.0 ms");

  // The loop's previous poll was before the reply.
  trace.begin_execution(start + 11ms, start + 20ms);
  const TransactionDelays delays = trace.finish(start + 21ms);
  EXPECT_EQ(delays.get_server_time(), 9ms);
  EXPECT_EQ(delays.preceding_round_trip + delays.preceding_idle_time, 0ms);
}

TEST(DelayTraceTest, SeparatesTheRoundTripFromTheIdleTime) {
  DelayTrace trace;
  TimePoint now(1h);
  const auto run_transaction = [&](Duration gap) {
    now += gap;
    trace.begin_execution(now, now);
    return trace.finish(now += 5ms);
  };
  EXPECT_EQ(run_transaction(0ms).preceding_round_trip, 0ms);
  EXPECT_EQ(run_transaction(4ms).preceding_idle_time, 0ms);
  EXPECT_EQ(run_transaction(20ms).preceding_idle_time, 14ms);
  EXPECT_EQ(run_transaction(5ms).preceding_round_trip, 5ms);
}

TEST(DelayTraceTest, AWaiterLearnsWhatDelaysTheHolder) {
  for (const auto& [holder_cause, expected_cause] : {std::pair(DelayCause::kExecution, DelayCause::kLockExecution),
                                                     {DelayCause::kClient, DelayCause::kLockClient},
                                                     {DelayCause::kMiss, DelayCause::kLockMiss},
                                                     {DelayCause::kLog, DelayCause::kLockLog},
                                                     {DelayCause::kPublish, DelayCause::kLockPublish},
                                                     {DelayCause::kTableLock, DelayCause::kLockLock},
                                                     {DelayCause::kLockMiss, DelayCause::kLockLock}}) {
    DelayTrace holder;
    holder.set_cause(holder_cause, TimePoint());
    EXPECT_EQ(holder.get_waiter_cause(), expected_cause);
  }
}

TEST(TailSelectorTest, SelectsOnePercentAtAnyScale) {
  TailSelector selector;
  std::mt19937 generator(1);
  for (const double mean_nanoseconds : {1e6, 1e9, 1e5}) {
    std::exponential_distribution<double> distribution(1 / mean_nanoseconds);
    const auto count_selections = [&](int sample_count) {
      int selected_count = 0;
      for (int i = 0; i < sample_count; ++i)
        selected_count += selector.select_latency(Duration(std::llround(distribution(generator))));
      return selected_count;
    };
    count_selections(30'000);
    EXPECT_NEAR(count_selections(100'000), 1000, 100) << mean_nanoseconds;
  }
}

}  // namespace
}  // namespace sidedb
