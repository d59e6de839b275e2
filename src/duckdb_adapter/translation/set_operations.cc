// Translates the constructs that combine queries: UNION, INTERSECT, EXCEPT, VALUES and WITH.
#include <absl/strings/str_join.h>

#include <duckdb/common/vector_size.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/planning_guard.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/expression_translator.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

// Rows of expressions, and the FROM item that each row reads.
using RowList = std::vector<std::pair<ExpressionList, std::string>>;

bool needs_grouping_keys(std::span<const OutputColumn> columns) {
  return std::ranges::any_of(columns, needs_grouping_key, &OutputColumn::vector_type);
}

std::string write_partition(TranslationContext& context, const Relation& relation) {
  return absl::StrJoin(relation.columns, ", ", [&](std::string* output, const Target& column) {
    *output += write_partition_key(context.writer.write_expression(*column.expression));
  });
}

RowList::value_type read_query(TranslationContext& context, const Subquery& query) {
  const Relation relation = context.make_relation(query);
  ExpressionList row;
  for (size_t i = 0; i < query.columns.size(); ++i) {
    row.push_back(query.columns[i].is_null ? make_constant(query.columns[i].type, Value())
                                           : relation.columns[i].expression);
  }
  return {row, relation.sql};
}

// The columns of a set operation or of VALUES, without vector types.
std::vector<OutputColumn> list_output_columns(const RowSource& source) {
  if (source.columns.empty()) throw_unsupported_error("a set operation without columns in a scan");
  std::vector<OutputColumn> columns;
  for (const ExpressionPointer& column : source.columns) columns.push_back({"column", column->type});
  return columns;
}

// Gives each column of rows one vector type, and returns the select lists. A column that has one keeps it.
std::vector<std::string> unify_rows(TranslationContext& context, const RowList& rows, std::span<OutputColumn> columns) {
  std::vector<std::string> lists(rows.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    std::vector<Fragment> fragments;
    for (const auto& [row, input] : rows) fragments.push_back(context.writer.write_expression(*row[i]));
    if (columns[i].vector_type.id == TypeId::kUnspecified)
      columns[i].vector_type = context.writer.unify_fragments(fragments, ScaleUse::kPreserved);
    for (size_t row = 0; row < rows.size(); ++row) {
      lists[row] += (i == 0 ? "" : ", ") + context.writer.convert_fragment(fragments[row], columns[i].vector_type).sql;
    }
  }
  return lists;
}

Subquery translate_values(TranslationContext& context, const ValuesSource& values, std::vector<OutputColumn> columns) {
  ExpressionTranslator translator(context);
  const CorrelationCheck check(context);
  RowList rows;
  bool has_subquery = false;
  for (const ExpressionList& bound_row : values.rows) {
    ExpressionList& row = rows.emplace_back().first;
    for (const ExpressionPointer& value : bound_row)
      has_subquery |=
          context.contains_slot(*row.emplace_back(translator.translate_expression(value)), SlotKind::kSubquery);
  }
  if (has_subquery && check.is_correlated()) context.refuse_shape("a subquery in a correlated VALUES list");
  Subquery query{.columns = std::move(columns), .order = OrderState::kStreamed};
  std::vector<std::string> lists = unify_rows(context, rows, query.columns);
  query.sql = fmt::format("VALUES ({})", absl::StrJoin(lists, "), ("));
  // Unless its input is grouped or sorted, the row executor needs only the first rows of a join with a lateral list.
  if (!context.restores_row_order() || !check.is_correlated() || context.counts.buffering_blocks == 0) return query;
  for (size_t i = 0; i < lists.size(); ++i) lists[i] += fmt::format(", {}", i);
  query.position_column = context.generate_name("position");
  query.positioned_rows_sql = fmt::format("SELECT * RENAME (col{} AS {}) FROM (VALUES ({}))", query.columns.size(),
                                          query.position_column, absl::StrJoin(lists, "), ("));
  return query;
}

// The two queries, with the types of columns.
std::pair<std::string, std::string> write_operands(TranslationContext& context, const Subquery& left,
                                                   const Subquery& right, std::span<OutputColumn> columns) {
  const RowList rows = {read_query(context, left), read_query(context, right)};
  const std::vector<std::string> lists = unify_rows(context, rows, columns);
  return {fmt::format("SELECT {} FROM {}", lists[0], rows[0].second),
          fmt::format("SELECT {} FROM {}", lists[1], rows[1].second)};
}

// When DuckDB 1.4.3 streams a result in batch order, it numbers the branches of a union inside a right operand out of
// order, and loses rows. It does not use that order if a branch has no batch numbers, as this empty one.
std::string write_unordered_branch(TranslationContext& context, std::span<const OutputColumn> columns) {
  std::vector<Fragment> nulls;
  for (const OutputColumn& column : columns)
    nulls.push_back(context.writer.write_constant(column.vector_type, Value()));
  return fmt::format(" UNION ALL SELECT {} FROM generate_series(1, 0)", join_fragments(nulls));
}

bool is_streamed(const Subquery& operand) {
  return operand.order == OrderState::kStreamed || operand.has_at_most_one_row;
}

// The rows of left_sql, and then those of right_sql. The rows of a streamed operand keep their order.
std::string write_ordered_union(TranslationContext& context, const Subquery& left, std::string_view left_sql,
                                const Subquery& right, std::string_view right_sql) {
  ++context.counts.order_sorts;
  RowNumbering numbering(context);
  const std::string position = numbering.use_column();
  const auto write_branch = [&](const Subquery& operand, std::string_view sql) {
    return is_streamed(operand) ? numbering.write_rows(fmt::format("({})", sql), OrderState::kStreamed)
                                : fmt::format("(SELECT *, 0 AS {} FROM ({}))", position, sql);
  };
  return fmt::format(
      "SELECT * EXCLUDE ({0}, is_right) FROM (SELECT *, false AS is_right FROM {1} UNION ALL SELECT *, true FROM {2}) "
      "ORDER BY is_right, {0}",
      position, write_branch(left, left_sql), write_branch(right, right_sql));
}

Subquery translate_set_operation(TranslationContext& context, const SetOperationSource& source,
                                 std::vector<OutputColumn> columns) {
  const size_t recursion_count = context.recursive_reference_count;
  const Subquery left = translate_select(context, *source.left);
  const Subquery right = translate_select(context, *source.right);
  const bool is_union = source.options.set_operator == SetOperator::kUnion;
  const bool is_intersection = source.options.set_operator == SetOperator::kIntersect;
  const bool keeps_duplicates = source.options.keeps_duplicates;
  const std::string_view keyword = is_union ? "UNION" : is_intersection ? "INTERSECT" : "EXCEPT";
  if (!is_union) context.check_no_recursion(recursion_count, keyword);
  ++context.union_count;
  Subquery query{.columns = std::move(columns)};
  const auto [left_sql, right_sql] = write_operands(context, left, right, query.columns);
  const auto can_be_ordered = [](const Subquery& operand) {
    return is_streamed(operand) || operand.order == OrderState::kNone;
  };
  if (context.restores_row_order() && is_union && keeps_duplicates && can_be_ordered(left) && can_be_ordered(right) &&
      (is_streamed(left) || is_streamed(right))) {
    query.sql = write_ordered_union(context, left, left_sql, right, right_sql);
    query.order = OrderState::kStreamed;
    return query;
  }
  if (is_union || !needs_grouping_keys(query.columns)) {
    query.sql = fmt::format("{} {}{} {}", left_sql, keyword, is_union || keeps_duplicates ? " ALL" : "", right_sql);
    if (is_union && right.may_contain_union) query.sql += write_unordered_branch(context, query.columns);
    const auto has_order = [](const Subquery& operand) {
      return operand.order != OrderState::kNone || operand.has_at_most_one_row;
    };
    if (is_union && has_order(left) && has_order(right)) query.order = OrderState::kUnavailable;
    return is_union && !keeps_duplicates ? remove_duplicates(context, query) : query;
  }
  // Each left row is numbered among its equals, and compared with the count of equal right rows.
  query.sql =
      fmt::format("SELECT *, false AS is_right FROM ({}) UNION ALL SELECT *, true FROM ({})", left_sql, right_sql);
  const Relation rows = context.make_relation(query);
  const std::string keys = write_partition(context, rows);
  const std::string number = fmt::format("row_number() OVER (PARTITION BY {}, is_right)", keys);
  const std::string condition =
      fmt::format("NOT is_right AND {} {} count(*) FILTER (WHERE is_right) OVER (PARTITION BY {})", number,
                  is_intersection ? "<=" : ">", keys);
  return context.project_targets(rows.columns, fmt::format("{} QUALIFY {}{}", rows.sql, condition,
                                                           keeps_duplicates ? "" : " AND " + number + " = 1"));
}

Subquery translate_recursive_union(TranslationContext& context, const SetOperationSource& source,
                                   std::vector<OutputColumn> columns) {
  const bool keeps_duplicates = source.options.keeps_duplicates;
  const ConstructCounts earlier_counts = context.counts;
  const Subquery left = translate_select(context, *source.left);
  for (OutputColumn& column : columns) column.vector_type = {column.type.id};
  Subquery recursion{context.generate_name("recursion"), std::move(columns)};
  recursion.reads_recursion = true;
  ++context.counts.recursion_reads;
  context.working_tables[source.options.working_table.get()] = recursion;
  const size_t recursion_count = context.recursive_reference_count;
  const size_t correlated_query_count = context.counts.correlated_queries;
  const Subquery right = translate_select(context, *source.right);
  // DuckDB resets only the state of simple operators between two iterations.
  if (context.counts.with_clauses != earlier_counts.with_clauses ||
      context.counts.correlated_queries != correlated_query_count)
    context.refuse_shape("WITH, LATERAL or a correlated subquery in a recursive query");
  context.recursive_reference_count = recursion_count;
  // Such a recursion never ends, so its reader must stop it. DuckDB may read all of its rows first.
  const QueryBlock& term = *source.right;
  const bool is_series = term.source && std::holds_alternative<WorkingTableSource>(term.source->definition);
  if (keeps_duplicates && is_series && !term.predicate) context.refuse_shape("a recursive query without a condition");
  // A walk through the rows of a table may meet a cycle, and a series without a condition may never repeat a row.
  if (is_series ? !term.predicate : keeps_duplicates) ++context.counts.unbounded_recursions;
  if (!keeps_duplicates && needs_grouping_keys(recursion.columns))
    throw_unsupported_error("a recursive UNION of numeric, interval, char or jsonb columns");
  const auto [left_sql, right_sql] = write_operands(context, left, right, recursion.columns);
  recursion.sql = fmt::format("WITH RECURSIVE {0} AS ({1} UNION{2} {3}) FROM {0}", recursion.sql, left_sql,
                              keeps_duplicates ? " ALL" : "", right_sql);
  // DuckDB returns one iteration after the other, but its threads may reorder the vectors of one iteration.
  const auto* values = source.left->source ? std::get_if<ValuesSource>(&source.left->source->definition) : nullptr;
  const bool starts_with_one_vector =
      left.has_at_most_one_row || (values != nullptr && values->rows.size() <= STANDARD_VECTOR_SIZE);
  const bool keeps_order = context.restores_row_order() && right.order == OrderState::kNone &&
                           (left.order == OrderState::kNone || starts_with_one_vector);
  recursion.order = keeps_order ? OrderState::kStreamed : OrderState::kUnavailable;
  return recursion;
}

// Returns the items of the WITH clause that define it.
std::string define_with_query(TranslationContext& context, const WithQuery& definition) {
  if (definition.is_recursive && !definition.query->with_queries.empty())
    context.refuse_shape("WITH in a recursive query");
  const size_t recursion_read_count = context.counts.recursion_reads;
  const Subquery query = translate_select(context, *definition.query);
  const std::string name = context.generate_name("cte");
  context.with_queries[&definition] = {.sql = name,
                                       .columns = query.columns,
                                       .order = query.order,
                                       .reads_recursion = context.counts.recursion_reads != recursion_read_count};
  // DuckDB may otherwise run a query once for each reference, with different results.
  if (definition.requires_materialization || definition.reference_count > 1)
    return write_materialized_definition(context, name, query.sql, query.order);
  return fmt::format("{} AS ({})", name, query.sql);
}

}  // namespace

// Bytewise duplicates are removed first, by hashing. Unlike the aggregate first(), both steps can spill.
Subquery remove_duplicates(TranslationContext& context, const Subquery& query) {
  Subquery distinct_rows{fmt::format("SELECT DISTINCT * FROM ({})", query.sql), query.columns};
  if (!needs_grouping_keys(query.columns)) return distinct_rows;
  const Relation rows = context.make_relation(distinct_rows);
  return context.project_targets(rows.columns, fmt::format("{} QUALIFY row_number() OVER (PARTITION BY {}) = 1",
                                                           rows.sql, write_partition(context, rows)));
}

std::optional<Subquery> translate_row_combination(TranslationContext& context, const RowSource& source) {
  if (const auto* values = std::get_if<ValuesSource>(&source.definition))
    return translate_values(context, *values, list_output_columns(source));
  const auto* operation = std::get_if<SetOperationSource>(&source.definition);
  if (operation == nullptr) return std::nullopt;
  if (operation->options.working_table)
    return translate_recursive_union(context, *operation, list_output_columns(source));
  return translate_set_operation(context, *operation, list_output_columns(source));
}

Subquery translate_select(TranslationContext& context, const QueryBlock& query) {
  get_or_throw(check_stack_depth());
  PlanningGuard::count_step();
  const size_t union_count = context.union_count;
  const auto subquery_scope = context.writer.enter_subquery();
  const CorrelationCheck check(context);
  std::vector<std::string> definitions;
  for (const std::shared_ptr<WithQuery>& definition : query.with_queries) {
    if (definition->reference_count > 0) definitions.push_back(define_with_query(context, *definition));
  }
  Subquery result = translate_query_block(context, query);
  if (!definitions.empty()) {
    ++context.counts.with_clauses;
    result.sql = fmt::format("WITH {} {}", absl::StrJoin(definitions, ", "), result.sql);
  }
  check.check_query(query);
  result.may_contain_union = context.union_count != union_count;
  return result;
}

}  // namespace sidedb
