#include "duckdb_adapter/translation/postponed_targets.h"

namespace sidedb {
namespace {

ExpressionPointer extract_operands(const ExpressionPointer& expression, std::vector<Target>& targets) {
  return replace_subexpressions(expression, [&](const Expression& node) -> ExpressionPointer {
    if (!node.reads_slots || contains_set_call(node)) return nullptr;
    targets.push_back({"operand", std::make_shared<const Expression>(node)});
    return make_slot_reference(node.type, targets.size() - 1);
  });
}

}  // namespace

std::vector<Target> postpone_set_calls(TranslationContext& context, std::vector<Target>& targets, size_t output_count) {
  std::vector<Target> outputs(targets.begin(), targets.begin() + static_cast<ptrdiff_t>(output_count));
  for (size_t i = 0; i < output_count; ++i) {
    ExpressionPointer& output = outputs[i].expression;
    if (output->volatility == Volatility::kVolatile)
      context.refuse_shape("a volatile function beside a sorted set-returning function");
    if (contains_set_call(*output)) {
      targets[i].expression = make_constant({TypeId::kBoolean}, Value());
      output = extract_operands(output, targets);
    } else if (output->reads_slots) {
      output = make_slot_reference(output->type, i);
    }
  }
  return outputs;
}

Subquery project_postponed_targets(TranslationContext& context, std::vector<Target> outputs,
                                   const Subquery& sorted_rows, std::string_view row_limits) {
  const Relation input = context.make_relation(sorted_rows);
  std::vector<Projection> columns;
  columns.reserve(input.columns.size());
  for (const Target& column : input.columns) columns.push_back({column.expression, columns.size()});
  for (Target& output : outputs) output.expression = inline_projections(output.expression, columns);
  return context.project_targets(outputs, fmt::format("{}{}", input.sql, row_limits));
}

}  // namespace sidedb
