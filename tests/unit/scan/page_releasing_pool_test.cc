#include "scan/page_releasing_pool.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "runtime/system_environment.h"

namespace sidedb {
namespace {

thread_local int release_count = 0;

TEST(PageReleasingPoolTest, ThreadReleasesItsPagesAfterALongJob) {
  const absl::Cleanup restore = [previous = std::exchange(release_thread_cache, [] { ++release_count; })] {
    release_thread_cache = previous;
  };
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  PageReleasingPool pool(environment->create_thread_pool("test", 1, Priority::kForeground));
  std::promise<int> observed_count;
  pool.post([] { std::this_thread::sleep_for(5ms); });
  pool.post([&] { observed_count.set_value(release_count); });
  EXPECT_EQ(observed_count.get_future().get(), 1);
  environment->stop();
}

}  // namespace
}  // namespace sidedb
