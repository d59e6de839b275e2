// Functions that DuckDB lacks or defines differently, computed row by row: the primary's, and the jsonb operators.
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/jsonb_path.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

// They are called without a session, so in UTC. query_rewriter.cc uses extract only for fields that need no time zone.
constexpr const char* kSharedFunctions[] = {"btrim",  "char_length", "character_length", "extract",  "length", "lower",
                                            "lpad",   "make_date",   "octet_length",     "position", "repeat", "rpad",
                                            "strpos", "substr",      "substring",        "upper"};

duckdb::ScalarFunction adapt_function(const char* name, const Function& function) {
  Expression call{.kind = ExpressionKind::kCall, .type = {function.result_type}, .function = &function};
  duckdb::vector<duckdb::LogicalType> argument_types;
  for (const TypeId type : function.parameter_types) {
    call.arguments.push_back(make_constant({type}, Value()));
    argument_types.push_back(get_logical_type({type}));
  }
  return make_row_function(name, std::move(argument_types), get_logical_type(call.type),
                           [call](std::span<const Value> arguments, TimeZone) {
                             ExecutionContext context;
                             return call.function->compute({arguments, call, context});
                           });
}

Value apply_jsonb_operator(std::span<const Value> arguments, TypeId key_type, TypeId result_type) {
  const std::string& document = arguments[0].get_string();
  const std::optional<std::string_view> part = key_type == TypeId::kText
                                                   ? find_jsonb_field(document, arguments[1].get_string())
                                                   : find_jsonb_element(document, arguments[1].get_integer());
  if (!part) return {};
  std::optional<std::string> result = result_type == TypeId::kText ? convert_jsonb_to_text(*part) : std::string(*part);
  return result ? Value::make_string(*std::move(result)) : Value();
}

}  // namespace

// ~> and ~>> are the translations of -> and ->>.
void register_jsonb_operators(duckdb::ExtensionLoader& loader) {
  for (const auto& [name, result_type] : {std::pair("~>", TypeId::kJsonb), std::pair("~>>", TypeId::kText)}) {
    duckdb::ScalarFunctionSet overloads(name);
    for (const TypeId key_type : {TypeId::kText, TypeId::kInteger}) {
      overloads.AddFunction(make_row_function(name, {get_logical_type({TypeId::kJsonb}), get_logical_type({key_type})},
                                              get_logical_type({result_type}),
                                              [key_type, result_type](std::span<const Value> arguments, TimeZone) {
                                                return apply_jsonb_operator(arguments, key_type, result_type);
                                              }));
    }
    loader.RegisterFunction(std::move(overloads));
  }
}

void register_shared_functions(duckdb::ExtensionLoader& loader) {
  for (const char* name : kSharedFunctions) {
    duckdb::ScalarFunctionSet overloads(name);
    for (const Function& function : *FunctionRegistry::get_instance().find_overloads(name)) {
      if (function.compute != nullptr) overloads.AddFunction(adapt_function(name, function));
    }
    if (loader.TryGetFunction(name)) {
      loader.GetFunction(name).functions = std::move(overloads);
    } else {
      loader.RegisterFunction(std::move(overloads));
    }
  }
}

}  // namespace sidedb
