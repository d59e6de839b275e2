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

size_t measure_first_batch(const ShardView& view, ScanRequest request, ChunkCache& chunk_cache) {
  DictionaryMap dictionaries;
  declare_known_chunks(chunk_cache.find_chunks({}, request), dictionaries, request);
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

TEST_F(ScanCachesTest, CachedSelectionIsNotUsedBesideAnotherRun) {
  const RunPointer base = build_load(0, 20'000, 1, 10);
  for (const uint64_t step : {5, 7}) {
    const ShardView view{{}, {}, {base, build_load(0, 20'000, step, 20)}};
    EXPECT_EQ(scan_all_rows(view, {{}, kLatest, {ColumnId(1)}})->size(), 20'000);
  }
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
  DictionaryMap dictionaries;
  declare_known_chunks(chunk_cache.find_chunks({}, request), dictionaries, request);
  EXPECT_TRUE(ScanBatch::parse_bytes(scan_range(view, request)->batch).has_error(ErrorCode::kDataCorrupted));
}

TEST_F(ScanCachesTest, FullChunkCacheKeepsTheColumnsThatMoreScansUse) {
  constexpr uint64_t kCapacityBytes = 600 << 10;
  const ShardView view{{}, {}, {build_load(0, 100'000, 1, 10), build_load(100'000, 200'000, 1, 20)}};
  const ScanRequest first{{"", make_integer_key(100'000)}, kLatest, {ColumnId(3)}, {}, 100 << 10};
  const ScanRequest second{{make_integer_key(100'000), ""}, kLatest, {ColumnId(3)}, {}, 100 << 10};
  ChunkCache chunk_cache(kCapacityBytes);
  const auto scan_and_list_cached = [&](const ScanRequest& request, Duration time) {
    EXPECT_TRUE(scan_all_rows(view, request, &chunk_cache, TimePoint(time)));
    EXPECT_LE(chunk_cache.get_size_bytes(), kCapacityBytes);
    return std::pair(!chunk_cache.find_chunks({}, first).empty(), !chunk_cache.find_chunks({}, second).empty());
  };
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(scan_and_list_cached(first, 0s), std::pair(true, false));
    EXPECT_EQ(scan_and_list_cached(second, 0s), std::pair(true, false));
  }
  for (int round = 0; round < 3; ++round) scan_and_list_cached(second, 0s);
  EXPECT_EQ(scan_and_list_cached(second, 0s), std::pair(false, true));
  EXPECT_EQ(scan_and_list_cached(first, 8min), std::pair(true, false));
}

TEST_F(ScanCachesTest, LoneScanReplacesColumnsThatWereNotUsedSinceItsPreviousRun) {
  std::vector<KeyedVersion> versions;
  for (uint64_t i = 0; i < 20'000; ++i) {
    const Cell cell = Cell::make_integer(static_cast<int64_t>(compute_checksum(make_integer_key(i))));
    versions.push_back(make_row_version(i, make_stamp(1), make_row({cell, cell})));
  }
  const ShardView view{{}, {}, {build_run(versions)}};
  ChunkCache chunk_cache(150'000);
  std::string cached_columns;
  for (Duration time = 0s; const uint32_t column : {1, 1, 1, 2, 1, 2, 1, 1}) {
    const ScanRequest request{{}, kLatest, {ColumnId(column)}};
    ASSERT_TRUE(scan_all_rows(view, request, &chunk_cache, TimePoint(time += 1s)));
    const KnownChunks chunks = chunk_cache.find_chunks({}, {{}, kLatest, {ColumnId(1), ColumnId(2)}});
    cached_columns += std::to_string(chunks.size() == 1 ? chunks.begin()->first.column.value : 0);
  }
  // Column 1 returns at once because more scans have used it. Column 2 then lacks both reasons.
  EXPECT_EQ(cached_columns, "11121111");
}

TEST_F(ScanCachesTest, PagesOfACutStripeAreCachedUntilTheirSegmentIsReplaced) {
  ShardView view{{}, {}, {build_load(0, 20'000, 1, 10)}};
  const ScanRequest request{{make_integer_key(3000), make_integer_key(5500)}, kLatest, {ColumnId(3)}};
  ChunkCache chunk_cache(16 << 20);
  const size_t uncached_bytes = measure_first_batch(view, request, chunk_cache);
  ASSERT_TRUE(scan_all_rows(view, request, &chunk_cache));
  EXPECT_LT(measure_first_batch(view, request, chunk_cache), uncached_bytes / 8);
  const uint64_t size_bytes = chunk_cache.get_size_bytes();
  view.runs = {build_load(0, 20'000, 1, 11)};
  ASSERT_TRUE(scan_all_rows(view, request, &chunk_cache));
  EXPECT_LT(chunk_cache.get_size_bytes(), size_bytes * 11 / 10);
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
