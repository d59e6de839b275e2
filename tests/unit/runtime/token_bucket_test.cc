#include "runtime/token_bucket.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

namespace sidedb {
namespace {

class TokenBucketTest : public testing::Test {
 protected:
  using enum BulkClass;
  static constexpr int64_t kCost = 1'000'000;

  struct ThreadGroup {
    TokenQueue queue;
    size_t thread_count = 1;
    Duration work_time{};  // between a grant and the next request
  };

  // Returns the fraction of the rate that each group gets. A thread sleeps for the estimated wait.
  std::vector<double> measure_shares(const std::vector<ThreadGroup>& groups) {
    constexpr int kSeconds = 100;
    std::multimap<TimePoint, std::pair<size_t, std::optional<int64_t>>> threads;
    for (size_t i = 0; i < groups.size(); ++i) {
      for (size_t j = 0; j < groups[i].thread_count; ++j) threads.insert({now_, {i, std::nullopt}});
    }
    std::vector<double> shares(groups.size());
    for (const TimePoint end_time = now_ + kSeconds * 1s; now_ < end_time;) {
      auto thread = threads.extract(threads.begin());
      now_ = thread.key();
      auto& [index, ticket] = thread.mapped();
      if (!ticket) ticket = bucket_.take_ticket(groups[index].queue, kCost, rate_, now_);
      thread.key() += bucket_.estimate_wait(groups[index].queue, *ticket, rate_, now_);
      if (thread.key() == now_) {
        shares[index] += kCost / rate_.tokens_per_second / kSeconds;
        ticket.reset();
        thread.key() += groups[index].work_time;
      }
      threads.insert(std::move(thread));
    }
    return shares;
  }

  TokenBucket bucket_;
  TokenRate rate_{1e9, kCost};
  TimePoint now_{1h};
};

TEST_F(TokenBucketTest, SharesFollowTheWeightsWhateverTheThreadCounts) {
  const std::vector<double> shares = measure_shares({{{kLoad}, 4}, {{kScan}, 500}, {{kScrub}, 12}});
  EXPECT_NEAR(shares[0], 9 / 12.1, 0.02);
  EXPECT_NEAR(shares[1], 3 / 12.1, 0.02);
  EXPECT_NEAR(shares[2], 0.1 / 12.1, 0.002);
}

TEST_F(TokenBucketTest, UnusedSharesGoToTheOtherQueues) {
  const std::vector<double> shares = measure_shares({{{kLoad}, 1, 10ms}, {{kScan}, 12}});
  EXPECT_NEAR(shares[0], 0.1, 0.01);
  EXPECT_NEAR(shares[1], 0.9, 0.02);
}

TEST_F(TokenBucketTest, ScrubbingAloneGetsAnEighth) { EXPECT_NEAR(measure_shares({{{kScrub}, 12}})[0], 0.125, 0.005); }

TEST_F(TokenBucketTest, RepairGetsItsOwnRateAndLeavesTokensForTheOthers) {
  rate_.repair_tokens_per_second = 3 * rate_.tokens_per_second;
  const std::vector<double> shares = measure_shares({{{kRepair, true}, 2}, {{kLoad}, 50}});
  EXPECT_NEAR(shares[0], 3.2, 0.2);
  EXPECT_NEAR(shares[1], 0.35, 0.1);
}

TEST_F(TokenBucketTest, APageServerDoesNotWaitBehindTheWorkersOfItsClass) {
  EXPECT_NEAR(measure_shares({{{kScan, true}, 1, 4ms}, {{kScan}, 500}})[0], 0.25, 0.01);
}

TEST_F(TokenBucketTest, ANewRateAppliesToTheWaitingTickets) {
  const int64_t ticket = bucket_.take_ticket({}, 101 * kCost, rate_, now_);
  EXPECT_NEAR(bucket_.estimate_wait({}, ticket, rate_, now_) / 1.0ms, 100, 0.01);
  EXPECT_GT(bucket_.estimate_wait({}, ticket, {0, kCost}, now_ + 1min), 1min);
  EXPECT_NEAR(bucket_.estimate_wait({}, ticket, {1e10, kCost}, now_ + 1min + 4ms) / 1.0ms, 6, 0.01);
}

TEST_F(TokenBucketTest, NeitherAnAbandonedTicketNorAnotherClockBlocksAQueue) {
  bucket_.take_ticket({}, 10 * kCost, rate_, now_ + 24h);
  const int64_t ticket = bucket_.take_ticket({}, kCost, rate_, now_);
  EXPECT_GT(bucket_.estimate_wait({}, ticket, rate_, now_ + 9ms), 0s);
  EXPECT_EQ(bucket_.estimate_wait({}, ticket, rate_, now_ + 11ms), 0s);
}

TEST_F(TokenBucketTest, AProcessInAnotherSessionDrawsFromTheSameBucket) {
  const std::string resource_name = fmt::format("session-test-{}", getpid());
  const auto take_ticket = [&] {
    return TokenBucketTable::open_table(resource_name).get_bucket(7).take_ticket({}, 11 * kCost, rate_, now_);
  };
  const pid_t child_id = fork();
  if (child_id == 0) _exit(setsid() > 0 && take_ticket() == 11 * kCost ? 0 : 1);
  int child_status = -1;
  ASSERT_EQ(waitpid(child_id, &child_status, 0), child_id);
  EXPECT_EQ(child_status, 0);
  EXPECT_EQ(take_ticket(), 22 * kCost);
  shm_unlink(fmt::format("/sidedb-tokens-{}-{}-{}", geteuid(), sizeof(TokenBucket), resource_name).c_str());
}

TEST_F(TokenBucketTest, WorksWithoutSharedMemory) {
  const std::string resource_name = fmt::format("test-{}", getpid());
  // shm_open() fails on a directory, as on a read-only or missing /dev/shm.
  const std::string path =
      fmt::format("/dev/shm/sidedb-tokens-{}-{}-{}", geteuid(), sizeof(TokenBucket), resource_name);
  std::filesystem::create_directory(path);
  TokenBucket& bucket = TokenBucketTable::open_table(resource_name).get_bucket(0);
  std::filesystem::remove(path);
  EXPECT_NEAR(bucket.estimate_wait({}, bucket.take_ticket({}, 3 * kCost, rate_, now_), rate_, now_) / 1.0ms, 2, 0.01);
}

}  // namespace
}  // namespace sidedb
