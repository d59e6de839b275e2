#include "common/row.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

Task<> load_rows(EngineFixture& fixture, size_t first_key, size_t row_count) {
  std::string row;
  RowWriter(row).append_cell(ColumnId(1), Cell::make_integer(0));
  std::map<std::string, std::string> rows;
  for (size_t i = 0; i < row_count; ++i) rows[fmt::format("{:08}", first_key + i)] = row;
  const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, std::move(rows));
  EXPECT_TRUE(co_await fixture.propose_change(publish));
}

Task<double> estimate_row_count(EngineFixture& fixture) {
  const SessionPointer session = fixture.begin_session();
  const TableStatisticsPointer statistics =
      co_await session->get_statistics(session->get_catalog()->find_table(kFirstTable));
  co_return statistics ? statistics->get_row_count() : -1;
}

TEST(StatisticsTest, FirstStatementAfterALargeLoadGetsNewStatistics) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    EXPECT_EQ(co_await estimate_row_count(fixture), 0);
    co_await load_rows(fixture, 0, 50'000);
    EXPECT_EQ(co_await estimate_row_count(fixture), 50'000);
  });
}

TEST(StatisticsTest, SmallerLoadsRenewStatisticsInTheBackground) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await load_rows(fixture, 0, 10'000);
    EXPECT_EQ(co_await estimate_row_count(fixture), 10'000);
    for (const size_t first_key : {10'000, 12'000}) {
      co_await load_rows(fixture, first_key, 2000);
      EXPECT_EQ(co_await estimate_row_count(fixture), 10'000);
      co_await sleep_for(100ms);
    }
    EXPECT_EQ(co_await estimate_row_count(fixture), 14'000);
  });
}

}  // namespace
}  // namespace sidedb
