#include "bulk_load/driver/loader_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// Returns the index of each task's loader. The tasks keep their slots.
Task<std::vector<size_t>> assign_tasks(std::vector<const NodeConfig*> loaders, std::vector<size_t> home_indexes) {
  const auto pool = std::make_shared<LoaderPool>(loaders, loaders.size());
  std::vector<Task<Result<LoaderPool::Slot>>> requests;
  requests.reserve(home_indexes.size());
  for (const size_t home_index : home_indexes) requests.push_back(pool->acquire_slot({}, home_index));
  const std::vector<Result<LoaderPool::Slot>> slots = co_await wait_for_all(std::move(requests));
  std::vector<size_t> indexes(slots.size());
  std::ranges::transform(slots, indexes.begin(), [](const auto& slot) { return LoaderPool::get_loader(*slot).index; });
  pool->close();
  co_return indexes;
}

TEST(LoaderPoolTest, LoaderTakesItsOwnTasksBeforeThoseOfABusyOne) {
  NodeConfig loader;  // it is closed before its first health check
  loader.host = "127.0.0.1";
  loader.settings.thread_count = 1;
  const auto environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  const auto indexes = run_synchronously(loop, [&] { return assign_tasks({&loader, &loader}, {1, 1, 1, 0}); });
  environment->stop();
  EXPECT_EQ(indexes[3], 0);
  EXPECT_EQ(indexes[0], 1);
  EXPECT_EQ(std::ranges::count(indexes, 1), 2);
}

TEST(LoaderPoolTest, AFullLoaderGetsTasksOnlyIfItsHostHasNoOther) {
  NodeConfig loader;
  loader.host = "127.0.0.1";
  loader.settings.thread_count = 1;
  const auto environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  const auto indexes = run_synchronously(loop, [&]() -> Task<std::vector<size_t>> {
    const auto pool = std::make_shared<LoaderPool>(std::vector<const NodeConfig*>(3, &loader), 2);
    pool->set_host_core_count({0}, 1);
    std::vector<size_t> used_indexes;
    for (int i = 0; i < 4; ++i) {
      const Result<LoaderPool::Slot> first_slot = co_await pool->acquire_slot({});
      const Result<LoaderPool::Slot> second_slot = co_await pool->acquire_slot({});
      used_indexes.push_back(LoaderPool::get_loader(*second_slot).index);
      pool->mark_as_full(LoaderPool::get_loader(*first_slot));
    }
    pool->close();
    co_return used_indexes;
  });
  environment->stop();
  EXPECT_EQ(indexes, (std::vector<size_t>{0, 1, 2, 0}));
}

}  // namespace
}  // namespace sidedb
