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

}  // namespace
}  // namespace sidedb
