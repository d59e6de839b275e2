// Input that SideDB limits or refuses although PostgreSQL accepts it, and malformed input.
#include <gmock/gmock.h>

#include <random>

#include "types/binary_format.h"
#include "types/cast.h"
#include "types/cell.h"
#include "types/jsonb.h"
#include "types/text_format.h"
#include "types/utf8.h"
#include "unit/types/test_types.h"

namespace sidedb {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

TEST(InputValidationTest, RefusesAmbiguousDates) {
  for (const char* text : {"01/02/2024", "1-2-3", "24-01-02", "Jan 2 03", "31.01.2024 10:00"}) {
    const Result<Value> value = parse_text_value(TypeId::kTimestamp, text);
    ASSERT_EQ(get_sqlstate(value), "0A000") << text;
    EXPECT_THAT(value.get_error().message, HasSubstr("ambiguous"));
  }
}

TEST(InputValidationTest, RefusesUnsupportedValuesAndTypes) {
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kNumeric, "-Infinity")), "0A000");
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kInterval, "infinity")), "0A000");
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kDate, "today")), "0A000");
  EXPECT_EQ(get_sqlstate(resolve_type_name("macaddr")), "0A000");
  EXPECT_EQ(get_sqlstate(resolve_type_name("missing")), "42704");
  EXPECT_EQ(get_sqlstate(resolve_type_name("varchar", std::array{0})), "22023");
  EXPECT_EQ(format_type_name(parse_type("decimal(5,-2)")), "numeric(5,-2)");
}

TEST(InputValidationTest, RefusesMalformedUtf8AtEveryOffset) {
  for (const std::string& sequence : {"\0"s, "\x80"s, "\xc0\x80"s, "\xe2\x82"s, "\xed\xa0\x80"s, "\xf4\x90\x80\x80"s}) {
    for (size_t offset = 0; offset <= 20; ++offset) {
      EXPECT_EQ(get_sqlstate(validate_utf8(std::string(20, 'a').insert(offset, sequence))), "22021");
    }
  }
}

TEST(InputValidationTest, AssignmentTruncatesOnlySpaces) {
  const SqlType type = parse_type("varchar(2)");
  EXPECT_EQ(apply_modifier(type, Value::make_string("éé  "), CastContext::kAssignment)->get_string(), "éé");
  EXPECT_EQ(get_sqlstate(apply_modifier(type, Value::make_string("éé x"), CastContext::kAssignment)), "22001");
}

TEST(InputValidationTest, CastContextsFollowPostgres) {
  EXPECT_TRUE(is_cast_allowed(TypeId::kBigint, TypeId::kNumeric, CastContext::kImplicit));
  EXPECT_FALSE(is_cast_allowed(TypeId::kNumeric, TypeId::kBigint, CastContext::kImplicit));
  EXPECT_TRUE(is_cast_allowed(TypeId::kUuid, TypeId::kText, CastContext::kAssignment));
  EXPECT_FALSE(is_cast_allowed(TypeId::kText, TypeId::kUuid, CastContext::kAssignment));
  EXPECT_FALSE(is_cast_allowed(TypeId::kDouble, TypeId::kDate, CastContext::kExplicit));
}

TEST(InputValidationTest, LimitsSizeAndNesting) {
  EXPECT_TRUE(parse_text_value(TypeId::kText, std::string(kMaximumValueBytes, 'a')));
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kText, std::string(kMaximumValueBytes + 1, 'a'))), "54000");
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kNumeric, std::string(kMaximumValueBytes, '9'))), "22003");
  EXPECT_TRUE(parse_text_value(TypeId::kJsonb, std::string(kMaximumJsonDepth, '[').append(kMaximumJsonDepth, ']')));
  EXPECT_EQ(get_sqlstate(parse_text_value(TypeId::kJsonb, std::string(1'000'000, '['))), "54001");
}

TEST(InputValidationTest, TimeZoneNameIsNeverAPath) {
  for (const char* name : {"Etc/../UTC", "./UTC", "Europe", ""}) EXPECT_FALSE(load_time_zone(name)) << name;
}

void expect_text_round_trip(TypeId type, const Result<Value>& value) {
  if (!value) {
    EXPECT_TRUE(validate_utf8(value.get_error().message + value.get_error().detail));
    return;
  }
  const std::string text = format_value(type, *value);
  const Result<Value> parsed = parse_text_value(type, text);
  ASSERT_TRUE(parsed) << text;
  EXPECT_TRUE(compare_values(type, *parsed, *value) == 0) << text;
}

TEST(InputValidationTest, MutatedInputIsRefusedOrSurvivesRoundTrip) {
  const std::pair<TypeId, std::string> samples[] = {
      {TypeId::kBigint, "-9_223372036854775808"},
      {TypeId::kNumeric, "-12345678901234567890.50e2"},
      {TypeId::kReal, "1.5e-7"},
      {TypeId::kDouble, "1.5e300"},
      {TypeId::kBytea, "a\\\\\\001"},
      {TypeId::kText, "é漢😀"},
      {TypeId::kDate, "Jan 8, 1999 BC"},
      {TypeId::kUuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
      {TypeId::kTimestampTz, "2024-01-02T03:04:05.678+05:30"},
      {TypeId::kInterval, "1-2 3 days -04:05:06.7 ago"},
      {TypeId::kInterval, "P1Y2.5MT3H"},
      {TypeId::kJsonb, R"({"b": [1.5, "\ud83d\ude00"], "a": {"": null}})"}};
  std::mt19937_64 random(1);
  const auto mutate_bytes = [&](std::string bytes) {
    for (size_t count = 1 + random() % 3; count > 0 && !bytes.empty(); --count) {
      const char byte = random() % 4 == 0 ? static_cast<char>(random()) : bytes[random() % bytes.size()];
      const size_t offset = random() % bytes.size();
      const size_t removed_size = random() % 3;
      bytes.replace(offset, removed_size, random() % 3, byte);
    }
    return bytes;
  };
  for (const auto& [type, text] : samples) {
    std::string binary;
    append_binary_value(binary, type, *parse_text_value(type, text));
    for (int i = 0; i < 3000; ++i) {
      expect_text_round_trip(type, parse_text_value(type, mutate_bytes(text)));
      expect_text_round_trip(type, parse_binary_value(type, mutate_bytes(binary)));
    }
  }
}

}  // namespace
}  // namespace sidedb
