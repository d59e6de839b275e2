// The SQL text of indexes, constraints and defaults, as PostgreSQL's pg_get_ functions print it. is_pretty omits
// redundant parentheses and schema names.
#pragma once

#include "sql/system/system_catalog.h"

namespace sidedb {

// The column or expression at position, which counts from 0; empty if there is none.
std::string format_index_column(const SystemCatalog& catalog, const RelationEntry& index, size_t position,
                                bool is_pretty);
// With the OID of an index, for make_expression_reference().
constexpr ColumnId kIndexExpressions{1};
constexpr ColumnId kIndexPredicate{2};
std::string format_index_definition(const SystemCatalog& catalog, const RelationEntry& index, bool is_pretty);
std::string format_constraint_definition(const SystemCatalog& catalog, const ConstraintEntry& constraint,
                                         bool is_pretty);

// Whether the column has a row in pg_attrdef.
bool has_default_expression(const Column& column);
// A pg_node_tree, which here only refers to an expression: a CHECK constraint, or the default of a table's column.
Value make_expression_reference(uint32_t oid, ColumnId column = {});
// nullopt if reference denotes no expression.
std::optional<std::string> format_referenced_expression(const SystemCatalog& catalog, std::string_view reference,
                                                        bool is_pretty);

}  // namespace sidedb
