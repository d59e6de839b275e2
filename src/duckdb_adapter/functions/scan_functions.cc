#include "duckdb_adapter/functions/scan_functions.h"

#include <algorithm>

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

// The translator replaces calls of these with constants, or with DuckDB's functions.
constexpr std::string_view kReplacedFunctions[] = {"now",
                                                   "transaction_timestamp",
                                                   "statement_timestamp",
                                                   "version",
                                                   "current_database",
                                                   "current_schema",
                                                   "current_user",
                                                   "session_user",
                                                   "pg_backend_pid",
                                                   "pg_is_in_recovery",
                                                   "random",
                                                   "gen_random_uuid",
                                                   "sidedb_snapshot_lsn"};

Result<Value> refuse_call(const FunctionCall& call) {
  return make_unsupported_error(fmt::format("this call of {}", call.expression.function->name));
}

const FunctionRegistry& get_sessionless_functions() {
  static const FunctionRegistry functions = [] {
    FunctionRegistry registry;
    register_scalar_functions(registry);
    register_set_returning_functions(registry);
    register_statistical_aggregates(registry);
    return registry;
  }();
  return functions;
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
  if (function.parameter_types.empty() && std::ranges::count(kReplacedFunctions, function.name) != 0) return true;
  const std::deque<Function>* overloads = get_sessionless_functions().find_overloads(function.name);
  return overloads != nullptr && std::ranges::any_of(*overloads, [&](const Function& overload) {
           return overload.parameter_types == function.parameter_types && overload.compute == function.compute;
         });
}

}  // namespace sidedb
