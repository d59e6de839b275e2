#include "sql/functions/enum_functions.h"

#include "types/array.h"
#include "types/enum_value.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> resolve_enum_argument(const FunctionCall& call) {
  return resolve_enum_value(call.get_string(1), call.get_result_type(), call.arguments[0]);
}

template <bool kSelectsFirst>
Result<Value> select_extreme_label(const FunctionCall& call) {
  const std::vector<std::string_view> values = list_enum_values(call.arguments.back().get_string());
  if (values.empty()) return Error{ErrorCode::kObjectNotInPrerequisiteState, "enum contains no values"};
  return Value::make_string(std::string(kSelectsFirst ? values.front() : values.back()));
}

Result<Value> list_label_range(const FunctionCall& call) {
  const auto is_bounded = [&](size_t index) { return call.arguments.size() == 3 && !call.arguments[index].is_null(); };
  ArrayBuilder builder;
  for (const std::string_view value : list_enum_values(call.arguments.back().get_string())) {
    if ((!is_bounded(0) || value >= call.get_string(0)) && (!is_bounded(1) || value <= call.get_string(1)))
      builder.append_cell(Cell::make_bytes(value));
  }
  return builder.build_array();
}

}  // namespace

void register_enum_functions(FunctionRegistry& registry) {
  registry.add_function({kResolveEnumFunction, {kAnyType, kBytea}, kAnyType, resolve_enum_argument});
  registry.add_function({kCastToEnumFunction, {kAnyType, kBytea}, kAnyType, resolve_enum_argument, Function::kStable});
  constexpr uint8_t kFlags = Function::kStable | Function::kAcceptsNull;
  registry.add_function({"enum_first", {kAnyEnum}, kAnyEnum, select_extreme_label<true>, kFlags});
  registry.add_function({"enum_last", {kAnyEnum}, kAnyEnum, select_extreme_label<false>, kFlags});
  registry.add_with_optional_parameters({"enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, list_label_range, kFlags}, 1);
}

}  // namespace sidedb
