#include "allocator/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

namespace sidedb {
namespace {

class BufferPoolTest : public testing::Test {
 protected:
  BufferPoolTest() { pool_.set_region(region_); }
  ~BufferPoolTest() override { munmap(region_, BufferPool::kRegionBytes); }

  char* const region_ = static_cast<char*>(mmap(nullptr, BufferPool::kRegionBytes, PROT_READ | PROT_WRITE,
                                                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  BufferPool pool_;
};

TEST_F(BufferPoolTest, FullPoolReusesFreedBuffersForOtherSizes) {
  constexpr size_t kSize = 512 << 10;
  for (size_t offset = 0; offset < BufferPool::kRegionBytes; offset += kSize) {
    ASSERT_EQ(pool_.allocate_buffer(kSize), static_cast<void*>(region_ + offset));
  }
  EXPECT_EQ(pool_.allocate_buffer(kSize / 4), nullptr);
  pool_.free_buffer(region_ + kSize);
  EXPECT_EQ(pool_.allocate_buffer(kSize / 4), static_cast<void*>(region_ + kSize));
  EXPECT_EQ(pool_.allocate_buffer(kSize), nullptr);
  EXPECT_FALSE(pool_.contains_address(region_ + BufferPool::kRegionBytes));
}

TEST_F(BufferPoolTest, PrefaultsThePagesAfterAUsedOneAgainAfterTheirRelease) {
  constexpr size_t kPageBytes = 2 << 20;
  const auto is_resident = [&](size_t page) {
    unsigned char flags = 0;
    return mincore(region_ + page * kPageBytes, 1, &flags) == 0 && (flags & 1) != 0;
  };
  ASSERT_EQ(pool_.allocate_buffer(kPageBytes / 4), static_cast<void*>(region_));
  pool_.prefault_pages(2);
  EXPECT_TRUE(is_resident(1) && is_resident(2));
  EXPECT_FALSE(is_resident(4));

  void* buffer = nullptr;
  while (buffer != region_ + kPageBytes) buffer = pool_.allocate_buffer(kPageBytes / 4);
  pool_.free_buffer(buffer);
  pool_.release_free_pages();
  EXPECT_FALSE(is_resident(1));
  pool_.prefault_pages(2);
  EXPECT_TRUE(is_resident(1));
}

TEST_F(BufferPoolTest, BuffersKeepTheirContentsWhileOtherThreadsAllocateAndRelease) {
  std::vector<std::jthread> threads;
  for (char marker = 1; marker <= 4; ++marker) {
    threads.emplace_back([this, marker] {
      std::mt19937 generator(marker);
      std::deque<std::span<char>> buffers;
      for (int round = 0; round < 500; ++round) {
        const size_t size = std::uniform_int_distribution<size_t>((64 << 10) + 1, 512 << 10)(generator);
        std::ranges::fill(buffers.emplace_back(static_cast<char*>(pool_.allocate_buffer(size)), size), marker);
        if (marker == 1) pool_.release_free_pages();
        for (; buffers.size() > generator() % 8; buffers.pop_front()) {
          ASSERT_EQ(std::ranges::count(buffers.front(), marker), buffers.front().size());
          pool_.free_buffer(buffers.front().data());
        }
      }
    });
  }
}

}  // namespace
}  // namespace sidedb
