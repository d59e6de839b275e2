// Which versions a merge drops, and which runs the picker merges.
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CompactionTest : public StorageTest {
 public:
  uint64_t count_merged_versions(const RunPointer& run, const ShardView& others, uint64_t history, uint64_t tombstone) {
    return estimate_run_size(*merge_view({{}, {}, {run}}, others, {Lsn(history), Lsn(tombstone)}), {}).row_count;
  }

  // Adds run and compacts until nothing is due. Returns the number of versions that were rewritten.
  uint64_t add_run(RunPointer run, const CompactionPolicy& policy = {}) {
    const RetentionHorizons horizons{Lsn::get_maximum()};
    view.runs.insert(view.runs.begin(), std::move(run));
    uint64_t rewritten_count = 0;
    for (std::vector<size_t> picked; !(picked = pick_compaction(view, horizons, policy)).empty();) {
      ShardView inputs;
      for (const size_t index : picked) inputs.runs.push_back(std::exchange(view.runs[index], nullptr));
      std::erase(view.runs, nullptr);
      view.runs.push_back(merge_view(inputs, view, horizons));
      rewritten_count += estimate_view_size(inputs).row_count;
    }
    return rewritten_count;
  }

  const std::string row = make_row({Cell::make_integer(1)});
  ShardView view;
};

TEST_F(CompactionTest, DropsOnlyTheVersionsThatNoReadCanSee) {
  // The third version, from a keep-newer load, becomes visible after the second has superseded it.
  const RunPointer run =
      build_run({make_row_version(1, make_stamp(50), row), make_row_version(1, make_stamp(30), row),
                 make_row_version(1, {Lsn(20), Lsn(40)}, row), make_row_version(1, make_stamp(10), row)});
  EXPECT_EQ(count_merged_versions(run, {}, 29, 0), 3);
  EXPECT_EQ(count_merged_versions(run, {}, 30, 0), 2);
  EXPECT_EQ(count_merged_versions(run, {}, 50, 0), 1);
}

TEST_F(CompactionTest, DropsATombstoneOnlyBelowBothHorizonsAndWithoutOlderVersions) {
  const RunPointer run = build_run({make_tombstone(4, make_stamp(20))});
  EXPECT_EQ(count_merged_versions(run, {}, 20, 20), 0);
  EXPECT_EQ(count_merged_versions(run, {}, 20, 19), 1);
  EXPECT_EQ(count_merged_versions(run, {}, 19, 20), 1);
  EXPECT_EQ(count_merged_versions(run, {{}, {}, {build_load(0, 10, 2, 10)}}, 20, 20), 1);
  EXPECT_EQ(count_merged_versions(run, {{}, {}, {build_load(1, 10, 2, 10)}}, 20, 20), 0);  // other keys
  EXPECT_EQ(count_merged_versions(run, {{}, {}, {build_load(0, 10, 2, 30)}}, 20, 20), 0);  // newer versions
}

TEST_F(CompactionTest, DropsTheVersionsThatWinOnlyInAGap) {
  view.runs = {build_run({make_tombstone(1, make_stamp(30)), make_row_version(1, make_stamp(20), row),
                          make_row_version(1, make_stamp(10), row)})};
  const auto make_horizons = [](uint64_t gap_begin, uint64_t gap_end, uint64_t tombstone) {
    return RetentionHorizons{Lsn(5), Lsn(tombstone), {{LsnRange{Lsn(gap_begin), Lsn(gap_end)}}}};
  };
  const auto count_versions = [&](const RetentionHorizons& horizons) {
    return estimate_run_size(*merge_view(view, {}, horizons), {}).row_count;
  };
  EXPECT_EQ(count_versions(make_horizons(11, 29, 30)), 3);
  EXPECT_EQ(count_versions(make_horizons(21, 30, 30)), 3);
  EXPECT_EQ(count_versions(make_horizons(11, 30, 30)), 2);  // the tombstone hides the retained row
  EXPECT_EQ(count_versions(make_horizons(10, 30, 29)), 1);
  EXPECT_EQ(count_versions(make_horizons(10, 30, 30)), 0);
  EXPECT_THAT(pick_compaction(view, make_horizons(10, 30, 0)), ElementsAre(0));
  EXPECT_THAT(pick_compaction(view, make_horizons(21, 30, 0)), IsEmpty());
}

TEST_F(CompactionTest, StopsWithTheErrorOfTheProgressCallback) {
  auto memtable = std::make_shared<Memtable>();
  for (uint64_t i = 0; i < 100'000; ++i) memtable->insert_version(make_integer_key(i), VersionKind::kRow, Lsn(1), row);
  for (const ShardView& inputs : {ShardView{{}, {memtable}}, ShardView{{}, {}, {build_load(0, 100'000, 1, 10)}}}) {
    MemorySink sink;
    SegmentBuilder builder(sink);
    int call_count = 0;
    const Status status = merge_versions(inputs, {}, {}, builder, [&]() -> Status {
      if (++call_count < 2) return Ok{};
      return make_error(ErrorCode::kQueryCanceled, "canceled");
    });
    EXPECT_TRUE(status.has_error(ErrorCode::kQueryCanceled));
    EXPECT_THAT(sink.summaries, IsEmpty());
  }
}

TEST_F(CompactionTest, RewritesTheTableAtEverySecondRefresh) {
  add_run(build_load(0, 20'000, 1, 1));
  for (uint64_t refresh = 1; refresh <= 10; ++refresh) {
    EXPECT_EQ(add_run(build_load(refresh % 5, 20'000, 5, 1 + refresh)), refresh % 2 == 0 ? 28'000 : 0);
  }
}

TEST_F(CompactionTest, TinyFlushesLeaveTheLargeRunAlone) {
  const RunPointer table = build_load(0, 100'000, 1, 1);
  add_run(table);
  uint64_t rewritten_count = 0;
  for (uint64_t flush = 0; flush < 200; ++flush) {
    rewritten_count += add_run(build_load(flush, 100'000, 1000, 2 + flush));
    ASSERT_LE(view.runs.size(), CompactionPolicy().maximum_run_count);
  }
  EXPECT_THAT(view.runs, testing::Contains(table));
  EXPECT_LT(rewritten_count, 6 * 200 * 100);
}

TEST_F(CompactionTest, MergesDisjointRunsOnlyWhileTheyAreSmall) {
  const CompactionPolicy policy{.small_run_bytes = 64 << 10};
  for (uint64_t batch = 0; batch < 10; ++batch) {
    EXPECT_EQ(add_run(build_load(batch * 5000, (batch + 1) * 5000, 1, 1 + batch), policy), 0);
  }
  for (uint64_t key = 50'000; key < 51'000; key += 10) add_run(build_load(key, key + 10, 1, key), policy);
  EXPECT_LE(view.runs.size(), 10 + policy.maximum_run_count);
}

TEST_F(CompactionTest, RewritesARunThatWasMergedUnderHoldsOnceSomeAreReleased) {
  // Three refreshes replace a fifth of the rows each. The hold of each keeps its publish and the position before.
  const auto make_horizons = [](const std::vector<uint64_t>& publish_lsns) {
    RetentionHorizons horizons{Lsn(publish_lsns.front() - 1)};
    horizons.gaps.add_range({horizons.history, Lsn(publish_lsns.back())});
    for (const uint64_t lsn : publish_lsns) horizons.gaps.remove_range({Lsn(lsn - 1), Lsn(lsn + 1)});
    return horizons;
  };
  view.runs = {build_load(0, 50'000, 1, 100)};
  for (uint64_t index = 1; index <= 3; ++index) view.runs.push_back(build_load(index, 50'000, 5, 100 + 100 * index));
  view.runs = {merge_view(view, {}, make_horizons({200, 300, 400}))};
  ASSERT_EQ(estimate_view_size(view).row_count, 80'000);
  EXPECT_THAT(pick_compaction(view, make_horizons({200, 300, 400})), IsEmpty());
  // The first hold still needs the rows that the later refreshes have replaced.
  EXPECT_THAT(pick_compaction(view, make_horizons({200, 400})), IsEmpty());

  ASSERT_THAT(pick_compaction(view, make_horizons({400})), ElementsAre(0));
  view.runs = {merge_view(view, {}, make_horizons({400}))};
  EXPECT_EQ(estimate_view_size(view).row_count, 60'000);
  EXPECT_THAT(pick_compaction(view, make_horizons({400})), IsEmpty());
}

TEST_F(CompactionTest, RewritesASingleRunOnceTheHorizonsPassItsGarbage) {
  view.runs = {build_run({make_tombstone(1, make_stamp(20)), make_row_version(1, make_stamp(10), row)})};
  EXPECT_THAT(pick_compaction(view, {Lsn(19), Lsn(19)}), IsEmpty());
  EXPECT_THAT(pick_compaction(view, {Lsn(20), Lsn(19)}), ElementsAre(0));
  view.runs = {merge_view(view, {}, {Lsn(20), Lsn(19)})};
  EXPECT_THAT(pick_compaction(view, {Lsn(20), Lsn(19)}), IsEmpty());
  EXPECT_THAT(pick_compaction(view, {Lsn(20), Lsn(20)}), ElementsAre(0));
}

}  // namespace
}  // namespace sidedb
