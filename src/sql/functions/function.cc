#include "sql/functions/function.h"

#include "sql/functions/enum_functions.h"
#include "sql/functions/extensions.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/record_functions.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/session_activity.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

void register_scalar_functions(FunctionRegistry& registry) {
  register_arithmetic_functions(registry);
  register_array_functions(registry);
  register_array_search_functions(registry);
  register_calendar_functions(registry);
  register_comparison_functions(registry);
  register_datetime_functions(registry);
  register_datetime_field_functions(registry);
  register_encoding_functions(registry);
  register_enum_functions(registry);
  register_extension_functions(registry);
  register_formatting_functions(registry);
  register_json_functions(registry);
  register_jsonb_modification_functions(registry);
  register_mathematical_functions(registry);
  register_network_functions(registry);
  register_pattern_functions(registry);
  register_quoting_functions(registry);
  register_record_functions(registry);
  register_regular_expression_functions(registry);
  register_string_functions(registry);
}

}  // namespace

const FunctionRegistry& FunctionRegistry::get_instance() {
  static const FunctionRegistry instance = [] {
    FunctionRegistry registry;
    register_activity_functions(registry);
    register_advisory_lock_functions(registry);
    register_notification_functions(registry);
    register_aggregate_functions(registry);
    register_client_functions(registry);
    register_collecting_aggregates(registry);
    register_definition_functions(registry);
    register_lookup_functions(registry);
    register_privilege_functions(registry);
    registry.add_sessionless_functions(register_scalar_functions);
    register_sequence_functions(registry);
    register_session_functions(registry);
    registry.add_sessionless_functions(register_set_returning_functions);
    registry.add_sessionless_functions(register_statistical_aggregates);
    register_window_functions(registry);
    return registry;
  }();
  return instance;
}

void FunctionRegistry::add_sessionless_functions(void (*register_functions)(FunctionRegistry& registry)) {
  added_flags_ = Function::kNeedsNoSession;
  register_functions(*this);
  added_flags_ = 0;
}

void FunctionRegistry::add_function(Function function) {
  function.flags |= added_flags_;
  std::deque<Function>& overloads = overloads_[function.name];
  std::erase_if(overloads, [&](const Function& other) { return other.parameter_types == function.parameter_types; });
  if ((function.flags & Function::kUsesCharacterRules) != 0) {
    overloads.push_back(function);
    function.flags |= Function::kIsUnicodeVariant;
  }
  overloads.push_back(std::move(function));
}

const Function& FunctionRegistry::get_variant(const Function& function, CharacterRules rules) const {
  return *std::ranges::find_if(overloads_.at(function.name), [&](const Function& overload) {
    return overload.parameter_types == function.parameter_types && overload.get_character_rules() == rules;
  });
}

void FunctionRegistry::add_with_optional_parameters(Function function, size_t optional_count) {
  for (; optional_count > 0; --optional_count) {
    add_function(function);
    function.parameter_types.pop_back();
  }
  add_function(std::move(function));
}

void FunctionRegistry::add_aggregate(std::string_view name, std::vector<TypeId> parameter_types, TypeId result_type,
                                     Aggregate aggregate) {
  add_function({.name = name,
                .parameter_types = std::move(parameter_types),
                .result_type = result_type,
                .aggregate = aggregate});
}

const std::deque<Function>* FunctionRegistry::find_overloads(std::string_view name) const {
  const auto found = overloads_.find(name);
  return found == overloads_.end() ? nullptr : &found->second;
}

TypeId get_call_result_type(const Function& function, const ExpressionList& arguments) {
  if (function.result_type == kAnyType) return arguments[0]->type.id;
  if (!is_polymorphic_type(function.result_type)) return function.result_type;
  // A routine that an earlier release stored may have only parameters of the other family.
  const auto parameter = std::ranges::max_element(function.parameter_types, {}, [&](TypeId type) {
    return std::pair(is_in_polymorphic_family(type, function.result_type), is_polymorphic_type(type));
  });
  const TypeId type = arguments[parameter - function.parameter_types.begin()]->type.id;
  const bool returns_array = is_polymorphic_array_type(function.result_type);
  if (returns_array == is_polymorphic_array_type(*parameter)) return type;
  return returns_array ? get_array_type(type) : get_element_type(type);
}

Result<Value> make_checked_string(Result<std::string> result) {
  SIDEDB_TRY(result);
  SIDEDB_TRY(check_value_size(result->size()));
  return Value::make_string(*std::move(result));
}

}  // namespace sidedb
