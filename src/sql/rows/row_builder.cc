#include "sql/rows/row_builder.h"

namespace sidedb {

IndexCodec::IndexCodec(const Table& table, const Index& index)
    : key_(table, index.name, index.columns),
      is_unique_(index.is_unique),
      are_nulls_distinct_(index.are_nulls_distinct) {
  for (const KeyColumn& part : index.columns) {
    if (!part.expression.empty()) expressions_.emplace_back(table, part.expression, part.expression_type);
  }
  if (!index.predicate.empty()) predicate_.emplace(table, index.predicate, SqlType{TypeId::kBoolean});
}

Result<std::vector<Cell>> IndexCodec::extend_cells(std::span<const Cell> cells, CellArena& arena) const {
  std::vector<Cell> extended_cells;
  extended_cells.reserve(cells.size() + expressions_.size());
  extended_cells.assign(cells.begin(), cells.end());
  for (const CellExpression& expression : expressions_) {
    SIDEDB_ASSIGN(extended_cells.emplace_back(), expression.evaluate_cell(cells, arena));
  }
  return extended_cells;
}

Result<IndexValueKind> IndexCodec::append_parts(std::string& output, std::span<const Cell> extended_cells) const {
  SIDEDB_TRY(key_.append_key(output, extended_cells));
  const bool must_be_unique = is_unique_ && !(are_nulls_distinct_ && key_.has_null(extended_cells));
  return must_be_unique ? IndexValueKind::kUnique : IndexValueKind::kRepeatable;
}

Result<IndexValueKind> IndexCodec::append_value(std::string& output, std::span<const Cell> cells) const {
  if (!predicate_ && expressions_.empty()) return append_parts(output, cells);
  CellArena arena;
  if (predicate_) {
    SIDEDB_ASSIGN(const Cell is_satisfied, predicate_->evaluate_cell(cells, arena));
    if (is_satisfied != Cell::make_integer(1)) return IndexValueKind::kNone;
  }
  if (expressions_.empty()) return append_parts(output, cells);
  SIDEDB_ASSIGN(const std::vector<Cell> extended_cells, extend_cells(cells, arena));
  return append_parts(output, extended_cells);
}

Status IndexCodec::append_entry(std::string& output, std::span<const Cell> cells, std::string_view primary_key) const {
  SIDEDB_ASSIGN(const IndexValueKind kind, append_value(output, cells));
  if (kind != IndexValueKind::kNone) output += primary_key;
  return Ok{};
}

std::string IndexCodec::format_value(std::span<const Cell> cells) const {
  CellArena arena;
  const Result<std::vector<Cell>> extended_cells = extend_cells(cells, arena);
  return extended_cells ? key_.format_key(*extended_cells) : "";
}

RowBuilder::RowBuilder(const Table& table) : TableCodec(table) {
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (const Column& column = table.columns[i]; column.is_generated())
      generated_columns_.emplace_back(i, CellExpression(table, column.generation_expression, column.type));
  }
  indexes_.reserve(table.indexes.size());
  for (const Index& index : table.indexes) indexes_.emplace_back(table, index);
}

Status RowBuilder::compute_generated_cells(std::span<Cell> cells, CellArena& arena) const {
  for (const auto& [column_index, expression] : generated_columns_) {
    SIDEDB_ASSIGN(cells[column_index], expression.evaluate_cell(cells, arena));
  }
  return Ok{};
}

Status RowBuilder::append_map_keys(std::string& output, std::vector<size_t>& end_offsets, std::span<const Cell> cells,
                                   std::string_view primary_key) const {
  end_offsets.push_back(output.append(primary_key).size());
  for (const IndexCodec& index : indexes_) {
    SIDEDB_TRY(index.append_entry(output, cells, primary_key));
    end_offsets.push_back(output.size());
  }
  return Ok{};
}

}  // namespace sidedb
