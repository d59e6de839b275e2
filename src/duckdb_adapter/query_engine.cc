#include "duckdb_adapter/query_engine.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/extension_helper.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/query.h"
#include "duckdb_adapter/query_rewriter.h"
#include "duckdb_adapter/table_scan.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

// The version of the headers. DuckDB's C++ interface has no stable ABI.
constexpr std::string_view kDuckdbVersion = "v1.4.3";

// The others read files, run SQL text or describe DuckDB's own catalog. Its system views would reach them.
constexpr std::string_view kAllowedTableFunctions[] = {kTableScanFunction, "generate_series", "unnest"};

void configure_database(duckdb::DBConfig& config, const QueryEngineOptions& options) {
  config.options.maximum_threads = std::max<uint64_t>(options.thread_count, 1);
  config.options.maximum_memory = options.memory_bytes;
  config.options.temporary_directory = options.spill_directory;
  config.options.load_extensions = false;
  config.options.autoload_known_extensions = false;
  config.options.autoinstall_known_extensions = false;
  // An in-memory database without tables has no state that a failed query could have damaged.
  config.options.disable_database_invalidation = true;
  // It assumes DuckDB's own sum().
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::SUM_REWRITER);
  // They take interval '1 month' and interval '30 days' for the same constant.
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::COMMON_SUBEXPRESSIONS);
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::COMMON_AGGREGATE);
  config.SetOptionByName("default_null_order", "nulls_last_on_asc_first_on_desc");
  // Tables have no order, and keeping one would make results stream from a single thread.
  config.SetOptionByName("preserve_insertion_order", duckdb::Value::BOOLEAN(false));
}

void disable_table_function(duckdb::CatalogEntry& entry) {
  if (entry.type != duckdb::CatalogType::TABLE_FUNCTION_ENTRY ||
      std::ranges::find(kAllowedTableFunctions, entry.name) != std::end(kAllowedTableFunctions)) {
    return;
  }
  duckdb::TableFunction refusal(entry.name, {}, nullptr);
  refusal.varargs = duckdb::LogicalType::ANY;
  refusal.bind = [](duckdb::ClientContext&, duckdb::TableFunctionBindInput& input, auto&,
                    auto&) -> duckdb::unique_ptr<duckdb::FunctionData> {
    const std::string& name = input.table_function.name;
    throw_error(make_unsupported_error(name.starts_with("duckdb_") ? "a system catalog on the scan endpoint"
                                                                   : "function " + name));
  };
  entry.Cast<duckdb::TableFunctionCatalogEntry>().functions.functions = {refusal};
}

void disable_table_functions(duckdb::ExtensionLoader& loader) {
  duckdb::DatabaseInstance& instance = loader.GetDatabaseInstance();
  duckdb::Catalog::GetSystemCatalog(instance)
      .GetSchema(duckdb::CatalogTransaction::GetSystemTransaction(instance), DEFAULT_SCHEMA)
      .Scan(duckdb::CatalogType::TABLE_FUNCTION_ENTRY, disable_table_function);
}

void prepare_database(duckdb::DuckDB& database) {
  duckdb::ExtensionLoader loader(*database.instance, "sidedb");

  if (duckdb::ExtensionHelper::LoadExtension(database, "core_functions") !=
      duckdb::ExtensionLoadResult::LOADED_EXTENSION) {
    throw_error({ErrorCode::kConfigFileError, "libduckdb lacks the built-in extension core_functions"});
  }

  register_casts(loader);
  register_number_functions(loader);
  register_sum_aggregates(loader);
  register_datetime_functions(loader);
  register_shared_functions(loader);
  register_jsonb_operators(loader);
  register_dense_join_rule(loader);
  register_group_dictionary_rule(loader);
  register_table_scan(loader);
  disable_table_functions(loader);
  const QueryRequest request;
  duckdb::Connection connection(database);
  QueryState::attach_request(*connection.context, request);
  for (const char* sql : {kCompatibilityMacros, "SET enable_external_access = false; SET lock_configuration = true"}) {
    const auto result = connection.Query(sql);
    if (result->HasError()) result->ThrowError();
  }
}

class DuckdbEngine final : public QueryEngine {
 public:
  explicit DuckdbEngine(duckdb::DBConfig& config) : database_(nullptr, &config) { prepare_database(database_); }

  std::unique_ptr<Query> create_query(QueryRequest request) override {
    return create_duckdb_query(database_, std::move(request));
  }

 private:
  duckdb::DuckDB database_;
};

}  // namespace

Result<std::unique_ptr<QueryEngine>> QueryEngine::create(const QueryEngineOptions& options) {
  if (duckdb::DuckDB::LibraryVersion() != kDuckdbVersion) {
    return make_error(ErrorCode::kConfigFileError, "libduckdb has version {}, expected {}",
                      duckdb::DuckDB::LibraryVersion(), kDuckdbVersion);
  }
  return catch_errors([&]() -> Result<std::unique_ptr<QueryEngine>> {
    duckdb::DBConfig config;
    configure_database(config, options);
    return std::make_unique<DuckdbEngine>(config);
  });
}

}  // namespace sidedb
