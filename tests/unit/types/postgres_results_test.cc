// Replays the results of PostgreSQL 17 that record_postgres_results.py has recorded.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "types/binary_format.h"
#include "types/cast.h"
#include "types/cell.h"
#include "types/text_format.h"
#include "unit/types/test_types.h"

namespace sidedb {
namespace {

struct RecordedCase {
  TimeZone time_zone;
  std::string operation;
  SqlType first_type;
  std::string first_text;
  SqlType second_type;
  std::string second_text;
};

TypeId get_result_type(const RecordedCase& test_case) {
  if (test_case.operation == "cast") return test_case.second_type.id;
  if (test_case.operation == "compare") return TypeId::kInteger;
  return test_case.second_type.id == TypeId::kTimestampTz ? TypeId::kInterval : test_case.first_type.id;
}

Result<Numeric> apply_numeric_operator(const std::string& operation, const Numeric& left, const Value& right) {
  if (operation == "round") return left.round_to_scale(right.get_integer());
  if (operation == "+") return add_numerics(left, right.get_numeric());
  if (operation == "-") return subtract_numerics(left, right.get_numeric());
  if (operation == "*") return multiply_numerics(left, right.get_numeric());
  if (operation == "/") return divide_numerics(left, right.get_numeric());
  return compute_numeric_remainder(left, right.get_numeric());
}

Result<Interval> apply_interval_operator(const std::string& operation, const Value& left, const Value& right) {
  if (operation == "-") return subtract_timestamps(left.get_integer(), right.get_integer());
  return (operation == "*" ? multiply_interval : divide_interval)(left.get_interval(), right.get_float());
}

Result<Value> evaluate_case(const RecordedCase& test_case) {
  const auto& [time_zone, operation, first_type, first_text, second_type, second_text] = test_case;
  SIDEDB_ASSIGN(const Value first, cast_value(TypeId::kUnknown, first_type, Value::make_string(first_text),
                                              CastContext::kExplicit, {time_zone}));
  if (operation == "cast") return cast_value(first_type.id, second_type, first, CastContext::kExplicit, {time_zone});
  SIDEDB_ASSIGN(const Value second, parse_text_value(second_type.id, second_text, time_zone));
  if (operation == "compare") {
    const std::weak_ordering order = compare_values(first_type.id, first, second);
    return Value::make_integer(order < 0 ? -1 : order > 0 ? 1 : 0);
  }
  if (first_type.id == TypeId::kNumeric) {
    SIDEDB_ASSIGN(const Numeric number, apply_numeric_operator(operation, first.get_numeric(), second));
    return Value::make_numeric(number);
  }
  if (operation == "+") {
    SIDEDB_ASSIGN(const int64_t sum, add_interval_to_timestamp(first.get_integer(), second.get_interval(), time_zone));
    return Value::make_integer(sum);
  }
  SIDEDB_ASSIGN(const Interval interval, apply_interval_operator(operation, first, second));
  return Value::make_interval(interval);
}

// In the format of the recorded results.
nlohmann::json describe_result(TypeId type, const Result<Value>& value, TimeZone time_zone) {
  if (!value) return get_sqlstate(value);
  std::string binary;
  append_binary_value(binary, type, *value);
  return nlohmann::json::array({format_value(type, *value, {time_zone}), absl::BytesToHexString(binary)});
}

void expect_cell_matches_assignment(SqlType type, const std::string& text, TimeZone time_zone) {
  const Result<Value> expected =
      cast_value(TypeId::kUnknown, type, Value::make_string(text), CastContext::kAssignment, {time_zone});
  CellArena arena;
  const Result<Cell> cell = parse_cell(type, text, time_zone, arena);
  ASSERT_EQ(get_sqlstate(cell), get_sqlstate(expected));
  if (!cell) return;
  EXPECT_EQ(cell->kind, get_cell_kind(type));
  EXPECT_EQ(*cell, convert_value_to_cell(type, *expected, arena));
  EXPECT_EQ(format_value(type.id, convert_cell_to_value(type, *cell)), format_value(type.id, *expected));
}

TEST(PostgresResultsTest, MatchesEveryRecordedCase) {
  std::ifstream file(POSTGRES_RESULTS_PATH);
  size_t case_count = 0;
  for (std::string line; std::getline(file, line); ++case_count) {
    SCOPED_TRACE(line);
    const nlohmann::json fields = nlohmann::json::parse(line);
    const auto get_field = [&](size_t index) { return fields[index].get<std::string>(); };
    const RecordedCase test_case{*load_time_zone(get_field(0)), get_field(1), parse_type(get_field(2)), get_field(3),
                                 parse_type(get_field(4)),      get_field(5)};
    const TypeId type = get_result_type(test_case);
    const nlohmann::json& expected = fields[6];
    EXPECT_EQ(describe_result(type, evaluate_case(test_case), test_case.time_zone).dump(), expected.dump());
    if (std::string binary; expected.is_array() && absl::HexStringToBytes(expected[1].get<std::string>(), &binary)) {
      EXPECT_EQ(describe_result(type, parse_binary_value(type, binary), test_case.time_zone).dump(), expected.dump());
    }
    if (test_case.first_type.id == TypeId::kUnknown)
      expect_cell_matches_assignment(test_case.second_type, test_case.first_text, test_case.time_zone);
  }
  EXPECT_GT(case_count, 500);
}

}  // namespace
}  // namespace sidedb
