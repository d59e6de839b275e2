#include "duckdb_adapter/type_mapping.h"

#include <cstring>

#include "duckdb_adapter/errors.h"
#include "types/big_endian.h"
#include "types/key_encoding.h"
#include "types/numeric_access.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

constexpr KeyPartFormat kNumericKeyFormat{SqlType{TypeId::kNumeric}};
// Flipping it makes signed order the byte order. DuckDB does so in the first half of a UUID.
constexpr uint64_t kSignBit = uint64_t{1} << 63;

constexpr size_t kIntervalKeyBytes = 16;

constexpr std::pair<TypeId, LogicalTypeId> kPlainTypes[] = {
    {TypeId::kBoolean, LogicalTypeId::BOOLEAN},     {TypeId::kSmallint, LogicalTypeId::SMALLINT},
    {TypeId::kInteger, LogicalTypeId::INTEGER},     {TypeId::kBigint, LogicalTypeId::BIGINT},
    {TypeId::kReal, LogicalTypeId::FLOAT},          {TypeId::kDouble, LogicalTypeId::DOUBLE},
    {TypeId::kText, LogicalTypeId::VARCHAR},        {TypeId::kVarchar, LogicalTypeId::VARCHAR},
    {TypeId::kChar, LogicalTypeId::VARCHAR},        {TypeId::kJsonb, LogicalTypeId::VARCHAR},
    {TypeId::kName, LogicalTypeId::VARCHAR},        {TypeId::kJson, LogicalTypeId::VARCHAR},
    {TypeId::kNodeTree, LogicalTypeId::VARCHAR},    {TypeId::kAclItem, LogicalTypeId::VARCHAR},
    {TypeId::kInternalChar, LogicalTypeId::BLOB},   {TypeId::kTime, LogicalTypeId::BIGINT},
    {TypeId::kOid, LogicalTypeId::BIGINT},          {TypeId::kXid, LogicalTypeId::BIGINT},
    {TypeId::kUnknown, LogicalTypeId::VARCHAR},     {TypeId::kBytea, LogicalTypeId::BLOB},
    {TypeId::kUuid, LogicalTypeId::UUID},           {TypeId::kDate, LogicalTypeId::DATE},
    {TypeId::kTimestamp, LogicalTypeId::TIMESTAMP}, {TypeId::kTimestampTz, LogicalTypeId::TIMESTAMP_TZ}};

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
  thread_local std::string bytes;
  bytes.clear();
  append_numeric_key(bytes, numeric);
  const std::optional<Int128> coefficient = NumericAccess::get_small_coefficient(numeric, numeric.get_scale());
  if (coefficient && !numeric.is_nan()) {
    const bool is_narrow = *coefficient == static_cast<int64_t>(*coefficient);
    const size_t size = is_narrow ? sizeof(int64_t) : sizeof(Int128);
    append_big_endian(bytes, static_cast<uint16_t>(numeric.get_scale()));
    bytes.append(reinterpret_cast<const char*>(&*coefficient), size).push_back(static_cast<char>(size));
  } else {
    numeric.append_text(bytes);
  }
  write_string(vector, row, bytes);
}

void write_interval(duckdb::Vector& vector, size_t row, const Interval& interval) {
  const Int128 length = get_interval_microseconds(interval);
  std::string bytes;
  append_big_endian<uint64_t>(bytes, static_cast<uint64_t>(length >> 64) ^ kSignBit);
  append_big_endian<uint64_t>(bytes, static_cast<uint64_t>(length));
  write_string(vector, row, bytes.append(reinterpret_cast<const char*>(&interval), sizeof interval));
}

}  // namespace

const LogicalType& get_exact_numeric_type() {
  static const LogicalType type = make_aliased_type(LogicalTypeId::BLOB, "sidedb_numeric");
  return type;
}

const LogicalType& get_interval_type() {
  static const LogicalType type = make_aliased_type(LogicalTypeId::BLOB, "sidedb_interval");
  return type;
}

LogicalType get_logical_type(SqlType type) {
  if (is_scaled_numeric(type)) return LogicalType::DECIMAL(get_numeric_precision(type), get_numeric_scale(type));
  if (type.id == TypeId::kNumeric) return get_exact_numeric_type();
  if (type.id == TypeId::kInterval) return get_interval_type();
  if (is_array_type(type.id) || type.id == TypeId::kRecord || is_object_reference_type(type.id) ||
      is_enum_type(type.id) || is_network_type(type.id))
    return LogicalType::BLOB;
  const auto* pair = std::ranges::find(kPlainTypes, type.id, &std::pair<TypeId, LogicalTypeId>::first);
  if (pair == std::end(kPlainTypes)) {
    throw_error(make_error(ErrorCode::kFeatureNotSupported, "the type with OID {} is not supported",
                           static_cast<uint32_t>(type.id)));
  }
  return pair->second;
}

void check_vector_type(const LogicalType& actual, const LogicalType& expected) {
  const bool are_decimals = actual.id() == LogicalTypeId::DECIMAL && expected.id() == LogicalTypeId::DECIMAL;
  if (are_decimals ? duckdb::DecimalType::GetScale(actual) == duckdb::DecimalType::GetScale(expected)
                   : actual == expected)
    return;
  throw_error(make_error(ErrorCode::kInternalError, "a vector has type {}, expected {}", actual.ToString(),
                         expected.ToString()));
}

int64_t convert_stored_timestamp(int64_t timestamp) {
  if (!is_extreme_timestamp(timestamp)) return timestamp + kUnixEpochOffsetMicroseconds;
  if (is_finite_timestamp(timestamp)) {
    throw_error({ErrorCode::kFeatureNotSupported, "a timestamp after the year 294246 is not supported in scans"});
  }
  return timestamp > 0 ? kTimestampInfinity : -kTimestampInfinity;
}

duckdb::hugeint_t convert_stored_uuid(const char* bytes) {
  const auto upper = static_cast<int64_t>(load_big_endian<uint64_t>(bytes) ^ kSignBit);
  return {upper, load_big_endian<uint64_t>(bytes + sizeof upper)};
}

std::string_view get_numeric_key(std::string_view exact_numeric) {
  return exact_numeric.substr(0, get_key_part_size(exact_numeric, kNumericKeyFormat).value_or(0));
}

Numeric decode_exact_numeric(std::string_view exact_numeric) {
  if (const size_t size = exact_numeric.empty() ? 0 : exact_numeric.back();
      size == sizeof(int64_t) || size == sizeof(Int128)) {
    const char* const coefficient = &exact_numeric.back() - size;
    return Numeric(size == sizeof(int64_t) ? load_fixed<int64_t>(coefficient) : load_fixed<Int128>(coefficient),
                   load_big_endian<uint16_t>(coefficient - sizeof(uint16_t)));
  }
  return get_or_throw(Numeric::parse_text(exact_numeric.substr(get_numeric_key(exact_numeric).size())));
}

std::string_view get_interval_key(std::string_view interval) { return interval.substr(0, kIntervalKeyBytes); }

Interval decode_interval(std::string_view interval) {
  Interval fields;
  std::memcpy(&fields, interval.data() + kIntervalKeyBytes, sizeof fields);
  return fields;
}

ValueReader::ValueReader(duckdb::Vector& vector, size_t row_count)
    : type_(vector.GetType()), is_interval_(type_ == get_interval_type()) {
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
    case LogicalTypeId::DATE:
      return Value::make_integer(read_date(get_element<int32_t>(index)));
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
      return Value::make_integer(read_timestamp(get_element<int64_t>(index)));
    case LogicalTypeId::UUID: {
      std::string bytes;
      append_big_endian<uint64_t>(bytes, get_element<duckdb::hugeint_t>(index).upper ^ kSignBit);
      append_big_endian<uint64_t>(bytes, get_element<duckdb::hugeint_t>(index).lower);
      return Value::make_string(std::move(bytes));
    }
    case LogicalTypeId::BLOB:
      if (is_interval_) return Value::make_interval(decode_interval(get_view(get_element<duckdb::string_t>(index))));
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
    case LogicalTypeId::UUID:
      return set_element(vector, row, convert_stored_uuid(value.get_string().data()));
    case LogicalTypeId::BLOB:
      if (vector.GetType() == get_interval_type()) return write_interval(vector, row, value.get_interval());
      if (vector.GetType().HasAlias()) return write_exact_numeric(vector, row, value.get_numeric());
      [[fallthrough]];
    case LogicalTypeId::VARCHAR:
      return write_string(vector, row, value.get_string());
    default:
      return write_integer(vector, row, value.get_integer());
  }
}

Value convert_from_duckdb_value(const duckdb::Value& value) {
  duckdb::Vector vector(value);
  return ValueReader(vector, 1).read_value(0);
}

}  // namespace sidedb
