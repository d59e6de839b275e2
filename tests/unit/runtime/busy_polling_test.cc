#include "runtime/busy_polling.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

// Of 1,600 hints that are 1 ms apart.
int count_polls(PollingPolicy& policy, TimePoint& now, bool has_event) {
  int poll_count = 0;
  for (int i = 0; i < 1600; ++i) {
    now += 1ms;
    if (policy.compute_deadline(now, true) <= now) continue;
    ++poll_count;
    policy.record_outcome(has_event);
  }
  return poll_count;
}

TEST(PollingPolicyTest, PollsOnlyAfterAHintAndWhilePollsSucceed) {
  PollingPolicy policy;
  TimePoint now(1s);
  EXPECT_LE(policy.compute_deadline(now, false), now);
  EXPECT_EQ(count_polls(policy, now, true), 1600);
  EXPECT_LT(count_polls(policy, now, false), 130);
  EXPECT_GT(count_polls(policy, now, true), 1500);
}

TEST(PollingPolicyTest, PausesAfterAPreemption) {
  PollingPolicy policy;
  TimePoint now(1s);
  policy.record_step(3ms, now);
  EXPECT_NEAR(count_polls(policy, now, true), 1540, 1);
}

TEST(FrequentEventHintTest, HintsOnlyWhileEventsAreFrequent) {
  FrequentEventHint hint;
  TimePoint now(1s);
  for (const Duration interval : {Duration(1ms), Duration(100us), Duration(500us)}) {
    for (int i = 0; i < 200; ++i) hint.record_event(now += interval);
    is_event_expected = false;
    hint.expect_event_if_frequent(now);
    EXPECT_EQ(std::exchange(is_event_expected, false), interval == 100us);
  }
}

}  // namespace
}  // namespace sidedb
