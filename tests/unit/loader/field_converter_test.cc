#include "bulk_load/input/field_converter.h"

#include <random>

#include "bulk_load/input/canonical_values.h"
#include "loader_fixture.h"
#include "types/cell.h"

namespace sidedb {
namespace {

struct TypeSamples {
  std::string type_name;
  std::vector<int32_t> type_arguments;
  std::vector<std::string> texts;
};

std::vector<TypeSamples> list_type_samples() {
  const std::vector<std::string> integers = {"0",
                                             "-7",
                                             "32767",
                                             "-32768",
                                             "2147483647",
                                             "-2147483648",
                                             "123456789012",
                                             "9223372036854775807",
                                             "-9223372036854775808"};
  const std::vector<std::string> decimals = {"0",
                                             "-0.5",
                                             "0.25",
                                             "12.50",
                                             "-9999999999.99",
                                             "999999999999999999",
                                             "0.999999999999999999",
                                             "123456789.123456789"};
  const std::vector<std::string> timestamps = {"2024-02-29 23:59:59",           "0001-01-01T00:00:00Z",
                                               "9999-12-31 19:30:28.999999+15", "1900-02-28 01:02:03.5-03:30",
                                               "2026-03-29 02:30:00.123",       "1999-12-31T23:59:59.995+00:59"};
  return {{"int2", {}, integers},
          {"int4", {}, integers},
          {"int8", {}, integers},
          {"numeric", {12, 2}, decimals},
          {"numeric", {18, 0}, decimals},
          {"numeric", {18, 9}, decimals},
          {"numeric", {18, 18}, decimals},
          {"numeric", {2, 2}, decimals},
          {"bool", {}, {"t", "f", "true", "false"}},
          {"date", {}, {"2024-02-29", "0001-01-01", "9999-12-31", "1900-02-28", "2000-10-30"}},
          {"timestamp", {}, timestamps},
          {"timestamptz", {}, timestamps},
          {"timestamptz", {2}, timestamps},
          {"varchar", {3}, {"", "abc", "ab  "}},
          {"uuid", {}, {"baf7fd79-63bd-FEC9-a5c2-7c20cb3cf9ac", "00000000-9999-aaaa-ffff-AAAAFFFF0909"}}};
}

std::string mutate_text(std::string text, std::mt19937_64& random) {
  constexpr std::string_view kCharacters = "00112233456789999-+.: TZ/afAFgG@`";
  for (uint64_t count = random() % 3; count > 0; --count) {
    const size_t offset = random() % (text.size() + 1);
    const char character =
        random() % 8 == 0 ? static_cast<char>(1 + random() % 127) : kCharacters[random() % kCharacters.size()];
    const uint64_t kind = random() % 4;
    text.replace(offset, kind == 0 ? 0 : 1, kind == 1 ? 0 : 1, character);
  }
  return text;
}

TEST(FieldConverterTest, AgreesWithParseCellOnMutatedCanonicalValues) {
  std::mt19937_64 random(1);
  for (const auto& [type_name, type_arguments, texts] : list_type_samples()) {
    for (const std::string zone_name : {"UTC", "Europe/Berlin"}) {
      const SqlType type = *resolve_type_name(type_name, type_arguments);
      RowLayout layout;
      layout.table = std::make_shared<Table>(Table{.columns = {{ColumnId(1), "value", type}}});
      layout.field_names = {"value"};
      layout.sources.emplace_back().field_index = 0;
      layout.value_format.time_zone = zone_name;
      const TimeZone time_zone = *load_time_zone(zone_name);
      FieldConverter converter = *FieldConverter::create(layout, {});
      CellArena arena;
      for (int i = 0; i < 10'000; ++i, arena.clear()) {
        const std::string text = mutate_text(texts[i % texts.size()], random);
        const TextField field{text};
        Cell cell;
        const Status status = converter.convert_fields({&field, 1}, /*is_valid_utf8=*/true, 0, {&cell, 1}, arena);
        const Result<Cell> expected = parse_cell(type, text, time_zone, arena);
        ASSERT_EQ(status.is_ok(), expected.is_ok()) << type_name << " " << text;
        ASSERT_TRUE(!expected || cell == *expected) << type_name << " " << text;
      }
    }
  }
}

TEST(FieldConverterTest, ExportedSpellingsAreCanonical) {
  int64_t value = 0;
  EXPECT_TRUE(parse_canonical_integer("-1234567890123456789", INT64_MAX, value));
  EXPECT_TRUE(parse_canonical_decimal("8040.6", 2, 999'999, value));
  EXPECT_EQ(value, 804'060);
  std::optional<int64_t> utc_offset;
  EXPECT_TRUE(parse_canonical_timestamp("2000-01-02 00:00:01.25-05:30", value, utc_offset));
  EXPECT_EQ(value, kMicrosecondsPerDay + 1'250'000);
  EXPECT_EQ(utc_offset, -330 * kMicrosecondsPerMinute);
  std::array<char, 16> uuid;
  EXPECT_TRUE(parse_canonical_uuid("baf7fd79-63bd-FEC9-a5c2-7c20cb3cf9ac", uuid));
}

}  // namespace
}  // namespace sidedb
