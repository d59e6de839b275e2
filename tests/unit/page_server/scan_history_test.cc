#include "page_server/reads/scan_history.h"

#include <gmock/gmock.h>

namespace sidedb {
namespace {

using Columns = std::vector<ColumnId>;

TEST(ScanHistoryTest, ReturnsTheRecentColumnsOfTheSameMap) {
  ScanHistory history;
  const Columns first{ColumnId(1), ColumnId(2)};
  const Columns second{ColumnId(2), ColumnId(3)};
  history.record_request(MapId(1), first, {});
  using Expected = std::vector<PrefetchedColumn>;
  EXPECT_EQ(history.record_request(MapId(1), second, TimePoint(30s)),
            Expected({{ColumnId(1), false}, {ColumnId(2), true}, {ColumnId(3), true}}));
  EXPECT_EQ(history.record_request(MapId(2), second, TimePoint(30s)),
            Expected({{ColumnId(2), true}, {ColumnId(3), true}}));
  EXPECT_EQ(history.record_request(MapId(1), first, TimePoint(1h)),
            Expected({{ColumnId(1), true}, {ColumnId(2), true}}));
}

}  // namespace
}  // namespace sidedb
