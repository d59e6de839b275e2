// What row blocks, column copies and readahead read from the disk. The model test checks their answers.
#include <random>

#include "storage/segment/page.h"
#include "storage/shard/readahead_page_loader.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

constexpr Lsn kLatest{1000};
constexpr ColumnId kIntegerColumn{1};
constexpr ColumnId kTextColumn{2};
constexpr ColumnId kRandomColumn{3};

class RowBlocksTest : public StorageTest {
 public:
  // A row has a 16-bit integer, a compressible text, and random_bytes incompressible bytes.
  ShardView build_view(size_t row_count, size_t random_bytes, int64_t first_integer = 0) {
    std::mt19937_64 random(random_bytes);
    versions.clear();
    for (size_t i = 0; i < row_count; ++i) {
      std::string bytes(random_bytes, 0);
      std::ranges::generate(bytes, std::ref(random));
      const std::string text = make_address(i);
      const int64_t integer = static_cast<uint16_t>(random());
      versions.push_back(make_row_version(i, make_stamp(1),
                                          make_row({Cell::make_integer(integer + (i == 0 ? first_integer : 0)),
                                                    Cell::make_bytes(text), Cell::make_bytes(bytes)})));
    }
    return {{}, {}, {build_run(versions)}};
  }

  // The disk bytes per row of a scan with an empty cache.
  double measure_cold_scan(const ShardView& view, const ScanRequest& request, ChunkCache* chunk_cache = nullptr) {
    cache->stripe_columns.set_capacity(0);
    cache->scan_read_bytes = 0;
    EXPECT_TRUE(scan_all_rows(view, request, chunk_cache));
    return static_cast<double>(cache->scan_read_bytes) / static_cast<double>(versions.size());
  }

  std::vector<KeyedVersion> versions;
};

TEST_F(RowBlocksTest, MissReadsAtMostTwoDiskBlocksAndWastesLittleSpace) {
  options.copies.maximum_bytes_per_row = 0;
  for (const size_t random_bytes : {0, 90, 700, 2100, 3900}) {
    SCOPED_TRACE(random_bytes);
    const ShardView view = build_view(1'000'000 / (random_bytes + 50), random_bytes);
    uint64_t total_bytes = 0;
    for (const auto& [key, expected] : versions) {
      cache->page_read_bytes = 0;
      ASSERT_EQ(*read_row(view, key, kLatest, read_uncached_page), expected);
      ASSERT_LE(cache->page_read_bytes, 2 * kBlockSize);
      total_bytes += cache->page_read_bytes;
    }
    if (random_bytes < 100) {
      EXPECT_LT(total_bytes, versions.size() * kBlockSize * 105 / 100);
    }
    EXPECT_LT(estimate_view_size(view).size_bytes, versions.size() * (random_bytes * 108 / 100 + 50));
  }
}

TEST_F(RowBlocksTest, IndexMissReadsAtMostTwoDiskBlocks) {
  std::mt19937_64 random;
  for (size_t i = 0; i < 20'000; ++i) versions.push_back(make_row_version(random(), make_stamp(1), ""));
  std::ranges::sort(versions, {}, &KeyedVersion::key);
  const LoadedSegment segment = load_first_segment(build_run(versions));
  for (size_t block = 0; block < segment->get_metadata().blocks.size(); ++block) {
    cache->page_read_bytes = 0;
    ASSERT_TRUE(segment->read_uncached_block(block));
    EXPECT_LE(cache->page_read_bytes, 2 * kBlockSize);
  }
}

TEST_F(RowBlocksTest, ColdScanReadsOnlyTheCopiesOfItsColumns) {
  const ShardView view = build_view(40'000, 60);
  EXPECT_LT(measure_cold_scan(view, {{}, kLatest, {kIntegerColumn}}), 2.3);
  EXPECT_LT(measure_cold_scan(view, {{}, kLatest, {kTextColumn}}), 20);
  EXPECT_EQ(measure_cold_scan(view, {{}, kLatest, {ColumnId(9)}}), 0);
  // A copy of this column would exceed maximum_bytes_per_row. One read of the rows serves all three.
  const double row_bytes = measure_cold_scan(view, {{}, kLatest, {kRandomColumn}});
  EXPECT_GT(row_bytes, 70);
  EXPECT_EQ(measure_cold_scan(view, {{}, kLatest, {kIntegerColumn, kTextColumn, kRandomColumn}}), row_bytes);
}

TEST_F(RowBlocksTest, ScansOfCopiesDoNotEvictAColumnWithoutACopy) {
  options.copies.maximum_bytes_per_row = 70;
  const ShardView view = build_view(40'000, 40);
  cache->stripe_columns.set_capacity(40'000 * 48);  // less than the three columns
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {kRandomColumn}}));
  const uint64_t cached_bytes = cache->stripe_columns.get_size_bytes();
  cache->scan_read_bytes = 0;
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {kIntegerColumn, kTextColumn}}));
  ASSERT_GT(cached_bytes + cache->scan_read_bytes.exchange(0), 40'000 * 48);
  ASSERT_TRUE(scan_all_rows(view, {{}, kLatest, {kRandomColumn}}));
  EXPECT_EQ(cache->scan_read_bytes, 0);
}

TEST_F(RowBlocksTest, SelectiveScanReadsOnlyTheRowBlocksOfItsMatches) {
  const ShardView view = build_view(40'000, 60);
  const int64_t value = [&] {
    RowReader reader(versions[12'345].version.row);
    reader.read_next();
    return reader.get_cell().integer;
  }();
  const ScanRequest request{
      {}, kLatest, {kIntegerColumn, kTextColumn, kRandomColumn}, {{kIntegerColumn, value, value}}};
  EXPECT_LT(measure_cold_scan(view, request), 2.3);
  EXPECT_LT(cache->page_read_count, 8);
  EXPECT_THAT(*scan_all_rows(view, request), testing::Contains(versions[12'345].version.row));
}

TEST_F(RowBlocksTest, ColumnsThatTheWorkerHasAreNotRead) {
  const ShardView view = build_view(20'000, 60);
  const ScanRequest request{{}, kLatest, {kIntegerColumn, kRandomColumn}};
  ChunkCache chunk_cache(16 << 20);
  EXPECT_GT(measure_cold_scan(view, request, &chunk_cache), 70);
  EXPECT_EQ(measure_cold_scan(view, request, &chunk_cache), 0);
}

TEST_F(RowBlocksTest, ContentIdDependsOnEveryCell) {
  const auto build_content_id = [&](int64_t first_integer) {
    return build_view(3000, 10, first_integer).runs[0]->segments.at(0)->get_content_id();
  };
  EXPECT_EQ(build_content_id(0), build_content_id(0));
  EXPECT_NE(build_content_id(0), build_content_id(1));
}

TEST_F(RowBlocksTest, LongRangeReadsReadAheadInBothDirections) {
  const ShardView view = build_view(20'000, 60);
  const size_t block_count = load_first_segment(view.runs[0])->get_metadata().blocks.size();
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    cache->page_read_count = 0;
    RangeRows result = *read_range(view, {}, kLatest, direction, {.size_bytes = UINT64_MAX}, ReadaheadPageLoader());
    if (direction == Direction::kBackward) std::ranges::reverse(result.rows);
    EXPECT_TRUE(result.rows == versions);
    EXPECT_LT(cache->page_read_count, block_count / 10);
  }
}

TEST_F(RowBlocksTest, SegmentMayStartWithRowsWithoutCells) {
  for (uint64_t i = 0; i < 12'000; ++i) {
    versions.push_back(make_row_version(i, make_stamp(1), i < 10'000 ? "" : make_row({Cell::make_integer(i)})));
  }
  const ShardView view{{}, {}, {build_run(versions)}};
  const SegmentMetadata& metadata = load_first_segment(view.runs[0])->get_metadata();
  EXPECT_TRUE(metadata.stripes.front().copies.empty() && !metadata.stripes.back().copies.empty());
  EXPECT_TRUE(view.runs[0]->segments[0]->verify_contents());
  EXPECT_TRUE(*read_all_rows({{}, {}, {merge_view(view, {}, {})}}) == versions);
  const std::vector<std::string> rows = *scan_all_rows(view, {{}, kLatest, {kIntegerColumn}});
  EXPECT_TRUE(std::ranges::equal(rows, versions, {}, {}, [](const KeyedVersion& entry) { return entry.version.row; }));
}

}  // namespace
}  // namespace sidedb
