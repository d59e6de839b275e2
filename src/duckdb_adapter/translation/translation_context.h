// The state of one statement's translation, and the forms that queries take during it. Every column gets a slot of the
// writer and a name that is unique in the statement, so DuckDB resolves no name of the client's.
#pragma once

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/expression_writer.h"
#include "duckdb_adapter/translation/row_order.h"
#include "sql/binder/relation_names.h"
#include "sql/planner/query_block.h"

namespace sidedb {

struct OutputColumn {
  std::string name;
  SqlType type;
  VectorType vector_type;
  bool is_null = false;  // a NULL constant, which fits any vector type
};

struct Subquery {
  std::string sql;
  std::vector<OutputColumn> columns;
  bool may_contain_union = false;
  OrderState order = OrderState::kNone;
  bool has_at_most_one_row = false;
  // Of a sorted, correlated query with one column: a query whose rows are STRUCTs of the value and its sort key.
  std::string keyed_rows_sql;
  // Of a sorted, correlated query under RowOrderMode::kRestored: sql with a further column, by which it is sorted.
  std::string positioned_rows_sql;
  std::string position_column;
  bool reads_recursion = false;  // only of a WITH query or a working table
};

struct SortKeyText {
  std::string sql;
  std::string direction;  // from write_sort_direction()
};

// An item of a FROM clause, or several.
struct Relation {
  std::vector<Target> columns;  // of a single item
  std::string sql;
  // The part of sql with the items before a function, if WHERE can filter them first, and the end of their slots.
  std::string function_input_sql;
  size_t function_input_slot_count = 0;
  bool is_projection = false;  // it is one subquery in sql
  bool is_lateral = false;     // it reads an earlier item of its FROM clause
  OrderState order = OrderState::kNone;
  std::vector<std::vector<size_t>> unique_keys;  // the slots of each, if the relation is one table
  // Under RowOrderMode::kRestored: a column of sql that gives the order of the rows for one outer row.
  std::optional<SortKeyText> position;
  // Of a join whose order is restored: the last ORDER BY clause in sql. Its keys are columns of the relation.
  std::string order_clause;
};

// The counts of the constructs that have been translated. The difference of two tells what a part of a query contains.
struct ConstructCounts {
  size_t volatile_calls = 0;
  size_t partial_operations = 0;   // see is_partial_operation()
  size_t fallible_operations = 0;  // see is_fallible_operation()
  size_t correlated_queries = 0;   // subqueries and lateral items
  size_t with_clauses = 0;
  size_t buffering_blocks = 0;      // those that group or sort their rows
  size_t order_sorts = 0;           // those that the statement lacks, and that keep or restore a row order
  size_t unbounded_recursions = 0;  // those that may end only through a LIMIT
  size_t recursion_reads = 0;       // recursive queries, and references to WITH queries that read one
  size_t grouping_set_keys = 0;     // the distinct keys of each grouping with several sets
};

struct TranslationContext {
  // Both must outlive it. bind_context has bound the statement.
  TranslationContext(const QueryRequest& query_request, BindContext& bind_context, RowOrderMode mode)
      : request(query_request), binding(bind_context), writer(request), row_order_mode(mode) {}

  bool restores_row_order() const { return row_order_mode == RowOrderMode::kRestored; }

  // Makes the binder's slots in bound_columns stand for the first columns of relation.
  void define_columns(const ExpressionList& bound_columns, const Relation& relation);
  void define_projections(std::span<const Projection> projections);

  // A new column of a relation. Its name in DuckDB resembles name.
  ExpressionPointer add_column(std::string_view name, SqlType type, VectorType vector_type,
                               std::vector<size_t> primary_key_slots = {});
  // Makes source, a table or a query in parentheses, a FROM item with the given columns.
  std::string write_alias(std::string_view source, std::span<const Target> columns);
  Relation make_relation(std::string_view source, std::span<const OutputColumn> columns);
  Relation make_relation(const Subquery& query);
  // SELECT targets FROM input.
  Subquery project_targets(std::span<const Target> targets, std::string_view input);
  std::string generate_name(std::string_view prefix) { return fmt::format("{}{}", prefix, ++name_count); }

  // Calls visit for each slot of expression, and of the arguments and correlated columns of those slots.
  void visit_slots(const Expression& expression, absl::FunctionRef<void(size_t)> visit) const;
  // The columns before first_slot that referenced_columns has from first_reference on.
  ExpressionList list_outer_columns(size_t first_reference, size_t first_slot) const;
  // Whether one of those references is to a column with a slot in [begin_slot, end_slot).
  bool has_reference(size_t first_reference, size_t begin_slot, size_t end_slot) const;
  bool contains_slot(const Expression& expression, SlotKind kind) const;
  bool contains_aggregate(const Expression& expression) const;

  // Refuses a reference to a recursive query from construct. earlier_count is recursive_reference_count
  // before construct was translated.
  void check_no_recursion(size_t earlier_count, std::string_view construct) const;

  // For a valid query that DuckDB may answer wrongly. The translation continues, so that an error in the statement
  // takes precedence, and ends with kFeatureNotSupported, upon which the caller turns to the row executor.
  void refuse_shape(std::string_view description);
  // Refuses a volatile function in construct. earlier is `counts` before construct was translated.
  void check_not_volatile(const ConstructCounts& earlier, std::string_view construct);

  const QueryRequest& request;
  BindContext& binding;
  ExpressionWriter writer;
  const RowOrderMode row_order_mode;

  // The keys of these four are the binder's slots.
  std::map<size_t, ExpressionPointer> columns_by_slot;
  std::map<size_t, ExpressionPointer> projections_by_slot;  // bound expressions, which each use translates again
  std::map<size_t, ExpressionPointer> call_results;         // of aggregates and window functions
  SlotSet volatile_slots;                                   // the projections with volatile values that have been used
  std::map<const SubqueryFunction*, ExpressionPointer> subquery_results;
  // The sql of these is a table's name.
  std::map<const WithQuery*, Subquery> with_queries;
  std::map<const WorkingTable*, Subquery> working_tables;

  ExpressionList referenced_columns;         // in the order of their translation
  std::vector<size_t> existence_test_slots;  // for each correlated EXISTS, the lowest slot of its outer columns
  size_t table_reference_count = 0;
  size_t union_count = 0;                // of set operations, and of references to common tables, which may contain one
  size_t recursive_reference_count = 0;  // to the recursive queries that are being translated
  size_t name_count = 0;
  ConstructCounts counts;
  bool has_fallible_subquery = false;     // see QueryDescription
  bool has_collecting_aggregate = false;  // too
  bool lacks_row_order = false;           // LIMIT, OFFSET or DISTINCT ON reads rows with OrderState::kUnavailable
  bool needs_duckdb = false;              // the row executor lacks one of the functions
  std::string refused_shape;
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

Subquery translate_select(TranslationContext& context, const QueryBlock& query);
// The same without the WITH clause.
Subquery translate_query_block(TranslationContext& context, const QueryBlock& query);
// Returns nullopt unless source is a set operation or VALUES.
std::optional<Subquery> translate_row_combination(TranslationContext& context, const RowSource& source);
Relation translate_from_clause(TranslationContext& context, const RowSource& source);

void check_no_set_call(const Expression& expression, std::string_view clause_name);
// The rows of query without duplicates.
Subquery remove_duplicates(TranslationContext& context, const Subquery& query);
// The direction and NULL order of a sort key.
std::string write_sort_direction(const SortKey& key);
// A BLOB that sorts as keys do.
std::string write_binary_sort_key(std::span<const SortKeyText> keys);

}  // namespace sidedb
