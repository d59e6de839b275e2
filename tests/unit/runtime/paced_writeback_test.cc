#include "runtime/paced_writeback.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// Writes 1 MiB on a thread that is no Executor, and returns the time that the class has spent in disk requests.
Duration measure_disk_time(double disk_limit) {
  BulkClassState state{.disk_limit = disk_limit, .report_surge = [] {}};
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  std::optional<PacedWriteback> writeback;
  run_synchronously(environment->create_event_loop("test", Priority::kForeground), [&]() -> Task<> {
    run_paced_job(state, get_monotonic_time(), [&] { writeback.emplace(); });
    co_return;
  });
  const std::string path = fmt::format("{}/writeback-{}", testing::TempDir(), getpid());
  const std::string bytes(size_t{1} << 20, 'x');
  std::thread([&] {
    EXPECT_TRUE(writeback->run_write(path, 0, bytes.size(), [&]() -> Status {
      std::ofstream(path) << bytes;
      return Ok{};
    }));
  }).join();
  EXPECT_EQ(std::filesystem::file_size(path), bytes.size());
  std::filesystem::remove(path);
  return Duration(state.disk_nanoseconds);
}

TEST(PacedWritebackTest, WaitsForTheDiskOnlyWhileItHasABudget) {
  EXPECT_GT(measure_disk_time(100e6), 0s);
  EXPECT_EQ(measure_disk_time(INFINITY), 0s);
}

}  // namespace
}  // namespace sidedb
