#include "duckdb_adapter/query_connection.h"

#include <gtest/gtest.h>

#include <duckdb/main/database.hpp>
#include <duckdb/transaction/meta_transaction.hpp>
#include <thread>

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

// Keeps a task running until some time after the interrupt of its query.
struct SlowTaskObserver : duckdb::ClientContextState {
  void OnTaskStart(duckdb::ClientContext& context) override {
    if (has_started.exchange(true)) return;
    while (!context.interrupted) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(100ms);
    is_query_active = context.ActiveTransaction().GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID;
  }

  std::atomic<bool> has_started = false;
  std::atomic<bool> is_query_active = false;
};

// A task can add to a hash table of the transaction, which the end of the query reads without a lock.
TEST(QueryConnectionTest, ClosingLeavesTheTransactionAloneUntilTheTasksHaveEnded) {
  duckdb::DuckDB database(nullptr);
  const QueryRequest request;
  const std::vector<Routine> routines;
  QueryConnection connection(database, request, routines);
  connection.get_connection().Query("SET threads = 2");
  const auto observer = duckdb::make_shared_ptr<SlowTaskObserver>();
  connection.get_context().registered_state->Insert("slow_task", observer);
  const auto pending =
      connection.get_context().PendingQuery("SELECT sum(n) FROM range(10) r (n)", /*allow_stream_result=*/false);
  while (!observer->has_started) std::this_thread::sleep_for(1ms);
  connection.close_connection();
  EXPECT_TRUE(observer->is_query_active);
}

}  // namespace
}  // namespace sidedb
