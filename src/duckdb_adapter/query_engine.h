// Runs read-only queries in embedded DuckDB, with PostgreSQL's types and semantics.
//
// Other libraries include only this header and those that it includes, which are free of DuckDB's. Inside this library,
// code reports errors by exception; none leaves through this interface.
#pragma once

#include <map>
#include <memory>

#include <functional>
#include "catalog/name_resolution.h"
#include "catalog/privileges.h"
#include "common/error_reason.h"
#include "duckdb_adapter/distribution/exchange_buffer.h"
#include "duckdb_adapter/distribution/stages.h"
#include "duckdb_adapter/table_source.h"
#include "pgwire/backend_messages.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

// Anything but SELECT and EXPLAIN SELECT is kReadOnlySqlTransaction if it writes, and kFeatureNotSupported otherwise.
Status check_is_query(const ParseNode& statement);
Error make_read_only_error(std::string_view operation);

// For QueryRequest::add_setting_dependency: the result depends on the offsets of the time zone, but not on its name.
constexpr std::string_view kTimeZoneRules = "the rules of TimeZone";

// With kOutOfMemory: the blocks that all running queries have pinned fill memory_bytes.
constexpr ErrorReason kBuffersExhausted{"evict_blocks"};
// With kOutOfMemory, instead of kBuffersExhausted: other queries pin much of the memory.
constexpr ErrorReason kBuffersContended{"share_buffers"};
// With kOutOfMemory: the query holds aggregate states that cannot spill. See QueryRequest::spills_aggregate_inputs.
constexpr ErrorReason kAggregateStatesTooLarge{"reserve_state_memory"};

struct DecimalScan;
class MemoryPool;

struct QueryRequest {
  std::shared_ptr<const ParseTree> tree;  // of one statement, which passes check_is_query()
  std::shared_ptr<const TableSource> tables;
  TextOptions text_options;
  // The results of functions without arguments that depend on the session, such as now().
  std::map<std::string_view, Value> session_functions;
  SearchPath search_path = get_default_search_path();
  std::optional<TimeZone> literal_time_zone;  // by default, that of text_options
  // For current_setting(). Only describe(), start() and the first fetch_rows() call it.
  std::function<Result<std::string>(std::string_view name)> get_setting;
  // The same calls pass it the name of each parameter on which the result depends.
  std::function<void(std::string_view name)> add_setting_dependency = [](std::string_view /*name*/) {};
  // start() calls it, if it is set, before it reads anything.
  std::function<Status(std::span<const PrivilegeRequirement> requirements)> check_privileges;
  std::shared_ptr<const StageDispatcher> dispatcher;  // null: the query runs on this worker alone
  // The table scan sidedb_scan(table, n) reads only the keys of element n, whose ranges are disjoint.
  std::vector<std::vector<KeyRange>> scan_ranges;
  // Selects slower plans for string_agg, percentiles, max() of strings and the like, which sort their inputs. It
  // excludes a dispatcher.
  bool spills_aggregate_inputs = false;
  // Each operator reserves at most a quarter of memory_bytes, and pins half as much while it spills.
  bool spills_early = false;
  // The engine sets these two: see nan_handling.h.
  bool reads_exact_numerics = false;
  std::function<void(std::shared_ptr<DecimalScan>)> add_decimal_scan;
};

struct QueryDescription {
  std::vector<TypeId> parameter_types;
  std::vector<ResultColumn> columns;
  size_t table_reference_count = 0;
  // A subquery in an expression or a lateral item has an operation that can fail. DuckDB runs those for all rows.
  bool has_fallible_subquery = false;
  bool has_row_order = false;             // PostgreSQL returns the rows in one order, whatever its plan
  bool has_collecting_aggregate = false;  // QueryRequest::spills_aggregate_inputs has an effect
  std::vector<MapId> tables;
};

struct EncodedRows {
  std::string messages;
  uint64_t row_count = 0;
  bool is_last = false;
};

// One query, with a DuckDB connection of its own. Calls, the destructor too, block and must not overlap, except for
// the thread-safe ones. It must not outlive its engine.
class Query {
 public:
  virtual ~Query() = default;

  // Infers the parameter types that are missing or kUnspecified.
  virtual Result<QueryDescription> describe(std::vector<TypeId> parameter_types) = 0;
  virtual Status start(std::vector<TypeId> parameter_types, std::span<const Value> parameters) = 0;
  // Encodes the next rows, at most row_limit. encoder has the columns that describe() reports. Rows are
  // encoded ahead, so until row_limit rows are returned, later calls pass an equal encoder and the remaining limit.
  virtual Result<EncodedRows> fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit) = 0;
  // Thread-safe. The pending call and all later ones fail with error.
  virtual void interrupt(const Error& error) = 0;
  // Thread-safe. Returns the bytes that the query holds and cannot spill, at most maximum_bytes. The caller accounts
  // for them, so they do not count toward the engine's memory_bytes until the next call or the query's destruction.
  virtual uint64_t transfer_memory(uint64_t maximum_bytes) = 0;
};

struct FragmentRequest {
  std::shared_ptr<const std::string> plan;         // Stage::plan
  std::shared_ptr<const TableSource> tables;       // null unless Stage::reads_tables
  std::vector<std::vector<KeyRange>> scan_ranges;  // for each of Stage::divided_tables
  std::shared_ptr<ExchangeInputs> inputs;
  std::shared_ptr<ExchangeBuffer> output;
  bool spills_early = false;  // see QueryRequest
};

// One execution of a stage. It must not outlive its engine.
class PlanFragment {
 public:
  virtual ~PlanFragment() = default;

  // Blocks. After an error the output is incomplete.
  virtual Status run_to_completion() = 0;
  // Thread-safe. run_to_completion() then fails with error.
  virtual void interrupt(const Error& error) = 0;
};

struct QueryEngineOptions {
  uint64_t thread_count = 1;  // per query, counting the caller's; the others inherit the priority of create()'s thread
  uint64_t memory_bytes = 0;
  std::string spill_directory;
  uint64_t reserved_disk_bytes = 0;      // a query fails instead of spilling into them
  MemoryPool* session_memory = nullptr;  // if set, it shares one limit with the queries, and outlives the engine
  uint64_t cache_bytes = 0;              // resident memory of the process that is outside that limit
};

// Thread-safe.
class QueryEngine {
 public:
  virtual ~QueryEngine() = default;
  static Result<std::unique_ptr<QueryEngine>> create(const QueryEngineOptions& options);

  // These do not block.
  virtual std::unique_ptr<Query> create_query(QueryRequest request) = 0;
  virtual std::unique_ptr<PlanFragment> create_fragment(FragmentRequest request) = 0;
  virtual std::unique_ptr<ExchangeBuffer> create_exchange_buffer() = 0;
  // Reports memory outside the engine and session_memory, for which queries make room by spilling, as they do for
  // all other resident memory. Returns whether enforce_memory_limit() is due. Call it periodically.
  virtual bool set_other_memory(uint64_t size_bytes) = 0;

  // Blocks. Spills until queries and sessions are within their common limit, or else fails the largest of them.
  virtual void enforce_memory_limit() = 0;
};

}  // namespace sidedb
