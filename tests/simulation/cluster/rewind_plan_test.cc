#include "cluster_admin/rewind_plan.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace sidedb {
namespace {

// Term 2 began at LSN 1000 with a record of release 0.1.0, so the server reports an end of term 1 that is 8 too low.
std::optional<LogPosition> find_divergence_from_log(Lsn log_term_end) {
  return find_divergence({Lsn(), {{Term(1), log_term_end}, {Term(9), Lsn(3000)}}},
                         {{{Term(1), Lsn(992)}, {Term(2), Lsn(2000)}}});
}

TEST(RewindPlanTest, FindsTheEndOfATermThatTheFirstReleaseHasEnded) {
  EXPECT_EQ(find_divergence_from_log(Lsn(1000)), (LogPosition{Term(1), Lsn(1000)}));
  EXPECT_EQ(find_divergence_from_log(Lsn(990)), (LogPosition{Term(1), Lsn(990)}));
}

TEST(RewindPlanTest, ExpectedFailureFindsThatEndBeforeAnUncommittedRecord) {
  const LogPosition expected_position{Term(1), Lsn(1000)};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(find_divergence_from_log(Lsn(1100)), expected_position), "expected_position");
}

}  // namespace
}  // namespace sidedb
