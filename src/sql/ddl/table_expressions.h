// The stored expressions of one table that read its columns: those of checks, generated columns and indexes.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

struct ImmutableExpression {
  std::string text;  // in the form of CheckConstraint::expression
  SqlType type;
  std::vector<ColumnId> columns;  // those that it reads
};

// clause_name is such as "index expressions". The result must be assignable to result_type, if that is given.
Result<ImmutableExpression> build_immutable_expression(const DdlContext& context, const Table& table,
                                                       const ParseNode& node, std::string_view clause_name,
                                                       std::optional<SqlType> result_type = std::nullopt);

// Makes column, which table has, a generated column.
Status set_generation_expression(const DdlContext& context, Table& table, ColumnId column, const ParseNode& node);

// Null unless a generated column reads column.
const Column* find_dependent_column(const Table& table, ColumnId column);

// None of them is empty.
std::vector<std::string*> list_column_expressions(Table& table);

// Derives the types of the index's expressions again, after a change of the column types of table.
Status update_expression_types(const DdlContext& context, const Table& table, Index& index);

}  // namespace sidedb
