#include "bulk_load/driver/task_runner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "runtime/node.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

constexpr size_t kLoaderCount = 4;
constexpr size_t kTaskCount = 24;

struct RunTestTask {
  static constexpr std::string_view kMethod = "test.run_task";
  using Response = Ok;
  uint32_t attempt = 0;
};

struct TestLoader : Node {
  RpcServer server;
};

class TaskRunnerTest : public testing::Test {
 protected:
  TaskRunnerTest() : task_durations(kLoaderCount, 100ms), task_counts(kLoaderCount) {
    for (size_t i = 0; i < kLoaderCount; ++i) {
      const NodeName name = fmt::format("loader-{}", i);
      loaders.push_back({name, Role::kLoader, name, 5000});
    }
    for (size_t i = 0; i < kLoaderCount; ++i)
      simulation.add_machine(loaders[i].name, [this, i] { return start_loader(i); });
    simulation.run_for(1s);
  }

  Task<Result<std::unique_ptr<Node>>> start_loader(size_t index) {
    auto loader = std::make_unique<TestLoader>();
    loader->server.add_handler<GetNodeStatus>(
        [](GetNodeStatus) -> Task<Result<NodeStatus>> { co_return NodeStatus{}; });
    loader->server.add_handler<RunTestTask>([this, index](RunTestTask) -> Task<Status> {
      ++task_counts[index];
      co_await sleep_for(task_durations[index]);
      co_return Ok{};
    });
    loader->server.add_handler<StoreTablePlan>([this, index](StoreTablePlan request) -> Task<Status> {
      const NodeName* source = std::get_if<NodeName>(&request.source);
      if (source != nullptr && (!can_fetch_plans || !plan_holders.contains(*source))) {
        co_return make_error(ErrorCode::kUndefinedObject, "{} does not send the plan", *source);
      }
      driver_transfer_count += source == nullptr;
      EXPECT_TRUE(plan_holders.insert(loaders[index].name).second);
      co_return Ok{};
    });
    SIDEDB_CO_TRY(loader->server.listen(loaders[index].get_rpc_address()));
    SIDEDB_CO_TRY(loader->server.listen(loaders[index].get_bulk_address()));
    co_return std::unique_ptr<Node>(std::move(loader));
  }

  // Returns the number of attempts.
  static Task<uint32_t> run_task(LoaderPool& pool, TaskRunner<RunTestTask>& runner) {
    const auto make_request = [](uint32_t attempt) -> Task<Result<RunTestTask>> { co_return RunTestTask{attempt}; };
    uint32_t attempt_count = 0;
    Result<LoaderPool::Slot> slot = co_await pool.acquire_slot({});
    const auto outcome = co_await runner.run_task(*std::move(slot), {}, attempt_count, make_request);
    EXPECT_TRUE(outcome->result);
    co_return attempt_count;
  }

  // Returns the stage's duration and its number of spare attempts.
  std::pair<Duration, size_t> run_stage() {
    return simulation.run_task(simulation.get_machine("loader-0"), [&]() -> Task<std::pair<Duration, size_t>> {
      std::vector<const NodeConfig*> configs(kLoaderCount);
      for (size_t i = 0; i < kLoaderCount; ++i) configs[i] = &loaders[i];
      const auto pool = std::make_shared<LoaderPool>(configs, kLoaderCount);
      TaskRunner<RunTestTask> runner;
      std::vector<Task<uint32_t>> tasks;
      tasks.reserve(kTaskCount);
      for (size_t i = 0; i < kTaskCount; ++i) tasks.push_back(run_task(*pool, runner));
      const TimePoint start_time = get_monotonic_time();
      const std::vector<uint32_t> attempt_counts = co_await wait_for_all(std::move(tasks));
      pool->close();
      co_return std::pair<Duration, size_t>(get_monotonic_time() - start_time, std::ranges::count(attempt_counts, 2));
    });
  }

  // Sends a plan twice to each loader.
  void distribute_plan() {
    simulation.run_task(simulation.get_machine("loader-0"), [&]() -> Task<Ok> {
      std::vector<const NodeConfig*> configs(kLoaderCount);
      for (size_t i = 0; i < kLoaderCount; ++i) configs[i] = &loaders[i];
      const auto pool = std::make_shared<LoaderPool>(configs, kLoaderCount);
      PlanDistributor distributor(*pool, LoadId(1), std::make_shared<TablePlan>());
      for (size_t i = 0; i < 2 * kLoaderCount; ++i) co_await distributor.send_plan({i % kLoaderCount});
      pool->close();
      co_return Ok{};
    });
  }

  std::set<NodeName> plan_holders;
  size_t driver_transfer_count = 0;
  bool can_fetch_plans = true;
  std::vector<NodeConfig> loaders;
  std::vector<Duration> task_durations;
  std::vector<size_t> task_counts;
  Simulation simulation{1};
};

TEST_F(TaskRunnerTest, TasksOfASlowLoaderGetSpareAttempts) {
  task_durations[1] = 100s;
  const auto [duration, spare_count] = run_stage();
  EXPECT_LT(duration, 3s);
  EXPECT_EQ(spare_count, task_counts[1]);
}

TEST_F(TaskRunnerTest, RequestsWaitWhileTheSendQueueIsFull) {
  const auto results =
      simulation.run_task(simulation.get_machine("loader-0"), [&]() -> Task<std::vector<Result<EchoResponse>>> {
        const auto pool = std::make_shared<LoaderPool>(std::vector<const NodeConfig*>{&loaders[1]}, 1);
        std::vector<Task<Result<EchoResponse>>> calls;
        calls.reserve(kTaskCount);
        for (size_t i = 0; i < kTaskCount; ++i) calls.push_back(pool->call({}, Echo{std::string(4 << 20, 'x')}));
        auto responses = co_await wait_for_all(std::move(calls));
        pool->close();
        co_return responses;
      });
  for (const Result<EchoResponse>& result : results) EXPECT_TRUE(result);
}

TEST_F(TaskRunnerTest, MapOutputsOutliveAPauseButNoRestart) {
  SimulatedMachine& driver = simulation.get_machine("loader-0");
  SimulatedMachine& machine = simulation.get_machine("loader-1");
  std::shared_ptr<LoaderPool> pool;
  const LoaderHandle loader = simulation.run_task(driver, [&]() -> Task<LoaderHandle> {
    pool = std::make_shared<LoaderPool>(std::vector<const NodeConfig*>{&loaders[1]}, 1);
    co_return pool->adopt_loader("loader-1");
  });
  machine.pause();
  simulation.run_for(6s);
  EXPECT_FALSE(pool->has_map_outputs(loader));
  machine.resume();
  simulation.run_for(2s);
  EXPECT_TRUE(pool->has_map_outputs(loader));
  machine.kill();
  simulation.run_for(2s);
  machine.start();
  simulation.run_for(2s);
  EXPECT_TRUE(pool->is_responsive(loader));
  EXPECT_FALSE(pool->has_map_outputs(loader));
  simulation.run_task(driver, [&]() -> Task<Ok> {
    std::exchange(pool, nullptr)->close();
    co_return Ok{};
  });
}

TEST_F(TaskRunnerTest, LoadersCopyThePlanFromEachOther) {
  distribute_plan();
  EXPECT_EQ(plan_holders.size(), kLoaderCount);
  EXPECT_EQ(driver_transfer_count, 1);
}

TEST_F(TaskRunnerTest, DriverSendsThePlanThatALoaderCannotFetch) {
  can_fetch_plans = false;
  distribute_plan();
  EXPECT_EQ(driver_transfer_count, kLoaderCount);
}

TEST_F(TaskRunnerTest, UniformlySlowTasksGetNoSpareAttempt) {
  task_durations = {10s, 12s, 14s, 25s};
  EXPECT_EQ(run_stage().second, 0);
}

}  // namespace
}  // namespace sidedb
