// What the model test cannot see: disk reads, skipping, dictionaries, estimates and concurrency.
#include <thread>

#include "simulator/simulation.h"
#include "storage/scan/batch_extent.h"
#include "storage/scan/scan_batch.h"
#include "storage/shard/page_fetcher.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

using ShardViewTest = StorageTest;

constexpr Lsn kLatest{1000};

TEST_F(ShardViewTest, ReadsLoadFewBlocksOfAFrequentlyUpdatedRow) {
  options.block_bytes = 256;
  const std::vector<uint64_t> version_counts{999, 1, 9, 999, 999, 30, 999};
  const auto make_version = [](uint64_t key, uint64_t lsn) {
    std::vector<Cell> cells;
    cells.reserve(16);
    for (uint64_t i = 0; i < 16; ++i) cells.push_back(Cell::make_integer(compute_checksum("", lsn * 16 + i)));
    return make_row_version(key, make_stamp(lsn), make_row(cells));
  };
  std::vector<KeyedVersion> versions;
  for (uint64_t key = 0; key < version_counts.size(); ++key) {
    for (uint64_t lsn = version_counts[key] + 1; lsn > 1; --lsn) versions.push_back(make_version(key, lsn));
  }
  const ShardView view{{}, {}, {build_run(versions)}};
  size_t load_count = 0;
  const auto load_page = [&](const Segment& segment, size_t block) {
    ++load_count;
    return segment.read_block(block);
  };
  for (uint64_t lsn = 1; lsn <= kLatest.value; ++lsn) {
    std::vector<KeyedVersion> expected;
    for (uint64_t key = 0; key < version_counts.size() && lsn > 1; ++key) {
      expected.push_back(make_version(key, std::min(lsn, version_counts[key] + 1)));
      ASSERT_EQ(*read_row(view, expected.back().key, Lsn(lsn), load_page), expected.back().version);
      ASSERT_LE(std::exchange(load_count, 0), 12);
    }
    for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
      ASSERT_EQ(read_range(view, {}, Lsn(lsn), direction, {}, load_page)->rows, expected);
      ASSERT_LE(std::exchange(load_count, 0), 80);
      std::ranges::reverse(expected);
    }
  }
}

TEST_F(ShardViewTest, RangeReadReturnsOnlyTheSelectedColumns) {
  std::vector<KeyedVersion> stored_rows;
  std::vector<KeyedVersion> expected_rows;
  const auto memtable = std::make_shared<Memtable>();
  for (uint64_t key = 0; key < 500; ++key) {
    const std::string row = make_row({Cell::make_bytes(make_address(key)), Cell::make_integer(key), Cell::make_null()});
    if (key % 10 == 0) {
      memtable->insert_version(make_integer_key(key), VersionKind::kRow, Lsn(1), row);
    } else {
      stored_rows.push_back(make_row_version(key, make_stamp(1), row));
    }
    expected_rows.push_back(make_row_version(key, make_stamp(1), make_row({Cell(), Cell::make_integer(key)})));
  }
  const ShardView view{{}, {memtable}, {build_run(stored_rows)}};
  const std::array columns = {ColumnId(2), ColumnId(9)};
  for (const bool bypasses_cache : {false, true}) {
    const RangeLimits limits{.bypasses_cache = bypasses_cache, .columns = columns};
    EXPECT_EQ(read_range(view, {}, kLatest, Direction::kForward, limits)->rows, expected_rows);
  }
}

TEST_F(ShardViewTest, RangeReadFreesTheBlocksOfDeletedRows) {
  std::vector<KeyedVersion> rows;
  std::vector<KeyedVersion> tombstones;
  for (uint64_t key = 0; key < 20'000; ++key) {
    rows.push_back(make_row_version(key, make_stamp(1), make_row({Cell::make_bytes(make_address(key))})));
    tombstones.push_back(make_tombstone(key, make_stamp(2)));
  }
  std::vector<std::weak_ptr<const Page>> pages;
  const auto load_page = [&](const Segment& segment, size_t block) {
    std::erase_if(pages, [](const auto& page) { return page.expired(); });
    EXPECT_LE(pages.size(), 4);
    Result<PagePointer> page = read_uncached_page(segment, block);
    pages.push_back(*page);
    return page;
  };
  const ShardView view{{}, {}, {build_run(tombstones), build_run(rows)}};
  EXPECT_THAT(read_range(view, {}, kLatest, Direction::kForward, {}, load_page)->rows, testing::IsEmpty());
}

TEST_F(ShardViewTest, MetadataOfWideKeysIsASmallPartOfASegment) {
  for (const std::string& row : {std::string(), make_row({Cell::make_integer(1)})}) {
    std::vector<KeyedVersion> versions;
    for (uint64_t key = 0; key < 2000; ++key) {
      std::string& bytes = versions.emplace_back(make_row_version(key, make_stamp(1), row)).key;
      while (bytes.size() < 2000) append_fixed(bytes, compute_checksum(bytes));
    }
    const LoadedSegment segment = load_first_segment(build_run(versions));
    EXPECT_GT(segment->get_metadata().pages.back().end_offset, segment->get_summary().size_bytes * 9 / 10);
  }
}

TEST_F(ShardViewTest, PointReadLoadsOnePageWhateverTheRunCount) {
  const ShardView view{
      {}, {}, {build_load(1, 20'000, 5, 30), build_load(0, 20'000, 5, 20), build_load(0, 20'000, 1, 10)}};
  EXPECT_EQ(*read_cached_row(view, make_integer_key(7002), kLatest), std::nullopt);
  EXPECT_EQ(read_row(view, make_integer_key(7002), kLatest)->stamp, make_stamp(10));
  EXPECT_EQ(read_row(view, make_integer_key(15'000), kLatest)->stamp, make_stamp(20));
  EXPECT_EQ((*read_cached_row(view, make_integer_key(7002), kLatest))->stamp, make_stamp(10));
  EXPECT_EQ(*read_row(view, make_integer_key(20'000), kLatest), RowVersion());
  EXPECT_EQ(cache->page_read_count, 2);
}

TEST_F(ShardViewTest, RangeReadFetchesThePagesOfAllRunsAtOnce) {
  const ShardView view{
      {}, {}, {build_load(2, 20'000, 3, 30), build_load(1, 20'000, 3, 20), build_load(0, 20'000, 3, 10)}};
  Simulation simulation(1);
  PageFetcher fetcher;
  size_t attempt_count = 0;
  const auto read_rows = [&](PageLoader load_page) {
    ++attempt_count;
    return read_range(view, {make_integer_key(7000), {}}, kLatest, Direction::kForward, {3}, load_page);
  };
  const RangeRows result =
      *simulation.run_task(simulation.add_machine("server"), [&] { return fetcher.run_read(read_rows); });
  EXPECT_EQ(result.rows.at(2).key, make_integer_key(7002));
  EXPECT_EQ(cache->page_read_count, 3);
  EXPECT_EQ(attempt_count, 2);
}

TEST_F(ShardViewTest, GreatestKeyLoadsOnlyTheLastRun) {
  const ShardView view{
      {}, {}, {build_load(0, 5000, 1, 10), build_load(10'000, 15'000, 1, 20), build_load(5000, 10'000, 1, 30)}};
  const RangeRows result = *read_range(view, {}, kLatest, Direction::kBackward, {1});
  EXPECT_EQ(result.rows.at(0).key, make_integer_key(14'999));
  EXPECT_EQ(result.remaining, (KeyRange{{}, make_integer_key(14'999)}));
  EXPECT_EQ(cache->page_read_count, 1);
}

TEST_F(ShardViewTest, ReadsEndAtTheBoundsOfTheView) {
  const ShardView view{{make_integer_key(10), make_integer_key(20)}, {}, {build_load(0, 100, 1, 10)}};
  const RangeRows forward = *read_range(view, {make_integer_key(15), {}}, kLatest, Direction::kForward, {});
  EXPECT_EQ(forward.rows.size(), 5);
  EXPECT_EQ(forward.remaining, (KeyRange{make_integer_key(20), {}}));
  const RangeRows backward = *read_range(view, {{}, make_integer_key(13)}, kLatest, Direction::kBackward, {});
  EXPECT_EQ(backward.rows.size(), 3);
  EXPECT_EQ(backward.remaining, (KeyRange{{}, make_integer_key(10)}));
  EXPECT_EQ(scan_range(view, {{make_integer_key(15), {}}, kLatest})->resume_key, make_integer_key(20));
  EXPECT_EQ(scan_range(view, {view.range, kLatest})->resume_key, "");
}

TEST_F(ShardViewTest, CountingASingleRunReadsNothing) {
  EXPECT_EQ(scan_all_rows({{}, {}, {build_load(0, 50'000, 1, 10)}}, {{}, kLatest})->size(), 50'000);
  EXPECT_EQ(cache->scan_read_bytes, 0);
}

TEST_F(ShardViewTest, ScanRefusesColumnZero) {
  EXPECT_TRUE(scan_range({}, {{}, kLatest, {ColumnId(0)}}).has_error(ErrorCode::kInvalidParameterValue));
}

TEST_F(ShardViewTest, BoundsSkipStripes) {
  const RunPointer run = build_load(0, 100'000, 1, 10);
  const auto rows =
      *scan_all_rows({{}, {}, {run}}, {{}, kLatest, {ColumnId(1)}, {{ColumnId(1), int64_t{500}, int64_t{500}}}});
  EXPECT_THAT(rows, testing::Contains(make_row({Cell::make_integer(500)})));
  EXPECT_LT(cache->scan_read_bytes, estimate_run_size(*run, {}).size_bytes / 5);
}

TEST_F(ShardViewTest, SkippedStripesStillHideOlderVersions) {
  const ShardView view{{}, {}, {build_load(0, 1000, 2, 20), build_load(0, 1000, 1, 10)}};
  const ScanRequest request{{}, kLatest, {ColumnId(2)}, {{ColumnId(2), std::nullopt, int64_t{10}}}};
  EXPECT_EQ(*scan_all_rows(view, request), std::vector(500, make_row({Cell::make_integer(10)})));
}

TEST_F(ShardViewTest, WideScansOfPlainPagesEvictNeitherPagesNorNarrowColumns) {
  options = {.target_page_bytes = 16 << 10, .has_only_plain_pages = true};
  cache = std::make_unique<PageCache>(1 << 20);
  const ShardView view{{}, {}, {build_load(0, 100'000, 1, 10)}};
  ASSERT_TRUE(read_row(view, make_integer_key(5), kLatest));
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(1), ColumnId(2)}}));
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(3)}}));
  ASSERT_GT(estimate_view_size(view).size_bytes, 2 << 20);
  const uint64_t read_bytes = cache->scan_read_bytes;
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(1), ColumnId(2)}}));
  EXPECT_EQ(cache->scan_read_bytes, read_bytes);
  EXPECT_TRUE(read_cached_row(view, make_integer_key(5), kLatest)->has_value());
}

TEST_F(ShardViewTest, PagesBorrowTheScanBudgetUntilScansNeedIt) {
  constexpr uint64_t kCapacityBytes = 1 << 20;
  cache = std::make_unique<PageCache>(kCapacityBytes);
  const ShardView view{{}, {}, {build_load(0, 100'000, 1, 10)}};
  cache->lend_free_scan_budget();
  for (uint64_t key = 0; key < 100'000; key += 100) ASSERT_TRUE(read_row(view, make_integer_key(key), kLatest));
  EXPECT_GT(cache->pages.get_size_bytes(), kCapacityBytes / 2);
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(3)}}));
  cache->lend_free_scan_budget();
  EXPECT_GT(cache->stripe_columns.get_size_bytes(), kCapacityBytes / 2);
  EXPECT_LE(cache->pages.get_size_bytes() + cache->stripe_columns.get_size_bytes(), kCapacityBytes);
}

TEST(LruCacheTest, EvictsTheLeastRecentlyUsedValue) {
  LruCache<int> cache(10'000);
  for (uint32_t i = 0; i < 100; ++i) {
    cache.insert_value({1, i}, std::make_shared<int>(i), 1000, CachePriority::kLow);
    ASSERT_NE(cache.find_value({1, 0}), nullptr);
    ASSERT_LE(cache.get_size_bytes(), 10'000);
  }
  cache.insert_value({2, 0}, std::make_shared<int>(), 20'000, CachePriority::kHigh);
  EXPECT_EQ(cache.find_value({2, 0}), nullptr);
  EXPECT_EQ(cache.find_value({1, 1}), nullptr);
  EXPECT_EQ(*cache.find_value({1, 99}), 99);
}

TEST_F(ShardViewTest, IndexPagesStayCachedAgainstScansAndTablePages) {
  constexpr uint64_t kCapacityBytes = 1 << 20;
  cache = std::make_unique<PageCache>(kCapacityBytes);
  std::vector<KeyedVersion> entries(50'000);
  for (uint64_t i = 0; i < entries.size(); ++i) entries[i] = make_row_version(i * i, make_stamp(1), "");
  const ShardView index{{}, {}, {build_run(entries)}};
  const ShardView table{{}, {}, {build_load(0, 100'000, 1, 10)}};
  const auto balance_cache = [&] {
    cache->set_capacity(kCapacityBytes);
    cache->lend_free_scan_budget();
  };
  balance_cache();
  ASSERT_EQ(read_range(index, {}, kLatest, Direction::kForward, {})->rows.size(), entries.size());
  ASSERT_GT(cache->pages.get_size_bytes(), kCapacityBytes / PageCache::kTablePageShareDivisor);
  balance_cache();
  ASSERT_TRUE(scan_all_rows(table, {{}, kLatest, {ColumnId(3)}}));
  balance_cache();
  for (uint64_t key = 0; key < 100'000; key += 100) ASSERT_TRUE(read_row(table, make_integer_key(key), kLatest));
  const uint64_t read_count = cache->page_read_count;
  ASSERT_TRUE(read_range(index, {}, kLatest, Direction::kForward, {}));
  EXPECT_EQ(cache->page_read_count, read_count);
}

TEST_F(ShardViewTest, ColumnsOfDestroyedSegmentsAreCollected) {
  ShardView view{{}, {}, {build_load(0, 10'000, 1, 10)}};
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(1), ColumnId(3)}}));
  cache->stripe_columns.collect_entries();
  EXPECT_GT(cache->stripe_columns.get_size_bytes(), 0);
  view = {};
  cache->stripe_columns.collect_entries();
  EXPECT_EQ(cache->stripe_columns.get_size_bytes(), 0);
}

TEST_F(ShardViewTest, BatchEndsEarlyOnlyIfItNeedsALongDiskRead) {
  options.copies.maximum_bytes_per_row = 0;
  const ShardView view{{}, {}, {build_load(0, 300'000, 5, 20), build_load(0, 300'000, 1, 10)}};
  const ScanRequest request{{}, kLatest, {ColumnId(3)}};
  const BatchExtent cold_extent = find_batch_extent(view, request);
  EXPECT_NE(cold_extent.range.end, "");
  EXPECT_THAT(cold_extent.read_bytes, testing::AllOf(testing::Gt(4 << 20), testing::Lt(7 << 20)));
  ASSERT_TRUE(scan_all_rows(view, request));
  EXPECT_EQ(find_batch_extent(view, request).range, KeyRange());
  EXPECT_EQ(find_batch_extent(view, request).read_bytes, 0);
}

TEST_F(ShardViewTest, ConcurrentScansOfPlainPagesReadEachStripeOnceAndPrefetchNarrowColumns) {
  options = {.target_page_bytes = 16 << 10, .has_only_plain_pages = true};
  // The merge makes column 2 narrow but not constant.
  const ShardView loads{{}, {}, {build_load(0, 100'000, 2, 10), build_load(1, 100'000, 2, 20)}};
  const ShardView view{{}, {}, {merge_view(loads, {}, {})}};
  const auto scan_column = [&](ColumnId column) {
    EXPECT_TRUE(scan_range(view, {{}, kLatest, {column}}, std::vector<PrefetchedColumn>{{ColumnId(2)}, {ColumnId(3)}}));
  };
  {
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) thread = std::jthread(scan_column, ColumnId(1));
  }
  const size_t stripe_count = load_first_segment(view.runs[0])->get_metadata().stripes.size();
  EXPECT_EQ(cache->stripe_columns.get_miss_count(), 3 * stripe_count);  // with the keys
  cache->scan_read_bytes = 0;
  scan_column(ColumnId(2));
  EXPECT_EQ(cache->scan_read_bytes, 0);
  scan_column(ColumnId(3));
  EXPECT_GT(cache->scan_read_bytes, 0);
}

TEST_F(ShardViewTest, BoundsOnACachedColumnSelectRowsAndReadOnlyTheirPages) {
  std::vector<KeyedVersion> versions(50'000);
  for (uint64_t i = 0; i < versions.size(); ++i) {
    const auto scattered = static_cast<int64_t>(i * 7919 % versions.size());
    versions[i] = make_row_version(i, make_stamp(1),
                                   make_row({Cell::make_integer(scattered), Cell::make_bytes(make_address(i))}));
  }
  const ShardView view{{}, {}, {build_run(versions)}};
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {ColumnId(1)}}));
  cache->scan_read_bytes = 0;
  const ColumnBounds bounds{ColumnId(1), int64_t{25'000}, int64_t{25'000}};
  const std::vector<std::string> rows = *scan_all_rows(view, {{}, kLatest, {ColumnId(1), ColumnId(2)}, {bounds}});
  EXPECT_THAT(rows, testing::ElementsAre(versions[25'000].version.row));
  EXPECT_EQ(cache->scan_read_bytes, 0);
  EXPECT_EQ(cache->page_read_count, 1);
}

TEST_F(ShardViewTest, KnownDictionariesAreSharedAndNotSentAgain) {
  std::vector<KeyedVersion> versions(100);
  for (uint64_t i = 0; i < versions.size(); ++i) {
    versions[i] = make_row_version(i, make_stamp(1), make_row({Cell::make_bytes(make_address(i % 3))}));
  }
  const ShardView view{{}, {}, {build_run(versions)}};
  ScanRequest request{{}, kLatest, {ColumnId(1)}};
  const auto first = *ScanBatch::parse_bytes(scan_range(view, request)->batch);
  request.known_dictionaries = list_dictionary_ids(first->get_dictionaries());
  const std::string second_bytes = scan_range(view, request)->batch;
  EXPECT_TRUE(ScanBatch::parse_bytes(second_bytes).has_error(ErrorCode::kDataCorrupted));
  const auto second = *ScanBatch::parse_bytes(second_bytes, first->get_dictionaries());
  DecodedColumn column;
  ASSERT_TRUE(second->decode_column(0, 0, column));
  ASSERT_NE(column.dictionary, nullptr);
  EXPECT_THAT(request.known_dictionaries, testing::ElementsAre(column.dictionary->get_id()));
  EXPECT_EQ(column.dictionary->get_values()[column.codes[4]], make_address(1));
}

TEST_F(ShardViewTest, EstimatesCoverOnlyTheRangeOfTheView) {
  options.target_segment_bytes = 256 << 10;
  const ShardView view{{make_integer_key(20'000), make_integer_key(60'000)}, {}, {build_load(0, 100'000, 1, 10)}};
  EXPECT_NEAR(estimate_view_size(view).row_count, 40'000, 2 * kMaximumPageRows);
  EXPECT_GT(estimate_middle_key(view), make_integer_key(38'000));
  EXPECT_LT(estimate_middle_key(view), make_integer_key(42'000));
  EXPECT_EQ(estimate_middle_key({{}, {}, {build_load(0, 10, 1, 10)}}), "");
}

TEST(MemtableTest, ReadersSeeExactSnapshotsDuringInserts) {
  constexpr uint64_t kKeyCount = 1009;
  constexpr uint64_t kVersionCount = 30'000;
  const auto get_key = [](uint64_t lsn) { return make_integer_key(lsn * 389 % kKeyCount); };
  auto memtable = std::make_shared<Memtable>();
  std::atomic<uint64_t> applied_lsn = 0;
  const auto read_snapshots = [&](Direction direction) {
    for (uint64_t lsn = 0; lsn < kVersionCount;) {
      lsn = applied_lsn.load();
      const RangeRows result = *read_range({{}, {memtable}}, {}, Lsn(lsn), direction, {});
      ASSERT_EQ(result.rows.size(), std::min(lsn, kKeyCount));
      for (const auto& [key, version] : result.rows) {
        const uint64_t written_lsn = version.stamp.visibility.value;
        ASSERT_TRUE(lsn - written_lsn < kKeyCount && key == get_key(written_lsn) &&
                    version.row == std::to_string(written_lsn));
      }
    }
  };
  const std::jthread forward_reader(read_snapshots, Direction::kForward);
  const std::jthread backward_reader(read_snapshots, Direction::kBackward);
  for (uint64_t lsn = 1; lsn <= kVersionCount; ++lsn) {
    memtable->insert_version(get_key(lsn), VersionKind::kRow, Lsn(lsn), std::to_string(lsn));
    applied_lsn = lsn;
  }
  EXPECT_EQ(memtable->get_version_count(), kVersionCount);
  EXPECT_EQ(memtable->get_first_lsn(), Lsn(1));
}

}  // namespace
}  // namespace sidedb
