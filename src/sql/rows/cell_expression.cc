#include "sql/rows/cell_expression.h"

#include "sql/binder/bind_context.h"
#include "sql/constraints/stored_expressions.h"
#include "sql/expression/evaluator.h"
#include "sql/parser/expression_text.h"

namespace sidedb {

CellExpression::CellExpression(const Table& table, std::string_view text, SqlType type)
    : type_(type), expression_(bind_text(table, text)) {}

Result<ExpressionPointer> CellExpression::bind_text(const Table& table, std::string_view text) {
  // It has no expression of its own, which the table reference would bind in turn.
  Table bare_table{.name = table.name};
  for (const Column& column : table.columns)
    bare_table.columns.push_back({column.id, column.name, column.get_collated_type()});
  RowExpressions expressions(std::make_shared<const Table>(std::move(bare_table)));
  const Catalog catalog = make_expression_catalog(table);
  const BindOptions options{.definition_kind = DefinitionKind::kStored};
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  SIDEDB_ASSIGN(ExpressionPointer value,
                expressions.bind_expression(catalog, parsed.get_node(), "stored expressions", options));
  SIDEDB_ASSIGN(value, BindContext(catalog, options, expressions.get_plan())
                           .coerce_for_assignment(std::move(value), type_, "the result"));
  for (const ColumnSlot& slot : expressions.get_reference().column_slots)
    inputs_.push_back({slot.column_index, table.columns[slot.column_index].type, slot.slot});
  slot_count_ = expressions.get_plan().slot_count;
  if (value->volatility == Volatility::kImmutable && !value->is_asynchronous) return value;
  return make_error(ErrorCode::kInvalidObjectDefinition, "expression {} is not immutable", text);
}

Result<Cell> CellExpression::evaluate_cell(std::span<const Cell> cells, CellArena& arena) const {
  SIDEDB_TRY(expression_);
  ExecutionContext context;
  context.frame.slots.resize(slot_count_);
  for (const Input& input : inputs_)
    context.frame.slots[input.slot] = convert_cell_to_value(input.type, cells[input.column_index]);
  SIDEDB_ASSIGN(const Value value, evaluate_synchronously(**expression_, context));
  Cell cell = convert_value_to_cell(type_, value, arena);
  if (cell.kind == CellKind::kBytes) cell.bytes = arena.allocate_string().append(cell.bytes);
  return cell;
}

Result<ExpressionPointer> CellExpression::get_column_expression() const {
  SIDEDB_TRY(expression_);
  return replace_subexpressions(*expression_, [&](const Expression& node) -> ExpressionPointer {
    const auto input = std::ranges::find(inputs_, node.index, &Input::slot);
    if (node.kind != ExpressionKind::kSlot || input == inputs_.end()) return nullptr;
    return make_slot_reference(node.type, input->column_index);
  });
}

}  // namespace sidedb
