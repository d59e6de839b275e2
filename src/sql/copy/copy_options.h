// The options and the target of a COPY statement, checked as PostgreSQL checks them.
#pragma once

#include "catalog/schema.h"
#include "pgwire/copy_messages.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

struct CopyOptions {
  CopyFormat format;
  std::vector<ResultColumn> columns;  // in the order of the fields
  // For input.
  std::string table_name;
  bool matches_header = false;
  std::vector<bool> forces_null;  // per column
  std::vector<bool> forces_not_null;
};

// Refuses files, programs and WHERE.
Status check_copy_statement(const PgQuery__CopyStmt& statement);
// For COPY TO, whose query has columns.
Result<CopyOptions> read_output_options(const PgQuery__CopyStmt& statement, std::vector<ResultColumn> columns);
// For COPY FROM into table.
Result<CopyOptions> read_input_options(const PgQuery__CopyStmt& statement, const Table& table);

}  // namespace sidedb
