#include "bulk_load/input/field_converter.h"

#include <absl/strings/str_cat.h>

#include "bulk_load/input/json_arrays.h"
#include "bulk_load/input/value_spelling.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReportedValueBytes = 100;
constexpr size_t kMaximumReportedMessageBytes = 300;

std::string format_field(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaximumReportedValueBytes),
                     text.size() > kMaximumReportedValueBytes ? "..." : "");
}

uint32_t get_maximum_text_bytes(SqlType type) {
  if (type.id == TypeId::kVarchar && type.modifier >= 0) return get_string_length(type);
  return is_string_type(type.id) && type.modifier < 0 ? kMaximumValueBytes : 0;
}

}  // namespace

Result<FieldConverter> FieldConverter::create(const RowLayout& layout, const InputFile& file) {
  FieldConverter converter(layout);
  if (!layout.value_format.time_zone.empty()) {
    SIDEDB_ASSIGN(converter.time_zone_, load_time_zone(layout.value_format.time_zone));
  }
  converter.evaluators_.resize(layout.sources.size());
  for (size_t i = 0; i < layout.sources.size(); ++i) {
    const Column& column = layout.table->columns[i];
    Conversion conversion{layout.sources[i].field_index.value_or(kNoField), column.type,
                          get_maximum_text_bytes(column.type)};
    if (has_declared_spelling(layout.value_format, column.type.id)) conversion.spelling = Spelling::kDeclared;
    if (is_array_type(column.type.id) && (file.parquet_rows || file.syntax.format == FileFormat::kJsonLines)) {
      conversion.spelling = Spelling::kJsonArray;
    }
    converter.conversions_.push_back(conversion);
    if (!layout.sources[i].evaluates_default) continue;
    SIDEDB_ASSIGN(converter.evaluators_[i], DefaultEvaluator::create(column, layout.seed, converter.time_zone_));
  }
  if (!layout.table->checks.empty()) {
    SIDEDB_ASSIGN(converter.checks_, CheckEvaluator::create(layout.table, layout.table->checks, layout.seed.timestamp,
                                                            converter.time_zone_));
  }
  return converter;
}

Status FieldConverter::convert_fields(std::span<const TextField> fields, bool is_valid_utf8, uint64_t record_index,
                                      std::span<Cell> cells, CellArena& arena) {
  if (fields.size() != layout_.field_names.size() || !layout_.unnamed_fields.empty()) [[unlikely]]
    SIDEDB_TRY(check_fields(fields));
  for (size_t i = 0; i < cells.size(); ++i) {
    const Conversion& conversion = conversions_[i];
    const TextField* const field = conversion.field_index == kNoField ? nullptr : &fields[conversion.field_index];
    if (field != nullptr && field->is_null) {
      cells[i] = Cell::make_null();
    } else if (field != nullptr && is_valid_utf8 && field->text.size() - 1 < conversion.maximum_text_bytes) {
      cells[i] = Cell::make_bytes(field->text);
      continue;
    } else {
      const Result<Cell> cell = field == nullptr ? compute_default(i, record_index, arena)
                                : conversion.spelling == Spelling::kStandard
                                    ? parse_cell(conversion.type, field->text, time_zone_, arena)
                                    : parse_other_spelling(conversion, field->text, arena);
      if (!cell) [[unlikely]]
        return make_value_error(i, fields, cell.get_error());
      // A copy of the whole cell would wait for the narrower stores that have just written it.
      cells[i] = cell->kind == CellKind::kInteger ? Cell::make_integer(cell->integer) : *cell;
      if (cell->kind != CellKind::kNull) continue;
    }
    if (layout_.table->columns[i].is_not_null) [[unlikely]] {
      return make_value_error(i, fields, {ErrorCode::kNotNullViolation, "violates not-null constraint"});
    }
  }
  if (checks_) return checks_->check_row(cells);
  return Ok{};
}

Status FieldConverter::check_fields(std::span<const TextField> fields) const {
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

Result<Cell> FieldConverter::parse_other_spelling(const Conversion& conversion, std::string_view text,
                                                  CellArena& arena) const {
  std::string& standard_text = arena.allocate_string();
  if (conversion.spelling == Spelling::kJsonArray) {
    append_array_literal(standard_text, conversion.type.id, text);
  } else {
    SIDEDB_TRY(rewrite_spelling(layout_.value_format, conversion.type.id, text, standard_text));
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
