#include "log_node/term_history.h"

#include <gtest/gtest.h>

#include "entry_builder.h"

namespace sidedb {
namespace {

TermHistory make_history(const std::vector<LogPosition>& term_ends) {
  TermHistory history;
  for (const LogPosition& end : term_ends) history.add_entry(*make_entry(history.get_end(), end));
  return history;
}

TEST(TermHistory, AssignsABoundaryBetweenTermsToTheEarlierTerm) {
  const TermHistory history = make_history({make_position(1, 100), make_position(3, 150)});
  EXPECT_TRUE(history.contains(make_position(0, 0)));
  EXPECT_TRUE(history.contains(make_position(1, 100)));
  EXPECT_FALSE(history.contains(make_position(3, 100)));
  EXPECT_FALSE(history.contains(make_position(1, 101)));
  EXPECT_TRUE(history.contains(make_position(3, 150)));
  EXPECT_FALSE(history.contains(make_position(3, 151)));
}

TEST(TermHistory, TruncatesToTheStartOfAConflictingEntry) {
  TermHistory history = make_history({make_position(1, 100), make_position(2, 150)});
  history.add_entry(*make_entry(make_position(1, 60), make_position(4, 70)));
  EXPECT_EQ(history.get_term_ends(), (std::vector{make_position(0, 0), make_position(1, 60), make_position(4, 70)}));
}

TEST(TermHistory, FindsTheDivergenceInTheLastCommonTerm) {
  const TermHistory left = make_history({make_position(1, 100), make_position(2, 500)});
  const TermHistory right = make_history({make_position(1, 130), make_position(3, 140)});
  EXPECT_EQ(left.find_common_lsn(right.get_term_ends()), Lsn(100));
  EXPECT_EQ(right.find_common_lsn(left.get_term_ends()), Lsn(100));
}

TEST(TermHistory, HasNoCommonLsnBeforeItsStart) {
  TermHistory history = make_history({make_position(1, 100), make_position(2, 500)});
  history.advance_start(make_position(2, 300));
  EXPECT_EQ(history.find_common_lsn(make_history({make_position(1, 100)}).get_term_ends()), std::nullopt);
  EXPECT_EQ(history.find_common_lsn(std::vector{make_position(2, 299)}), std::nullopt);
  EXPECT_EQ(history.find_common_lsn(std::vector{make_position(2, 300)}), Lsn(300));
}

TEST(TermHistory, DiscardsALogThatDoesNotContainTheNewStart) {
  TermHistory history = make_history({make_position(1, 500)});
  history.advance_start(make_position(2, 300));
  EXPECT_EQ(history.get_end(), make_position(2, 300));
}

}  // namespace
}  // namespace sidedb
