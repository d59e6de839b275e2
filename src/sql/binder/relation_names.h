// The names that the items of a FROM clause define.
#pragma once

#include "catalog/name_resolution.h"
#include "sql/binder/expression_binder.h"

namespace sidedb {

struct RowSource;

// A column of a result or of a relation.
struct Target {
  std::string name;
  ExpressionPointer expression;
  // In place of expression, for a table's column.
  TableReference* table = nullptr;
  size_t column_index = 0;
};

// A table, join or subquery under the name that qualifies its columns.
struct RangeVariable {
  std::string name;
  std::vector<Target> columns;
  std::optional<std::string> schema_name;  // of a table or view without an alias; empty matches every schema
  const RowSource* source = nullptr;
  bool is_scalar = false;            // a function with one column, which its name also denotes
  bool is_nullable = false;          // by an outer join
  bool has_required_column = false;  // a table with a NOT NULL column
  SqlType row_type{TypeId::kRecord};
  // The fields of the whole row, if they differ from columns: a table's row ignores column aliases, and inside a view
  // it has the table's current columns.
  std::optional<std::vector<Target>> row_fields;
  uint32_t system_table_oid = 0;  // its tableoid, if it is a table of pg_catalog
};

// Those of one item, or of several.
struct RelationNames {
  std::vector<Target> columns;  // those that * and unqualified names denote
  std::vector<RangeVariable> ranges;

  // kDuplicateAlias if both have a range variable of the same name.
  Status append_names(const RelationNames& other);
  // Replaces the range variables by one for all columns. alias may be null.
  Status apply_alias(const PgQuery__Alias* alias, std::string_view default_name);
  // Null if there is none.
  Result<const RangeVariable*> find_range(const QualifiedName& name) const;
};

// The one of columns that has name, or null. kAmbiguousColumn if there are several.
Result<const Target*> find_column(std::span<const Target> columns, std::string_view name);

// Applies the column aliases of a table to a range of anything that has a name.
Status rename_columns(auto& columns, ParseNodeList names, std::string_view table_name) {
  if (names.size() > columns.size()) {
    return make_error(ErrorCode::kInvalidColumnReference,
                      "table \"{}\" has {} columns available but {} columns specified", table_name, columns.size(),
                      names.size());
  }
  for (size_t i = 0; i < names.size(); ++i) columns[i].name = get_string(*names[i]);
  return Ok{};
}

struct JoinNames {
  RelationNames names;        // without the join's alias
  ExpressionList conditions;  // those of USING or NATURAL
};

Result<JoinNames> merge_join_names(BindContext& context, const PgQuery__JoinExpr& join, RelationNames left,
                                   RelationNames right);

}  // namespace sidedb
