// The allow-list of DuckDB's optimizer: only the passes and expression rules named in optimizer_rules.cc run.
// journal/scan-translator.md has the reason for each omission.
#pragma once

#include <duckdb/main/config.hpp>

namespace sidedb {

// config is that of a database instance. Call it before any other optimizer extension is registered.
void restrict_optimizer(duckdb::DBConfig& config);

}  // namespace sidedb
