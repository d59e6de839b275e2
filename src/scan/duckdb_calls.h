// Describes and starts a client's queries in DuckDB, on the worker's query threads.
#pragma once

#include <set>

#include "scan/query_context.h"
#include "scan/running_query.h"
#include "scan/scan_statement.h"

namespace sidedb {

constexpr std::string_view kDistributionSetting = "sidedb.distribution";
SettingDefinition define_distribution_setting(const Settings& settings);

// The parameters on which the result of a query depends.
using SettingNames = std::set<std::string>;

bool has_schema(const Catalog& catalog, const std::string& name);

Task<Result<QueryDescription>> describe_query(QueryContext& context, const ScanStatement& statement,
                                              SnapshotPointer snapshot);
// Starts the query again, with plans that need less memory, if it runs out of memory.
Task<Result<std::unique_ptr<RunningQuery>>> start_query(QueryContext& context, ScanStatement& statement,
                                                        std::span<const Value> parameters, SnapshotPointer snapshot,
                                                        std::shared_ptr<SettingNames> setting_names);
// Waits for a query thread, and runs call on it.
Task<Status> run_query_call(QueryContext& context, RunningQuery& query, std::function<Status(Query&)> call);

}  // namespace sidedb
