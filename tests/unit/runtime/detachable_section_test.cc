#include "runtime/detachable_section.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <filesystem>
#include <fstream>
#include <latch>
#include <thread>

#include "runtime/computation.h"
#include "runtime/future.h"
#include "runtime/loop_threads.h"
#include "runtime/network.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// No test depends on a duration: a section blocks until the loop has done something else, or forever.
class DetachableSectionTest : public testing::Test {
 protected:
  DetachableSectionTest() { loop_.enable_time_slices(); }
  ~DetachableSectionTest() override { environment_->stop(); }

  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
};

TEST_F(DetachableSectionTest, CallbacksAndTimersRunWhileASectionBlocks) {
  std::latch events(4);
  std::latch ended(1);
  loop_.post([&] {
    loop_.start_timer(get_monotonic_time() + 1ms, [&] { events.count_down(); });
    loop_.post([&] {
      loop_.post([&] { events.count_down(); });
      {
        const DetachableSection section;
        loop_.post([&] { events.count_down(); });
        events.wait();
      }
      ended.count_down();
    });
    loop_.post([&] { events.count_down(); });  // in the same iteration as the section
  });
  ended.wait();
  EXPECT_TRUE(events.try_wait());
}

TEST_F(DetachableSectionTest, OnlyOneThreadRunsTheLoopAtATime) {
  constexpr int kCoroutineCount = 8;
  constexpr int kRoundCount = 30;
  std::array<std::optional<std::latch>, kRoundCount> rounds;
  for (std::optional<std::latch>& round : rounds) round.emplace(kCoroutineCount);
  std::atomic<int> owner_count = 0;
  const auto run_rounds = [&]() -> Task<int> {
    int overlap_count = 0;
    for (std::optional<std::latch>& round : rounds) {
      {
        const DetachableSection section;
        round->arrive_and_wait();
      }
      overlap_count += owner_count++;
      std::this_thread::sleep_for(50us);
      --owner_count;
      co_await yield_to_loop();
    }
    co_return overlap_count;
  };
  std::vector<Future<int>> futures(kCoroutineCount);
  for (const Future<int>& future : futures) {
    spawn_on(loop_, [&, future]() -> Task<> { future.set_value(co_await run_rounds()); });
  }
  for (const Future<int>& future : futures) {
    EXPECT_EQ(run_synchronously(loop_, [&]() -> Task<int> { co_return co_await future; }), 0);
  }
}

void set_default_stack_size(size_t size_bytes) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size_bytes);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
}

TEST_F(DetachableSectionTest, LoopContinuesAfterTheSectionIfNoThreadCanBeCreated) {
  run_synchronously(loop_, []() -> Task<> {
    set_default_stack_size(size_t{1} << 60);
    {
      const DetachableSection section;
      while (loop_thread_state.activity->section_count == loop_thread_state.open_section) std::this_thread::yield();
    }
    set_default_stack_size(size_t{8} << 20);
    co_await sleep_for(1ms);
  });
}

size_t count_threads(std::string_view name) {
  size_t thread_count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string task_name;
    std::ifstream(task.path() / "comm") >> task_name;
    if (task_name == name) ++thread_count;
  }
  return thread_count;
}

TEST_F(DetachableSectionTest, BurstOfSectionsSharesALimitedNumberOfThreads) {
  constexpr size_t kSectionCount = 3 * LoopThreads::kMaximumThreadCount;
  std::latch ended(kSectionCount);
  size_t peak_thread_count = 0;
  loop_.post([&] {
    for (size_t i = 0; i < kSectionCount; ++i) {
      loop_.post([&] {
        peak_thread_count = std::max(peak_thread_count, count_threads("test"));
        {
          const DetachableSection section;
          while (loop_thread_state.activity->section_count == loop_thread_state.open_section)
            std::this_thread::sleep_for(100us);
        }
        ended.count_down();
      });
    }
  });
  ended.wait();
  EXPECT_LT(peak_thread_count, 2 * LoopThreads::kMaximumThreadCount);  // it includes threads that are exiting
}

TEST_F(DetachableSectionTest, ThreadsOfALoopShareOneResolver) {
  std::latch connected(1);
  run_synchronously(loop_, [&]() -> Task<> {
    Network& network = environment_->get_network();
    const Address listen_address{"127.0.0.1", 0};
    const std::unique_ptr<Listener> listener = *network.listen(listen_address);
    const Address address{"localhost", listener->get_port()};
    EXPECT_TRUE(co_await network.connect(address, 60s));
    spawn_on(loop_, [&]() -> Task<> {
      EXPECT_TRUE(co_await network.connect(address, 60s));
      connected.count_down();
    });
    const DetachableSection section;
    connected.wait();
  });
  EXPECT_EQ(count_threads("resolver"), 1);
}

TEST_F(DetachableSectionTest, StopWaitsForADetachedSection) {
  std::latch detached(1);
  std::atomic<bool> has_ended = false;
  loop_.post([&] {
    loop_.post([&] { detached.count_down(); });
    {
      const DetachableSection section;
      detached.wait();
      std::this_thread::sleep_for(20ms);
    }
    has_ended = true;
  });
  detached.wait();
  environment_->stop();
  EXPECT_TRUE(has_ended);
}

TEST_F(DetachableSectionTest, ATimeSliceExpiresAndBackgroundWorkRunsInOrder) {
  const std::vector<int> order = run_synchronously(loop_, [&]() -> Task<std::vector<int>> {
    while (!is_time_slice_expired()) std::this_thread::yield();
    std::vector<int> events;
    loop_.post_background([&] { events.push_back(1); });
    loop_.post_background([&] { events.push_back(2); });
    co_await yield_to_foreground();
    co_return events;
  });
  EXPECT_EQ(order, (std::vector{1, 2}));
}

TEST_F(DetachableSectionTest, BackgroundWorkProgressesOnASaturatedLoop) {
  bool has_run = false;
  run_synchronously(loop_, [&]() -> Task<> {
    loop_.post_background([&] { has_run = true; });
    while (!has_run) co_await yield_to_loop();
  });
  EXPECT_TRUE(has_run);
}

TEST_F(DetachableSectionTest, TheLoopInterruptsADetachedComputation) {
  MemoryPool pool(UINT64_MAX);
  ComputationControl control(pool);
  const Status status = run_synchronously(loop_, [&]() -> Task<Status> {
    loop_.post([&] { control.interrupt({ErrorCode::kQueryCanceled, "canceled"}); });
    const Computation computation(control);
    while (!Computation::should_stop()) std::this_thread::yield();
    co_return Computation::check_current();
  });
  EXPECT_TRUE(status.has_error(ErrorCode::kQueryCanceled));
}

}  // namespace
}  // namespace sidedb
