// Stores the result of a query as the whole contents of a table.
#pragma once

#include "sql/ddl/ddl_context.h"
#include "sql/ddl/ddl_statements.h"

namespace sidedb {

// Also checks the privileges, locks the tables and takes the snapshot. The schema is locked.
Task<Result<std::shared_ptr<const Plan>>> plan_source_query(const DdlContext& context, const ParseNode& query,
                                                            const QueryArguments& arguments = {});

// Adds table to the catalog, or replaces it, with the rows of query, and returns their number. table has an unused map
// id, and neither a key nor a constraint. Scan workers and loaders do the work if the query or its result exceeds the
// row budget; they find the query in statement_text. The schema is locked.
Task<Result<uint64_t>> store_query_result(DdlContext& context, Table table, const Plan& query,
                                          std::string_view statement_text, std::span<const Value> parameters = {});

}  // namespace sidedb
