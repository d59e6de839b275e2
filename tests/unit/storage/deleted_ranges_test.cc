// Range reads pass merged tombstones without reading them.
#include "types/big_endian.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

class DeletedRangesTest : public StorageTest, public testing::WithParamInterface<Direction> {
 protected:
  static constexpr uint64_t kKeyCount = 400'000;

  // Every key but live_keys is deleted at LSN 20. Key 250,000 has a row before that.
  RunPointer build_deleted_run(const std::set<uint64_t>& live_keys, const std::string& row) {
    std::vector<KeyedVersion> versions;
    for (uint64_t key = 0; key < kKeyCount; ++key) {
      if (!live_keys.contains(key)) versions.push_back(make_tombstone(key, make_stamp(20)));
      if (live_keys.contains(key) || key == 250'000) versions.push_back(make_row_version(key, make_stamp(10), row));
    }
    return build_run(versions);
  }

  std::set<uint64_t> read_keys(const ShardView& view, Lsn lsn) {
    std::set<uint64_t> keys;
    request_count = 0;
    for (std::optional<KeyRange> range = view.range; range; ++request_count) {
      RangeRows batch = *read_range(view, *range, lsn, GetParam(), {.examined_key_count = 1024});
      for (const KeyedVersion& row : batch.rows) keys.insert(load_big_endian<uint64_t>(row.key.data()));
      range = std::move(batch.remaining);
    }
    return keys;
  }

  size_t request_count = 0;
};

TEST_P(DeletedRangesTest, ReadsOnlyTheStripesThatHaveRows) {
  const std::string row = make_row({Cell::make_integer(1)});
  const auto memtable = std::make_shared<Memtable>();
  memtable->insert_version(make_integer_key(50'000), VersionKind::kRow, Lsn(40), row);
  ShardView view{{}, {memtable}, {build_load(320'000, 320'001, 1, 30), build_deleted_run({150'000}, row)}};
  EXPECT_THAT(read_keys(view, Lsn(50)), testing::ElementsAre(50'000, 150'000, 320'000));
  EXPECT_LT(request_count, kKeyCount / 1024 / 10);
  EXPECT_THAT(read_keys(view, Lsn(15)), testing::ElementsAre(150'000, 250'000));
  view.range = {make_integer_key(60'000), make_integer_key(140'000)};
  EXPECT_THAT(read_keys(view, Lsn(50)), testing::IsEmpty());
  EXPECT_EQ(request_count, 1);
}

TEST_P(DeletedRangesTest, SkipsNoRowWithoutValues) {
  for (const std::string& row : {std::string(), make_row({Cell{CellKind::kNull}})}) {
    const ShardView view{{}, {}, {build_deleted_run({100'000, 300'000}, row)}};
    EXPECT_THAT(read_keys(view, Lsn(50)), testing::ElementsAre(100'000, 300'000));
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, DeletedRangesTest, testing::Values(Direction::kForward, Direction::kBackward));

}  // namespace
}  // namespace sidedb
