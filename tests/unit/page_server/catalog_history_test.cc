#include "page_server/history/catalog_history.h"

#include <gtest/gtest.h>

#include "catalog/log_record.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

TEST(CatalogHistoryTest, FindsTheEndOfATermThatAnEarlierReleaseHasEnded) {
  const std::string changes = serialize(std::vector<CatalogChange>{StartTerm{Term(1), "primary"}});
  // Format version 2 has a time, and one byte for the length of these changes.
  const uint64_t record_bytes = kLogRecordHeaderBytes + sizeof(int64_t) + 1 + changes.size();
  CatalogHistory history(Lsn(), std::make_shared<Catalog>());
  ASSERT_TRUE(history.append_changes(Lsn(100 + record_bytes), changes));
  EXPECT_EQ(history.list_term_ends().at(0).lsn, Lsn(100));
}

TEST(CatalogHistoryTest, ReadsTheStoredEndOfATerm) {
  const std::vector<CatalogChange> changes{StartTerm{Term(1), "primary", kNewestClusterVersion, Lsn(100)}};
  CatalogHistory history(Lsn(), std::make_shared<Catalog>());
  ASSERT_TRUE(history.append_changes(Lsn(500), serialize(changes)));
  EXPECT_EQ(history.list_term_ends().at(0).lsn, Lsn(100));
}

TEST(CatalogHistoryTest, KeepsFewCatalogsAndReturnsEachOfThem) {
  constexpr uint64_t kRecordCount = 1000;
  CatalogHistory history(Lsn(), std::make_shared<Catalog>());
  std::vector<std::weak_ptr<const Catalog>> catalogs;
  for (uint64_t number = 1; number <= kRecordCount; ++number) {
    std::string record;
    begin_log_record(record, std::vector<CatalogChange>{ClaimController{std::to_string(number)}});
    finish_log_record(record);
    ASSERT_TRUE(history.append_changes(Lsn(10 * number), std::string(parse_log_record(record)->catalog_changes)));
    catalogs.push_back(history.get_latest_catalog());
  }
  EXPECT_GT(std::ranges::count_if(catalogs, [](const auto& catalog) { return catalog.expired(); }), kRecordCount - 20);

  history.discard_before(Lsn(2005));
  EXPECT_TRUE(history.make_update({}, Lsn(1999)).has_error(ErrorCode::kSnapshotTooOld));
  for (uint64_t number = 200; number <= kRecordCount; ++number) {
    const Lsn lsn(10 * number + 5);
    ASSERT_EQ(history.make_update({}, lsn)->catalog.value()->controller, std::to_string(number));
    ASSERT_EQ(history.make_update(Lsn(2000), lsn)->changes.size(), number - 200);
  }
}

TEST(CatalogHistoryTest, ReadsTheGapOfAnEarlierRelease) {
  const auto make_changes = [](std::string name) {
    return serialize(std::vector<CatalogChange>{ClaimController{name}});
  };
  const StoredCatalogHistory stored{
      .changes = {{Lsn(50), make_changes("before")}, {Lsn(110), make_changes("after")}},
      .gaps = {{{Lsn(60), Lsn(100)}, std::make_shared<Catalog>(Catalog{.lsn = Lsn(100), .controller = "gap end"})}}};
  const CatalogHistory history = *CatalogHistory::restore(stored);
  EXPECT_EQ(history.make_update(Lsn(50), Lsn(115))->catalog.value()->controller, "after");
  // A gap ends a part, whose file then has it.
  ASSERT_EQ(history.find_part_end(Lsn(200), 10'000, 10'000), Lsn(100));
  for (const CatalogHistory& part : {history, *CatalogHistory::restore(history.make_stored_history(Lsn(100)))}) {
    EXPECT_EQ(part.make_update({}, Lsn(59))->catalog.value()->controller, "before");
    EXPECT_TRUE(part.make_update({}, Lsn(60)).has_error(ErrorCode::kSnapshotTooOld));
    EXPECT_TRUE(part.make_update({}, Lsn(99)).has_error(ErrorCode::kSnapshotTooOld));
    EXPECT_EQ(part.make_update({}, Lsn(100))->catalog.value()->controller, "gap end");
  }
}

TEST(CatalogHistoryTest, KeepsTheEndsOfTermsWhoseRecordsLeaveTheMemory) {
  CatalogHistory history(Lsn(), std::make_shared<Catalog>());
  for (uint64_t term = 1; term <= 3; ++term) {
    const std::vector<CatalogChange> changes{StartTerm{Term(term), "primary", kNewestClusterVersion, Lsn(100 * term)}};
    ASSERT_TRUE(history.append_changes(Lsn(100 * term + 50), serialize(changes)));
  }
  const std::string term_ends = serialize(history.list_term_ends());
  for (const Lsn lsn : {Lsn(260), Lsn(400)}) {
    history.release_memory_before(lsn);
    history = *CatalogHistory::restore(history.make_stored_history());
    EXPECT_EQ(serialize(history.list_term_ends()), term_ends);
  }
  history.discard_before(Lsn(260));
  ASSERT_EQ(history.list_term_ends().size(), 1);
  EXPECT_EQ(history.list_term_ends()[0].lsn, Lsn(300));
}

}  // namespace
}  // namespace sidedb
