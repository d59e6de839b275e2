#include "runtime/retry.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace sidedb {
namespace {

class RetryTest : public testing::Test {
 protected:
  // Fails failure_count attempts with code, and records the delay before each retry.
  Status run_attempts(RetryPolicy policy, ErrorCode code, size_t failure_count) {
    std::optional<TimePoint> attempt_time;
    const auto make_attempt = [&]() -> Task<Status> {
      if (attempt_time) retry_delays_.push_back(get_monotonic_time() - *attempt_time);
      attempt_time = get_monotonic_time();
      if (retry_delays_.size() < failure_count) co_return Error{code};
      co_return Ok{};
    };
    return simulation_.run_task(machine_, [&] { return retry_with_backoff(policy, make_attempt); });
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.add_machine("page-1");
  std::vector<Duration> retry_delays_;
};

TEST_F(RetryTest, DelayDoublesUpToMaximumWithJitter) {
  EXPECT_TRUE(run_attempts({1s, 8s}, ErrorCode::kUnavailable, 20));
  ASSERT_EQ(retry_delays_.size(), 20);
  for (size_t i = 0; i < retry_delays_.size(); ++i) {
    const Duration nominal_delay = 1s * (1 << std::min<size_t>(i, 3));
    EXPECT_GE(retry_delays_[i], nominal_delay / 2);
    EXPECT_LE(retry_delays_[i], nominal_delay + 100ms);
  }
  const auto [shortest, longest] = std::ranges::minmax(std::span(retry_delays_).subspan(3));
  EXPECT_GT(longest - shortest, 1s);
}

TEST_F(RetryTest, TimeoutReturnsLastError) {
  EXPECT_TRUE(run_attempts({1s, 1s, 10s}, ErrorCode::kTimeout, 1000).has_error(ErrorCode::kTimeout));
  EXPECT_GE(retry_delays_.size(), 10);
  EXPECT_LE(retry_delays_.size(), 20);
}

TEST_F(RetryTest, PolicySelectsRetriedErrors) {
  EXPECT_TRUE(run_attempts({1s, 1s}, ErrorCode::kSyntaxError, 1).has_error(ErrorCode::kSyntaxError));
  EXPECT_TRUE(retry_delays_.empty());
  EXPECT_TRUE(run_attempts({1s, 1s, std::nullopt, is_any_error}, ErrorCode::kSyntaxError, 1));
}

}  // namespace
}  // namespace sidedb
