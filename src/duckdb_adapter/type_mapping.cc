#include "duckdb_adapter/type_mapping.h"

#include <deque>

#include "duckdb_adapter/errors.h"
#include "types/big_endian.h"
#include "types/key_encoding.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

constexpr KeyPartFormat kNumericKeyFormat{SqlType{TypeId::kNumeric}};
// DuckDB flips this bit of a UUID's first half, so that signed order is byte order.
constexpr uint64_t kUuidSignBit = uint64_t{1} << 63;

struct TypePair {
  TypeId sql_type;
  LogicalTypeId logical_type;
};

// Each direction takes the first match.
constexpr TypePair kTypePairs[] = {
    {TypeId::kBoolean, LogicalTypeId::BOOLEAN},     {TypeId::kSmallint, LogicalTypeId::SMALLINT},
    {TypeId::kInteger, LogicalTypeId::INTEGER},     {TypeId::kBigint, LogicalTypeId::BIGINT},
    {TypeId::kReal, LogicalTypeId::FLOAT},          {TypeId::kDouble, LogicalTypeId::DOUBLE},
    {TypeId::kText, LogicalTypeId::VARCHAR},        {TypeId::kVarchar, LogicalTypeId::VARCHAR},
    {TypeId::kUnknown, LogicalTypeId::VARCHAR},     {TypeId::kBytea, LogicalTypeId::BLOB},
    {TypeId::kUuid, LogicalTypeId::UUID},           {TypeId::kDate, LogicalTypeId::DATE},
    {TypeId::kTimestamp, LogicalTypeId::TIMESTAMP}, {TypeId::kTimestampTz, LogicalTypeId::TIMESTAMP_TZ},
    {TypeId::kInterval, LogicalTypeId::INTERVAL},   {TypeId::kNumeric, LogicalTypeId::DECIMAL},
    {TypeId::kNumeric, LogicalTypeId::HUGEINT},     {TypeId::kNumeric, LogicalTypeId::UBIGINT},
    {TypeId::kSmallint, LogicalTypeId::TINYINT},    {TypeId::kSmallint, LogicalTypeId::UTINYINT},
    {TypeId::kInteger, LogicalTypeId::USMALLINT},   {TypeId::kBigint, LogicalTypeId::UINTEGER},
    {TypeId::kText, LogicalTypeId::SQLNULL},        {TypeId::kText, LogicalTypeId::STRING_LITERAL},
};

LogicalType make_aliased_type(LogicalTypeId id, const char* alias) {
  LogicalType type(id);
  type.SetAlias(alias);
  return type;
}

int64_t read_date(int32_t date) {
  if (date == kDateInfinity || date == -kDateInfinity) return date > 0 ? kDateInfinity : kDateNegativeInfinity;
  if (!is_date_in_range(date - kUnixEpochOffsetDays)) {
    throw_error({ErrorCode::kDatetimeFieldOverflow, "date out of range"});
  }
  return date - kUnixEpochOffsetDays;
}

int64_t read_timestamp(int64_t timestamp) {
  if (timestamp == kTimestampInfinity) return kTimestampInfinity;
  if (timestamp == -kTimestampInfinity) return kTimestampNegativeInfinity;
  int64_t stored = 0;
  if (__builtin_sub_overflow(timestamp, kUnixEpochOffsetMicroseconds, &stored) || !is_timestamp_in_range(stored)) {
    throw_error({ErrorCode::kDatetimeFieldOverflow, "timestamp out of range"});
  }
  return stored;
}

template <typename T>
void set_element(duckdb::Vector& vector, size_t row, T element) {
  reinterpret_cast<T*>(vector.GetData())[row] = element;
}

void write_string(duckdb::Vector& vector, size_t row, std::string_view bytes) {
  set_element(vector, row, duckdb::StringVector::AddStringOrBlob(vector, bytes.data(), bytes.size()));
}

void write_integer(duckdb::Vector& vector, size_t row, int64_t integer) {
  switch (vector.GetType().InternalType()) {
    case PhysicalType::BOOL:
      return set_element<bool>(vector, row, integer != 0);
    case PhysicalType::INT16:
      return set_element<int16_t>(vector, row, integer);
    case PhysicalType::INT32:
      return set_element<int32_t>(vector, row, integer);
    default:
      return set_element<int64_t>(vector, row, integer);
  }
}

void write_decimal(duckdb::Vector& vector, size_t row, const Numeric& numeric) {
  const int32_t precision = duckdb::DecimalType::GetWidth(vector.GetType());
  const int32_t scale = duckdb::DecimalType::GetScale(vector.GetType());
  const std::optional<int64_t> scaled =
      get_or_throw(numeric.fit_to_precision(precision, scale)).get_scaled_integer(scale);
  if (!scaled) {
    throw_error(make_error(ErrorCode::kFeatureNotSupported,
                           "NaN or more than 18 digits in numeric({},{}) is not supported in scans", precision, scale));
  }
  if (vector.GetType().InternalType() == PhysicalType::INT128)
    return set_element(vector, row, duckdb::hugeint_t(*scaled));
  write_integer(vector, row, *scaled);
}

void write_exact_numeric(duckdb::Vector& vector, size_t row, const Numeric& numeric) {
  std::string text;
  numeric.append_text(text);
  std::string bytes;
  append_key_part(bytes, kNumericKeyFormat, Cell::make_bytes(text));
  write_string(vector, row, bytes.append(text));
}

}  // namespace

const LogicalType& get_exact_numeric_type() {
  static const LogicalType type = make_aliased_type(LogicalTypeId::BLOB, "numeric");
  return type;
}

const LogicalType& get_padded_text_type() {
  static const LogicalType type = make_aliased_type(LogicalTypeId::VARCHAR, "character");
  return type;
}

LogicalType get_logical_type(SqlType type) {
  if (is_scaled_numeric(type)) return LogicalType::DECIMAL(get_numeric_precision(type), get_numeric_scale(type));
  if (type.id == TypeId::kNumeric) return get_exact_numeric_type();
  if (type.id == TypeId::kChar) return get_padded_text_type();
  if (type.id == TypeId::kJsonb) return LogicalType::JSON();
  const auto* pair = std::ranges::find(kTypePairs, type.id, &TypePair::sql_type);
  if (pair == std::end(kTypePairs)) {
    throw_error(make_error(ErrorCode::kFeatureNotSupported, "the type with OID {} is not supported",
                           static_cast<uint32_t>(type.id)));
  }
  return pair->logical_type;
}

TypeId get_sql_type(const LogicalType& type) {
  if (type == get_exact_numeric_type()) return TypeId::kNumeric;
  if (type == get_padded_text_type()) return TypeId::kChar;
  if (type.IsJSONType()) return TypeId::kJsonb;
  const auto* pair = std::ranges::find(kTypePairs, type.id(), &TypePair::logical_type);
  if (pair == std::end(kTypePairs)) {
    throw_error(make_error(ErrorCode::kFeatureNotSupported, "a value of type {} is not supported", type.ToString()));
  }
  return pair->sql_type;
}

bool is_readable_type(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL || type.id() == LogicalTypeId::HUGEINT ||
         type.id() == get_logical_type({get_sql_type(type)}).id();
}

int64_t convert_stored_timestamp(int64_t timestamp) {
  if (!is_extreme_timestamp(timestamp)) return timestamp + kUnixEpochOffsetMicroseconds;
  if (is_finite_timestamp(timestamp)) {
    throw_error({ErrorCode::kFeatureNotSupported, "a timestamp after the year 294246 is not supported in scans"});
  }
  return timestamp > 0 ? kTimestampInfinity : -kTimestampInfinity;
}

std::string_view get_numeric_key(std::string_view exact_numeric) {
  return exact_numeric.substr(0, get_key_part_size(exact_numeric, kNumericKeyFormat).value_or(0));
}

Numeric decode_exact_numeric(std::string_view exact_numeric) {
  return get_or_throw(Numeric::parse_text(exact_numeric.substr(get_numeric_key(exact_numeric).size())));
}

ValueReader::ValueReader(duckdb::Vector& vector, size_t row_count) : type_(vector.GetType()) {
  vector.ToUnifiedFormat(row_count, format_);
}

Int128 ValueReader::read_integer(size_t index) const {
  switch (type_.InternalType()) {
    case PhysicalType::BOOL:
      return get_element<bool>(index) ? 1 : 0;
    case PhysicalType::INT16:
      return get_element<int16_t>(index);
    case PhysicalType::INT32:
      return get_element<int32_t>(index);
    case PhysicalType::INT64:
      return get_element<int64_t>(index);
    case PhysicalType::INT128:
      return convert_hugeint(get_element<duckdb::hugeint_t>(index));
    default:
      throw_error(make_error(ErrorCode::kInternalError, "cannot read a value of type {}", type_.ToString()));
  }
}

Value ValueReader::read_value(size_t row) const {
  const size_t index = format_.sel->get_index(row);
  if (!format_.validity.RowIsValid(index)) return {};
  switch (type_.id()) {
    case LogicalTypeId::FLOAT:
      return Value::make_float(get_element<float>(index));
    case LogicalTypeId::DOUBLE:
      return Value::make_float(get_element<double>(index));
    case LogicalTypeId::DECIMAL:
      return Value::make_numeric(Numeric(read_integer(index), duckdb::DecimalType::GetScale(type_)));
    case LogicalTypeId::HUGEINT:
      return Value::make_numeric(Numeric(read_integer(index)));
    case LogicalTypeId::DATE:
      return Value::make_integer(read_date(get_element<int32_t>(index)));
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
      return Value::make_integer(read_timestamp(get_element<int64_t>(index)));
    case LogicalTypeId::INTERVAL: {
      const auto& interval = get_element<duckdb::interval_t>(index);
      return Value::make_interval({interval.months, interval.days, interval.micros});
    }
    case LogicalTypeId::UUID: {
      std::string bytes;
      append_big_endian<uint64_t>(bytes, get_element<duckdb::hugeint_t>(index).upper ^ kUuidSignBit);
      append_big_endian<uint64_t>(bytes, get_element<duckdb::hugeint_t>(index).lower);
      return Value::make_string(std::move(bytes));
    }
    case LogicalTypeId::BLOB:
      if (type_.HasAlias())
        return Value::make_numeric(decode_exact_numeric(get_view(get_element<duckdb::string_t>(index))));
      [[fallthrough]];
    case LogicalTypeId::VARCHAR:
      return Value::make_string(get_element<duckdb::string_t>(index).GetString());
    default:
      return Value::make_integer(static_cast<int64_t>(read_integer(index)));
  }
}

void write_value(duckdb::Vector& vector, size_t row, const Value& value) {
  if (value.is_null()) return duckdb::FlatVector::SetNull(vector, row, true);
  switch (vector.GetType().id()) {
    case LogicalTypeId::FLOAT:
      return set_element<float>(vector, row, value.get_float());
    case LogicalTypeId::DOUBLE:
      return set_element<double>(vector, row, value.get_float());
    case LogicalTypeId::DECIMAL:
      return write_decimal(vector, row, value.get_numeric());
    case LogicalTypeId::DATE:
      return set_element(vector, row, convert_stored_date(value.get_integer()));
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
      return set_element(vector, row, convert_stored_timestamp(value.get_integer()));
    case LogicalTypeId::INTERVAL: {
      const Interval& interval = value.get_interval();
      return set_element(vector, row, duckdb::interval_t{interval.months, interval.days, interval.microseconds});
    }
    case LogicalTypeId::UUID: {
      const char* bytes = value.get_string().data();
      const auto upper = static_cast<int64_t>(load_big_endian<uint64_t>(bytes) ^ kUuidSignBit);
      return set_element(vector, row, duckdb::hugeint_t(upper, load_big_endian<uint64_t>(bytes + sizeof upper)));
    }
    case LogicalTypeId::BLOB:
      if (vector.GetType().HasAlias()) return write_exact_numeric(vector, row, value.get_numeric());
      [[fallthrough]];
    case LogicalTypeId::VARCHAR:
      return write_string(vector, row, value.get_string());
    default:
      return write_integer(vector, row, value.get_integer());
  }
}

duckdb::Value convert_to_duckdb_value(SqlType type, const Value& value) {
  duckdb::Vector vector(get_logical_type(type), 1);
  write_value(vector, 0, value);
  return vector.GetValue(0);
}

Value convert_from_duckdb_value(const duckdb::Value& value) {
  duckdb::Vector vector(value);
  return ValueReader(vector, 1).read_value(0);
}

void evaluate_rows(std::span<duckdb::Vector> inputs, size_t row_count, duckdb::Vector& result, RowFunction function) {
  const bool is_constant = std::ranges::all_of(
      inputs, [](const duckdb::Vector& input) { return input.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR; });
  if (is_constant) row_count = 1;
  std::deque<ValueReader> readers;
  for (duckdb::Vector& input : inputs) readers.emplace_back(input, row_count);
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  duckdb::FlatVector::Validity(result).Reset();
  std::vector<Value> arguments(inputs.size());
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < inputs.size(); ++i) arguments[i] = readers[i].read_value(row);
    const bool has_null = std::ranges::any_of(arguments, &Value::is_null);
    write_value(result, row, has_null ? Value() : get_or_throw(function(arguments)));
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace sidedb
