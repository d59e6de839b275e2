#include "duckdb_adapter/planning_guard.h"

#include <gtest/gtest.h>

#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

// After the error, DuckDB rolls its transaction back in a noexcept function that allocates.
TEST(PlanningGuardTest, InterruptsAFailingQueryAtAnyStep) {
  constexpr uint64_t kMaximumInitialStepCount = 10'000;
  duckdb::DBConfig config;
  config.options.maximum_threads = 1;
  config.options.load_extensions = false;
  duckdb::DuckDB database(nullptr, &config);
  uint64_t canceled_count = 0;
  for (uint64_t step_count = kMaximumInitialStepCount - 1'000; step_count < kMaximumInitialStepCount; ++step_count) {
    duckdb::Connection connection(database);
    bool is_canceled = false;
    const auto check_cancellation = [&]() -> Status {
      if (is_canceled) return Error{ErrorCode::kQueryCanceled, "canceled"};
      return Ok{};
    };
    const Status status = catch_errors([&]() -> Status {
      const PlanningGuard guard(uint64_t{1} << 40, check_cancellation);
      for (uint64_t i = 0; i < step_count; ++i) PlanningGuard::count_step();
      is_canceled = true;
      connection.PendingQuery("SELECT missing_column FROM range(1)")->ThrowError();
    });
    canceled_count += status.has_error(ErrorCode::kQueryCanceled) ? 1 : 0;
  }
  EXPECT_GT(canceled_count, 0U);
}

}  // namespace
}  // namespace sidedb
