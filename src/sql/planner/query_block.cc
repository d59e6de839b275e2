#include "sql/planner/query_block.h"

namespace sidedb {
namespace {

// Adds the properties of a source's definition to the source.
struct PropertyCollector {
  RowSource& source;

  void add_expression(const ExpressionPointer& expression) const {
    collect_slots(expression, source.outer_slots);
    source.is_volatile |= expression && expression->volatility == Volatility::kVolatile;
  }

  void add_input(const auto& input) const {
    source.outer_slots.insert(input.outer_slots.begin(), input.outer_slots.end());
    source.is_volatile |= input.is_volatile;
  }

  void operator()(const BaseTableSource& table) const { table.reference->is_scanned = true; }
  void operator()(const SystemSource& /*relation*/) const {}
  void operator()(const SubquerySource& subquery) const { add_input(*subquery.query); }
  void operator()(const WorkingTableSource& working) const { source.outer_slots = {working.table->iteration_slot}; }

  void operator()(const WithQuerySource& reference) const {
    if (const QueryBlockPointer& query = reference.definition->query) source.outer_slots = query->outer_slots;
  }

  void operator()(const JoinSource& join) const {
    add_input(*join.left);
    add_input(*join.right);
    add_expression(join.condition);
    for (const size_t slot : list_output_slots(source)) source.outer_slots.erase(slot);
    source.relation_count = join.left->relation_count + join.right->relation_count;
  }

  void operator()(const SetOperationSource& operation) const {
    add_input(*operation.left);
    add_input(*operation.right);
    if (const auto& table = operation.options.working_table) source.outer_slots.erase(table->iteration_slot);
  }

  void operator()(const ValuesSource& values) const {
    for (const ExpressionList& row : values.rows) {
      for (const ExpressionPointer& value : row) add_expression(value);
    }
  }

  void operator()(const FunctionSource& function) const {
    for (const SetCall& call : function.calls) add_expression(call.expression);
  }
};

void append_outputs(const RowSource& source, FrameLayout& layout) {
  for (const ExpressionPointer& column : source.columns) layout.slots.push_back(column->index);
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    append_outputs(*join->left, layout);
    append_outputs(*join->right, layout);
  } else if (const auto* table = std::get_if<BaseTableSource>(&source.definition)) {
    for (const ColumnSlot& column : table->reference->column_slots) layout.slots.push_back(column.slot);
    if (table->reference->are_rows_locked()) layout.row_indexes.push_back(table->reference->row_index);
  }
}

}  // namespace

bool QueryBlock::is_in_every_grouping_set(size_t key_slot) const {
  return std::ranges::all_of(grouping_sets, [&](const SlotSet& set) { return set.contains(key_slot); });
}

ExpressionList QueryBlock::list_expressions() const {
  ExpressionList expressions = targets;
  for (const auto* projections : {&key_projections, &window_projections, &group_projections}) {
    for (const Projection& projection : *projections) expressions.push_back(projection.expression);
  }
  for (const SetCallLevels* levels : {&set_calls, &group_set_calls}) {
    for (const std::vector<SetCall>& level : *levels) {
      for (const SetCall& call : level) expressions.push_back(call.expression);
    }
  }
  expressions.insert(expressions.end(), {predicate, having_predicate, offset, limit});
  std::erase(expressions, nullptr);
  return expressions;
}

RowSourcePointer make_row_source(RowSource::Definition definition, ExpressionList columns) {
  auto source = std::make_shared<RowSource>(std::move(definition), std::move(columns));
  std::visit(PropertyCollector{*source}, source->definition);
  return source;
}

SlotSet list_output_slots(const RowSource& source) {
  const FrameLayout layout = make_output_layout(source);
  return {layout.slots.begin(), layout.slots.end()};
}

FrameLayout make_output_layout(const RowSource& source) {
  FrameLayout layout;
  append_outputs(source, layout);
  return layout;
}

}  // namespace sidedb
