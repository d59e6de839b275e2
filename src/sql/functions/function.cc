#include "sql/functions/function.h"

namespace sidedb {

const FunctionRegistry& FunctionRegistry::get_instance() {
  static const FunctionRegistry instance = [] {
    FunctionRegistry registry;
    register_aggregate_functions(registry);
    register_arithmetic_functions(registry);
    register_comparison_functions(registry);
    register_datetime_functions(registry);
    register_datetime_field_functions(registry);
    register_pattern_functions(registry);
    register_sequence_functions(registry);
    register_session_functions(registry);
    register_string_functions(registry);
    return registry;
  }();
  return instance;
}

void FunctionRegistry::add_function(Function function) {
  std::deque<Function>& overloads = overloads_[function.name];
  std::erase_if(overloads, [&](const Function& other) { return other.parameter_types == function.parameter_types; });
  overloads.push_back(std::move(function));
}

const std::deque<Function>* FunctionRegistry::find_overloads(std::string_view name) const {
  const auto found = overloads_.find(name);
  return found == overloads_.end() ? nullptr : &found->second;
}

}  // namespace sidedb
