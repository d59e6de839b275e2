// Storage parameters, COMPRESSION, CLUSTER ON and the like. They have no effect in SideDB, but they are validated and
// stored, so that the system catalogs and dumps show them.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// These apply WITH (...) or SET (...).
Status set_storage_options(Table& table, ParseNodeList parameters);
Status set_storage_options(IndexHints& index, ParseNodeList parameters);

// method is empty if the column's definition has none.
Status set_compression(Column& column, std::string_view method);

// SET STATISTICS, SET STORAGE or SET COMPRESSION.
Status set_column_hint(Column& column, const PgQuery__AlterTableCmd& command);

// SET (...), RESET (...), CLUSTER ON, SET WITHOUT CLUSTER or REPLICA IDENTITY.
Status set_relation_hint(const DdlContext& context, const CatalogRelation& relation,
                         const PgQuery__AlterTableCmd& command);

bool is_in_replica_identity(const Table& table, ColumnId column);

}  // namespace sidedb
