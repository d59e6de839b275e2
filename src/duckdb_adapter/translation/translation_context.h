// The state of one statement's translation, and the forms that queries take during it. Every column gets a slot and a
// name that is unique in the statement, so DuckDB resolves no name of the client's.
#pragma once

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/expression_writer.h"
#include "sql/binder/query_binder.h"

namespace sidedb {

struct OutputColumn {
  std::string name;
  SqlType type;
  VectorType vector_type;
  ExpressionPointer untyped_value;  // the literal or parameter, if type is kUnknown
};

struct Subquery {
  std::string sql;
  std::vector<OutputColumn> columns;
  bool may_contain_union = false;
};

// An item of a FROM clause, or several.
struct Relation : RelationNames {
  std::string sql;
  // The part of sql with the items before a function, if WHERE can filter them first, and the end of their slots.
  std::string function_input_sql;
  size_t function_input_slot_count = 0;
};

struct CommonTable {
  std::string name;
  std::optional<Subquery> definition;  // its sql is the table's name in DuckDB; nullopt before it is translated
  bool is_recursive_term_open = false;
  mutable size_t reference_count = 0;
};

// The names that are visible at one level of a query.
struct QueryScope {
  const QueryScope* parent = nullptr;
  const Relation* input = nullptr;
  std::vector<CommonTable> common_tables;
  ParseNodeList windows;
  size_t first_slot = 0;  // columns with earlier slots belong to outer queries
};

struct TranslationContext {
  // request and values must outlive it.
  TranslationContext(const QueryRequest& request, std::span<const TypeId> parameter_types,
                     std::span<const Value> values);

  // A new column of a relation. Its name in DuckDB resembles name.
  ExpressionPointer add_column(std::string_view name, SqlType type, VectorType vector_type,
                               std::vector<size_t> primary_key_slots = {});
  // Makes source, a table or a query in parentheses, a FROM item with the given columns.
  std::string write_alias(std::string_view source, std::span<const Target> columns);
  Relation make_relation(std::string_view source, std::span<const OutputColumn> columns);
  Relation make_relation(const Subquery& query) { return make_relation("(" + query.sql + ")", query.columns); }
  // SELECT targets FROM input.
  Subquery project_targets(std::span<const Target> targets, std::string_view input);
  std::string generate_name(std::string_view prefix) { return fmt::format("{}{}", prefix, ++name_count); }

  // Calls visit for each slot of expression, and of the arguments and correlated columns of those slots.
  void visit_slots(const Expression& expression, absl::FunctionRef<void(size_t)> visit) const;
  // The columns before first_slot that referenced_columns has from first_reference on.
  ExpressionList list_outer_columns(size_t first_reference, size_t first_slot) const;
  bool contains_slot(const Expression& expression, SlotKind kind) const;
  bool contains_aggregate(const Expression& expression) const;
  void check_no_window(const Expression& expression, std::string_view clause_name) const;
  // Also refuses window functions.
  void check_no_aggregate(const Expression& expression, std::string_view clause_name) const;

  // PostgreSQL forbids most references to a recursive query from construct. earlier_count is recursive_reference_count
  // before construct was translated.
  void check_no_recursion(size_t earlier_count, std::string_view construct) const;

  const Catalog& catalog;
  std::span<const Value> parameter_values;  // empty while the statement is only being described
  Plan plan;                                // holds the parameter types
  BindContext binding;
  ExpressionWriter writer;
  ExpressionList referenced_columns;  // in the order in which names were resolved
  const PgQuery__SelectStmt* outermost_select = nullptr;
  const View* expanded_view = nullptr;  // the one whose definition is being translated
  size_t table_reference_count = 0;
  size_t union_count = 0;                // of set operations, and of references to common tables, which may contain one
  size_t recursive_reference_count = 0;  // to the recursive queries that are being translated
  size_t name_count = 0;
};

// Builds the format string of a slot.
class SlotBuilder {
 public:
  explicit SlotBuilder(TranslationContext& context) : context_(context) {}

  // Returns the argument's placeholder.
  Fragment add_argument(ExpressionPointer argument);
  // definition lacks only the arguments.
  ExpressionPointer add_slot(SlotDefinition definition, SqlType type) const;

 private:
  TranslationContext& context_;
  ExpressionList arguments_;
};

// The FROM item of a query that has none.
constexpr const char* kSingleRow = "(SELECT true)";

// With keeps_unknown_types, untyped targets are left for the caller to coerce; otherwise they become text.
Subquery translate_select(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                          bool keeps_unknown_types = false);
// The same without the WITH clause.
Subquery translate_query_block(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                               bool keeps_unknown_types);
// A set operation or VALUES, without ORDER BY and LIMIT.
Subquery translate_row_combination(TranslationContext& context, const QueryScope* parent,
                                   const PgQuery__SelectStmt& select);
Relation translate_from_clause(TranslationContext& context, const QueryScope* parent, ParseNodeList items);

// The rows of query without duplicates.
Subquery remove_duplicates(TranslationContext& context, const Subquery& query);
// The direction and NULL order of a sort key.
std::string write_sort_direction(const PgQuery__SortBy& sort_by);

}  // namespace sidedb
