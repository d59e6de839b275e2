#include "common/serialization.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "common/ids.h"
#include "common/varint_writer.h"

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

TEST(VarintTest, BothWritersAgreeAtEverySize) {
  for (int bit = 0; bit < 64; ++bit) {
    for (const uint64_t value : {uint64_t{1} << bit, UINT64_MAX >> bit, uint64_t{0x9e3779b97f4a7c15} >> bit}) {
      std::string expected;
      append_varint(expected, value);
      char buffer[kMaximumVarintBytes];
      EXPECT_EQ(std::string_view(buffer, write_varint(buffer, value)), expected);
    }
  }
}

TEST(SerializationTest, RoundTripsNestedValues) { EXPECT_EQ(*deserialize<NewRecord>(serialize(kRecord)), kRecord); }

TEST(SerializationTest, KeepsTheStoredEncoding) { EXPECT_EQ(serialize(OldRecord{Lsn(300), "ab"}), "\2\xac\2\2ab"); }

TEST(SerializationTest, GivesAppendedFieldsTheirDefaults) {
  EXPECT_EQ(*deserialize<NewRecord>(serialize(OldRecord{Lsn(1), "name"})), (NewRecord{Lsn(1), "name"}));
}

TEST(SerializationTest, OmitsTrailingDefaultsSoThatAnOlderReaderSucceeds) {
  EXPECT_EQ(serialize(NewRecord{Lsn(1), "name"}), serialize(OldRecord{Lsn(1), "name"}));
  const NewRecord without_entries{.entries = {}};
  EXPECT_EQ(*deserialize<NewRecord>(serialize(without_entries)), without_entries);
}

TEST(SerializationTest, OmittedFieldsIgnoreTheInitializerOfTheEnclosingAggregate) {
  struct Enclosing {
    OldRecord record{Lsn(1), "initial"};
    double number = 0;
  };
  const Enclosing result = *deserialize<Enclosing>(serialize(Enclosing{{Lsn(2), ""}, -0.0}));
  EXPECT_EQ(result.record.name, "");
  EXPECT_TRUE(std::signbit(result.number));
}

enum class OldAction : uint8_t { kNone, kCascade = 'c' };

TEST(SerializationTest, RefusesUnknownEnumerators) {
  EXPECT_EQ(*deserialize<OldAction>(serialize(OldAction::kCascade)), OldAction::kCascade);
  for (const uint64_t number : {1U, 100U, 200U, 256U})
    EXPECT_FALSE(deserialize<OldAction>(serialize(number))) << number;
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
