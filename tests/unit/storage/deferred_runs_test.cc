#include "storage/shard/deferred_runs.h"

#include <random>
#include <ranges>

#include "common/row_update.h"
#include "storage/cache/chunk_cache.h"
#include "storage/scan/scan_batch.h"
#include "storage_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

std::string make_integer_row(std::optional<int64_t> first, std::optional<int64_t> second) {
  return make_row({first ? Cell::make_integer(*first) : Cell(), second ? Cell::make_integer(*second) : Cell()});
}

class DeferredRunsTest : public StorageTest {
 protected:
  void add_updates(const std::vector<KeyedVersion>& updates, VersionStamp stamp,
                   RunKind kind = RunKind::kColumnUpdates) {
    view.runs.push_back(std::make_shared<SortedRun>(build_run(updates)->segments, stamp, kind));
  }

  // Calls check before and after each deferred run is materialized, newest first.
  void check_while_materializing(const std::function<void()>& check) {
    check();
    for (RunPointer& run : view.runs | std::views::reverse) {
      if (!run->is_deferred()) continue;
      MemorySink sink;
      SegmentBuilder builder(sink);
      ASSERT_TRUE(materialize_run(view, run, builder));
      run = open_run(sink, run->load_stamp);
      check();
    }
  }

  std::string read_key(uint64_t key, uint64_t lsn) const {
    return read_row(view, make_integer_key(key), Lsn(lsn))->row;
  }
  std::vector<std::string> scan_keys_below(uint64_t end, uint64_t lsn) const {
    return *scan_all_rows(view, {{"", make_integer_key(end)}, Lsn(lsn), {ColumnId(1), ColumnId(2)}, {}, 1});
  }

  ShardView view;
};

TEST_F(DeferredRunsTest, UpdatesApplyInOrderAndOnlyToExistingRows) {
  // The larger table makes the updates sparse.
  for (const uint64_t end_key : {6, 20'000}) {
    std::vector<KeyedVersion> rows;
    for (uint64_t key = 0; key < end_key; key += 2)
      rows.push_back(make_row_version(key, {}, make_integer_row(key, 10)));
    view.runs = {build_run(rows, make_stamp(10))};
    add_updates({make_row_version(1, {}, make_integer_row(-1, {})), make_row_version(2, {}, make_integer_row(-2, {}))},
                make_stamp(20));
    add_updates({make_row_version(2, {}, make_integer_row({}, 30))}, make_stamp(30));
    add_updates({make_row_version(2, {}, make_integer_row({}, 40)), make_row_version(4, {}, make_integer_row({}, 40))},
                {Lsn(25), Lsn(40)});
    // The update of key 1 had no effect, so it does not hide this older extract.
    view.runs.push_back(build_run({make_row_version(1, {}, make_integer_row(1, 50))}, VersionStamp{Lsn(15), Lsn(50)}));
    check_while_materializing([&] {
      EXPECT_THAT((std::vector{read_key(2, 19), read_key(2, 20), read_key(2, 50), read_key(1, 40)}),
                  ElementsAre(make_integer_row(2, 10), make_integer_row(-2, 10), make_integer_row(-2, 30), ""));
      EXPECT_THAT(scan_keys_below(6, 50), UnorderedElementsAre(make_integer_row(0, 10), make_integer_row(1, 50),
                                                               make_integer_row(-2, 30), make_integer_row(4, 40)));
    });
  }
}

TEST_F(DeferredRunsTest, AnExtractUpdateLeavesATombstoneForAKeyWithoutARow) {
  const VersionStamp stamp{Lsn(15), Lsn(20)};
  // The larger table makes the update sparse.
  for (const uint64_t end_key : {4, 20'000}) {
    std::vector<KeyedVersion> rows;
    for (uint64_t key = 0; key < end_key; key += 2)
      rows.push_back(make_row_version(key, {}, make_integer_row(key, 10)));
    view.runs = {build_run(rows, make_stamp(10))};
    add_updates({make_row_version(1, {}, make_integer_row(-1, {})), make_row_version(2, {}, make_integer_row(-2, {}))},
                stamp, RunKind::kExtractUpdates);
    const RunPointer load =
        build_run({make_row_version(0, {}, make_integer_row(0, 0)), make_row_version(1, {}, make_integer_row(1, 0)),
                   make_row_version(2, {}, make_integer_row(2, 0))},
                  make_stamp(30));
    const auto find_key = [&](VersionKind kind) {
      return find_first_common_key(view, load, {}, Lsn(30), std::pair(stamp.precedence, stamp.precedence), kind)
          ->value()
          .key;
    };
    check_while_materializing([&] {
      EXPECT_EQ(find_key(VersionKind::kTombstone), make_integer_key(1));
      EXPECT_EQ(find_key(VersionKind::kRow), make_integer_key(2));
      EXPECT_THAT(scan_keys_below(4, 30), UnorderedElementsAre(make_integer_row(0, 10), make_integer_row(-2, 10)));
    });
  }
}

TEST_F(DeferredRunsTest, ScanSendsTheUnchangedRowsAsChunks) {
  view.runs = {build_load(0, 20'000, 1, 10)};
  add_updates({make_row_version(7, {}, make_integer_row(-7, {}))}, make_stamp(20));
  const ScanResponse response = *scan_range(view, {{}, Lsn(20), {ColumnId(1), ColumnId(2)}});
  EXPECT_FALSE((*ScanBatch::parse_bytes(response.batch))->get_segment_spans().empty());
}

TEST_F(DeferredRunsTest, ScansEqualPointReadsInRandomHistories) {
  constexpr uint64_t kKeyCount = 6000;
  constexpr uint64_t kLastLsn = 80;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    const auto memtable = std::make_shared<Memtable>();
    view = {{}, {memtable}, {build_load(0, kKeyCount, 1 + seed % 2, 1)}};
    for (uint64_t lsn = 10; lsn <= kLastLsn; lsn += 10) {
      enum : uint8_t { kUpdate, kExtractUpdate, kDelete, kLoad, kFlush, kCommit, kStepCount };
      const uint64_t step = random() % kStepCount;
      std::vector<KeyedVersion> versions;
      for (uint64_t key = random() % 9; key < kKeyCount; key += 1 + random() % (seed % 3 == 0 ? 3 : 40)) {
        const bool is_tombstone = step == kDelete || (step >= kLoad && random() % 4 == 0);
        const std::string row = step <= kExtractUpdate ? make_integer_row({}, lsn) : make_integer_row(key + lsn, lsn);
        // Some keys of a flush have two versions, which a page boundary may separate.
        if (step == kFlush && random() % 2 == 0) versions.push_back(make_row_version(key, make_stamp(lsn + 1), row));
        const VersionStamp stamp = step == kFlush ? make_stamp(lsn) : VersionStamp();
        versions.push_back(is_tombstone ? make_tombstone(key, stamp) : make_row_version(key, stamp, row));
      }
      // A load may take precedence from before earlier steps.
      const VersionStamp load_stamp{Lsn(random() % 3 == 0 ? lsn - 8 - random() % (lsn / 10) * 10 + lsn / 20 : lsn),
                                    Lsn(lsn)};
      if (step == kCommit) {
        for (const auto& [key, version] : versions) memtable->insert_version(key, version.kind, Lsn(lsn), version.row);
      } else if (step >= kLoad) {
        view.runs.push_back(build_run(versions, step == kLoad ? std::optional(load_stamp) : std::nullopt));
      } else {
        add_updates(versions, load_stamp, step == kExtractUpdate ? RunKind::kExtractUpdates : RunKind::kColumnUpdates);
      }
    }
    ChunkCache chunk_cache(1 << 20);
    for (uint64_t lsn = 20; lsn <= kLastLsn; lsn += 20) {
      std::vector<std::string> expected_rows;
      for (uint64_t key = 0; key < kKeyCount; ++key) {
        if (std::string row = read_key(key, lsn); !row.empty()) expected_rows.push_back(std::move(row));
      }
      std::ranges::sort(expected_rows);
      for (const uint32_t target_bytes : {200, 1 << 20}) {
        std::vector<std::string> rows = *scan_all_rows(
            view, {{}, Lsn(lsn), {ColumnId(1), ColumnId(2), ColumnId(3)}, {}, target_bytes}, &chunk_cache);
        std::ranges::sort(rows);
        EXPECT_TRUE(rows == expected_rows) << "seed " << seed << ", LSN " << lsn << ", target_bytes " << target_bytes;
      }
    }
  }
}

TEST_F(DeferredRunsTest, ScanFindsARowThatAnUpdateMovesWithinItsBounds) {
  view.runs = {build_load(0, 20'000, 1, 10)};
  add_updates({make_row_version(7, {}, make_integer_row({}, 99))}, make_stamp(20));
  const ScanRequest request{{}, Lsn(20), {ColumnId(1), ColumnId(2)}, {{ColumnId(2), int64_t{99}}}};
  EXPECT_THAT(*scan_all_rows(view, request), testing::Contains(make_integer_row(7, 99)));
}

TEST_F(DeferredRunsTest, DeleteAllHidesOnlyEarlierRows) {
  const auto memtable = std::make_shared<Memtable>();
  memtable->insert_version(make_integer_key(7), VersionKind::kRow, Lsn(15), make_integer_row(7, 15));
  memtable->insert_version(make_integer_key(0), VersionKind::kRow, Lsn(25), make_integer_row(0, 25));
  const SortedRun delete_all{{}, make_replacement_stamp(Lsn(20)), RunKind::kDeleteAll};
  view = {{}, {memtable}, {build_load(0, 3, 1, 10), std::make_shared<SortedRun>(delete_all), build_load(2, 3, 1, 20)}};
  check_while_materializing([&] {
    EXPECT_EQ(scan_keys_below(9, 19).size(), 4);
    EXPECT_THAT(scan_keys_below(9, 25), UnorderedElementsAre(make_integer_row(0, 25), make_integer_row(2, 20)));
    EXPECT_EQ(read_key(7, 20), "");
    EXPECT_EQ((*find_first_common_key(view, build_load(0, 9, 1, 1), {}, Lsn(20)))->key, make_integer_key(2));
  });
}

}  // namespace
}  // namespace sidedb
