// The errors of constraint violations, with PostgreSQL's messages and fields. cells has one cell per table column.
#pragma once

#include "types/table_codec.h"

namespace sidedb {

// Names the schema, the table and the constraint in the error's fields.
Error make_constraint_error(ErrorCode code, const Table& table, std::string_view constraint_name, std::string message,
                            std::string detail = "");

// For a row that is being written.
Error make_not_null_error(const Table& table, const Column& column, std::span<const Cell> cells);
Error make_check_error(const Table& table, const CheckConstraint& check, std::span<const Cell> cells);
// key_text is as KeyCodec::format_key().
Error make_unique_error(const Table& table, std::string_view key_name, std::string_view key_text);
// values are those of the foreign key's columns.
Error make_missing_parent_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values);
Error make_referenced_row_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values);

// For an existing row and a new constraint.
Error make_existing_null_error(const Table& table, const Column& column);
Error make_existing_check_error(const Table& table, const CheckConstraint& check);
Error make_existing_duplicate_error(const Table& table, std::string_view key_name, std::string_view key_text);

// "(a, b)=(1, x)".
std::string format_key_values(const Table& table, std::span<const ColumnId> columns, std::span<const Value> values);

}  // namespace sidedb
