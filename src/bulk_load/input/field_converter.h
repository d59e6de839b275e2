// Converts the fields of a record to the cells of a row, by the input rules of the columns' types, and checks the row.
#pragma once

#include "bulk_load/input/check_evaluator.h"
#include "bulk_load/input/default_evaluator.h"
#include "sql/rows/enum_columns.h"
#include "sql/rows/row_builder.h"

namespace sidedb {

// Allocates nothing per record for the usual values.
class FieldConverter {
 public:
  // layout must outlive the converter.
  static Result<FieldConverter> create(const RowLayout& layout, const InputFile& file);

  // record_index counts the rows of the split. is_valid_utf8 is true if the fields are known to be valid text. The
  // cells view fields' texts or arena. An error's message names the column and the value.
  Status convert_fields(std::span<const TextField> fields, bool is_valid_utf8, uint64_t record_index,
                        std::span<Cell> cells, CellArena& arena);

  // For a record that convert_fields() has refused: sets the cells of the primary key. Returns false if one is NULL.
  Result<bool> convert_key_fields(std::span<const TextField> fields, uint64_t record_index, std::span<Cell> cells,
                                  CellArena& arena);

  // The total size of the cells that may be much larger than their fields, such as padded strings and defaults.
  uint64_t get_converted_bytes() const { return converted_bytes_; }
  void reset_converted_bytes() { converted_bytes_ = 0; }
  const RowBuilder& get_row_builder() const { return row_builder_; }

 private:
  static constexpr uint32_t kNoField = UINT32_MAX;
  enum class Spelling : uint8_t { kStandard, kDeclared, kJsonArray, kDeclaredJsonArray };
  // The values that need no parse_cell(); see canonical_values.h.
  enum class FastPath : uint8_t { kNone, kText, kInteger, kDecimal, kBoolean, kDate, kTimestamp, kTimestampTz, kUuid };
  // A copy of what convert_fields() needs for most fields, in few cache lines.
  struct Conversion {
    uint32_t field_index = kNoField;
    SqlType type;
    Spelling spelling = Spelling::kStandard;
    FastPath fast_path = FastPath::kNone;
    uint8_t scale = 0;
    uint64_t maximum = 0;  // the size of a kText that is its own cell, or the magnitude of a number
  };

  explicit FieldConverter(const RowLayout& layout) : layout_(layout), row_builder_(*layout.table) {}

  static void choose_fast_path(Conversion& conversion);
  bool try_fast_path(const Conversion& conversion, std::string_view text, bool is_valid_utf8, Cell& cell,
                     CellArena& arena) const;
  // For a field that is missing, NULL or not canonical.
  Status convert_other_field(size_t column_index, std::span<const TextField> fields, uint64_t record_index, Cell& cell,
                             CellArena& arena);
  Status check_fields(std::span<const TextField> fields) const;
  Status compute_generated_cells(std::span<Cell> cells, CellArena& arena);
  Result<Cell> parse_other_spelling(const Conversion& conversion, const TextField& field, CellArena& arena) const;
  Result<Cell> compute_default(size_t column_index, uint64_t record_index, CellArena& arena);
  Error make_value_error(size_t column_index, std::span<const TextField> fields, Error error) const;

  const RowLayout& layout_;
  RowBuilder row_builder_;
  EnumColumns enum_columns_{*layout_.table};
  TimeZone time_zone_;
  bool is_utc_ = true;
  uint64_t converted_bytes_ = 0;
  std::vector<Conversion> conversions_;                        // per column
  std::vector<std::unique_ptr<DefaultEvaluator>> evaluators_;  // per column; null unless it evaluates its default
  std::unique_ptr<CheckEvaluator> checks_;                     // null if the table has no CHECK constraint
};

}  // namespace sidedb
