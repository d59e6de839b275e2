#include "types/key_encoding.h"

#include <cmath>

#include "types/big_endian.h"
#include "types/cast.h"
#include "types/scalar_text.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr char kValueMarker = 1;
constexpr char kNullMarker = 2;
constexpr char kSmallestNullMarker = 0;
constexpr char kEscapedNulSuffix = '\xff';
constexpr char kTerminatorSuffix = 1;

enum class NumericClass : char { kNegative = 1, kZero, kPositive, kNan };

void invert_bytes(std::string& key, size_t offset) {
  for (char& byte : std::span(key).subspan(offset)) byte = static_cast<char>(~byte);
}

int64_t convert_float_to_ordered_integer(double value) {
  constexpr int64_t kMaximum = std::numeric_limits<int64_t>::max();
  if (std::isnan(value)) return kMaximum;
  const int64_t magnitude = std::bit_cast<int64_t>(value) & kMaximum;
  return value < 0 ? -magnitude : magnitude;
}

void append_escaped_string(std::string& key, std::string_view bytes) {
  for (size_t offset = bytes.find('\0'); offset != std::string_view::npos; offset = bytes.find('\0')) {
    key.append(bytes.substr(0, offset + 1)).push_back(kEscapedNulSuffix);
    bytes.remove_prefix(offset + 1);
  }
  key.append(bytes).append({'\0', kTerminatorSuffix});
}

// decimal is not zero. After the class, a negative number has the inverted bytes of its absolute value.
void append_digits_key(std::string& key, bool is_negative, const DecimalDigits& decimal) {
  key.push_back(static_cast<char>(is_negative ? NumericClass::kNegative : NumericClass::kPositive));
  const size_t magnitude_offset = key.size();
  append_big_endian(key, static_cast<uint32_t>(decimal.exponent) ^ uint32_t{1} << 31);
  key.append(decimal.digits).push_back('\0');
  if (is_negative) invert_bytes(key, magnitude_offset);
}

// It copies the digits of text, because parsing and printing a long Numeric take quadratic time.
void append_numeric_text_key(std::string& key, std::string_view text) {
  const size_t begin = text.find_first_not_of("-0.");
  if (begin == std::string_view::npos || text.find_first_not_of("0123456789.", begin) != std::string_view::npos)
    return append_numeric_key(key, *Numeric::parse_text(text));
  const size_t point = std::min(text.find('.'), text.size());
  DecimalDigits decimal{std::string(text.substr(begin, text.find_last_not_of("0.") + 1 - begin)),
                        static_cast<int32_t>(point) - static_cast<int32_t>(begin) + (begin > point ? 1 : 0)};
  std::erase(decimal.digits, '.');
  append_digits_key(key, text.front() == '-', decimal);
}

void append_ascending_value(std::string& key, SqlType type, const Cell& cell) {
  SIDEDB_CHECK(cell.kind == get_cell_kind(type) && (cell.kind == CellKind::kInteger || is_key_type(type.id)));
  if (cell.kind == CellKind::kInteger) {
    const int64_t integer = is_float_type(type.id)
                                ? convert_float_to_ordered_integer(convert_cell_to_value(type, cell).get_float())
                                : cell.integer;
    append_big_endian(key, static_cast<uint64_t>(integer) ^ uint64_t{1} << 63);
  } else if (type.id == TypeId::kUuid) {
    key += cell.bytes;
  } else if (type.id == TypeId::kNumeric) {
    append_numeric_text_key(key, cell.bytes);
  } else {
    append_escaped_string(key, type.id == TypeId::kChar ? strip_trailing_spaces(cell.bytes) : cell.bytes);
  }
}

// In the functions below, mask is 0 for an ascending part and has every bit set for a descending one.
char read_masked_byte(ByteReader& reader, char mask) { return static_cast<char>(reader.read_fixed<char>() ^ mask); }

void skip_through_byte(ByteReader& reader, char byte) {
  reader.read_bytes(reader.get_remaining().find(byte));
  reader.read_bytes(1);
}

void skip_value(ByteReader& reader, SqlType type, char mask) {
  if (get_cell_kind(type) == CellKind::kInteger) {
    reader.read_bytes(sizeof(int64_t));
  } else if (type.id == TypeId::kUuid) {
    reader.read_bytes(kUuidBytes);
  } else if (type.id == TypeId::kNumeric) {
    const auto numeric_class = static_cast<NumericClass>(read_masked_byte(reader, mask));
    if (numeric_class == NumericClass::kZero || numeric_class == NumericClass::kNan) return;
    reader.read_bytes(sizeof(uint32_t));
    skip_through_byte(reader, numeric_class == NumericClass::kNegative ? static_cast<char>(~mask) : mask);
  } else {
    do {
      skip_through_byte(reader, mask);
    } while (read_masked_byte(reader, mask) == kEscapedNulSuffix && !reader.has_failed());
  }
}

Result<Numeric> decode_numeric_key(std::string part) {
  const auto numeric_class = static_cast<NumericClass>(part.front());
  if (numeric_class == NumericClass::kZero) return Numeric();
  if (numeric_class == NumericClass::kNan) return Numeric::make_nan();
  const bool is_negative = numeric_class == NumericClass::kNegative;
  if (is_negative) invert_bytes(part, 1);
  const auto exponent = static_cast<int32_t>(load_big_endian<uint32_t>(&part[1]) ^ uint32_t{1} << 31);
  return Numeric::parse_text(fmt::format("{}0.{}e{}", is_negative ? "-" : "", &part[1 + sizeof(uint32_t)], exponent));
}

// part is complete.
Result<Value> decode_ascending_value(std::string part, SqlType type) {
  if (get_cell_kind(type) == CellKind::kInteger) {
    const auto integer = static_cast<int64_t>(load_big_endian<uint64_t>(part.data()) ^ uint64_t{1} << 63);
    if (!is_float_type(type.id)) return convert_cell_to_value(type, Cell::make_integer(integer));
    const auto magnitude =
        std::bit_cast<double>(integer < 0 ? 0 - static_cast<uint64_t>(integer) : static_cast<uint64_t>(integer));
    return Value::make_float(integer < 0 ? -magnitude : magnitude);
  }
  if (type.id == TypeId::kUuid) return Value::make_string(std::move(part));
  if (type.id == TypeId::kNumeric) {
    SIDEDB_ASSIGN(Numeric number, decode_numeric_key(std::move(part)));
    return apply_modifier(type, Value::make_numeric(std::move(number)), CastContext::kAssignment);
  }
  std::string bytes;
  for (size_t i = 0; i + 2 < part.size(); i += part[i] == '\0' ? 2 : 1) bytes += part[i];
  return apply_modifier(type, Value::make_string(std::move(bytes)), CastContext::kAssignment);
}

}  // namespace

bool is_key_type(TypeId type) {
  return !is_json_type(type) && type != TypeId::kInterval && type != TypeId::kXid && !is_array_type(type);
}

void append_numeric_key(std::string& key, const Numeric& number) {
  if (number.get_sign() == 0)
    return key.push_back(static_cast<char>(number.is_nan() ? NumericClass::kNan : NumericClass::kZero));
  append_digits_key(key, number.get_sign() < 0, number.get_significant_digits());
}

void append_key_part(std::string& key, const KeyPartFormat& format, const Cell& cell) {
  const size_t part_offset = key.size();
  const bool is_null = format.is_nullable && is_null_cell(cell);
  const char null_marker = format.is_null_smallest ? kSmallestNullMarker : kNullMarker;
  if (format.is_nullable) key.push_back(is_null ? null_marker : kValueMarker);
  if (!is_null) append_ascending_value(key, format.type, cell);
  if (format.is_descending) invert_bytes(key, part_offset);
}

std::optional<size_t> get_key_part_size(std::string_view key, const KeyPartFormat& format) {
  const char mask = format.is_descending ? '\xff' : '\0';
  ByteReader reader(key);
  if (!format.is_nullable || read_masked_byte(reader, mask) == kValueMarker) skip_value(reader, format.type, mask);
  if (reader.has_failed()) return std::nullopt;
  return key.size() - reader.get_remaining().size();
}

Result<Value> read_key_part(std::string_view& key, const KeyPartFormat& format) {
  const std::optional<size_t> size = get_key_part_size(key, format);
  if (!size)
    return make_error(ErrorCode::kDataCorrupted, "a key ends within a part of type {}", format_type_name(format.type));
  std::string part(key.substr(0, *size));
  key.remove_prefix(*size);
  if (format.is_descending) invert_bytes(part, 0);
  if (format.is_nullable && part.front() != kValueMarker) return Value();
  return decode_ascending_value(part.substr(format.is_nullable ? 1 : 0), format.type);
}

}  // namespace sidedb
