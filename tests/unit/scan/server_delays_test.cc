#include "scan/server_delays.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

// The first letter of a server's name is its host.
class ServerDelaysTest : public testing::Test {
 public:
  void record_request(const NodeName& server, Duration latency) {
    delays.record_start(server, now - latency);
    delays.record_end(server, now - latency, now);
  }
  NodeName choose_server(const NodeName& preferred, const NodeName& other) const {
    const ScannedShard shard{{other, preferred}, 1};
    return shard.replicas[delays.choose_replica(shard, now)];
  }

  ServerDelays delays{[](const NodeName& server) { return server.substr(0, 1); }};
  TimePoint now{1h};
};

TEST_F(ServerDelaysTest, SlowServerLosesRequestsUntilItsLatencyHasDecayed) {
  record_request("a1", 4s);
  record_request("b1", 100ms);
  EXPECT_EQ(choose_server("a1", "b1"), "b1");
  EXPECT_EQ(choose_server("a1", "c1"), "c1");
  EXPECT_EQ(choose_server("a1", "a2"), "a1");
  EXPECT_EQ(choose_server("b1", "c1"), "b1");
  now += 10s;
  EXPECT_EQ(choose_server("a1", "b1"), "a1");
}

TEST_F(ServerDelaysTest, UnansweredRequestCountsAsDelay) {
  record_request("b1", 100ms);
  delays.record_start("a1", now);
  EXPECT_EQ(choose_server("a1", "b1"), "a1");
  now += 2s;
  EXPECT_EQ(choose_server("a1", "b1"), "b1");
}

TEST_F(ServerDelaysTest, NothingIsDivertedWhileAllServersAreSlow) {
  record_request("a1", 4s);
  record_request("b1", 2s);
  EXPECT_EQ(choose_server("a1", "b1"), "a1");
  EXPECT_EQ(choose_server("a1", "c1"), "a1");
}

}  // namespace
}  // namespace sidedb
