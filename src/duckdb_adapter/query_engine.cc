#include "duckdb_adapter/query_engine.h"

#include <duckdb/main/connection.hpp>
#include <duckdb/main/extension_helper.hpp>

#include "duckdb_adapter/distribution/aggregate_phases.h"
#include "duckdb_adapter/distribution/exchange_operators.h"
#include "duckdb_adapter/distribution/fragment.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/nan_handling.h"
#include "duckdb_adapter/optimizer_rules.h"
#include "duckdb_adapter/query.h"
#include "duckdb_adapter/query_resources.h"
#include "duckdb_adapter/table_scan.h"

namespace sidedb {
namespace {

// The outputs of fragments take this share of memory_bytes, in addition to it.
constexpr uint64_t kExchangeMemoryDivisor = 4;

void configure_database(duckdb::DBConfig& config, const QueryEngineOptions& options) {
  config.options.maximum_threads = std::max<uint64_t>(options.thread_count, 1);
  config.options.maximum_memory = options.memory_bytes;
  config.options.temporary_directory = options.spill_directory;
  limit_query_resources(config, options);
  config.options.load_extensions = false;
  config.options.autoload_known_extensions = false;
  config.options.autoinstall_known_extensions = false;
  // An in-memory database without tables has no state that a failed query could have damaged.
  config.options.disable_database_invalidation = true;
  // Tables have no order, and keeping one would make results stream from a single thread.
  config.SetOptionByName("preserve_insertion_order", duckdb::Value::BOOLEAN(false));
}

void prepare_database(duckdb::DuckDB& database) {
  duckdb::ExtensionLoader loader(*database.instance, "sidedb");

  if (duckdb::ExtensionHelper::LoadExtension(database, "core_functions") !=
      duckdb::ExtensionLoadResult::LOADED_EXTENSION) {
    throw_error({ErrorCode::kConfigFileError, "libduckdb lacks the built-in extension core_functions"});
  }

  restrict_optimizer(duckdb::DBConfig::GetConfig(*database.instance));
  register_exchange_operators(duckdb::DBConfig::GetConfig(*database.instance));
  register_key_functions(loader);
  register_routine_function(loader);
  register_number_functions(loader);
  register_sum_aggregates(loader);
  register_statistical_aggregates(loader);
  register_merge_aggregates(loader);
  register_datetime_functions(loader);
  register_dense_join_rule(loader);
  register_join_key_filter_rule(loader);
  register_decimal_arithmetic_rule(loader);
  register_partial_aggregation_rule(loader);
  register_sorted_aggregation_rule(loader);
  register_state_pool_rule(loader);
  register_ordered_partition_rule(loader);
  register_lookup_join_rule(loader);  // the other rules must see the original joins
  register_table_scan(loader);
  const auto result =
      duckdb::Connection(database).Query("SET enable_external_access = false; SET lock_configuration = true");
  if (result->HasError()) result->ThrowError();
}

class DuckdbEngine final : public QueryEngine {
 public:
  DuckdbEngine(duckdb::DBConfig& config, const QueryEngineOptions& options)
      : database_(nullptr, &config),
        exchange_storage_{*database_.instance->config.file_system, options.spill_directory,
                          options.memory_bytes / kExchangeMemoryDivisor} {
    prepare_database(database_);
  }

  std::unique_ptr<Query> create_query(QueryRequest request) override {
    return create_nan_aware_query(std::move(request), std::bind_front(create_duckdb_query, std::ref(database_)));
  }

  std::unique_ptr<PlanFragment> create_fragment(FragmentRequest request) override {
    return create_duckdb_fragment(database_, std::move(request));
  }

  std::unique_ptr<ExchangeBuffer> create_exchange_buffer() override {
    return std::make_unique<ExchangeBuffer>(exchange_storage_);
  }

  bool set_other_memory(uint64_t size_bytes) override {
    return sidedb::set_other_memory(*database_.instance, size_bytes + exchange_storage_.memory_bytes);
  }

  void enforce_memory_limit() override { sidedb::enforce_memory_limit(*database_.instance); }

 private:
  duckdb::DuckDB database_;
  ExchangeStorage exchange_storage_;
};

}  // namespace

Result<std::unique_ptr<QueryEngine>> QueryEngine::create(const QueryEngineOptions& options) {
  return catch_errors([&]() -> Result<std::unique_ptr<QueryEngine>> {
    duckdb::DBConfig config;
    configure_database(config, options);
    return std::make_unique<DuckdbEngine>(config, options);
  });
}

}  // namespace sidedb
