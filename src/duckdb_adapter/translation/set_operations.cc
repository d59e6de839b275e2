// Translates the constructs that combine queries: UNION, INTERSECT, EXCEPT, VALUES and WITH.
#include <absl/strings/str_join.h>

#include <set>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/scan_binder.h"
#include "sql/parser/column_name.h"
#include "sql/parser/expression_text.h"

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
    row.push_back(query.columns[i].untyped_value ? query.columns[i].untyped_value : relation.columns[i].expression);
  }
  return {row, relation.sql};
}

// Gives each column of rows one type, and returns the select lists. A column that has a vector type keeps it.
std::vector<std::string> unify_rows(TranslationContext& context, const RowList& rows, std::span<OutputColumn> columns,
                                    std::string_view construct) {
  if (columns.empty()) throw_unsupported_error(fmt::format("{} without columns", construct));
  if (std::ranges::any_of(rows, [&](const auto& row) { return row.first.size() != columns.size(); })) {
    throw_error(make_error(ErrorCode::kSyntaxError, "the rows of {} must have the same number of columns", construct));
  }
  std::vector<std::string> lists(rows.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    ExpressionList values;
    for (const auto& [row, input] : rows) values.push_back(row[i]);
    const SqlType type = get_or_throw(context.binding.coerce_to_common_type(values, construct));
    const bool is_fixed = columns[i].vector_type.id != TypeId::kUnspecified;
    if (is_fixed && type != columns[i].type) {
      throw_error(make_error(ErrorCode::kDatatypeMismatch,
                             "column {} of a recursive query has type {} in its first term, but {} overall", i + 1,
                             format_type_name(columns[i].type), format_type_name(type)));
    }
    std::vector<Fragment> fragments;
    for (const ExpressionPointer& value : values) fragments.push_back(context.writer.write_expression(*value));
    if (!is_fixed)
      columns[i] = {columns[i].name, type, context.writer.unify_fragments(fragments, ScaleUse::kPreserved)};
    for (size_t row = 0; row < rows.size(); ++row) {
      lists[row] += (i == 0 ? "" : ", ") + context.writer.convert_fragment(fragments[row], columns[i].vector_type).sql;
    }
  }
  return lists;
}

Subquery translate_values(TranslationContext& context, const QueryScope* parent, ParseNodeList row_nodes) {
  const QueryScope scope{.parent = parent, .first_slot = context.writer.get_slot_count()};
  ScanBinder binder(context, scope);
  const CorrelationCheck check(context);
  RowList rows;
  bool has_subquery = false;
  for (const ParseNode* row_node : row_nodes) {
    get_or_throw(check_no_star(SIDEDB_NODE_LIST(*row_node->list, items), "VALUES"));
    ExpressionList& row = rows.emplace_back().first;
    for (const ParseNode* node : SIDEDB_NODE_LIST(*row_node->list, items)) {
      context.check_no_aggregate(*row.emplace_back(binder.bind_value(*node)), "VALUES");
      has_subquery |= context.contains_slot(*row.back(), SlotKind::kSubquery);
    }
  }
  if (has_subquery && check.is_correlated()) context.refuse_shape("a subquery in a correlated VALUES list");
  Subquery query{.order = OrderState::kStreamed};
  for (size_t i = 0; i < rows[0].first.size(); ++i) query.columns.push_back({fmt::format("column{}", i + 1)});
  query.sql = fmt::format("VALUES ({})", absl::StrJoin(unify_rows(context, rows, query.columns, "VALUES"), "), ("));
  return query;
}

// The two queries, with the types of columns.
std::pair<std::string, std::string> write_operands(TranslationContext& context, const Subquery& left,
                                                   const Subquery& right, std::span<OutputColumn> columns,
                                                   std::string_view construct) {
  const RowList rows = {read_query(context, left), read_query(context, right)};
  const std::vector<std::string> lists = unify_rows(context, rows, columns, construct);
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

Subquery combine_queries(TranslationContext& context, const PgQuery__SelectStmt& select, const Subquery& left,
                         const Subquery& right) {
  const bool is_union = select.op == PG_QUERY__SET_OPERATION__SETOP_UNION;
  const bool is_intersection = select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT;
  const std::string_view keyword = is_union ? "UNION" : is_intersection ? "INTERSECT" : "EXCEPT";
  ++context.union_count;
  Subquery query;
  for (const OutputColumn& column : left.columns) query.columns.push_back({column.name});
  const auto [left_sql, right_sql] = write_operands(context, left, right, query.columns, keyword);
  if (is_union || !needs_grouping_keys(query.columns)) {
    query.sql = fmt::format("{} {}{} {}", left_sql, keyword, is_union || select.all != 0 ? " ALL" : "", right_sql);
    if (is_union && right.may_contain_union) query.sql += write_unordered_branch(context, query.columns);
    const auto has_order = [](const Subquery& operand) {
      return operand.order != OrderState::kNone || operand.has_at_most_one_row;
    };
    if (is_union && has_order(left) && has_order(right)) query.order = OrderState::kUnavailable;
    return is_union && select.all == 0 ? remove_duplicates(context, query) : query;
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
                                                           select.all != 0 ? "" : " AND " + number + " = 1"));
}

// Defines table while the second term of select is translated.
Subquery translate_recursive_union(TranslationContext& context, const QueryScope& scope,
                                   const PgQuery__CommonTableExpr& expression, CommonTable& table) {
  const PgQuery__SelectStmt& select = *expression.ctequery->select_stmt;
  const Subquery left = translate_select(context, &scope, *select.larg, /*keeps_unknown_types=*/true);
  Subquery recursion{context.generate_name("recursion")};
  for (const OutputColumn& column : left.columns) {
    const SqlType type = column.untyped_value ? SqlType{TypeId::kText} : column.type;
    recursion.columns.push_back({column.name, type, {type.id}});
  }
  get_or_throw(rename_columns(recursion.columns, SIDEDB_NODE_LIST(expression, aliascolnames), table.name));
  table.definition = recursion;
  table.is_recursive_term_open = true;
  const ConstructCounts earlier_counts = context.counts;
  const Subquery right = translate_select(context, &scope, *select.rarg, /*keeps_unknown_types=*/true);
  table.is_recursive_term_open = false;
  context.recursive_reference_count -= table.reference_count;
  if (table.reference_count == 0) return combine_queries(context, select, left, right);
  // DuckDB resets only the state of simple operators between two iterations.
  bool has_with_clause = false;
  visit_nodes(*expression.ctequery, [&](const ParseNode& node) {
    has_with_clause |= node.node_case == PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR;
  });
  if (has_with_clause || context.counts.correlated_queries != earlier_counts.correlated_queries)
    context.refuse_shape("WITH, LATERAL or a correlated subquery in a recursive query");
  // Such a recursion never ends, so its reader must stop it. DuckDB may read all of its rows first.
  const PgQuery__SelectStmt& term = *select.rarg;
  if (select.all != 0 && term.where_clause == nullptr && term.n_from_clause == 1 &&
      term.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_VAR)
    context.refuse_shape("a recursive query without a condition");
  if (table.reference_count > 1) throw_unsupported_error("more than one recursive reference");
  if (select.all == 0 && needs_grouping_keys(recursion.columns))
    throw_unsupported_error("a recursive UNION of numeric, interval, char or jsonb columns");
  const auto [left_sql, right_sql] = write_operands(context, left, right, recursion.columns, "UNION");
  recursion.sql = fmt::format("WITH RECURSIVE {0} AS ({1} UNION{2} {3}) FROM {0}", recursion.sql, left_sql,
                              select.all != 0 ? " ALL" : "", right_sql);
  recursion.order = OrderState::kUnavailable;
  return recursion;
}

// Returns its query.
std::string define_common_table(TranslationContext& context, QueryScope& scope,
                                const PgQuery__CommonTableExpr& expression, bool is_recursive) {
  get_or_throw(check_is_query(*expression.ctequery));
  get_or_throw(check_supported_fields(expression.base, {"ctename", "aliascolnames", "ctematerialized", "ctequery"}));
  const PgQuery__SelectStmt& select = *expression.ctequery->select_stmt;
  const auto find_table = [&] {
    return std::ranges::find(scope.common_tables, expression.ctename, &CommonTable::name);
  };
  const bool is_plain_union = select.op == PG_QUERY__SET_OPERATION__SETOP_UNION &&
                              check_supported_fields(select.base, {"op", "all", "larg", "rarg"});
  const size_t volatile_call_count = context.counts.volatile_calls;
  Subquery query = is_recursive && is_plain_union ? translate_recursive_union(context, scope, expression, *find_table())
                                                  : translate_select(context, &scope, select);
  get_or_throw(rename_columns(query.columns, SIDEDB_NODE_LIST(expression, aliascolnames), expression.ctename));
  if (!is_recursive) scope.common_tables.push_back({expression.ctename});
  CommonTable& table = *find_table();
  table.definition = Subquery{.sql = context.generate_name("cte"), .columns = query.columns, .order = query.order};
  table.is_materialized = expression.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways ||
                          context.counts.volatile_calls != volatile_call_count;
  table.reference_count = 0;
  return query.sql;
}

Subquery translate_with_clause(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                               bool keeps_unknown_types) {
  const ParseNodeList nodes = SIDEDB_NODE_LIST(*select.with_clause, ctes);
  const bool is_recursive = select.with_clause->recursive != 0;
  QueryScope scope{.parent = parent};
  std::set<std::string_view> names;
  for (const ParseNode* node : nodes) {
    const char* name = node->common_table_expr->ctename;
    if (!names.insert(name).second)
      throw_error(make_error(ErrorCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once", name));
    if (is_recursive) scope.common_tables.push_back({name});
  }
  std::vector<std::string> definitions;
  for (const ParseNode* node : nodes)
    definitions.push_back(define_common_table(context, scope, *node->common_table_expr, is_recursive));
  Subquery query = translate_query_block(context, &scope, select, keeps_unknown_types);
  for (size_t i = 0; i < definitions.size(); ++i) {
    const CommonTable& table = scope.common_tables[i];
    // DuckDB may otherwise run a query once for each reference, with different results.
    const bool is_materialized = table.is_materialized || table.reference_count > 1;
    const std::string& name = table.definition->sql;
    definitions[i] = is_materialized
                         ? write_materialized_definition(context, name, definitions[i], table.definition->order)
                         : fmt::format("{} AS ({})", name, definitions[i]);
  }
  query.sql = fmt::format("WITH {} {}", absl::StrJoin(definitions, ", "), query.sql);
  return query;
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

Subquery translate_row_combination(TranslationContext& context, const QueryScope* parent,
                                   const PgQuery__SelectStmt& select) {
  if (select.larg == nullptr) return translate_values(context, parent, SIDEDB_NODE_LIST(select, values_lists));
  const Subquery left = translate_select(context, parent, *select.larg, /*keeps_unknown_types=*/true);
  return combine_queries(context, select, left,
                         translate_select(context, parent, *select.rarg, /*keeps_unknown_types=*/true));
}

Subquery translate_select(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                          bool keeps_unknown_types) {
  const size_t union_count = context.union_count;
  const auto subquery_scope = context.writer.enter_subquery();
  const CorrelationCheck check(context);
  Subquery query = (select.with_clause == nullptr ? translate_query_block : translate_with_clause)(
      context, parent, select, keeps_unknown_types);
  check.check_query(select);
  query.may_contain_union = context.union_count != union_count;
  return query;
}

}  // namespace sidedb
