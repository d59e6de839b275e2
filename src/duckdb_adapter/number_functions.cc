// Vectorized arithmetic with PostgreSQL's errors: integer division, and the four operators of floating-point numbers.
#include <cmath>
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <functional>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "sql/functions/overload_resolution.h"

namespace sidedb {
namespace {

// The primary's operator, for the operands that may cause an error.
template <typename T>
T compute_checked_result(const Expression& call, T left, T right) {
  constexpr bool kIsInteger = std::is_integral_v<T>;
  const auto make_value = [](T number) { return kIsInteger ? Value::make_integer(number) : Value::make_float(number); };
  const Value arguments[] = {make_value(left), make_value(right)};
  ExecutionContext context;
  const Value result = get_or_throw(call.function->compute({arguments, call, context}));
  return kIsInteger ? static_cast<T>(result.get_integer()) : static_cast<T>(result.get_float());
}

// A positive divisor causes no error, so a table scan can apply such a filter before it decodes the other columns.
duckdb::unique_ptr<duckdb::FunctionData> bind_integer_division(
    duckdb::ClientContext& context, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  if (duckdb::Value divisor; arguments[1]->IsFoldable() &&
                             duckdb::ExpressionExecutor::TryEvaluateScalar(context, *arguments[1], divisor) &&
                             !divisor.IsNull() && divisor.GetValue<int64_t>() > 0)
    function.errors = duckdb::FunctionErrors::CANNOT_ERROR;
  return nullptr;
}

template <typename T, typename Operation>
void add_overload(duckdb::ScalarFunctionSet& overloads, std::string_view symbol, TypeId type) {
  const Function* checked = get_or_throw(
      resolve_overload(FunctionRegistry::get_instance(), symbol, std::array{type, type}, CallSyntax::kOperator));
  const auto compute_vector = [call = Expression{.type = {type}, .function = checked}](
                                  duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    duckdb::BinaryExecutor::Execute<T, T, T>(
        input.data[0], input.data[1], result, input.size(), [&](T left, T right) -> T {
          if constexpr (std::is_integral_v<T>) {
            if (right > 0) return Operation()(left, right);
          } else if (const T number = Operation()(left, right); std::isnormal(number)) {
            return number;
          }
          return compute_checked_result(call, left, right);
        });
  };
  const duckdb::LogicalType logical_type = get_logical_type({type});
  duckdb::ScalarFunction function({logical_type, logical_type}, logical_type, compute_vector);
  duckdb::BaseScalarFunction::SetReturnsError(function);
  if (std::is_integral_v<T>) function.bind = bind_integer_division;
  overloads.AddFunction(std::move(function));
}

template <typename Operation>
void register_operator(duckdb::ExtensionLoader& loader, std::string_view symbol) {
  duckdb::ScalarFunctionSet overloads(fmt::format("{}{}", kFunctionPrefix, symbol));
  constexpr bool kIsRemainder = std::is_same_v<Operation, std::modulus<>>;
  if constexpr (kIsRemainder || std::is_same_v<Operation, std::divides<>>) {
    add_overload<int16_t, Operation>(overloads, symbol, TypeId::kSmallint);
    add_overload<int32_t, Operation>(overloads, symbol, TypeId::kInteger);
    add_overload<int64_t, Operation>(overloads, symbol, TypeId::kBigint);
  }
  if constexpr (!kIsRemainder) {
    add_overload<float, Operation>(overloads, symbol, TypeId::kReal);
    add_overload<double, Operation>(overloads, symbol, TypeId::kDouble);
  }
  loader.RegisterFunction(std::move(overloads));
}

}  // namespace

void register_number_functions(duckdb::ExtensionLoader& loader) {
  register_operator<std::plus<>>(loader, "+");
  register_operator<std::minus<>>(loader, "-");
  register_operator<std::multiplies<>>(loader, "*");
  register_operator<std::divides<>>(loader, "/");
  register_operator<std::modulus<>>(loader, "%");
}

}  // namespace sidedb
