#include "archive/logged_entries.h"

#include <gmock/gmock.h>

#include <random>

namespace sidedb {
namespace {

using Versions = std::map<std::string, std::tuple<Lsn, VersionKind, std::string>>;

class LoggedEntriesTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LoggedEntriesTest, KeepsTheLastEntryOfTheGreatestLsn) {
  const Archive archive(nullptr, "unused");
  LoggedEntries entries(GetParam());
  std::map<MapId, Versions> expected;
  std::mt19937_64 random(1);
  for (int i = 0; i < 5000; ++i) {
    const MapId table(1 + random() % 3);
    if (i % 1500 == 1499) {
      entries.erase_table(table);
      expected.erase(table);
    }
    const Lsn lsn(1 + random() % 4);
    const VersionKind kind = random() % 5 == 0 ? VersionKind::kTombstone : VersionKind::kRow;
    const std::string key = std::to_string(random() % 100);
    const std::string row = kind == VersionKind::kRow ? std::to_string(i) : "";
    ASSERT_TRUE(entries.add_entry(table, {lsn, kind, key, row}));
    if (auto& version = expected[table][key]; lsn >= std::get<Lsn>(version)) version = {lsn, kind, row};
  }
  std::map<MapId, Versions> actual;
  for (const MapId table : entries.list_tables()) {
    const Result<LayerSlice> slice = entries.take_slice(archive, table, {});
    ASSERT_TRUE(slice);
    EXPECT_EQ(slice->blocks.front().entry_count, expected[table].size());
    EXPECT_TRUE(merge_slices(archive, {&*slice, 1}, {}, [&](const LayerEntry& entry) -> Status {
      actual[table][std::string(entry.key)] = {entry.lsn, entry.kind, std::string(entry.row)};
      return Ok{};
    }));
  }
  EXPECT_EQ(actual, expected);
  EXPECT_THAT(entries.list_tables(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(BufferSizes, LoggedEntriesTest, testing::Values(1, 4096, LoggedEntries::kDefaultBufferBytes));

}  // namespace
}  // namespace sidedb
