// What the selection cache, constant columns and the chunk cache save. The model test checks their answers.
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

using ScanCachesTest = StorageTest;

constexpr Lsn kLatest{1000};

std::vector<std::string> sort_rows(std::vector<std::string> rows) {
  std::ranges::sort(rows);
  return rows;
}

size_t measure_first_batch(const ShardView& view, ScanRequest request, const ChunkCache& chunk_cache) {
  request.known_columns = list_known_columns(chunk_cache.find_chunks({}, request.columns));
  return scan_range(view, request)->batch.size();
}

TEST_F(ScanCachesTest, SecondScanOfOverlappingRunsReadsNoKeys) {
  cache = std::make_unique<PageCache>(256 << 10);  // smaller than the keys
  const auto build_hashed_load = [&](uint64_t step, uint64_t lsn) {
    std::vector<KeyedVersion> versions;
    for (uint64_t i = 0; i < 100'000; i += step) {
      versions.push_back(
          make_row_version(compute_checksum(make_integer_key(i)), {}, make_row({Cell::make_integer(lsn)})));
    }
    std::ranges::sort(versions, {}, &KeyedVersion::key);
    return build_run(versions, make_stamp(lsn));
  };
  const ShardView view{{}, {}, {build_hashed_load(5, 20), build_hashed_load(1, 10)}};
  const auto count_rows = [&](Lsn lsn, int64_t value) {
    return std::ranges::count(*scan_all_rows(view, {{}, lsn, {ColumnId(1)}}), make_row({Cell::make_integer(value)}));
  };
  EXPECT_EQ(count_rows(kLatest, 20), 20'000);
  EXPECT_GT(cache->scan_read_bytes.exchange(0), 0);
  EXPECT_EQ(count_rows(Lsn(20), 10), 80'000);
  EXPECT_EQ(cache->scan_read_bytes, 0);
  EXPECT_EQ(count_rows(Lsn(19), 10), 100'000);
}

TEST_F(ScanCachesTest, ConstantColumnNeedsNoDiskRead) {
  const ShardView view{{}, {}, {build_load(0, 50'000, 1, 10)}};
  const auto batch = *ScanBatch::parse_bytes(scan_range(view, {{}, kLatest, {ColumnId(2)}})->batch);
  EXPECT_EQ(batch->find_constant(0, 0), 10);
  EXPECT_EQ(cache->scan_read_bytes, 0);
}

TEST_F(ScanCachesTest, CachedChunksAreNotSentAndStillLoseToNewerVersions) {
  ShardView view{{}, {}, {build_load(0, 20'000, 1, 10)}};
  ScanRequest request{{}, kLatest, {ColumnId(1), ColumnId(3)}};
  ChunkCache chunk_cache(16 << 20);
  const size_t uncached_bytes = measure_first_batch(view, request, chunk_cache);
  ASSERT_TRUE(scan_all_rows(view, request, &chunk_cache));
  EXPECT_LT(measure_first_batch(view, request, chunk_cache), uncached_bytes / 8);

  view.runs.push_back(build_load(0, 20'000, 5, 20));
  EXPECT_EQ(sort_rows(*scan_all_rows(view, request, &chunk_cache)), sort_rows(*scan_all_rows(view, request)));
  request.known_columns = list_known_columns(chunk_cache.find_chunks({}, request.columns));
  EXPECT_TRUE(ScanBatch::parse_bytes(scan_range(view, request)->batch).has_error(ErrorCode::kDataCorrupted));
}

TEST_F(ScanCachesTest, FullChunkCacheKeepsItsColumnsUntilTheyAreIdle) {
  constexpr uint64_t kCapacityBytes = 600 << 10;
  const ShardView first{{}, {}, {build_load(0, 100'000, 1, 10)}};
  const ShardView second{{}, {}, {build_load(0, 100'000, 1, 20)}};
  const ScanRequest request{{}, kLatest, {ColumnId(3)}};
  ChunkCache chunk_cache(kCapacityBytes);
  const auto is_cached = [&](const ShardView& view) {
    return measure_first_batch(view, request, chunk_cache) < measure_first_batch(view, request, ChunkCache(0));
  };
  ASSERT_TRUE(scan_all_rows(first, request, &chunk_cache, TimePoint()));
  ASSERT_TRUE(scan_all_rows(second, request, &chunk_cache, TimePoint(ChunkCache::kMaximumIdleTime)));
  EXPECT_TRUE(is_cached(first) && !is_cached(second));
  ASSERT_TRUE(scan_all_rows(second, request, &chunk_cache, TimePoint(2 * ChunkCache::kMaximumIdleTime)));
  EXPECT_TRUE(!is_cached(first) && is_cached(second));
  EXPECT_LE(chunk_cache.get_size_bytes(), kCapacityBytes);
}

TEST_F(ScanCachesTest, IndexPagesOfARemovedSegmentGiveUpTheirRoom) {
  const auto read_index = [&] {
    const ShardView view{{}, {}, {build_run({make_row_version(1, make_stamp(1), "")})}};
    EXPECT_EQ(read_all_rows(view)->size(), 1);
    return view;
  };
  const ShardView live_view = read_index();
  const uint64_t live_bytes = cache->pages.get_high_priority_bytes();
  read_index();
  EXPECT_GT(cache->pages.get_high_priority_bytes(), live_bytes);
  cache->remove_obsolete_pages();
  cache->remove_obsolete_pages();
  EXPECT_EQ(cache->pages.get_high_priority_bytes(), live_bytes);
}

}  // namespace
}  // namespace sidedb
