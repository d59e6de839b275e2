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

TEST(CatalogHistoryTest, DiscardsTheChangesAfterAHeldPosition) {
  CatalogHistory history(Lsn(), std::make_shared<Catalog>());
  for (uint64_t number = 1; number <= 5000; ++number) {
    const std::vector<CatalogChange> changes{ClaimController{std::to_string(number)}};
    ASSERT_TRUE(history.append_changes(Lsn(10 * number), serialize(changes)));
    if (number % 2000 == 0) history.discard_range({Lsn(56), Lsn(10 * number)});
  }
  StoredCatalogHistory stored = *deserialize<StoredCatalogHistory>(serialize(history.make_stored_history()));
  EXPECT_EQ(stored.changes.size(), 1005);
  const CatalogHistory restored = *CatalogHistory::restore(stored);
  EXPECT_EQ(restored.make_update({}, Lsn(55))->catalog.value()->controller, "5");
  EXPECT_TRUE(restored.make_update({}, Lsn(60)).has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_TRUE(restored.make_update({}, Lsn(39'999)).has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_EQ(restored.make_update(Lsn(50), Lsn(40'015))->catalog.value()->controller, "4001");

  // A server that has skipped the log up to a position inside the gap copies the part before it.
  CatalogHistory copy(Lsn(30'005), std::make_shared<Catalog>(Catalog{.lsn = Lsn(30'000), .controller = "3000"}));
  stored.changes.resize(5);
  copy.prepend_history(*CatalogHistory::restore(stored));
  EXPECT_EQ(copy.make_update({}, Lsn(55))->catalog.value()->controller, "5");
  EXPECT_TRUE(copy.make_update({}, Lsn(30'000)).has_error(ErrorCode::kSnapshotTooOld));
  EXPECT_EQ(copy.make_update(Lsn(50), Lsn(45'000))->catalog.value()->controller, "3000");
}

}  // namespace
}  // namespace sidedb
