// An optimizer rule for +, - and * of DECIMALs whose result has more than 18 digits. DuckDB widens both operands to 128
// bits, calls a function per row, and checks the range of the result. These functions take 64-bit operands as they are,
// and are used only where the operands' precisions rule out an overflow. See journal/scan-cpu.md.
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

using duckdb::DecimalType;
using duckdb::hugeint_t;
using duckdb::LogicalType;
using DuckdbExpression = duckdb::unique_ptr<duckdb::Expression>;

constexpr int kMaximumInt64Precision = 18;
constexpr int kMaximumInt128Precision = 38;

bool is_decimal_type(const LogicalType& type) { return type.id() == duckdb::LogicalTypeId::DECIMAL; }
bool is_wide_decimal(const LogicalType& type) {
  return is_decimal_type(type) && DecimalType::GetWidth(type) > kMaximumInt64Precision;
}

Int128 widen_integer(int64_t value) { return value; }
Int128 widen_integer(hugeint_t value) { return convert_hugeint(value); }

template <typename Operation, typename Left, typename Right>
void compute_decimals(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
  duckdb::BinaryExecutor::Execute<Left, Right, hugeint_t>(
      input.data[0], input.data[1], result, input.size(), [](Left left, Right right) {
        const Int128 value = Operation()(widen_integer(left), widen_integer(right));
        return hugeint_t(static_cast<int64_t>(value >> 64), static_cast<uint64_t>(value));
      });
}

template <typename Operation>
duckdb::scalar_function_t select_function(const LogicalType& left, const LogicalType& right) {
  if (is_wide_decimal(left)) {
    return is_wide_decimal(right) ? compute_decimals<Operation, hugeint_t, hugeint_t>
                                  : compute_decimals<Operation, hugeint_t, int64_t>;
  }
  return is_wide_decimal(right) ? compute_decimals<Operation, int64_t, hugeint_t>
                                : compute_decimals<Operation, int64_t, int64_t>;
}

// The operand of a cast between DECIMALs of one scale; null for any other expression.
DuckdbExpression* find_cast_operand(duckdb::Expression& expression) {
  if (expression.expression_class != duckdb::ExpressionClass::BOUND_CAST) return nullptr;
  DuckdbExpression& operand = expression.Cast<duckdb::BoundCastExpression>().child;
  const bool keeps_scale = is_decimal_type(expression.return_type) && is_decimal_type(operand->return_type) &&
                           DecimalType::GetScale(expression.return_type) == DecimalType::GetScale(operand->return_type);
  return keeps_scale ? &operand : nullptr;
}

// Returns an equal expression of the least known precision.
DuckdbExpression narrow_operand(duckdb::Expression& operand) {
  const int precision = DecimalType::GetWidth(operand.return_type);
  if (DuckdbExpression* source = find_cast_operand(operand)) {
    if (DecimalType::GetWidth((*source)->return_type) <= precision) return narrow_operand(**source);
  }
  if (operand.expression_class == duckdb::ExpressionClass::BOUND_CONSTANT) {
    const int scale = DecimalType::GetScale(operand.return_type);
    for (int digit_count = std::max(scale, 1); digit_count < precision; ++digit_count) {
      duckdb::Value value = operand.Cast<duckdb::BoundConstantExpression>().value;
      if (value.DefaultTryCastAs(LogicalType::DECIMAL(digit_count, scale)))
        return duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value));
    }
  }
  return operand.Copy();
}

// Returns null unless expression is such an operation, and result_type holds every result.
DuckdbExpression rewrite_operation(duckdb::ClientContext& context, duckdb::Expression& expression,
                                   const LogicalType& result_type) {
  if (expression.expression_class != duckdb::ExpressionClass::BOUND_FUNCTION || !is_wide_decimal(result_type))
    return nullptr;
  auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  const std::string& symbol = call.function.name;
  const auto is_decimal = [](const DuckdbExpression& operand) { return is_decimal_type(operand->return_type); };
  if ((symbol != "*" && symbol != "+" && symbol != "-") || call.children.size() != 2 ||
      !std::ranges::all_of(call.children, is_decimal)) {
    return nullptr;
  }
  duckdb::vector<DuckdbExpression> operands;
  int precision = 0;
  for (const DuckdbExpression& child : call.children) {
    DuckdbExpression operand = narrow_operand(*child);
    const int operand_precision = DecimalType::GetWidth(operand->return_type);
    const uint8_t scale = DecimalType::GetScale(operand->return_type);
    // DuckDB gives the operands of a sum the result's scale.
    if (symbol != "*" && scale != DecimalType::GetScale(result_type)) return nullptr;
    precision = symbol == "*" ? precision + operand_precision : std::max(precision, operand_precision + 1);
    if (duckdb::GetTypeIdSize(operand->return_type.InternalType()) < sizeof(int64_t)) {
      operand = duckdb::BoundCastExpression::AddCastToType(context, std::move(operand),
                                                           LogicalType::DECIMAL(kMaximumInt64Precision, scale));
    }
    operands.push_back(std::move(operand));
  }
  if (precision > std::min<int>(DecimalType::GetWidth(result_type), kMaximumInt128Precision)) return nullptr;
  const LogicalType left = operands[0]->return_type;
  const LogicalType right = operands[1]->return_type;
  duckdb::ScalarFunction function(fmt::format("{}decimal_{}", kFunctionPrefix, symbol), {left, right}, result_type,
                                  symbol == "*"   ? select_function<std::multiplies<>>(left, right)
                                  : symbol == "+" ? select_function<std::plus<>>(left, right)
                                                  : select_function<std::minus<>>(left, right));
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(result_type, std::move(function), std::move(operands),
                                                            nullptr);
}

void rewrite_expression(duckdb::ClientContext& context, DuckdbExpression& expression) {
  DuckdbExpression* const cast_operand = find_cast_operand(*expression);
  // The translator casts each result to its true precision, which may be less than the one that DuckDB derives.
  const bool is_narrowed_call =
      cast_operand != nullptr && (*cast_operand)->expression_class == duckdb::ExpressionClass::BOUND_FUNCTION &&
      DecimalType::GetWidth(expression->return_type) < DecimalType::GetWidth((*cast_operand)->return_type);
  duckdb::Expression& operation = is_narrowed_call ? **cast_operand : *expression;
  duckdb::ExpressionIterator::EnumerateChildren(operation,
                                                [&](DuckdbExpression& child) { rewrite_expression(context, child); });
  if (DuckdbExpression result = rewrite_operation(context, operation, expression->return_type))
    expression = std::move(result);
}

void optimize_decimals(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) optimize_decimals(input, child);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      *plan, [&](DuckdbExpression* expression) { rewrite_expression(input.context, *expression); });
}

}  // namespace

void register_decimal_arithmetic_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = optimize_decimals;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
