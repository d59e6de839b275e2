// Arithmetic: integer division truncates, division by zero is an error, and numeric results are exact.
#include <cmath>
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using Arguments = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;

constexpr int32_t kMaximumDecimalWidth = 38;
constexpr int32_t kMaximumInt64DecimalWidth = 18;
// PostgreSQL clamps the second argument of round() and trunc() to this magnitude.
constexpr int64_t kMaximumRoundingScale = 2000;

[[noreturn]] void throw_division_by_zero() { throw_error({ErrorCode::kDivisionByZero, "division by zero"}); }

template <typename T>
T compute_quotient(T dividend, T divisor) {
  if (divisor == 0) throw_division_by_zero();
  if (std::is_integral_v<T> && divisor == -1 && dividend == std::numeric_limits<T>::min()) {
    throw_error({ErrorCode::kNumericValueOutOfRange, "integer out of range"});
  }
  return dividend / divisor;
}

template <typename T>
T compute_remainder(T dividend, T divisor) {
  if (divisor == 0) throw_division_by_zero();
  return divisor == -1 ? 0 : dividend % divisor;
}

template <typename T, T (*Compute)(T, T)>
duckdb::ScalarFunction make_binary_operator(const char* name, LogicalTypeId type) {
  duckdb::ScalarFunction function(
      name, {type, type}, type, [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
        duckdb::BinaryExecutor::Execute<T, T, T>(input.data[0], input.data[1], result, input.size(),
                                                 [](T left, T right) { return Compute(left, right); });
      });
  duckdb::BaseScalarFunction::SetReturnsError(function);
  return function;
}

duckdb::ScalarFunction make_numeric_operator(const char* name,
                                             Result<Numeric> (*compute)(const Numeric&, const Numeric&)) {
  const LogicalType& numeric = get_exact_numeric_type();
  return make_row_function(name, {numeric, numeric}, numeric, [compute](std::span<const Value> arguments, TimeZone) {
    return wrap_result(compute(arguments[0].get_numeric(), arguments[1].get_numeric()));
  });
}

// types/numeric.h declares its operations as friends, which have no address outside argument-dependent lookup.
duckdb::ScalarFunction make_numeric_product() {
  return make_numeric_operator(
      "*", [](const Numeric& left, const Numeric& right) { return multiply_numerics(left, right); });
}

template <typename Function>
void add_numeric_function(duckdb::ExtensionLoader& loader, const char* name, Function compute) {
  const LogicalType& numeric = get_exact_numeric_type();
  replace_overload(loader,
                   make_row_function(name, {numeric}, numeric, [compute](std::span<const Value> arguments, TimeZone) {
                     return Value::make_numeric(compute(arguments[0].get_numeric()));
                   }));
}

struct OriginalBind : duckdb::ScalarFunctionInfo {
  explicit OriginalBind(duckdb::bind_scalar_function_t original) : bind(original) {}

  duckdb::bind_scalar_function_t bind;
};

// DuckDB caps the width of a DECIMAL product at 18 or 38 digits, and then overflows. This widens it instead.
duckdb::unique_ptr<duckdb::FunctionData> bind_decimal_product(duckdb::ClientContext& context,
                                                              duckdb::ScalarFunction& function, Arguments& arguments) {
  uint8_t widths[2] = {};
  uint8_t scales[2] = {};
  const bool are_resolved = arguments[0]->return_type.GetDecimalProperties(widths[0], scales[0]) &&
                            arguments[1]->return_type.GetDecimalProperties(widths[1], scales[1]);
  if (are_resolved && widths[0] + widths[1] > kMaximumDecimalWidth) {
    function = make_numeric_product();
    return nullptr;
  }
  if (are_resolved && widths[0] + widths[1] > kMaximumInt64DecimalWidth &&
      std::max(widths[0], widths[1]) <= kMaximumInt64DecimalWidth) {
    arguments[0] = duckdb::BoundCastExpression::AddCastToType(
        context, std::move(arguments[0]), LogicalType::DECIMAL(kMaximumInt64DecimalWidth + 1, scales[0]));
  }
  return function.function_info->Cast<OriginalBind>().bind(context, function, arguments);
}

void register_multiplication(duckdb::ExtensionLoader& loader) {
  for (duckdb::ScalarFunction& overload : loader.GetFunction("*").functions.functions) {
    if (overload.arguments[0].id() != LogicalTypeId::DECIMAL) continue;
    overload.function_info = duckdb::make_shared_ptr<OriginalBind>(overload.bind);
    overload.bind = bind_decimal_product;
  }
  replace_overload(loader, make_numeric_product());
}

void register_division(duckdb::ExtensionLoader& loader) {
  loader.GetFunction("/").functions.functions = {
      make_binary_operator<int16_t, compute_quotient>("/", LogicalTypeId::SMALLINT),
      make_binary_operator<int32_t, compute_quotient>("/", LogicalTypeId::INTEGER),
      make_binary_operator<int64_t, compute_quotient>("/", LogicalTypeId::BIGINT),
      make_binary_operator<float, compute_quotient>("/", LogicalTypeId::FLOAT),
      make_binary_operator<double, compute_quotient>("/", LogicalTypeId::DOUBLE),
      make_numeric_operator("/",
                            [](const Numeric& left, const Numeric& right) { return divide_numerics(left, right); }),
      make_row_function("/", {LogicalType::INTERVAL, LogicalType::DOUBLE}, LogicalType::INTERVAL,
                        [](std::span<const Value> arguments, TimeZone) {
                          return wrap_result(divide_interval(arguments[0].get_interval(), arguments[1].get_float()));
                        })};
  for (const char* name : {"%", "mod"}) {
    loader.GetFunction(name).functions.functions = {
        make_binary_operator<int16_t, compute_remainder>(name, LogicalTypeId::SMALLINT),
        make_binary_operator<int32_t, compute_remainder>(name, LogicalTypeId::INTEGER),
        make_binary_operator<int64_t, compute_remainder>(name, LogicalTypeId::BIGINT),
        make_numeric_operator(
            name, [](const Numeric& left, const Numeric& right) { return compute_numeric_remainder(left, right); })};
  }
}

void register_rounding(duckdb::ExtensionLoader& loader) {
  using enum Numeric::Rounding;
  const LogicalType& numeric = get_exact_numeric_type();
  for (const auto& [name, rounding] : {std::pair("round", kHalfAwayFromZero), std::pair("trunc", kTowardZero)}) {
    // Every other argument type is cast to one of the overloads below.
    std::erase_if(loader.GetFunction(name).functions.functions, [](const duckdb::ScalarFunction& overload) {
      return overload.arguments.size() != 1 || overload.arguments[0].id() != LogicalTypeId::DOUBLE;
    });
    add_numeric_function(loader, name, [rounding](const Numeric& value) { return value.round_to_scale(0, rounding); });
    replace_overload(loader, make_row_function(name, {numeric, LogicalType::INTEGER}, numeric,
                                               [rounding](std::span<const Value> arguments, TimeZone) {
                                                 const int64_t scale =
                                                     std::clamp(arguments[1].get_integer(), -kMaximumRoundingScale,
                                                                kMaximumRoundingScale);
                                                 return Value::make_numeric(arguments[0].get_numeric().round_to_scale(
                                                     static_cast<int32_t>(scale), rounding));
                                               }));
  }
  for (const auto& [name, rounding] :
       {std::pair("floor", kFloor), std::pair("ceil", kCeiling), std::pair("ceiling", kCeiling)}) {
    add_numeric_function(loader, name, [rounding](const Numeric& value) { return value.round_to_scale(0, rounding); });
  }
  replace_overload(loader, {"round",
                            {LogicalType::DOUBLE},
                            LogicalType::DOUBLE,
                            [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
                              duckdb::UnaryExecutor::Execute<double, double>(
                                  input.data[0], result, input.size(), [](double value) { return std::rint(value); });
                            }});
}

}  // namespace

void register_number_functions(duckdb::ExtensionLoader& loader) {
  replace_overload(loader, make_numeric_operator("+", [](const Numeric& left, const Numeric& right) {
                     return add_numerics(left, right);
                   }));
  replace_overload(loader, make_numeric_operator("-", [](const Numeric& left, const Numeric& right) {
                     return subtract_numerics(left, right);
                   }));
  register_multiplication(loader);
  register_division(loader);
  register_rounding(loader);
  add_numeric_function(loader, "+", [](const Numeric& value) { return value; });
  add_numeric_function(loader, "-", [](const Numeric& value) { return value.negate(); });
  add_numeric_function(loader, "abs",
                       [](const Numeric& value) { return value.get_sign() < 0 ? value.negate() : value; });
  add_numeric_function(loader, "sign",
                       [](const Numeric& value) { return value.is_nan() ? value : Numeric(value.get_sign()); });
}

}  // namespace sidedb
