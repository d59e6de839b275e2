#include "duckdb_adapter/functions/scan_functions.h"

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

Result<Value> refuse_call(const FunctionCall& call) {
  return make_unsupported_error(fmt::format("this call of {}", call.expression.function->name));
}

}  // namespace

const FunctionRegistry& get_scan_functions() {
  static const FunctionRegistry functions = [] {
    FunctionRegistry registry = FunctionRegistry::get_instance();
    registry.add_function({"sidedb_snapshot_lsn", {}, TypeId::kBigint, refuse_call, Function::kStable});
    return registry;
  }();
  return functions;
}

bool is_translatable_function(const Function& function) {
  if (function.name == "current_setting") return true;
  // DuckDB has random functions of its own. It would evaluate any other call with constant arguments only once.
  if (function.has_flag(Function::kVolatile))
    return function.has_flag(Function::kIsRandom) && function.parameter_types.empty();
  // The translator replaces these by QueryRequest::session_functions, or refuses them.
  if (function.has_flag(Function::kStable) && function.parameter_types.empty() && !function.set_returning) return true;
  return function.has_flag(Function::kNeedsNoSession);
}

}  // namespace sidedb
