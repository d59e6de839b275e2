#include "page_server/scan_history.h"

#include <gmock/gmock.h>

namespace sidedb {
namespace {

using Columns = std::vector<ColumnId>;

TEST(ScanHistoryTest, ReturnsTheRecentColumnsOfTheSameMap) {
  ScanHistory history;
  const Columns first{ColumnId(1), ColumnId(2)};
  const Columns second{ColumnId(2), ColumnId(3)};
  history.record_request(MapId(1), first, {});
  EXPECT_EQ(history.record_request(MapId(1), second, {}), Columns({ColumnId(1), ColumnId(2), ColumnId(3)}));
  EXPECT_EQ(history.record_request(MapId(2), second, {}), second);
  EXPECT_EQ(history.record_request(MapId(1), first, TimePoint(1h)), first);
}

}  // namespace
}  // namespace sidedb
