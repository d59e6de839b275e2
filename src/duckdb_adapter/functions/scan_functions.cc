#include "duckdb_adapter/functions/scan_functions.h"

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using enum TypeId;

// For the functions that the translator replaces with constants or with DuckDB's. They are not immutable, so the binder
// never folds them.
Result<Value> refuse_call(const FunctionCall& call) {
  return make_unsupported_error(fmt::format("this call of {}", call.expression.function->name));
}

void register_session_signatures(FunctionRegistry& registry) {
  for (const std::string_view name :
       {"now", "transaction_timestamp", "statement_timestamp", "version", "current_database", "current_schema",
        "current_setting", "pg_backend_pid", "pg_is_in_recovery", "random", "gen_random_uuid"}) {
    for (Function function : *FunctionRegistry::get_instance().find_overloads(name)) {
      if (function.compute != nullptr) function.compute = refuse_call;
      registry.add_function(std::move(function));
    }
  }
  registry.add_function({"sidedb_snapshot_lsn", {}, kBigint, refuse_call, Function::kStable});
}

FunctionRegistry build_registry() {
  FunctionRegistry registry;
  for (const auto register_functions :
       {register_aggregate_functions, register_scalar_functions, register_collecting_aggregates,
        register_set_returning_functions, register_analytic_functions, register_session_signatures}) {
    register_functions(registry);
  }
  return registry;
}

}  // namespace

const FunctionRegistry& get_scan_functions() {
  static const FunctionRegistry registry = build_registry();
  return registry;
}

}  // namespace sidedb
