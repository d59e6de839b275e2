#include "types/cell.h"

#include "types/binary_format.h"
#include "types/cast.h"
#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/scalar_text.h"
#include "types/text_format.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

Result<Cell> parse_string_cell(SqlType type, std::string_view text, CellArena& arena) {
  SIDEDB_TRY(check_value_size(text.size()));
  SIDEDB_TRY(validate_utf8(text));
  if (type.modifier < 0 || (type.id == TypeId::kVarchar && text.size() <= static_cast<size_t>(get_string_length(type))))
    return Cell::make_bytes(text);
  SIDEDB_ASSIGN(const FittedString fitted, fit_string_to_length(type, text, CastContext::kAssignment));
  if (fitted.padding_size == 0) return Cell::make_bytes(fitted.text);
  return Cell::make_bytes(arena.allocate_string().append(fitted.text).append(fitted.padding_size, ' '));
}

Result<Cell> parse_numeric_cell(SqlType type, std::string_view text, CellArena& arena) {
  const Result<Numeric> number = Numeric::parse_text(text);
  SIDEDB_TRY(number);
  if (is_scaled_numeric(type)) {
    const std::optional<int64_t> scaled = number->get_scaled_integer(get_numeric_scale(type));
    const Int128 limit = get_power_of_ten(get_numeric_precision(type));
    if (scaled && *scaled < limit && *scaled > -limit) return Cell::make_integer(*scaled);
  }
  SIDEDB_ASSIGN(const Value value, apply_modifier(type, Value::make_numeric(*number), CastContext::kAssignment));
  return convert_value_to_cell(type, value, arena);
}

}  // namespace

Cell convert_value_to_cell(SqlType type, const Value& value, CellArena& arena) {
  if (value.is_null()) return Cell::make_null();
  if (type.id == TypeId::kReal)
    return Cell::make_integer(std::bit_cast<uint32_t>(static_cast<float>(value.get_float())));
  if (type.id == TypeId::kDouble) return Cell::make_integer(std::bit_cast<int64_t>(value.get_float()));
  if (is_scaled_numeric(type)) {
    if (value.get_numeric().is_nan()) return Cell::make_integer(kScaledNumericNan);
    const std::optional<int64_t> scaled = value.get_numeric().get_scaled_integer(get_numeric_scale(type));
    SIDEDB_CHECK(scaled.has_value());
    return Cell::make_integer(*scaled);
  }
  if (get_cell_kind(type) == CellKind::kInteger) return Cell::make_integer(value.get_integer());
  if (type.id != TypeId::kNumeric && type.id != TypeId::kInterval) return Cell::make_bytes(value.get_string());
  std::string& bytes = arena.allocate_string();
  if (type.id == TypeId::kNumeric) {
    value.get_numeric().append_text(bytes);
  } else {
    append_binary_value(bytes, type.id, value);
  }
  return Cell::make_bytes(bytes);
}

Value convert_cell_to_value(SqlType type, const Cell& cell) {
  if (cell.kind == CellKind::kBytes) {
    if (type.id == TypeId::kNumeric) return *parse_text_value(type.id, cell.bytes);
    if (type.id == TypeId::kInterval) return *parse_binary_value(type.id, cell.bytes);
    return Value::make_string(std::string(cell.bytes));
  }
  if (cell.kind != CellKind::kInteger) return {};
  if (type.id == TypeId::kReal) return Value::make_float(std::bit_cast<float>(static_cast<uint32_t>(cell.integer)));
  if (type.id == TypeId::kDouble) return Value::make_float(std::bit_cast<double>(cell.integer));
  if (type.id != TypeId::kNumeric) return Value::make_integer(cell.integer);
  return Value::make_numeric(cell.integer == kScaledNumericNan ? Numeric::make_nan()
                                                               : Numeric(cell.integer, get_numeric_scale(type)));
}

Result<Cell> parse_cell(SqlType type, std::string_view text, TimeZone time_zone, CellArena& arena) {
  if (is_string_type(type.id) && type.id != TypeId::kName) return parse_string_cell(type, text, arena);
  if (is_integer_type(type.id)) {
    SIDEDB_ASSIGN(const int64_t integer, parse_integer(type.id, text));
    return Cell::make_integer(integer);
  }
  if (is_datetime_type(type.id)) {
    SIDEDB_ASSIGN(const int64_t datetime, parse_datetime(type.id, text, time_zone));
    return Cell::make_integer(type.modifier < 0 ? datetime : round_timestamp(datetime, type.modifier));
  }
  if (type.id == TypeId::kNumeric) return parse_numeric_cell(type, text, arena);
  if (type.id == TypeId::kBoolean) {
    SIDEDB_ASSIGN(const bool boolean, parse_boolean(text));
    return Cell::make_integer(boolean ? 1 : 0);
  }
  if (type.id == TypeId::kInterval && type.modifier >= 0) {
    SIDEDB_ASSIGN(const Value value, parse_interval_with_fields(text, type.modifier));
    return convert_value_to_cell(type, value, arena);
  }
  if (is_float_type(type.id) || type.id == TypeId::kInterval) {
    SIDEDB_ASSIGN(const Value value, parse_text_value(type.id, text));
    return convert_value_to_cell(type, value, arena);
  }
  if (has_integer_values(type.id) || is_array_type(type.id)) {
    SIDEDB_ASSIGN(Value value, parse_text_value(type.id, text, time_zone));
    SIDEDB_ASSIGN(value, apply_modifier(type, std::move(value), CastContext::kAssignment));
    if (has_integer_values(type.id)) return Cell::make_integer(value.get_integer());
    return Cell::make_bytes(arena.allocate_string().append(value.get_string()));
  }
  std::string& bytes = arena.allocate_string();
  SIDEDB_TRY(parse_string_value(type.id, text, bytes));
  return Cell::make_bytes(bytes);
}

}  // namespace sidedb
