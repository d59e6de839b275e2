#include "types/table_codec.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "unit/types/test_types.h"

namespace sidedb {
namespace {

std::string encode_part(const KeyPartFormat& format, const Cell& cell) {
  std::string key;
  append_key_part(key, format, cell);
  return key;
}

void expect_keys_follow_value_order(const KeyPartFormat& format, const std::vector<Cell>& cells) {
  for (const Cell& left : cells) {
    const std::string left_key = encode_part(format, left);
    EXPECT_EQ(get_key_part_size(left_key + "\xff\x01", format), left_key.size());
    EXPECT_EQ(get_key_part_size(left_key.substr(0, left_key.size() - 1), format), std::nullopt);
    for (const Cell& right : cells) {
      const std::string right_key = encode_part(format, right);
      const std::weak_ordering order = compare_values(format.type.id, convert_cell_to_value(format.type, left),
                                                      convert_cell_to_value(format.type, right));
      EXPECT_TRUE((left_key <=> right_key) == (format.is_descending ? 0 <=> order : order))
          << absl::BytesToHexString(left_key) << " " << absl::BytesToHexString(right_key);
      EXPECT_EQ(left_key.starts_with(right_key), order == 0);
    }
  }
}

TEST(KeyEncodingTest, KeysFollowValueOrderAndArePrefixFree) {
  const std::pair<const char*, const char*> samples[] = {
      {"bigint", "-9223372036854775808|-1|0|1|256|9223372036854775807"},
      {"real", "-inf|-1.5|-1e-45|-0|0|1|inf|nan"},
      {"float8", "-inf|-2|-1.5|-0|0|5e-324|inf|nan"},
      {"numeric(6,2)", "-1|0|1|1.00|9999.99|nan"},
      {"numeric", "-1e50|-10|-1.01|-1.0|-1|-0.01|0|0.00|1e-50|0.1|1|1.00|1.01|9|10|1e255|1e256|nan"},
      {"bytea", R"(\x|\x00|\x0000|\x0001|\x00ff|\x01|\xff|\xff00|\xffff)"},
      {"text", "|a|a |ab|b|é"},
      {"bpchar", "| |a|a  |a\t|a b"},
      {"timestamptz", "-infinity|1999-12-31|2000-01-01|infinity"},
      {"uuid", "00000000000000000000000000000001|80000000000000000000000000000000"}};
  for (const auto& [type_name, texts] : samples) {
    SCOPED_TRACE(type_name);
    const SqlType type = parse_type(type_name);
    CellArena arena;
    std::vector<Cell> cells;
    for (const std::string_view text : absl::StrSplit(texts, '|')) cells.push_back(*parse_cell(type, text, {}, arena));
    for (const bool is_descending : {false, true}) expect_keys_follow_value_order({type, false, is_descending}, cells);
    cells.push_back(Cell::make_null());
    for (const bool is_descending : {false, true}) expect_keys_follow_value_order({type, true, is_descending}, cells);
  }
}

TEST(KeyEncodingTest, StoredFormatIsStable) {
  const auto encode_text = [](const char* type_name, const char* text) {
    CellArena arena;
    return absl::BytesToHexString(
        encode_part({parse_type(type_name)}, *parse_cell(parse_type(type_name), text, {}, arena)));
  };
  EXPECT_EQ(encode_text("smallint", "-1"), "7fffffffffffffff");
  EXPECT_EQ(encode_text("numeric(12,2)", "2.56"), "8000000000000100");
  EXPECT_EQ(encode_text("date", "2000-01-02"), "8000000000000001");
  EXPECT_EQ(encode_text("real", "1"), "bff0000000000000");
  EXPECT_EQ(encode_text("bytea", "\\x6100"), "6100ff0001");
  EXPECT_EQ(encode_text("numeric", "12.50"), "038000000231323500");
}

TEST(KeyEncodingTest, NumericTextHasTheKeyOfItsValue) {
  for (const char* text : {"0", "-0.00", "7", "-100", "100.00", "10.01", "0.5", "-0.00250", "007.", "1e3", "NaN"}) {
    std::string expected_key;
    append_numeric_key(expected_key, *Numeric::parse_text(text));
    EXPECT_EQ(encode_part({{TypeId::kNumeric}}, Cell::make_bytes(text)), expected_key) << text;
  }
}

class TableCodecTest : public testing::Test {
 protected:
  Table table{.name = "items",
              .columns = {{ColumnId(1), "id", {TypeId::kBigint}},
                          {ColumnId(3), "name", {TypeId::kText}},
                          {ColumnId(4), "price", make_numeric_type(6, 2)}},
              .primary_key = {{ColumnId(1)}},
              .indexes = {{.name = "items_by_name", .columns = {{ColumnId(3), true, true}, {ColumnId(4), true}}}}};
  std::vector<Cell> cells = {Cell::make_integer(7), Cell::make_bytes("x"), Cell::make_integer(150)};
};

TEST_F(TableCodecTest, DecodesRowAfterSchemaChange) {
  std::string row;
  TableCodec(table).append_row(row, cells);
  table.indexes.clear();
  table.columns.erase(table.columns.begin() + 1);
  table.columns.push_back({ColumnId(5), "added", {TypeId::kText}});
  ASSERT_TRUE(TableCodec(table).decode_row(row, cells));
  EXPECT_EQ(cells, (std::vector{Cell::make_integer(7), Cell::make_integer(150), Cell::make_null()}));
  EXPECT_EQ(get_sqlstate(TableCodec(table).decode_row(row.substr(0, row.size() - 1), cells)), "XX001");
}

TEST_F(TableCodecTest, IndexKeyEndsWithPrimaryKey) {
  const TableCodec codec(table);
  std::string primary_key;
  std::string index_key;
  ASSERT_TRUE(codec.append_primary_key(primary_key, cells));
  const KeyCodec index_codec(table, "", table.indexes[0].columns);
  ASSERT_TRUE(index_codec.append_key(index_key, cells));
  index_key += primary_key;
  EXPECT_EQ(*index_codec.get_key_suffix(index_key), primary_key);
  EXPECT_EQ(get_sqlstate(index_codec.get_key_suffix(index_key.substr(0, 6))), "XX001");
  EXPECT_EQ(index_codec.format_key(cells), "(name, price)=(x, 1.50)");
}

TEST_F(TableCodecTest, RefusesNullAndOversizedKeys) {
  const TableCodec codec(table);
  const std::string name(kMaximumKeyBytes, 'a');
  cells = {Cell::make_null(), Cell::make_bytes(name), Cell::make_null()};
  std::string key;
  const KeyCodec index_codec(table, "", table.indexes[0].columns);
  EXPECT_TRUE(index_codec.has_null(cells));
  EXPECT_EQ(get_sqlstate(codec.append_primary_key(key, cells)), "23502");
  EXPECT_EQ(get_sqlstate(index_codec.append_key(key, cells)), "54000");
}

}  // namespace
}  // namespace sidedb
