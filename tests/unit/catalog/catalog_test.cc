#include "catalog/catalog.h"

#include <gtest/gtest.h>

#include <ranges>

#include "catalog/extract_order.h"
#include "catalog/log_record.h"
#include "common/election_number.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

constexpr MapId kTable(1);
constexpr MapId kIndex(2);

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() {
    SIDEDB_CHECK(apply(PutTable{{.id = kTable, .name = "rates", .indexes = {{kIndex, "by_price"}}}, {"a", "b"}, 2}));
  }

  Status apply(const CatalogChange& change) {
    SIDEDB_ASSIGN(catalog_, catalog_->apply({&change, 1}, Lsn(catalog_->lsn.value + 10)));
    return Ok{};
  }

  LoadId begin_load(const std::string& label, ConflictPolicy policy = ConflictPolicy::kReplace) {
    SIDEDB_CHECK(apply(BeginLoad{label, {kTable}, policy}));
    return LoadId(catalog_->lsn.value);
  }

  PublishLoad seal_load(LoadId load) {
    SIDEDB_CHECK(apply(SealLoad{load, 77, catalog_->lsn}));
    return {load, {kTable}, 77, catalog_->lsn};
  }

  const Shard& get_shard() const { return catalog_->find_map(kTable)->shards.front(); }

  Status change_replicas(std::vector<NodeName> replicas, std::vector<NodeName> joining, Lsn ready_lsn = {}) {
    return apply(ChangeReplicas{kTable, get_shard().id, get_shard().version, std::move(replicas), std::move(joining),
                                ready_lsn});
  }

  CatalogPointer catalog_ = std::make_shared<Catalog>();
};

TEST_F(CatalogTest, APublishAppliesOnceAndKeepsItsLabel) {
  const PublishLoad publish = seal_load(begin_load("night"));
  ASSERT_TRUE(apply(publish));
  EXPECT_EQ(catalog_->find_map(kIndex)->last_publish_lsn, catalog_->lsn);
  EXPECT_FALSE(apply(publish));
  EXPECT_FALSE(apply(AbortLoad{publish.load}));
  catalog_ = *deserialize<CatalogPointer>(serialize(catalog_));
  EXPECT_TRUE(apply(BeginLoad{"night", {kTable}}).has_error(ErrorCode::kDuplicateObject));
}

TEST_F(CatalogTest, ExtractsOfOnePositionAreOrderedByTimeOrChecked) {
  const Lsn position = catalog_->lsn;
  ASSERT_TRUE(apply(RecordTime{1}));
  const CatalogPointer initial_catalog = catalog_;
  std::string smallest_record;
  begin_log_record(smallest_record);
  std::array<int64_t, 7> times = {1, 2, 3, 4, 5, 6, 7};
  do {
    catalog_ = initial_catalog;
    std::map<int64_t, VersionStamp> stamps;
    for (const int64_t time : times) {
      const Status status = apply(BeginLoad{.label = std::to_string(time),
                                            .tables = {kTable},
                                            .policy = ConflictPolicy::kKeepNewer,
                                            .since_lsn = position,
                                            .since_unix_microseconds = time,
                                            .has_explicit_time = true});
      ASSERT_TRUE(status);
      const OpenLoad load = *catalog_->find_open_load(std::to_string(time));
      if (!list_extract_conflicts(*catalog_, load, kTable).empty()) {
        ASSERT_GE(stamps.size(), 4U);
        ASSERT_LT(time, stamps.rbegin()->first);
        ASSERT_TRUE(apply(AbortLoad{load.id}));
        continue;
      }
      ASSERT_TRUE(apply(seal_load(load.id)));
      stamps[time] = load.get_stamp(kTable, catalog_->lsn);
    }
    ASSERT_TRUE(std::ranges::is_sorted(std::views::values(stamps)));
    ASSERT_GE(stamps.begin()->second.precedence, position);
    ASSERT_LT(stamps.rbegin()->second.precedence.value, position.value + smallest_record.size());
  } while (std::ranges::next_permutation(times).found);
}

TEST_F(CatalogTest, AnExtractDoesNotShareItsPrecedenceWithAnEarlierOpenOne) {
  BeginLoad begin{
      .tables = {kTable}, .policy = ConflictPolicy::kKeepNewer, .since_lsn = catalog_->lsn, .has_explicit_time = true};
  const auto begin_extract = [&](int64_t time) {
    begin.label = std::to_string(time);
    begin.since_unix_microseconds = time;
    return apply(begin);
  };
  for (int64_t time = 1; time <= 5; ++time) ASSERT_TRUE(begin_extract(time));
  EXPECT_TRUE(begin_extract(6).has_error(ErrorCode::kInsufficientResources));
  ASSERT_TRUE(apply(seal_load(catalog_->find_open_load("5")->id)));
  EXPECT_TRUE(begin_extract(6));
}

TEST_F(CatalogTest, AnAbortExcludesThePublishAndFreesTheLabel) {
  const PublishLoad publish = seal_load(begin_load("night"));
  EXPECT_TRUE(apply(BeginLoad{"night", {kTable}}).has_error(ErrorCode::kObjectInUse));
  ASSERT_TRUE(apply(AbortLoad{publish.load}));
  EXPECT_TRUE(apply(publish).has_error(ErrorCode::kLoadAborted));
  EXPECT_TRUE(apply(BeginLoad{"night", {kTable}}));
}

TEST_F(CatalogTest, AReplicaChangeOrANewTermInvalidatesASeal) {
  const LoadId load = begin_load("night");
  PublishLoad publish = seal_load(load);
  ASSERT_TRUE(change_replicas({"a", "b"}, {"c"}));
  EXPECT_TRUE(apply(publish).has_error(ErrorCode::kLoadNotSealed));
  EXPECT_TRUE(apply(SealLoad{load, 77, publish.seal_lsn}).has_error(ErrorCode::kLoadNotSealed));
  publish = seal_load(load);
  ASSERT_TRUE(apply(StartTerm{Term(2), "standby"}));
  EXPECT_TRUE(apply(publish).has_error(ErrorCode::kLoadNotSealed));
  EXPECT_TRUE(apply(seal_load(load)));
}

TEST_F(CatalogTest, TheLoadOfAStatementExistsOnlyInItsTerm) {
  ASSERT_TRUE(apply(StartTerm{Term(1), "primary"}));
  const BeginLoad begin{.label = "insert", .tables = {kTable}, .statement = LoadStatement{Term(1)}};
  ASSERT_TRUE(apply(begin));
  const PublishLoad publish = seal_load(LoadId(catalog_->lsn.value));
  ASSERT_TRUE(apply(StartTerm{Term(2), "standby"}));
  EXPECT_TRUE(apply(publish).has_error(ErrorCode::kLoadAborted));
  EXPECT_TRUE(apply(begin).has_error(ErrorCode::kLoadAborted));
}

TEST_F(CatalogTest, AnUnderReplicatedShardPreventsASeal) {
  const LoadId load = begin_load("night");
  ASSERT_TRUE(change_replicas({"a"}, {}));
  EXPECT_TRUE(apply(SealLoad{load, 77, catalog_->lsn}).has_error(ErrorCode::kLoadNotSealed));
}

TEST_F(CatalogTest, APublishInvalidatesOnlySealsThatDependOnAConflictCheck) {
  const PublishLoad checked = seal_load(begin_load("checked", ConflictPolicy::kFail));
  const PublishLoad replacing = seal_load(begin_load("replacing"));
  ASSERT_TRUE(apply(seal_load(begin_load("first"))));
  EXPECT_TRUE(apply(checked).has_error(ErrorCode::kLoadNotSealed));
  EXPECT_TRUE(apply(replacing));
}

TEST_F(CatalogTest, APublishThatThePrimaryChecksKeepsAllSeals) {
  const PublishLoad checked = seal_load(begin_load("checked", ConflictPolicy::kFail));
  PublishLoad first = seal_load(begin_load("first"));
  first.keeps_seals = true;
  ASSERT_TRUE(apply(first));
  EXPECT_TRUE(apply(checked));
}

TEST_F(CatalogTest, OpenLoadsAreLimited) {
  LoadId load;
  for (int i = 0; i < 128; ++i) load = begin_load(std::to_string(i));
  const BeginLoad next{"next", {kTable}, ConflictPolicy::kReplace};
  EXPECT_TRUE(apply(next).has_error(ErrorCode::kInsufficientResources));
  ASSERT_TRUE(apply(AbortLoad{load}));
  EXPECT_TRUE(apply(next));
}

TEST_F(CatalogTest, OnlyGeneratedLabelsWithAnIdentityExpire) {
  constexpr int64_t kDay = int64_t{24} * 3600 * 1'000'000;
  const auto publish_load = [&](const std::string& label, std::optional<LoadIdentity> identity) {
    const LoadId load = begin_load(label);
    ASSERT_TRUE(apply(SealLoad{.load = load, .prepared_lsn = catalog_->lsn, .identity = identity}));
    ASSERT_TRUE(apply(PublishLoad{load, {kTable}, 0, catalog_->lsn}));
  };
  const std::string old_label = format_generated_label(kDay, 1);
  const std::string format_1_label = format_generated_label(kDay, 2);
  const std::string recent_label = format_generated_label(3 * kDay, 3);
  for (const std::string& label : {old_label, recent_label, std::string("load-1")}) publish_load(label, LoadIdentity());
  publish_load(format_1_label, std::nullopt);
  ASSERT_TRUE(apply(RecordTime{9 * kDay}));
  EXPECT_EQ(catalog_->find_published_load(old_label), nullptr);
  EXPECT_EQ(catalog_->last_expired_label, old_label);
  for (const std::string& label : {format_1_label, recent_label, std::string("load-1")}) {
    EXPECT_NE(catalog_->find_published_load(label), nullptr) << label;
  }
}

TEST_F(CatalogTest, ACatalogThatOmitsLabelsDoesNotGrowWithThem) {
  const auto publish_loads = [&](const std::string& prefix) {
    for (int i = 0; i < 1000; ++i) ASSERT_TRUE(apply(seal_load(begin_load(prefix + std::to_string(i)))));
  };
  publish_loads("a");
  catalog_ = omit_labels(catalog_);
  const size_t size_bytes = serialize(catalog_).size();
  EXPECT_LT(size_bytes, 2000);
  publish_loads("b");
  EXPECT_EQ(serialize(catalog_).size(), size_bytes);
}

TEST_F(CatalogTest, ALabelThatWasCheckedInAnEarlierTermIsRefused) {
  ASSERT_TRUE(apply(StartTerm{Term(2), "primary"}));
  BeginLoad begin{.label = "night", .tables = {kTable}, .label_check_term = Term(1)};
  EXPECT_TRUE(apply(begin).has_error(ErrorCode::kPreconditionFailed));
  begin.label_check_term = Term(2);
  EXPECT_TRUE(apply(begin));
}

TEST_F(CatalogTest, ASchemaChangeAbortsOpenLoads) {
  const PublishLoad publish = seal_load(begin_load("night"));
  ASSERT_TRUE(apply(PutTable{{.id = kTable, .name = "rates"}}));
  EXPECT_EQ(catalog_->find_map(kIndex), nullptr);
  EXPECT_TRUE(apply(publish).has_error(ErrorCode::kLoadAborted));
}

TEST_F(CatalogTest, AServerBecomesAReplicaOnlyAfterJoiningAndSeeingTheLastPublish) {
  EXPECT_FALSE(change_replicas({"a", "c"}, {}, catalog_->lsn));
  ASSERT_TRUE(change_replicas({"a", "b"}, {"c"}));
  const Lsn before_publish = catalog_->lsn;
  ASSERT_TRUE(apply(seal_load(begin_load("night"))));
  EXPECT_FALSE(change_replicas({"a", "c"}, {}, before_publish));
  EXPECT_FALSE(change_replicas({"c"}, {}, catalog_->lsn));
  EXPECT_TRUE(change_replicas({"a", "c"}, {}, catalog_->lsn));
}

TEST_F(CatalogTest, ASplitCoversAllKeysAndLeavesEarlierCatalogsUnchanged) {
  const CatalogPointer before = catalog_;
  EXPECT_FALSE(apply(SplitShard{kTable, get_shard().id, {"m", "c"}}));
  EXPECT_FALSE(apply(SplitShard{kTable, get_shard().id, {""}}));
  ASSERT_TRUE(apply(SplitShard{kTable, get_shard().id, {"c", "m"}}));
  const ShardMap& map = *catalog_->find_map(kTable);
  EXPECT_EQ(map.find_shard_for_key("b").range, (KeyRange{"", "c"}));
  EXPECT_EQ(map.find_shard_for_key("m").range, (KeyRange{"m", ""}));
  EXPECT_EQ(map.find_overlapping_shards({"b", "m"}).size(), 2);
  EXPECT_EQ(before->find_map(kTable)->shards.size(), 1);
}

TEST_F(CatalogTest, KeepNewerBackdatesThePrecedenceOfRowsButNotOfIndexEntries) {
  const LoadId id = begin_load("night", ConflictPolicy::kKeepNewer);
  const OpenLoad& load = *catalog_->find_open_load(id);
  EXPECT_EQ(load.get_stamp(kTable, Lsn(900)), (VersionStamp{Lsn(id.value), Lsn(900)}));
  EXPECT_EQ(load.get_stamp(kIndex, Lsn(900)), (VersionStamp{Lsn(900), Lsn(900)}));
}

TEST_F(CatalogTest, TheTombstoneHorizonAdvancesAfterAFarFutureTime) {
  constexpr int64_t kDay = int64_t{24} * 3600 * 1'000'000;
  ASSERT_TRUE(apply(RecordTime{10'000 * kDay}));
  ASSERT_TRUE(apply(RecordTime{100 * kDay}));
  const Lsn expected_horizon = catalog_->lsn;
  ASSERT_TRUE(apply(RecordTime{103 * kDay}));
  EXPECT_EQ(catalog_->tombstone_horizon, Lsn());  // as in the releases whose terms have no salt
  ASSERT_TRUE(apply(StartTerm{make_term(2, 7), "primary-1"}));
  ASSERT_TRUE(apply(RecordTime{103 * kDay}));
  EXPECT_EQ(catalog_->tombstone_horizon, expected_horizon);
  // A time in the far past does not make the correct ones count as future.
  ASSERT_TRUE(apply(RecordTime{0}));
  ASSERT_TRUE(apply(RecordTime{104 * kDay}));
  EXPECT_EQ(catalog_->tombstone_horizon, expected_horizon);
}

TEST_F(CatalogTest, AnOpenLoadHoldsBackTheTombstoneHorizon) {
  constexpr int64_t kThreeDays = int64_t{72} * 3600 * 1'000'000;
  const LoadId load = begin_load("night", ConflictPolicy::kKeepNewer);
  ASSERT_TRUE(apply(RecordTime{0}));
  ASSERT_TRUE(apply(RecordTime{kThreeDays}));
  const Lsn third_day = catalog_->lsn;
  EXPECT_EQ(catalog_->tombstone_horizon, Lsn(load.value));
  ASSERT_TRUE(apply(AbortLoad{load}));
  ASSERT_TRUE(apply(RecordTime{2 * kThreeDays}));
  EXPECT_EQ(catalog_->tombstone_horizon, third_day);
  EXPECT_FALSE(apply(BeginLoad{"late", {kTable}, ConflictPolicy::kKeepNewer, Lsn(load.value)}));
}

TEST_F(CatalogTest, APendingIndexAbortsAStatementAndDelaysOtherLoads) {
  Table table = *catalog_->find_table(kTable);
  table.pending_indexes.push_back({MapId(3), "by_port"});
  ASSERT_TRUE(apply(PutTable{table}));
  BeginLoad begin{.label = "update", .tables = {kTable}};
  EXPECT_TRUE(apply(begin).has_error(ErrorCode::kLockNotAvailable));
  begin.statement = LoadStatement{catalog_->term};
  EXPECT_TRUE(apply(begin).has_error(ErrorCode::kLoadAborted));
}

}  // namespace
}  // namespace sidedb
