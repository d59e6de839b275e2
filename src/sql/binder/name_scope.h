// The names that the expressions of a query can refer to.
#pragma once

#include "catalog/name_resolution.h"
#include "sql/binder/relation_names.h"
#include "sql/planner/planner.h"

namespace sidedb {

// What the binders of one statement's queries share.
struct QueryBindingState {
  Planner planner;
  size_t maximum_relation_count = 0;
  const PgQuery__WithClause* top_level_with_clause = nullptr;
  std::vector<std::shared_ptr<WithQuery>> modifying_queries;  // its INSERT, UPDATE and DELETE items
  size_t relation_count = 0;

  // Counts a query block, FROM item or window against maximum_relation_count, which bounds the depth of the plan.
  Status count_relation();
};

// A table or view that a query names, or of whose row type it selects columns.
struct RelationUse {
  QualifiedName written_name;  // empty for a row type
  CatalogRelation relation;
  const TableReference* reference = nullptr;  // of a table
  int32_t location = -1;                      // of the name in the query
  std::optional<size_t> first_slot;           // of the consecutive columns of a function in FROM
  std::optional<size_t> field_index;          // of a field selection
};

// The functions of a FROM item with all their current columns, or a field selection with the selected ones.
struct RowTypeUse {
  struct Column {
    std::string current_name;
    ExpressionPointer value;  // only of a function
    std::string query_name;   // empty if it was added after the view was created
  };

  const ParseNode* node = nullptr;  // a RangeFunction or an A_Indirection
  std::vector<Column> columns;
  bool has_added_column = false;  // that (record).* does not select
  bool is_whole_row = false;      // record is the name of a FROM item
};

// A * in a select list, and the column references that can replace it.
struct StarUse {
  struct ColumnName {
    std::string range_name;  // empty if the column needs no qualifier
    std::string name;
  };

  int32_t location = -1;
  std::vector<ColumnName> columns;  // empty if no reference denotes one of them
};

// One link of a chain from the innermost query outward. A link sets only some of the fields, and what they point to
// must outlive it.
struct NameScope {
  const NameScope* parent = nullptr;
  const RelationNames* names = nullptr;
  std::vector<std::shared_ptr<WithQuery>> with_queries;
  QueryBlock* query = nullptr;  // at the start of a query block: it collects the outer slots that are read inside
  // At the start of a subquery in an expression: the outer values that are read inside, and their slots there.
  std::vector<Projection>* parameters = nullptr;

  // Only without a parent.
  const View* view = nullptr;  // the one that is being expanded
  std::vector<RelationUse>* relation_uses = nullptr;
  std::vector<StarUse>* star_uses = nullptr;
  std::vector<RowTypeUse>* row_type_uses = nullptr;

  const NameScope& get_root() const { return parent == nullptr ? *this : parent->get_root(); }
};

Result<ExpressionPointer> resolve_column(BindContext& context, const NameScope& scope,
                                         const PgQuery__ColumnRef& reference);
// The columns of * or table.*.
Result<std::vector<Target>> expand_star(BindContext& context, const NameScope& scope, const PgQuery__ColumnRef& star);
// The expression of a column of a relation, in the relation's own query.
ExpressionPointer reference_column(BindContext& context, const Target& column);
// Records that the queries from scope up to its ancestor owner must run again when slot changes.
void add_dependency(const NameScope& scope, const NameScope& owner, size_t slot);

// The columns of a table under the name of reference. They get slots when they are referenced.
RelationNames list_table_names(TableReference& reference);

}  // namespace sidedb
