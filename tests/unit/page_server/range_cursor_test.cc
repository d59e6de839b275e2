#include "page_server/loads/range_cursor.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "storage/shard/memtable.h"

namespace sidedb {
namespace {

std::string format_number_key(uint64_t number) { return fmt::format("{:06}", number); }

// The gaps between the ranges grow from none to far more than a cursor steps over.
TEST(RangeCursorTest, ReturnsExactlyTheKeysOfDenseAndSparseRanges) {
  constexpr uint64_t kKeyLimit = 5000;
  std::mt19937_64 random(1);
  const auto memtable = std::make_shared<Memtable>();
  std::set<std::string> keys;
  for (uint64_t number = 0; number < kKeyLimit; number += 1 + random() % 3) {
    memtable->insert_version(*keys.insert(format_number_key(number)).first, VersionKind::kRow, Lsn(1), "row");
  }
  const ShardView view{{}, {memtable}};
  for (const uint64_t maximum_gap : {1, 4, 20, 200}) {
    RangeCursor cursor(view, {}, format_number_key(2 * kKeyLimit), RangeCursor::kInitialCredit);
    for (uint64_t begin = 0, end = 0; begin < kKeyLimit + 100; begin = end + random() % maximum_gap) {
      end = begin + 1 + random() % 4;
      const KeyRange range{format_number_key(begin), format_number_key(end)};
      std::vector<std::string> found_keys;
      for (const VersionCursor* key = *cursor.seek_range(range); key != nullptr; key = *cursor.read_next_key(range)) {
        found_keys.push_back(key->get_key());
      }
      ASSERT_EQ(found_keys, std::vector(keys.lower_bound(range.begin), keys.lower_bound(range.end))) << range.begin;
    }
  }
}

}  // namespace
}  // namespace sidedb
