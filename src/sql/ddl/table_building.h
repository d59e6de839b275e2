// Fills new indexes and rewrites tables. The table is locked against writes, and the schema is locked.
#pragma once

#include "sql/constraints/stored_expressions.h"
#include "sql/ddl/ddl_context.h"

namespace sidedb {

// Gives index a new map with an entry for each row, and adds it to the table. If index has a map, it replaces that one.
Task<Status> build_index(DdlContext& context, ObjectId table, Index index);

// The new value of one column, computed from the old row.
struct ColumnConversion {
  ColumnId column;
  const RowExpressions* expressions = nullptr;  // of the table's current definition
  ExpressionPointer value;                      // has the column's new type
  std::optional<CastContext> loader_cast;       // set if value only casts the column
};

// Copies the rows into new maps for definition, which has the same columns as the current one but may have another
// primary key. It checks NOT NULL and the keys.
Task<Status> rewrite_table(DdlContext& context, Table definition, ColumnConversion conversion = {});

// Stores definition with new, empty maps.
Status replace_maps(DdlContext& context, Table definition);

}  // namespace sidedb
