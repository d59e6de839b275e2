#include "bulk_load/input/field_converter.h"

#include <absl/strings/str_cat.h>

#include "bulk_load/input/canonical_values.h"
#include "bulk_load/input/json_arrays.h"
#include "bulk_load/input/value_spelling.h"
#include "sql/constraints/violation_errors.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReportedValueBytes = 100;
constexpr size_t kMaximumReportedMessageBytes = 300;
constexpr uint64_t kMaximumConvertedRowBytes = 2 * kMaximumRecordBytes;

std::string format_field(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaximumReportedValueBytes),
                     text.size() > kMaximumReportedValueBytes ? "..." : "");
}

[[gnu::noinline]] Error make_row_size_error() {
  return make_error(ErrorCode::kProgramLimitExceeded, "the row exceeds {} bytes with its padding and defaults",
                    kMaximumConvertedRowBytes);
}

uint32_t get_maximum_text_bytes(SqlType type) {
  if (type.id == TypeId::kVarchar && type.modifier >= 0) return get_string_length(type);
  return is_string_type(type.id) && type.id != TypeId::kName && type.modifier < 0 ? kMaximumValueBytes : 0;
}

TypeId get_scalar_type(TypeId type) { return is_array_type(type) ? get_element_type(type) : type; }

// A typed value of Parquet is decoded in the standard spelling, whatever the options declare.
bool is_typed_field(const InputFile& file, uint32_t field_index) {
  return file.parquet_rows && !std::ranges::binary_search(file.parquet_rows->string_columns, field_index);
}

}  // namespace

Result<FieldConverter> FieldConverter::create(const RowLayout& layout, const InputFile& file) {
  FieldConverter converter(layout);
  SIDEDB_ASSIGN(converter.time_zone_, load_time_zone_or_utc(layout.value_format.time_zone));
  converter.is_utc_ = converter.time_zone_ == TimeZone();
  converter.evaluators_.resize(layout.sources.size());
  for (size_t i = 0; i < layout.sources.size(); ++i) {
    const Column& column = layout.table->columns[i];
    Conversion conversion{layout.sources[i].field_index.value_or(kNoField), column.type};
    const bool has_json_intervals =
        file.syntax.format == FileFormat::kJsonLines && get_scalar_type(column.type.id) == TypeId::kInterval;
    if (has_json_intervals ||
        (has_declared_spelling(layout.value_format, column.type.id) && !is_typed_field(file, conversion.field_index))) {
      conversion.spelling = Spelling::kDeclared;
    }
    if (is_array_type(column.type.id) && (file.parquet_rows || file.syntax.format == FileFormat::kJsonLines)) {
      conversion.spelling =
          conversion.spelling == Spelling::kDeclared ? Spelling::kDeclaredJsonArray : Spelling::kJsonArray;
    }
    choose_fast_path(conversion);
    converter.conversions_.push_back(conversion);
    if (!layout.sources[i].evaluates_default) continue;
    SIDEDB_ASSIGN(converter.evaluators_[i],
                  DefaultEvaluator::create(*layout.table, column, layout.seed, converter.time_zone_));
  }
  if (!layout.table->checks.empty()) {
    const SessionlessSettings settings =
        make_load_settings(layout.seed.timestamp, converter.time_zone_, layout.seed.statement);
    SIDEDB_ASSIGN(converter.checks_, CheckEvaluator::create(layout.table, layout.table->checks, settings));
  }
  return converter;
}

void FieldConverter::choose_fast_path(Conversion& conversion) {
  const SqlType type = conversion.type;
  const auto set_fast_path = [&](FastPath path, uint64_t maximum = 0) {
    conversion.fast_path = path;
    conversion.maximum = maximum;
  };
  if (conversion.field_index == kNoField || conversion.spelling != Spelling::kStandard) return;
  if (get_maximum_text_bytes(type) > 0) set_fast_path(FastPath::kText, get_maximum_text_bytes(type));
  if (type.id == TypeId::kSmallint) set_fast_path(FastPath::kInteger, INT16_MAX);
  if (type.id == TypeId::kInteger) set_fast_path(FastPath::kInteger, INT32_MAX);
  if (type.id == TypeId::kBigint) set_fast_path(FastPath::kInteger, INT64_MAX);
  if (type.id == TypeId::kBoolean) set_fast_path(FastPath::kBoolean);
  if (type.id == TypeId::kDate) set_fast_path(FastPath::kDate);
  if (type.id == TypeId::kUuid) set_fast_path(FastPath::kUuid);
  if (type.id == TypeId::kTimestamp) set_fast_path(FastPath::kTimestamp);
  if (type.id == TypeId::kTimestampTz) set_fast_path(FastPath::kTimestampTz);
  if (is_scaled_numeric(type)) {
    set_fast_path(FastPath::kDecimal, static_cast<uint64_t>(get_power_of_ten(get_numeric_precision(type)) - 1));
    conversion.scale = get_numeric_scale(type);
  }
}

inline bool FieldConverter::try_fast_path(const Conversion& conversion, std::string_view text, bool is_valid_utf8,
                                          Cell& cell, CellArena& arena) const {
  int64_t value = 0;
  const auto store_value_if = [&](bool is_canonical) {
    cell = Cell::make_integer(value);
    return is_canonical;
  };
  switch (conversion.fast_path) {
    case FastPath::kNone:
      return false;
    case FastPath::kText:
      cell = Cell::make_bytes(text);
      return is_valid_utf8 && text.size() <= conversion.maximum;
    case FastPath::kInteger:
      return store_value_if(parse_canonical_integer(text, conversion.maximum, value));
    case FastPath::kDecimal:
      return store_value_if(parse_canonical_decimal(text, conversion.scale, conversion.maximum, value));
    case FastPath::kBoolean:
      return store_value_if(parse_canonical_boolean(text, value));
    case FastPath::kDate:
      return store_value_if(parse_canonical_date(text, value));
    case FastPath::kTimestamp:
    case FastPath::kTimestampTz: {
      std::optional<int64_t> utc_offset;
      if (!parse_canonical_timestamp(text, value, utc_offset)) return false;
      const bool has_time_zone = conversion.fast_path == FastPath::kTimestampTz;
      if (has_time_zone) value -= utc_offset.value_or(0);
      if (conversion.type.modifier >= 0) value = round_timestamp(value, conversion.type.modifier);
      return store_value_if(!has_time_zone || utc_offset || is_utc_);
    }
    case FastPath::kUuid: {
      std::array<char, 16> bytes;
      if (!parse_canonical_uuid(text, bytes)) return false;
      cell = Cell::make_bytes(arena.allocate_string().append(bytes.data(), bytes.size()));
      return true;
    }
  }
  return false;
}

[[gnu::flatten]] Status FieldConverter::convert_fields(std::span<const TextField> fields, bool is_valid_utf8,
                                                       uint64_t record_index, std::span<Cell> cells, CellArena& arena) {
  if (fields.size() != layout_.field_names.size() || !layout_.unnamed_fields.empty()) [[unlikely]]
    SIDEDB_TRY(check_fields(fields));
  const Conversion* const conversions = conversions_.data();
  const uint64_t initial_bytes = converted_bytes_;
  for (size_t i = 0; i < cells.size(); ++i) {
    const Conversion& conversion = conversions[i];
    if (conversion.field_index != kNoField) [[likely]] {
      const TextField& field = fields[conversion.field_index];
      if (!field.is_null && try_fast_path(conversion, field.text, is_valid_utf8, cells[i], arena)) [[likely]]
        continue;
    }
    SIDEDB_TRY(convert_other_field(i, fields, record_index, cells[i], arena));
    converted_bytes_ += cells[i].bytes.size();
    if (converted_bytes_ - initial_bytes > kMaximumConvertedRowBytes) [[unlikely]]
      return make_row_size_error();
  }
  if (row_builder_.has_generated_columns()) SIDEDB_TRY(compute_generated_cells(cells, arena));
  if (checks_) return checks_->check_row(cells);
  return Ok{};
}

Result<bool> FieldConverter::convert_key_fields(std::span<const TextField> fields, uint64_t record_index,
                                                std::span<Cell> cells, CellArena& arena) {
  SIDEDB_TRY(check_fields(fields));
  const Table& table = *layout_.table;
  for (const KeyColumn& key_column : table.primary_key) {
    const size_t index = std::ranges::find(table.columns, key_column.column, &Column::id) - table.columns.begin();
    if (table.columns[index].is_generated()) return Error{ErrorCode::kFeatureNotSupported, "the key is generated"};
    const Status status = convert_other_field(index, fields, record_index, cells[index], arena);
    if (status.has_error(ErrorCode::kNotNullViolation)) return false;
    SIDEDB_TRY(status);
  }
  return true;
}

[[gnu::noinline]] Status FieldConverter::compute_generated_cells(std::span<Cell> cells, CellArena& arena) {
  SIDEDB_TRY(row_builder_.compute_generated_cells(cells, arena));
  for (size_t i = 0; i < cells.size(); ++i) {
    const Column& column = layout_.table->columns[i];
    if (!column.is_generated()) continue;
    converted_bytes_ += cells[i].bytes.size();
    if (column.is_not_null && is_null_cell(cells[i]))
      return make_value_error(i, {}, {ErrorCode::kNotNullViolation, "violates not-null constraint"});
  }
  return Ok{};
}

[[gnu::noinline]] Status FieldConverter::convert_other_field(size_t column_index, std::span<const TextField> fields,
                                                             uint64_t record_index, Cell& cell, CellArena& arena) {
  const Conversion& conversion = conversions_[column_index];
  const TextField* const field = conversion.field_index == kNoField ? nullptr : &fields[conversion.field_index];
  if (field != nullptr && field->is_null) {
    cell = Cell::make_null();
  } else {
    const Result<Cell> result = field == nullptr ? compute_default(column_index, record_index, arena)
                                : conversion.spelling == Spelling::kStandard
                                    ? parse_cell(conversion.type, field->text, time_zone_, arena)
                                    : parse_other_spelling(conversion, *field, arena);
    if (!result) [[unlikely]]
      return make_value_error(column_index, fields, result.get_error());
    // A copy of the whole cell would wait for the narrower stores that have just written it.
    cell = result->kind == CellKind::kInteger ? Cell::make_integer(result->integer) : *result;
    if (const Status status = enum_columns_.resolve_cell(column_index, cell, arena); !status) [[unlikely]]
      return make_value_error(column_index, fields, status.get_error());
    if (result->kind != CellKind::kNull) return Ok{};
  }
  if (const Column& column = layout_.table->columns[column_index]; !column.is_not_null || column.is_generated())
    return Ok{};
  return make_value_error(column_index, fields, {ErrorCode::kNotNullViolation, "violates not-null constraint"});
}

[[gnu::noinline]] Status FieldConverter::check_fields(std::span<const TextField> fields) const {
  const std::vector<std::string>& names = layout_.field_names;
  for (const uint32_t index : layout_.unnamed_fields) {
    if (index >= fields.size() || fields[index].text.empty()) continue;
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "field {} has the value {}, but no name in the header; --ignore-column '' skips it", index + 1,
                      format_field(fields[index].text));
  }
  if (fields.size() == names.size()) return Ok{};
  const std::string counts = fmt::format("{} fields are expected and the record has {}", names.size(), fields.size());
  if (fields.size() < names.size()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "missing data for column \"{}\": {}", names[fields.size()],
                      counts);
  }
  return make_error(ErrorCode::kBadCopyFileFormat, "extra data after the last column, ending with {}: {}",
                    format_field(fields.back().text), counts);
}

Result<Cell> FieldConverter::parse_other_spelling(const Conversion& conversion, const TextField& field,
                                                  CellArena& arena) const {
  const TypeId type = conversion.type.id;
  std::string_view text = field.text;
  std::string& standard_text = arena.allocate_string();
  if (conversion.spelling == Spelling::kJsonArray) {
    SIDEDB_TRY(append_array_literal(standard_text, type, text, /*has_decimal_comma=*/false));
  } else {
    std::string literal;
    if (conversion.spelling == Spelling::kDeclaredJsonArray) {
      SIDEDB_TRY(append_array_literal(literal, type, text, is_number_type(get_element_type(type))));
      text = literal;
    } else if (!field.is_quoted) {
      SIDEDB_TRY(check_json_value_has_unit(type, text));  // an interval has this spelling only in JSON
    }
    SIDEDB_TRY(rewrite_spelling(layout_.value_format, type, text, standard_text));
  }
  return parse_cell(conversion.type, standard_text, time_zone_, arena);
}

Result<Cell> FieldConverter::compute_default(size_t column_index, uint64_t record_index, CellArena& arena) {
  const ColumnSource& source = layout_.sources[column_index];
  const SqlType type = conversions_[column_index].type;
  if (source.evaluates_default) return evaluators_[column_index]->evaluate_default(record_index, arena);
  if (source.constant_text) return parse_cell(type, *source.constant_text, time_zone_, arena);
  if (!source.sequence_values) return Cell::make_null();
  std::string& text = arena.allocate_string();
  absl::StrAppend(&text, source.sequence_values->get_value(record_index));
  return parse_cell(type, text, time_zone_, arena);
}

Error FieldConverter::make_value_error(size_t column_index, std::span<const TextField> fields, Error error) const {
  if (layout_.seed.statement) {
    if (error.code != ErrorCode::kNotNullViolation) return error;
    error = make_not_null_error(*layout_.table, layout_.table->columns[column_index], {});
    error.detail.clear();  // the row is not complete
    return error;
  }
  const Conversion& conversion = conversions_[column_index];
  std::string value = "DEFAULT";
  if (conversion.field_index != kNoField) {
    const TextField& field = fields[conversion.field_index];
    value = field.is_null ? "NULL" : format_field(field.text);
    if (!field.is_null) error.hint = suggest_option(conversion.type.id, field.text, error.code);
  }
  error.message = fmt::format("column \"{}\", value {}: {:.{}}", layout_.table->columns[column_index].name, value,
                              error.message, kMaximumReportedMessageBytes);
  return error;
}

}  // namespace sidedb
