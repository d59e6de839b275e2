// Rewrites a numeric whose scale differs between rows as a DECIMAL and a scale. See journal/exact-numerics-in-scans.md.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/translation/expression_translator.h"

namespace sidedb {
namespace {

// The scale of a sum repeats those of its operands, so nesting grows it exponentially.
constexpr size_t kMaximumScaleOperandNodeCount = 200;

ExpressionPointer make_scale_constant(const Value& scale) { return make_constant({TypeId::kInteger}, scale); }

ExpressionPointer make_scale_case(ExpressionList arguments) {
  return make_expression(
      {.kind = ExpressionKind::kCase, .type = {TypeId::kInteger}, .arguments = std::move(arguments)});
}

}  // namespace

std::optional<ExpressionTranslator::ScaledValue> ExpressionTranslator::separate_scale(const ExpressionPointer& number) {
  const Fragment fragment = context_.writer.write_expression(*number);
  const ExpressionPointer null_scale = make_scale_constant(Value());
  if (fragment.is_null) return ScaledValue{number, null_scale};
  if (fragment.type.is_decimal()) {
    const ExpressionPointer scale = make_scale_constant(Value::make_integer(fragment.type.scale));
    return ScaledValue{number, make_scale_case({make_builtin_call(kIsNullFunction, {number}), null_scale, scale}),
                       fragment.type.scale};
  }
  std::optional<ScaledValue> parts;
  if (number->kind == ExpressionKind::kCase || number->kind == ExpressionKind::kCoalesce)
    parts = separate_branch_scales(*number);
  if (number->kind == ExpressionKind::kCall && number->node_count <= kMaximumScaleOperandNodeCount)
    parts = separate_operand_scales(*number);
  if (!parts || !context_.writer.write_expression(*parts->value).type.is_decimal()) return std::nullopt;
  return parts;
}

std::optional<ExpressionTranslator::ScaledValue> ExpressionTranslator::separate_branch_scales(
    const Expression& number) {
  std::map<size_t, ScaledValue> branches;  // by argument index
  int32_t largest_scale = 0;
  for (size_t i = 0; i < number.arguments.size(); ++i) {
    if (number.kind == ExpressionKind::kCase && i % 2 == 0 && i + 1 != number.arguments.size()) continue;
    const std::optional<ScaledValue> branch = separate_scale(number.arguments[i]);
    if (!branch) return std::nullopt;
    branches[i] = *branch;
    largest_scale = std::max(largest_scale, branch->largest_scale);
  }
  const ExpressionPointer zero = make_constant({TypeId::kNumeric}, Value::make_numeric(Numeric(0, largest_scale)));
  Expression values = number;
  Expression scales{.kind = number.kind, .type = {TypeId::kInteger}, .arguments = number.arguments};
  for (const auto& [index, branch] : branches) {
    values.arguments[index] =
        branch.largest_scale == largest_scale ? branch.value : make_operation("+", {branch.value, zero});
    scales.arguments[index] = branch.scale;
  }
  return ScaledValue{make_expression(std::move(values)), make_expression(std::move(scales)), largest_scale};
}

std::optional<ExpressionTranslator::ScaledValue> ExpressionTranslator::separate_operand_scales(
    const Expression& number) {
  const std::string_view name = number.function->name;
  if ((name != "+" && name != "-" && name != "*") ||
      number.function->parameter_types != std::vector{TypeId::kNumeric, TypeId::kNumeric})
    return std::nullopt;
  const std::optional<ScaledValue> left = separate_scale(number.arguments[0]);
  const std::optional<ScaledValue> right = left ? separate_scale(number.arguments[1]) : std::nullopt;
  if (!right || left->scale->node_count + right->scale->node_count > kMaximumScaleOperandNodeCount) return std::nullopt;
  const ExpressionPointer value = make_call(*number.function, {left->value, right->value});
  if (name == "*")
    return ScaledValue{value, make_operation("+", {left->scale, right->scale}),
                       left->largest_scale + right->largest_scale};
  const ExpressionPointer scale =
      make_scale_case({make_operation(">", {left->scale, right->scale}), left->scale,
                       make_operation("<=", {left->scale, right->scale}), right->scale, make_scale_constant(Value())});
  return ScaledValue{value, scale, std::max(left->largest_scale, right->largest_scale)};
}

}  // namespace sidedb
