#include "page_client/replica_selector.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

// Starts request_count requests that all exceed the hedge delay, and returns the number that may be hedged.
int count_hedges(ReplicaSelector& selector, int request_count) {
  int hedge_count = 0;
  for (int i = 0; i < request_count; ++i) {
    selector.record_start("page-1", TimePoint());
    hedge_count += selector.try_start_hedge(1, selector.get_hedge_delay()) ? 1 : 0;
  }
  return hedge_count;
}

// Sends 5,000 requests per second that prefer page-1, and returns the share that it gets.
double measure_preferred_share(ReplicaSelector& selector, TimePoint& now, Duration preferred_latency,
                               Duration other_latency) {
  constexpr int kRequestCount = 5000;
  const std::vector<NodeName> servers = {"page-1", "page-2"};
  std::multimap<TimePoint, std::pair<NodeName, TimePoint>> responses;
  int preferred_count = 0;
  for (int index = 0; index < kRequestCount || !responses.empty(); ++index, now += 200us) {
    for (; !responses.empty() && responses.begin()->first <= now; responses.erase(responses.begin())) {
      selector.record_end(responses.begin()->second.first, responses.begin()->second.second, now, false);
    }
    if (index >= kRequestCount) continue;
    const NodeName& server = selector.choose_server(servers, 0, now);
    selector.record_start(server, now);
    preferred_count += server == servers[0] ? 1 : 0;
    responses.emplace(now + (server == servers[0] ? preferred_latency : other_latency), std::pair(server, now));
  }
  return static_cast<double>(preferred_count) / kRequestCount;
}

TEST(ReplicaSelectorTest, ASlowServerLosesItsRequestsUntilItRecovers) {
  ReplicaSelector selector(2ms, 50ms, 1ms);
  TimePoint now;
  EXPECT_EQ(measure_preferred_share(selector, now, 800us, 200us), 1);
  measure_preferred_share(selector, now, 100ms, 200us);
  EXPECT_LT(measure_preferred_share(selector, now, 100ms, 200us), 0.005);
  measure_preferred_share(selector, now, 200us, 200us);
  measure_preferred_share(selector, now, 200us, 200us);
  EXPECT_EQ(measure_preferred_share(selector, now, 200us, 200us), 1);
}

TEST(ReplicaSelectorTest, EquallySlowServersKeepTheirRequests) {
  ReplicaSelector selector(2ms, 50ms, 1ms);
  TimePoint now;
  measure_preferred_share(selector, now, 20ms, 15ms);
  EXPECT_EQ(measure_preferred_share(selector, now, 20ms, 15ms), 1);
}

TEST(ReplicaSelectorTest, HedgesABurstOfRequestsAndThenASmallShare) {
  ReplicaSelector selector(2ms, 50ms);
  EXPECT_EQ(count_hedges(selector, 40), 40);
  EXPECT_NEAR(count_hedges(selector, 10'000), 300, 20);
}

TEST(ReplicaSelectorTest, HedgesAVeryLateRequestWithoutABudget) {
  ReplicaSelector selector(2ms, 50ms);
  EXPECT_TRUE(selector.try_start_hedge(1000, 2ms));
  EXPECT_FALSE(selector.try_start_hedge(1, 50ms));
  EXPECT_TRUE(selector.try_start_hedge(1, 1s));
}

}  // namespace
}  // namespace sidedb
