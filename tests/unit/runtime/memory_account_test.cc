#include "runtime/memory_account.h"

#include <gtest/gtest.h>

#include <deque>

namespace sidedb {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class MemoryAccountTest : public testing::Test {
 protected:
  MemoryPool pool_{100 * kMebibyte};
  std::array<MemoryAccount, 3> accounts_{MemoryAccount(pool_), MemoryAccount(pool_), MemoryAccount(pool_)};
  std::array<MemoryCharge, 3> charges_;

  Status add_bytes(size_t index, uint64_t size_bytes) {
    return charges_[index].add_bytes(accounts_[index], size_bytes);
  }
};

TEST_F(MemoryAccountTest, TheLargestAccountIsRevokedInsteadOfTheOneThatGrows) {
  ASSERT_TRUE(add_bytes(0, 60 * kMebibyte));
  ASSERT_TRUE(add_bytes(1, 30 * kMebibyte));
  EXPECT_TRUE(add_bytes(2, 20 * kMebibyte));
  EXPECT_TRUE(accounts_[0].check_status().has_error(ErrorCode::kOutOfMemory));
  EXPECT_FALSE(accounts_[1].is_revoked());
  charges_[0].release_bytes();
  EXPECT_FALSE(accounts_[0].is_revoked());
  EXPECT_EQ(pool_.get_size_bytes(), 50 * kMebibyte);
}

TEST_F(MemoryAccountTest, AnAccountThatBecomesTheLargestFailsItself) {
  ASSERT_TRUE(add_bytes(0, 40 * kMebibyte));
  EXPECT_TRUE(add_bytes(1, 70 * kMebibyte).has_error(ErrorCode::kOutOfMemory));
  EXPECT_FALSE(accounts_[0].is_revoked());
}

TEST_F(MemoryAccountTest, OnlySmallAccountsGrowWhileRevokedOnesExceedTheOverdraft) {
  ASSERT_TRUE(add_bytes(0, 99 * kMebibyte));
  EXPECT_TRUE(add_bytes(1, 20 * kMebibyte));
  EXPECT_FALSE(add_bytes(1, 20 * kMebibyte));
  EXPECT_TRUE(add_bytes(2, kMebibyte));
}

TEST(MemoryPoolTest, SmallAccountsDoNotGrowBeyondTheirOwnOverdraft) {
  MemoryPool pool(8 * kMebibyte);
  std::deque<MemoryAccount> accounts;
  while (accounts.empty() || !accounts.back().is_revoked()) {
    ASSERT_LT(accounts.size(), 100);
    accounts.emplace_back(pool).add_bytes(kMebibyte / 2);
  }
  EXPECT_EQ(accounts.size(), 21);
}

TEST_F(MemoryAccountTest, ARevocationEndsWhenOthersHaveMadeRoom) {
  ASSERT_TRUE(add_bytes(0, 90 * kMebibyte));
  ASSERT_TRUE(add_bytes(1, 20 * kMebibyte));
  EXPECT_TRUE(accounts_[0].confirm_revocation());
  charges_[1].release_bytes();
  EXPECT_FALSE(accounts_[0].confirm_revocation());
}

}  // namespace
}  // namespace sidedb
