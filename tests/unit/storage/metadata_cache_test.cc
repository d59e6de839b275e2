// Footers are loaded on demand and evicted.
#include <thread>

#include "storage/shard/page_fetcher.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

class MetadataCacheTest : public StorageTest {
 protected:
  static constexpr uint64_t kRunCount = 8;
  static constexpr uint64_t kKeysPerRun = 100'000;
  static constexpr uint64_t kKeyStep = 100;

  // The cache has room for three of the footers.
  MetadataCacheTest() {
    for (uint64_t i = 0; i < kRunCount; ++i) {
      view.runs.push_back(build_load(i * kKeysPerRun, (i + 1) * kKeysPerRun, kKeyStep, 1));
      if (i == 0) cache->metadata.set_capacity(cache->metadata.get_size_bytes() * 7 / 2);
    }
  }

  Result<RowVersion> read_first_row(uint64_t run_index, PageLoader load_page = read_segment_page) const {
    return read_row(view, make_integer_key(run_index * kKeysPerRun), Lsn(1), load_page);
  }

  ShardView view;
};

TEST_F(MetadataCacheTest, StaysWithinItsCapacityAndKeepsTheFooterInUse) {
  ASSERT_TRUE(read_first_row(0));
  const uint64_t miss_count = cache->metadata.get_miss_count();
  const LoadedSegment first_segment = view.runs[0]->segments[0]->peek_loaded_segment();
  for (uint64_t i = 1; i < kRunCount; ++i) {
    for (const uint64_t run_index : {uint64_t{0}, i}) EXPECT_EQ(read_first_row(run_index)->kind, VersionKind::kRow);
    EXPECT_LE(cache->metadata.get_size_bytes(), cache->metadata.get_capacity());
  }
  EXPECT_EQ(cache->metadata.get_miss_count() - miss_count, kRunCount - 1);
  EXPECT_EQ(view.runs[0]->segments[0]->peek_loaded_segment(), first_segment);
  view = {};
  EXPECT_EQ(cache->metadata.get_size_bytes(), 0);
}

TEST_F(MetadataCacheTest, ReadThatMayNotBlockLoadsNoFooter) {
  const PageLoader load_page(read_segment_page, /*may_block=*/false);
  EXPECT_TRUE(read_first_row(0, load_page).has_error(ErrorCode::kProgramLimitExceeded));
  EXPECT_TRUE(
      read_range(view, {}, Lsn(1), Direction::kForward, {}, load_page).has_error(ErrorCode::kProgramLimitExceeded));
  ASSERT_TRUE(read_first_row(0));
  EXPECT_TRUE(read_first_row(0, load_page));
}

TEST_F(MetadataCacheTest, FooterThatIsDamagedAfterItsEvictionIsReported) {
  const SegmentFile& file = *view.runs[0]->segments[0];
  disk.corrupt_byte(file.get_path(), file.get_outline().get_data_bytes() + 5);
  const Result<RowVersion> row = read_first_row(0);
  ASSERT_TRUE(row.has_error(ErrorCode::kDataCorrupted));
  EXPECT_EQ(row.get_error().detail, file.get_path());
}

TEST_F(MetadataCacheTest, LookupsRaceWithEvictions) {
  const LoadedSegment segment = *view.runs[0]->segments[0]->load_segment();
  MetadataCache small_cache;
  small_cache.set_capacity(0);
  const std::array slots{std::make_shared<MetadataCache::Slot>(small_cache),
                         std::make_shared<MetadataCache::Slot>(small_cache)};
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = 0; i < 20'000; ++i) {
        const LoadedSegment found = slots[i % 2]->find_segment();
        ASSERT_EQ(found ? found : small_cache.insert_segment(slots[i % 2], segment), segment);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(small_cache.get_size_bytes(), segment->get_memory_bytes());
}

}  // namespace
}  // namespace sidedb
