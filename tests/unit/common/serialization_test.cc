#include "common/serialization.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "common/ids.h"

namespace sidedb {
namespace {

struct OldRecord {
  Lsn lsn;
  std::string name;
};

struct NewRecord {
  Lsn lsn;
  std::string name;
  std::map<int32_t, std::optional<std::variant<bool, std::vector<double>>>> entries{{7, std::nullopt}};

  bool operator==(const NewRecord&) const = default;
};

const NewRecord kRecord{Lsn::get_maximum(), std::string("a\0b", 3), {{-1, true}, {2, std::vector{0.5}}, {3, {}}}};

TEST(SerializationTest, RoundTripsNestedValues) { EXPECT_EQ(*deserialize<NewRecord>(serialize(kRecord)), kRecord); }

TEST(SerializationTest, KeepsTheStoredEncoding) { EXPECT_EQ(serialize(OldRecord{Lsn(300), "ab"}), "\2\xac\2\2ab"); }

TEST(SerializationTest, GivesAppendedFieldsTheirDefaults) {
  EXPECT_EQ(*deserialize<NewRecord>(serialize(OldRecord{Lsn(1), "name"})), (NewRecord{Lsn(1), "name"}));
}

TEST(SerializationTest, RefusesUnknownFields) { EXPECT_FALSE(deserialize<OldRecord>(serialize(kRecord))); }

TEST(SerializationTest, RefusesEveryTruncationAndTrailingBytes) {
  const std::string bytes = serialize(kRecord);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(deserialize<NewRecord>(bytes.substr(0, size))) << size;
  EXPECT_FALSE(deserialize<NewRecord>(bytes + '\0'));
}

TEST(SerializationTest, RefusesAnElementCountBeyondTheInput) {
  EXPECT_FALSE(deserialize<std::vector<std::string>>(serialize(uint64_t{1} << 60)));
}

}  // namespace
}  // namespace sidedb
