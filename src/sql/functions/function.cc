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

const std::deque<Function>* FunctionRegistry::find_overloads(std::string_view name) const {
  const auto found = overloads_.find(name);
  return found == overloads_.end() ? nullptr : &found->second;
}

}  // namespace sidedb
