// Merges and reads of a key whose retained versions fill many stripes.
#include "storage/scan/scan_plan.h"
#include "storage/shard/version_cursor.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

constexpr uint64_t kHotKey = 2;
constexpr uint64_t kLastLsn = 6000;

// Column 1 is the key, and column 2 the LSN.
class LongHistoryTest : public StorageTest {
 public:
  LongHistoryTest() {
    options.target_page_bytes = 8;
    options.block_bytes = 64;
  }

  static KeyedVersion make_version(uint64_t key, uint64_t lsn) {
    return make_row_version(key, make_stamp(lsn), make_row({Cell::make_integer(key), Cell::make_integer(lsn)}));
  }

  // The versions of kHotKey at the even LSNs from last_lsn down to 2 that are step apart, between two other keys.
  RunPointer build_history(uint64_t last_lsn, uint64_t step) {
    std::vector<KeyedVersion> versions{make_version(kHotKey - 1, 1)};
    for (uint64_t lsn = last_lsn + step; lsn > step;) versions.push_back(make_version(kHotKey, lsn -= step));
    versions.push_back(make_version(kHotKey + 1, 1));
    return build_run(versions);
  }

  static std::vector<std::string> scan_sorted_rows(const ShardView& view, uint64_t lsn) {
    std::vector<std::string> rows = *scan_all_rows(view, {{}, Lsn(lsn), {ColumnId(1), ColumnId(2)}});
    std::ranges::sort(rows);
    return rows;
  }
};

TEST_F(LongHistoryTest, MergeHoldsAFewVersionsAtATimeAndKeepsAll) {
  const ShardView inputs{{}, {}, {build_history(kLastLsn, 4), build_history(kLastLsn - 2, 4), build_history(600, 2)}};
  const auto cursor = *VersionCursor::open_cursor(inputs, {.access = PageAccess::kDecoded, .splits_keys = true});
  while (cursor->has_next_key()) {
    ASSERT_TRUE(cursor->read_next_key());
    ASSERT_LT(cursor->get_versions().size(), 200);
  }

  MemorySink sink;
  SegmentBuilder builder(sink, options);
  const ShardView others;
  const RetentionHorizons horizons;
  VersionMerger merger(inputs, others, horizons, builder);
  size_t pause_count = 0;
  while (!*merger.merge_keys([] { return true; })) ++pause_count;
  EXPECT_GT(pause_count, 30);
  const ShardView output{{}, {}, {open_run(sink)}};
  EXPECT_EQ(estimate_view_size(output).row_count, kLastLsn / 2 + 2);
  for (uint64_t lsn = 2; lsn <= kLastLsn; lsn += 2)
    ASSERT_EQ(*read_row(output, make_integer_key(kHotKey), Lsn(lsn + 1)), make_version(kHotKey, lsn).version);
}

TEST_F(LongHistoryTest, ScansAndStreamedReadsLoadAFewStripes) {
  const ShardView view{{}, {}, {build_history(kLastLsn, 2)}};
  ASSERT_GT(load_first_segment(view.runs[0])->get_metadata().stripes.size(), 8);
  for (uint64_t lsn = 2; lsn <= kLastLsn; lsn += 2) {
    ASSERT_LE(plan_scan(view, {{}, Lsn(lsn)}, {})->stripes.size(), 4);
    const std::vector expected{make_version(kHotKey - 1, 1), make_version(kHotKey, lsn), make_version(kHotKey + 1, 1)};
    ASSERT_THAT(scan_sorted_rows(view, lsn),
                testing::ElementsAre(expected[0].version.row, expected[1].version.row, expected[2].version.row));
    if (lsn % 100 != 0) continue;
    ASSERT_EQ(read_range(view, {}, Lsn(lsn), Direction::kForward, {.bypasses_cache = true})->rows, expected);
    const auto cursor = *VersionCursor::open_cursor(
        view, {.access = PageAccess::kStreamed, .minimum_lsn = Lsn(lsn), .maximum_lsn = Lsn(lsn)});
    while (cursor->has_next_key()) {
      ASSERT_TRUE(cursor->read_next_key());
      ASSERT_LT(cursor->get_versions().size(), 200);
    }
  }
}

TEST_F(LongHistoryTest, DeferredUpdateFindsItsBaseAmongManyVersions) {
  constexpr uint64_t kPublishLsn = 3001;
  // The update sets column 1, and takes column 2 from the version before it.
  const RunPointer cells = build_run({make_row_version(kHotKey, {}, make_row({Cell::make_integer(7)}))});
  const ShardView view{{},
                       {},
                       {std::make_shared<SortedRun>(cells->segments, make_stamp(kPublishLsn), RunKind::kColumnUpdates),
                        build_history(kLastLsn, 2)}};
  for (const uint64_t lsn : {uint64_t{2}, kPublishLsn - 1, kPublishLsn, kPublishLsn + 1, kLastLsn}) {
    const std::string expected = lsn == kPublishLsn ? make_row({Cell::make_integer(7), Cell::make_integer(lsn - 1)})
                                                    : make_version(kHotKey, lsn).version.row;
    EXPECT_EQ(read_row(view, make_integer_key(kHotKey), Lsn(lsn))->row, expected);
    EXPECT_THAT(scan_sorted_rows(view, lsn), testing::AllOf(testing::SizeIs(3), testing::Contains(expected)));
    const auto cursor = *VersionCursor::open_cursor(view, {.minimum_lsn = Lsn(lsn), .maximum_lsn = Lsn(lsn)});
    while (cursor->has_next_key()) {
      ASSERT_TRUE(cursor->read_next_key());
      ASSERT_LT(cursor->get_versions().size(), 200);
    }
  }
}

}  // namespace
}  // namespace sidedb
