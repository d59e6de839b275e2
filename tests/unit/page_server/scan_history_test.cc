#include "page_server/scan_history.h"

#include <gmock/gmock.h>

namespace sidedb {
namespace {

using Columns = std::vector<ColumnId>;

TEST(ScanHistoryTest, ScanJoinsTheLatestDiskReadOfItsColumns) {
  ScanHistory history;
  const Columns first{ColumnId(1), ColumnId(2)};
  const Columns second{ColumnId(2), ColumnId(3)};
  history.record_request(MapId(1), first, {});
  EXPECT_EQ(history.record_request(MapId(1), second, {}), Columns({ColumnId(1), ColumnId(2), ColumnId(3)}));
  EXPECT_EQ(history.find_shared_key(MapId(1), first), "");
  history.record_disk_read(MapId(1), first, "a");
  history.record_disk_read(MapId(1), second, "b");
  EXPECT_EQ(history.find_shared_key(MapId(1), first), "b");
  EXPECT_EQ(history.find_shared_key(MapId(1), Columns{ColumnId(1)}), "a");
  EXPECT_EQ(history.find_shared_key(MapId(2), first), "");
  EXPECT_EQ(history.record_request(MapId(2), second, {}), second);
  EXPECT_EQ(history.record_request(MapId(1), first, TimePoint(1h)), first);
  EXPECT_EQ(history.find_shared_key(MapId(1), first), "");
}

}  // namespace
}  // namespace sidedb
