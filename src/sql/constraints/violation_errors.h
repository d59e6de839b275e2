// The errors of constraint violations, with PostgreSQL's messages and fields. cells has one cell per table column.
#pragma once

#include <set>
#include "types/table_codec.h"

namespace sidedb {

// Names the schema, the table and the constraint in the error's fields.
Error make_constraint_error(ErrorCode code, const Table& table, std::string_view constraint_name, std::string message,
                            std::string detail = "");

// For a row that is being written.
Error make_not_null_error(const Table& table, const Column& column, std::span<const Cell> cells);
Error make_check_error(const Table& table, const CheckConstraint& check, std::span<const Cell> cells);
// The detail of those two for a role that may see only the columns with these indexes. Empty if there is none.
std::string describe_failing_columns(const Table& table, std::span<const Cell> cells,
                                     const std::set<size_t>& column_indexes);
// key_text is as KeyCodec::format_key(), or empty for an error without a detail.
Error make_unique_error(const Table& table, std::string_view key_name, std::string_view key_text);
// values are those of the foreign key's columns. The detail has them only if shows_values is set.
Error make_missing_parent_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values, bool shows_values = true);
Error make_referenced_row_error(const Table& child, const ForeignKey& foreign_key, const Table& parent,
                                std::span<const Value> values, bool shows_values = true);

// For an existing row and a new constraint.
Error make_existing_null_error(const Table& table, const Column& column);
Error make_existing_check_error(const Table& table, const CheckConstraint& check);
Error make_existing_duplicate_error(const Table& table, std::string_view key_name, std::string_view key_text);

// "(a, b)=(1, x)".
std::string format_key_values(const Table& table, std::span<const ColumnId> columns, std::span<const Value> values);

}  // namespace sidedb
