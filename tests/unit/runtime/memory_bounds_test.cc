#include <gtest/gtest.h>

#include "runtime/frame_connection.h"
#include "runtime/memory_pressure.h"
#include "runtime/memory_quota.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

TEST(MemoryQuotaTest, UnusedQuotaGrantsAnySize) {
  MemoryQuota quota(100);
  MemoryQuota::Reservation large = quota.try_reserve_bytes(1, 1000);
  EXPECT_TRUE(large);
  EXPECT_FALSE(quota.try_reserve_bytes(2, 1));
  large.reset();
  EXPECT_TRUE(quota.try_reserve_bytes(2, 1000));
}

TEST(MemoryQuotaTest, LaterHoldersGetEqualSharesUpToTwiceTheCapacity) {
  MemoryQuota quota(100);
  std::vector<MemoryQuota::Reservation> reservations;
  uint64_t holder = 0;
  for (const size_t expected_count : {10, 5, 3, 2, 0}) {
    const size_t previous_count = reservations.size();
    ++holder;
    while (auto reservation = quota.try_reserve_bytes(holder, 10)) reservations.push_back(std::move(reservation));
    EXPECT_EQ(reservations.size() - previous_count, expected_count) << "holder " << holder;
  }
}

TEST(MemoryPressureTest, CacheShrinksAboveTheThresholdByAtMostHalf) {
  const Settings settings{.cache_bytes = 1000, .memory_bytes = 600};
  EXPECT_EQ(compute_cache_capacity(settings, 1500), 1000);
  EXPECT_EQ(compute_cache_capacity(settings, 1550), 800);
  EXPECT_EQ(compute_cache_capacity(settings, 9000), 500);
}

// Delivers what was written to it, up to a limit, and records the largest buffer that a read offers.
struct TruncatingStream final : Stream {
  std::string bytes;
  size_t largest_buffer_size = 0;

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    largest_buffer_size = std::max(largest_buffer_size, buffer.size());
    if (bytes.empty()) co_return Error{ErrorCode::kUnavailable, "end of stream"};
    const size_t size = bytes.copy(buffer.data(), buffer.size());
    bytes.erase(0, size);
    co_return size;
  }
  Task<Status> write(std::string_view output) override {
    bytes += output.substr(0, 100);
    co_return Ok{};
  }
  void close() override {}
};

TEST(FrameConnectionTest, HeaderAloneDoesNotAllocateItsPayload) {
  const auto environment = SystemEnvironment::create();
  run_synchronously(environment->create_event_loop("test", Priority::kForeground), []() -> Task<> {
    const auto connection = std::make_shared<FrameConnection>();
    auto owned_stream = std::make_unique<TruncatingStream>();
    const TruncatingStream& stream = *owned_stream;
    connection->attach_stream(std::move(owned_stream));
    connection->queue_frame({.payload = std::string(32 << 20, 'x')});
    while (stream.bytes.size() < 100) co_await yield_to_loop();
    const Result<Frame> frame = co_await connection->read_frame();
    EXPECT_TRUE(frame.has_error(ErrorCode::kUnavailable));
    EXPECT_LE(stream.largest_buffer_size, 2 << 20);
  });
  environment->stop();
}

}  // namespace
}  // namespace sidedb
