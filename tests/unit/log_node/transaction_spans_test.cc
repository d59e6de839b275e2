#include "log_node/transaction_spans.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

class TransactionSpansTest : public testing::Test {
 protected:
  void add_part(uint64_t start_lsn, uint64_t lsn) { spans_.add_part({.start_lsn = Lsn(start_lsn)}, Lsn(lsn)); }
  void add_final_record(uint64_t start_lsn, uint64_t size_bytes, uint64_t lsn) {
    spans_.add_part({.start_lsn = Lsn(start_lsn), .offset = size_bytes, .is_final = true}, Lsn(lsn));
  }

  TransactionSpans spans_;
};

TEST_F(TransactionSpansTest, PartsAreKeptUntilReadersHavePassedTheirCommit) {
  add_part(100, 200);
  EXPECT_EQ(spans_.limit_truncation(Lsn(50)), Lsn(50));
  EXPECT_EQ(spans_.limit_truncation(Lsn(900)), Lsn(100));
  add_final_record(100, 80, 1000);
  EXPECT_EQ(spans_.limit_truncation(Lsn(999)), Lsn(100));
  EXPECT_EQ(spans_.limit_truncation(Lsn(1000)), Lsn(1000));
}

TEST_F(TransactionSpansTest, DiscardedPartsAreNotKept) {
  add_part(100, 200);
  add_part(200, 300);
  add_part(300, 400);
  add_final_record(300, 80, 950);
  add_final_record(100, 0, 960);
  EXPECT_EQ(spans_.limit_truncation(Lsn(900)), Lsn(200));
  spans_.discard_open_transactions();
  EXPECT_EQ(spans_.limit_truncation(Lsn(900)), Lsn(300));
}

TEST_F(TransactionSpansTest, OverlappingTransactionsAllowTruncationAndMoveTheFirstReadablePosition) {
  add_part(100, 200);
  add_part(300, 400);
  add_final_record(100, 80, 500);
  EXPECT_EQ(spans_.limit_truncation(Lsn(600)), Lsn(300));
  EXPECT_EQ(spans_.find_first_readable_lsn(Lsn(100)), Lsn(100));
  EXPECT_EQ(spans_.find_first_readable_lsn(Lsn(300)), Lsn(500));
}

}  // namespace
}  // namespace sidedb
