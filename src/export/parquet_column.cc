#include "export/parquet_column.h"

#include <absl/strings/ascii.h>
#include <zlib-ng.h>

#include "bulk_load/formats/parquet/thrift.h"
#include "types/big_endian.h"
#include "types/cell.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

constexpr size_t kPageBytes = size_t{256} << 10;
constexpr size_t kMaximumPageRowCount = 1 << 16;
constexpr int kCompressionLevel = 1;
constexpr int32_t kMaximumDecimalPrecision = 38;
constexpr int64_t kFixedValueBytes = 16;

constexpr int64_t kPlainEncoding = 0;
constexpr int64_t kRunLengthEncoding = 3;
constexpr int64_t kZstdCodec = 6;

bool is_parquet_decimal(SqlType type) {
  return type.id == TypeId::kNumeric && type.modifier >= 0 && get_numeric_scale(type) >= 0 &&
         get_numeric_scale(type) <= get_numeric_precision(type) &&
         get_numeric_precision(type) <= kMaximumDecimalPrecision;
}

void append_bit(std::string& bits, size_t index, bool value) {
  if (index % CHAR_BIT == 0) bits += '\0';
  bits.back() = static_cast<char>(bits.back() | int{value} << index % CHAR_BIT);
}

// The fields of a TimeType or TimestampType in microseconds.
std::string encode_time_fields(bool is_adjusted_to_utc) {
  std::string unit;
  append_thrift_struct(unit, /*MICROS*/ 2, "");
  std::string fields;
  append_thrift_boolean(fields, /*isAdjustedToUTC*/ 1, is_adjusted_to_utc);
  append_thrift_struct(fields, /*unit*/ 2, unit);
  return fields;
}

struct TypeAnnotation {
  std::optional<int64_t> converted_type;
  std::optional<int64_t> logical_type;
  std::string logical_fields;
};

TypeAnnotation choose_annotation(SqlType type) {
  if (is_parquet_decimal(type)) {
    std::string fields;
    append_thrift_integer(fields, /*scale*/ 1, ThriftType::kInt32, get_numeric_scale(type));
    append_thrift_integer(fields, /*precision*/ 2, ThriftType::kInt32, get_numeric_precision(type));
    return {/*DECIMAL*/ 5, /*DECIMAL*/ 5, fields};
  }
  switch (type.id) {
    case TypeId::kBoolean:
    case TypeId::kInteger:
    case TypeId::kBigint:
    case TypeId::kOid:
    case TypeId::kReal:
    case TypeId::kDouble:
    case TypeId::kBytea:
      return {};
    case TypeId::kSmallint:
      return {/*INT_16*/ 16};
    case TypeId::kDate:
      return {/*DATE*/ 6, /*DATE*/ 6};
    case TypeId::kTime:
      return {std::nullopt, /*TIME*/ 7, encode_time_fields(false)};
    case TypeId::kTimestamp:
      return {std::nullopt, /*TIMESTAMP*/ 8, encode_time_fields(false)};
    case TypeId::kTimestampTz:
      return {/*TIMESTAMP_MICROS*/ 10, /*TIMESTAMP*/ 8, encode_time_fields(true)};
    case TypeId::kUuid:
      return {std::nullopt, /*UUID*/ 14};
    case TypeId::kJson:
    case TypeId::kJsonb:
      return {/*JSON*/ 19, /*JSON*/ 12};
    default:
      return {/*UTF8*/ 0, /*STRING*/ 1};
  }
}

}  // namespace

ExportedParquetColumn::ExportedParquetColumn(ResultColumn column, ZSTD_CCtx& compressor)
    : column_(std::move(column)), physical_type_(choose_physical_type(column_.type)), compressor_(compressor) {}

ExportedParquetColumn::PhysicalType ExportedParquetColumn::choose_physical_type(SqlType type) {
  const TypeId id = type.id;
  if (id == TypeId::kBoolean) return PhysicalType::kBoolean;
  if (id == TypeId::kSmallint || id == TypeId::kInteger || id == TypeId::kDate) return PhysicalType::kInt32;
  if (id == TypeId::kBigint || id == TypeId::kOid || id == TypeId::kTime || is_timestamp_type(id) ||
      is_scaled_numeric(type))
    return PhysicalType::kInt64;
  if (is_float_type(id)) return id == TypeId::kReal ? PhysicalType::kFloat : PhysicalType::kDouble;
  return id == TypeId::kUuid || is_parquet_decimal(type) ? PhysicalType::kFixedBytes : PhysicalType::kBytes;
}

Status ExportedParquetColumn::append_value(const Value& value) {
  append_bit(levels_, row_count_++, !value.is_null());
  if (!value.is_null()) {
    SIDEDB_TRY(append_present_value(value));
    ++present_count_;
  }
  if (values_.size() < kPageBytes && row_count_ < kMaximumPageRowCount) return Ok{};
  return finish_page();
}

// Infinities are the greatest integer and its negation, as in DuckDB's files.
Status ExportedParquetColumn::append_present_value(const Value& value) {
  const TypeId type = column_.type.id;
  if (physical_type_ == PhysicalType::kBytes) {
    const size_t offset = values_.size();
    append_fixed<uint32_t>(values_, 0);
    if (type == TypeId::kBytea || is_string_type(type)) {
      values_ += value.get_string();
    } else {
      append_text_value(values_, type, value, {});
    }
    const auto size = static_cast<uint32_t>(values_.size() - offset - sizeof(uint32_t));
    std::memcpy(&values_[offset], &size, sizeof(size));
  } else if (type == TypeId::kNumeric) {
    return append_decimal(value);
  } else if (type == TypeId::kBoolean) {
    append_bit(values_, present_count_, value.get_boolean());
  } else if (type == TypeId::kReal) {
    append_fixed(values_, static_cast<float>(value.get_float()));
  } else if (type == TypeId::kDouble) {
    append_fixed(values_, value.get_float());
  } else if (type == TypeId::kUuid) {
    values_ += value.get_string();
  } else if (const int64_t integer = value.get_integer(); type == TypeId::kDate) {
    append_integer(is_finite_date(integer) ? integer + kUnixEpochOffsetDays : integer > 0 ? INT32_MAX : -INT32_MAX);
  } else if (!is_timestamp_type(type)) {
    if (type == TypeId::kTime && integer >= kMicrosecondsPerDay) return make_range_error(value);
    append_integer(integer);
  } else if (integer == kTimestampInfinity || integer == kTimestampNegativeInfinity) {
    append_integer(integer > 0 ? INT64_MAX : -INT64_MAX);
  } else {
    if (integer >= INT64_MAX - kUnixEpochOffsetMicroseconds) return make_range_error(value);
    append_integer(integer + kUnixEpochOffsetMicroseconds);
  }
  return Ok{};
}

Status ExportedParquetColumn::append_decimal(const Value& value) {
  const Numeric& number = value.get_numeric();
  if (number.is_nan()) return make_range_error(value);
  const int32_t scale = get_numeric_scale(column_.type);
  if (physical_type_ == PhysicalType::kInt64) {
    const std::optional<int64_t> integer = number.get_scaled_integer(scale);
    if (!integer) return make_range_error(value);
    append_integer(*integer);
    return Ok{};
  }
  std::string text;
  number.round_to_scale(scale).append_text(text);
  Int128 integer = 0;
  for (const char character : text) {
    if (absl::ascii_isdigit(character)) integer = integer * 10 + Int128{character - '0'} * number.get_sign();
  }
  append_big_endian(values_, static_cast<uint64_t>(integer >> 64));
  append_big_endian(values_, static_cast<uint64_t>(integer));
  return Ok{};
}

void ExportedParquetColumn::append_integer(int64_t integer) {
  chunk_.minimum = std::min(chunk_.minimum, integer);
  chunk_.maximum = std::max(chunk_.maximum, integer);
  if (physical_type_ == PhysicalType::kInt32) return append_fixed(values_, static_cast<int32_t>(integer));
  append_fixed(values_, integer);
}

Error ExportedParquetColumn::make_range_error(const Value& value) const {
  std::string text;
  append_text_value(text, column_.type.id, value, {});
  return {ErrorCode::kDataException,
          fmt::format("column \"{}\" has the value {}, which its Parquet type cannot hold", column_.name, text), "",
          "Pass --format csv, or cast the column to text in --query."};
}

Status ExportedParquetColumn::finish_page() {
  if (row_count_ == 0) return Ok{};
  // The definition levels are one bit-packed run.
  std::string run_header;
  append_varint(run_header, levels_.size() << 1 | 1);
  std::string page;
  append_fixed(page, static_cast<uint32_t>(run_header.size() + levels_.size()));
  page.append(run_header).append(levels_).append(values_);
  values_.resize(ZSTD_compressBound(page.size()));
  const size_t compressed_bytes =
      ZSTD_compressCCtx(&compressor_, values_.data(), values_.size(), page.data(), page.size(), kCompressionLevel);
  if (ZSTD_isError(compressed_bytes) != 0)
    return make_error(ErrorCode::kOutOfMemory, "cannot compress a page: {}", ZSTD_getErrorName(compressed_bytes));
  values_.resize(compressed_bytes);
  const uint32_t checksum = zng_crc32_z(0, reinterpret_cast<const uint8_t*>(values_.data()), values_.size());

  std::string data_header;
  append_thrift_integer(data_header, /*num_values*/ 1, ThriftType::kInt32, static_cast<int64_t>(row_count_));
  append_thrift_integer(data_header, /*encoding*/ 2, ThriftType::kInt32, kPlainEncoding);
  append_thrift_integer(data_header, /*definition_level_encoding*/ 3, ThriftType::kInt32, kRunLengthEncoding);
  append_thrift_integer(data_header, /*repetition_level_encoding*/ 4, ThriftType::kInt32, kRunLengthEncoding);
  std::string header;
  append_thrift_integer(header, /*type*/ 1, ThriftType::kInt32, /*DATA_PAGE*/ 0);
  append_thrift_integer(header, /*uncompressed_page_size*/ 2, ThriftType::kInt32, std::ssize(page));
  append_thrift_integer(header, /*compressed_page_size*/ 3, ThriftType::kInt32, std::ssize(values_));
  append_thrift_integer(header, /*crc*/ 4, ThriftType::kInt32, static_cast<int32_t>(checksum));
  append_thrift_struct(header, /*data_page_header*/ 5, data_header);
  end_thrift_struct(header);
  pages_.append(header).append(values_);

  chunk_.value_count += static_cast<int64_t>(row_count_);
  chunk_.null_count += static_cast<int64_t>(row_count_ - present_count_);
  chunk_.uncompressed_bytes += std::ssize(header) + std::ssize(page);
  levels_.clear();
  values_.clear();
  row_count_ = present_count_ = 0;
  return Ok{};
}

std::string ExportedParquetColumn::encode_statistics() const {
  std::string fields;
  append_thrift_integer(fields, /*null_count*/ 3, ThriftType::kInt64, chunk_.null_count);
  if (chunk_.minimum > chunk_.maximum) return fields;
  for (const auto& [id, integer] : {std::pair(/*max_value*/ 5, chunk_.maximum), {/*min_value*/ 6, chunk_.minimum}}) {
    std::string bytes;
    append_fixed(bytes, integer);
    if (physical_type_ == PhysicalType::kInt32) bytes.resize(sizeof(int32_t));
    append_thrift_string(fields, id, bytes);
  }
  return fields;
}

Result<uint64_t> ExportedParquetColumn::finish_chunk(std::string& file, std::string& chunks) {
  SIDEDB_TRY(finish_page());
  std::string encodings;
  for (const int64_t encoding : {kPlainEncoding, kRunLengthEncoding}) append_varint(encodings, encode_zigzag(encoding));
  std::string path;
  append_length_prefixed(path, column_.name);
  std::string metadata;
  append_thrift_integer(metadata, /*type*/ 1, ThriftType::kInt32, fmt::underlying(physical_type_));
  append_thrift_list(metadata, /*encodings*/ 2, ThriftType::kInt32, 2, encodings);
  append_thrift_list(metadata, /*path_in_schema*/ 3, ThriftType::kBinary, 1, path);
  append_thrift_integer(metadata, /*codec*/ 4, ThriftType::kInt32, kZstdCodec);
  append_thrift_integer(metadata, /*num_values*/ 5, ThriftType::kInt64, chunk_.value_count);
  append_thrift_integer(metadata, /*total_uncompressed_size*/ 6, ThriftType::kInt64, chunk_.uncompressed_bytes);
  append_thrift_integer(metadata, /*total_compressed_size*/ 7, ThriftType::kInt64, std::ssize(pages_));
  append_thrift_integer(metadata, /*data_page_offset*/ 9, ThriftType::kInt64, std::ssize(file));
  append_thrift_struct(metadata, /*statistics*/ 12, encode_statistics());
  append_thrift_integer(chunks, /*file_offset*/ 2, ThriftType::kInt64, 0);
  append_thrift_struct(chunks, /*meta_data*/ 3, metadata);
  end_thrift_struct(chunks);
  file += std::exchange(pages_, {});
  return std::exchange(chunk_, {}).uncompressed_bytes;
}

std::string ExportedParquetColumn::encode_schema_element() const {
  const TypeAnnotation annotation = choose_annotation(column_.type);
  std::string element;
  append_thrift_integer(element, /*type*/ 1, ThriftType::kInt32, fmt::underlying(physical_type_));
  if (physical_type_ == PhysicalType::kFixedBytes)
    append_thrift_integer(element, /*type_length*/ 2, ThriftType::kInt32, kFixedValueBytes);
  append_thrift_integer(element, /*repetition_type*/ 3, ThriftType::kInt32, /*OPTIONAL*/ 1);
  append_thrift_string(element, /*name*/ 4, column_.name);
  if (annotation.converted_type)
    append_thrift_integer(element, /*converted_type*/ 6, ThriftType::kInt32, *annotation.converted_type);
  if (is_parquet_decimal(column_.type)) {
    append_thrift_integer(element, /*scale*/ 7, ThriftType::kInt32, get_numeric_scale(column_.type));
    append_thrift_integer(element, /*precision*/ 8, ThriftType::kInt32, get_numeric_precision(column_.type));
  }
  if (annotation.logical_type) {
    std::string logical_type;
    append_thrift_struct(logical_type, *annotation.logical_type, annotation.logical_fields);
    append_thrift_struct(element, /*logicalType*/ 10, logical_type);
  }
  end_thrift_struct(element);
  return element;
}

}  // namespace sidedb
