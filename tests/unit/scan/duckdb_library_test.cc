// Tests of the patches in third_party/duckdb that no SQL statement reaches reliably.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/main/embedder_hooks.hpp>
#include <duckdb/storage/buffer_manager.hpp>
#include <duckdb/storage/temporary_memory_manager.hpp>
#include <thread>

#include "runtime/environment.h"

namespace sidedb {
namespace {

std::atomic<bool> pauses_next_spill = false;
std::function<void()> on_concurrent_spill;  // runs on the paused thread

// With several tables, only the AggregateTableSet of another thread sets is_external during the pause.
void pause_until_spill(const std::atomic<bool>& is_external) {
  if (!pauses_next_spill.exchange(false)) return;
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!is_external && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  if (is_external) on_concurrent_spill();
}

// Freed blocks keep their contents, so a stale pointer still finds its group, and the update is lost.
struct RetainedBlocks : duckdb::PrivateAllocatorData {
  ~RetainedBlocks() override {
    for (const auto& [block, size] : blocks) duckdb::Allocator::DefaultFree(nullptr, block, size);
  }

  static void add_block(PrivateAllocatorData* data, duckdb::data_ptr_t block, duckdb::idx_t size) {
    auto& retained = static_cast<RetainedBlocks&>(*data);
    const std::scoped_lock lock(retained.mutex);
    retained.blocks.emplace_back(block, size);
  }

  std::mutex mutex;
  std::vector<std::pair<duckdb::data_ptr_t, duckdb::idx_t>> blocks;
};

thread_local duckdb::BufferManager* buffers_to_evict = nullptr;

// A scalar function that returns value. It runs between two chunks of the aggregate.
int64_t evict_unpinned_blocks(int64_t value) {
  if (auto* const buffers = std::exchange(buffers_to_evict, nullptr)) {
    EXPECT_THROW(buffers->SetMemoryLimit(0), duckdb::OutOfMemoryException);
  }
  return value;
}

TEST(DuckDbLibraryTest, GroupingSetsSurviveASpillThatAnotherThreadStarts) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer cannot see DuckDB hand a task to another thread";
#endif
  constexpr uint64_t kOtherOperatorBytes = 800 << 20;  // each branch of the union exceeds the rest
  duckdb::DBConfig config;
  config.allocator =
      duckdb::make_uniq<duckdb::Allocator>(duckdb::Allocator::DefaultAllocate, RetainedBlocks::add_block,
                                           duckdb::Allocator::DefaultReallocate, duckdb::make_uniq<RetainedBlocks>());
  duckdb::DuckDB database(nullptr, &config);
  duckdb::Connection connection(database);
  connection.Query("SET threads = 2; SET memory_limit = '1GiB'; SET temp_directory = '" + testing::TempDir() +
                   "spill'");
  duckdb::ClientContext& context = *connection.context;
  auto other_operator = duckdb::TemporaryMemoryManager::Get(context).Register(context);
  other_operator->SetMinimumReservation(kOtherOperatorBytes);
  other_operator->SetRemainingSizeAndUpdateReservation(context, kOtherOperatorBytes);
  // With the free memory, AggregateTableSet has no reason to clear the paused thread's table.
  on_concurrent_spill = [&] {
    other_operator.reset();
    buffers_to_evict = &duckdb::BufferManager::GetBufferManager(context);
  };
  connection.CreateScalarFunction<int64_t, int64_t>("evict_blocks", evict_unpinned_blocks);
  duckdb::embedder_hooks.on_spill_request = pause_until_spill;
  pauses_next_spill = true;
  // Every chunk has new keys, and the key 0, whose row the spill moves.
  const auto result = connection.Query(R"(
      SELECT count(*), sum(row_count) FROM (
        SELECT count(*) AS row_count
        FROM (SELECT n % 2 * n AS a, evict_blocks(n % 2 * -n) AS b
              FROM (FROM range(2000000) UNION ALL FROM range(2000000)) r (n))
        GROUP BY GROUPING SETS (a, b)))");
  pauses_next_spill = false;
  ASSERT_FALSE(result->HasError()) << result->GetError();
  EXPECT_FALSE(other_operator) << "no thread spilled during the pause";
  EXPECT_EQ(result->GetValue<int64_t>(0, 0), 2'000'002);
  EXPECT_EQ(result->GetValue<int64_t>(1, 0), 8'000'000);
}

TEST(DuckDbLibraryTest, RefusesAggregateStatesThatExceedABlock) {
  duckdb::DuckDB database(nullptr);
  duckdb::Connection connection(database);
  connection.Query("PRAGMA disable_optimizer; SET threads = 1");
  std::string targets = "n";
  for (int i = 0; i < 3000; ++i) targets += fmt::format(", regr_r2(n, {})", i);
  const auto result = connection.Query(fmt::format("SELECT {} FROM range(3) r (n) GROUP BY n", targets));
  ASSERT_TRUE(result->HasError());
  EXPECT_THAT(result->GetError(), testing::HasSubstr("an intermediate row of"));
}

}  // namespace
}  // namespace sidedb
