// Has loaders build the indexes and rewritten rows of large tables, in staging tables that the transaction then takes
// over. See journal/online-ddl.md.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// False if the engine has no BulkDdlService.
Task<Result<bool>> is_large_table(DdlContext& context, const Table& table);

// For these two, the table is locked against writes, and the transaction has not written to it. The schema is locked.
// Returns the filled map of index.
Task<Result<MapId>> stage_index(DdlContext& context, std::shared_ptr<const Table> table, Index index);
// As rewrite_table(), with a cast for each column whose type differs.
Task<Status> stage_rewritten_table(DdlContext& context, Table definition, bool is_explicit_cast);

// Adds index while others write to table, in several transactions. The open one has done nothing but lock; the last one
// stays open, and makes the index usable if it commits.
Task<Status> build_index_online(DdlContext& context, std::shared_ptr<const Table> table, Index index);

}  // namespace sidedb
