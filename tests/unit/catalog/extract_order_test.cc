#include "catalog/extract_order.h"

#include <gtest/gtest.h>

#include <random>

namespace sidedb {
namespace {

using Cause = ExtractConflict::Cause;

constexpr MapId kExtractedTable(1);
constexpr uint64_t kRecordBytes = 100;
constexpr int64_t kDayMicroseconds = 86'400'000'000;

class ExtractOrderTest : public testing::Test {
 protected:
  ExtractOrderTest() {
    catalog_ = std::make_shared<Catalog>(Catalog{.cluster_version = kNewestClusterVersion});
    create_table(kExtractedTable, "rates");
    for (int i = 0; i < 1000; ++i) apply_change(ClaimController{"controller"});
  }

  Status try_apply_change(const CatalogChange& change) {
    SIDEDB_ASSIGN(catalog_, catalog_->apply({&change, 1}, Lsn(catalog_->lsn.value + kRecordBytes)));
    return Ok{};
  }

  void apply_change(const CatalogChange& change) { SIDEDB_CHECK(try_apply_change(change)); }

  void create_table(MapId id, const std::string& name) {
    apply_change(PutTable{{id, name, {{.id = ColumnId(1)}, {.id = ColumnId(2)}, {.id = ColumnId(3)}}}, {"a"}, 1});
  }

  LoadId begin_load(ExtractPosition position, AmbiguityPolicy policy = {}, const WrittenColumns& columns = {}) {
    BeginLoad begin{.label = std::to_string(catalog_->lsn.value),
                    .tables = {kExtractedTable},
                    .policy = ConflictPolicy::kKeepNewer,
                    .since_lsn = position.lower_lsn,
                    .since_unix_microseconds = position.unix_microseconds.value_or(kTimeOfLsnExtract),
                    .has_explicit_time = true,
                    .since_upper_lsn = position.upper_lsn,
                    .ambiguity_policy = policy};
    if (columns) begin.updated_columns[kExtractedTable] = *columns;
    apply_change(begin);
    return LoadId(catalog_->lsn.value);
  }

  std::vector<ExtractConflict> seal_load(LoadId load) {
    apply_change(SealLoad{load, 77, catalog_->lsn});
    return list_extract_conflicts(*catalog_, get_load(load), kExtractedTable);
  }

  Status publish_load(LoadId load) {
    return try_apply_change(PublishLoad{load, {kExtractedTable}, 77, get_load(load).seal_lsn});
  }

  // Returns the precedence.
  Lsn publish_extract(ExtractPosition position, const WrittenColumns& columns = {}) {
    const LoadId load = begin_load(position, {}, columns);
    seal_load(load);
    const Lsn precedence = get_load(load).begin.since_lsn;
    SIDEDB_CHECK(publish_load(load));
    return precedence;
  }

  const OpenLoad& get_load(LoadId load) const { return *catalog_->find_open_load(load); }

  CatalogPointer catalog_;
};

bool covers_precedence(std::span<const ExtractConflict> conflicts, Lsn precedence) {
  return std::ranges::any_of(conflicts, [&](const ExtractConflict& conflict) {
    return conflict.precedences.first <= precedence && precedence <= conflict.precedences.second;
  });
}

// The record that ends at 100 * n becomes durable at time 10 * n. The log lacks that time for the records 300 and 400.
ExtractPosition make_position_at(int64_t time, bool is_lsn) {
  const Lsn lsn(time / 10 * kRecordBytes);
  if (is_lsn) return {lsn, lsn};
  return time >= 25 && time < 45 ? ExtractPosition{Lsn(200), Lsn(400), time} : ExtractPosition{lsn, lsn, time};
}

class ExcludingWriteTest : public ExtractOrderTest {
 protected:
  // Returns the position of the publish.
  Lsn publish_excluding_write(Lsn excluded_lsn) {
    apply_change(BeginLoad{
        .label = std::to_string(catalog_->lsn.value), .tables = {kExtractedTable}, .policy = ConflictPolicy::kReplace});
    const LoadId load(catalog_->lsn.value);
    apply_change(SealLoad{load, 77, catalog_->lsn});
    apply_change(PublishLoad{load, {kExtractedTable}, 77, catalog_->lsn, false, excluded_lsn});
    return catalog_->lsn;
  }
};

TEST_F(ExcludingWriteTest, InvalidatesOnlyTheSealsOfExtractsAfterTheExcludedCommit) {
  const LoadId earlier_load = begin_load({Lsn(400), Lsn(400)});
  const LoadId later_load = begin_load({Lsn(500), Lsn(500)});
  EXPECT_TRUE(seal_load(earlier_load).empty());
  EXPECT_TRUE(seal_load(later_load).empty());
  const Lsn publish_lsn = publish_excluding_write(Lsn(500));
  EXPECT_TRUE(get_load(earlier_load).seal_lsn);
  EXPECT_FALSE(get_load(later_load).seal_lsn);
  EXPECT_EQ(seal_load(later_load), (std::vector<ExtractConflict>{{Cause::kExcludedRow, {publish_lsn, publish_lsn}}}));
  EXPECT_TRUE(seal_load(begin_load({publish_lsn, publish_lsn})).empty());
}

TEST_F(ExcludingWriteTest, StillConflictsAfterItWasCombinedWithLaterOnes) {
  const Lsn first_publish_lsn = publish_excluding_write(Lsn(500));
  for (int i = 0; i < 200; ++i) publish_excluding_write(catalog_->lsn);
  EXPECT_EQ(catalog_->extracts.at(kExtractedTable)->excluding_writes.size(), 128);
  EXPECT_TRUE(covers_precedence(seal_load(begin_load({Lsn(500), Lsn(500)})), first_publish_lsn));
  EXPECT_TRUE(seal_load(begin_load({Lsn(400), Lsn(400)})).empty());
}

TEST_F(ExtractOrderTest, TheLatestPublishedExtractOfAKeyWinsInEveryInterleaving) {
  struct ModelLoad {
    LoadId id;
    int64_t time = 0;
  };
  const CatalogPointer initial_catalog = catalog_;
  size_t publish_count = 0;
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    catalog_ = initial_catalog;
    std::mt19937 generator(seed);
    std::vector<ModelLoad> loads(6);
    for (ModelLoad& load : loads) {
      const bool is_lsn = generator() % 3 == 0;
      // An LSN counts as the last moment of its position.
      load.time = static_cast<int64_t>((1 + generator() % 5) * 10 + (is_lsn ? 9 : generator() % 9));
      load.id = begin_load(make_position_at(load.time, is_lsn), static_cast<AmbiguityPolicy>(generator() % 3));
    }
    VersionStamp winning_stamp;
    int64_t winning_time = 0;
    while (!loads.empty()) {
      const auto load = loads.begin() + static_cast<ptrdiff_t>(generator() % loads.size());
      const OpenLoad open = get_load(load->id);
      if (!open.seal_lsn) {
        if (covers_precedence(seal_load(load->id), winning_stamp.precedence)) loads.erase(load);
        continue;
      }
      ASSERT_TRUE(publish_load(load->id));
      ++publish_count;
      const VersionStamp stamp = open.get_stamp(kExtractedTable, catalog_->lsn);
      const Lsn last_commit(stamp.precedence.value / kRecordBytes * kRecordBytes);
      const AmbiguityPolicy policy = open.begin.ambiguity_policy;
      ASSERT_TRUE((last_commit == open.extract_lsn && policy != AmbiguityPolicy::kOverwrite) ||
                  (last_commit == open.begin.since_upper_lsn && policy != AmbiguityPolicy::kKeep));
      ASSERT_TRUE(stamp > winning_stamp ? load->time >= winning_time : load->time < winning_time) << "seed " << seed;
      winning_stamp = std::max(winning_stamp, stamp);
      winning_time = std::max(winning_time, load->time);
      loads.erase(load);
    }
  }
  EXPECT_GT(publish_count, 3000U * 5);
}

TEST_F(ExtractOrderTest, FourTimesOfOnePositionPublishInAnyOrderAndMoreInAscendingOrder) {
  const CatalogPointer initial_catalog = catalog_;
  std::array<int64_t, 4> times = {1, 2, 3, 4};
  const auto publish_without_conflict = [&](int64_t time) {
    const LoadId load = begin_load({Lsn(200), Lsn(200), time});
    EXPECT_TRUE(seal_load(load).empty());
    EXPECT_TRUE(publish_load(load));
  };
  do {
    catalog_ = initial_catalog;
    std::ranges::for_each(times, publish_without_conflict);
    for (int64_t time = 5; time < 30; ++time) publish_without_conflict(time);
  } while (std::ranges::next_permutation(times).found);
}

TEST_F(ExtractOrderTest, EvictedExtractsStillConflict) {
  const Lsn timed_precedence = publish_extract({Lsn(200), Lsn(200), 2});
  const Lsn ambiguous_precedence = publish_extract({Lsn(300), Lsn(500), 3});
  const Lsn update_precedence = publish_extract({Lsn(600), Lsn(600)}, {{ColumnId(1), ColumnId(2)}});
  for (uint64_t lsn = 700; lsn < 20'000; lsn += kRecordBytes) publish_extract({Lsn(lsn), Lsn(lsn)});
  EXPECT_EQ(catalog_->extracts.at(kExtractedTable)->extracts.size(), 128U);
  EXPECT_TRUE(covers_precedence(seal_load(begin_load({Lsn(200), Lsn(200), 1}, {}, {{ColumnId(2)}})), timed_precedence));
  EXPECT_TRUE(covers_precedence(seal_load(begin_load({Lsn(200), Lsn(200)}, {}, {{ColumnId(2)}})), timed_precedence));
  const std::vector<ExtractConflict> conflicts = seal_load(begin_load({Lsn(400), Lsn(400)}));
  EXPECT_TRUE(covers_precedence(conflicts, ambiguous_precedence));
  EXPECT_TRUE(covers_precedence(conflicts, update_precedence));
  EXPECT_EQ(conflicts.back().cause, Cause::kLaterUpdate);

  apply_change(RecordTime{0});
  for (const auto& [id, load] : std::map(catalog_->open_loads)) apply_change(AbortLoad{id});
  apply_change(RecordTime{3 * kDayMicroseconds});
  EXPECT_TRUE(catalog_->extracts.empty());
}

TEST_F(ExtractOrderTest, AnEvictedNameStillRefusesEarlierExtracts) {
  const Lsn since_lsn = catalog_->lsn;
  apply_change(DropTable{kExtractedTable});
  for (uint32_t id = 2; id < 2000; ++id) {
    create_table(MapId(id), std::to_string(id));
    apply_change(DropTable{MapId(id)});
  }
  create_table(MapId(2000), "rates");
  EXPECT_FALSE(try_apply_change(BeginLoad{"a", {MapId(2000)}, ConflictPolicy::kKeepNewer, since_lsn}));
  EXPECT_TRUE(try_apply_change(BeginLoad{"a", {MapId(2000)}, ConflictPolicy::kKeepNewer, catalog_->lsn}));
}

}  // namespace
}  // namespace sidedb
