// Functions that return rows.
#pragma once

#include <absl/functional/any_invocable.h>

#include "sql/functions/function.h"

namespace sidedb {

// Stores the next row's columns and returns true, or returns false at the end.
using RowGenerator = absl::AnyInvocable<Result<bool>(std::span<Value> columns)>;

struct SetReturningFunction {
  // The generator must not refer to call.arguments. It may refer to the rest of call.
  Result<RowGenerator> (*start)(const FunctionCall& call) = nullptr;
  std::vector<ResultColumn> columns;  // empty: one of the call's type, which is named after the function
  Task<Result<RowGenerator>> (*start_asynchronously)(FunctionCall call) = nullptr;  // in place of start
};

inline bool is_set_returning_call(const Expression& expression) {
  return expression.function != nullptr && expression.function->set_returning != nullptr;
}

// Generates values, as many in each row as it has columns.
RowGenerator make_list_generator(std::vector<Value> values);
// Generates the elements of a copy of an encoded array.
RowGenerator make_element_generator(TypeId element_type, std::string_view array);

// function needs only its name, its types and its flags.
void add_set_returning_function(FunctionRegistry& registry, Function function, SetReturningFunction definition);

}  // namespace sidedb
