#include "duckdb_adapter/query_connection.h"

#include <gtest/gtest.h>

#include <duckdb/main/database.hpp>

#include "duckdb_adapter/routine.h"

namespace sidedb {
namespace {

// Otherwise its tasks would go on, and use the request and the routines after their owner has destroyed them.
TEST(QueryConnectionTest, ClosingEndsAnUnfinishedQueryAndFreesItsContext) {
  duckdb::DuckDB database(nullptr);
  const QueryRequest request;
  const std::vector<Routine> routines;
  QueryConnection connection(database, request, routines);
  const duckdb::weak_ptr<duckdb::ClientContext> context = connection.get_connection().context;
  connection.get_connection().Query("SET threads = 1; SET preserve_insertion_order = false");
  auto pending = connection.get_context().PendingQuery("SELECT n FROM range(1000000000000) r (n) WHERE n % 7 = n - 9",
                                                       /*allow_stream_result=*/false);
  for (int i = 0; i < 10; ++i) ASSERT_FALSE(duckdb::PendingQueryResult::IsResultReady(pending->ExecuteTask()));
  pending.reset();
  connection.close_connection();
  EXPECT_TRUE(context.expired());
}

}  // namespace
}  // namespace sidedb
