// Bounds what DuckDB's memory limit does not count: the bytes of vectors, and spill files. Both are attributed to the
// query whose task runs on the calling thread, so that the query which exhausts one fails alone. Thread-safe. See
// journal/scan-resources.md.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/config.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

// It replaces the allocator of the whole process, so call it before any other use of DuckDB.
void limit_query_resources(duckdb::DBConfig& config, const QueryEngineOptions& options);
// As the methods of QueryEngine, for a database with that configuration.
bool set_other_memory(duckdb::DatabaseInstance& database, uint64_t size_bytes);
void enforce_memory_limit(duckdb::DatabaseInstance& database);

using QueryInterrupter = std::function<void(const Error& error)>;
// Call it for each connection that runs a query. Any thread may call interrupt, until stop_query_interrupts() returns.
void track_query_resources(duckdb::ClientContext& context, QueryInterrupter interrupt, bool spills_early);
// The query of a tracked connection returns rows, so it cannot start again. It gets memory before those that can.
void mark_query_as_streaming(duckdb::ClientContext& context);
void stop_query_interrupts(duckdb::ClientContext& context);
// Counts size_bytes of aggregate states like a block of the query whose task runs on this thread, until the result is
// destroyed. Throws at the memory limit. Outside a task it counts nothing.
std::shared_ptr<void> reserve_state_memory(uint64_t size_bytes);
// As Query::transfer_memory(), for what the tasks of a tracked connection have taken from DuckDB's allocators.
uint64_t transfer_query_memory(duckdb::ClientContext& context, uint64_t maximum_bytes);

}  // namespace sidedb
