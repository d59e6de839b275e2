// The methods of ScanBinder for subqueries.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/scan_binder.h"

namespace sidedb {
namespace {

constexpr SqlType kBooleanType{TypeId::kBoolean};

}  // namespace

ExpressionPointer ScanBinder::bind_subquery(const PgQuery__SubLink& link) {
  const size_t first_slot = context_.writer.get_slot_count();
  const size_t first_reference = context_.referenced_columns.size();
  const size_t recursion_count = context_.recursive_reference_count;
  const ConstructCounts earlier_counts = context_.counts;
  const Subquery query = translate_select(context_, &scope_, *link.subselect->select_stmt);
  context_.check_no_recursion(recursion_count, "a subquery");
  // DuckDB runs a correlated subquery once for equal outer values, and the text of any subquery may be repeated.
  context_.check_not_volatile(earlier_counts, "a subquery");
  context_.has_fallible_subquery |= context_.counts.fallible_operations != earlier_counts.fallible_operations;
  SlotDefinition definition{
      .kind = SlotKind::kSubquery,
      .correlated_columns = context_.list_outer_columns(first_reference, first_slot),
      .has_partial_operation = context_.counts.partial_operations != earlier_counts.partial_operations};
  if (!definition.correlated_columns.empty()) ++context_.counts.correlated_queries;
  switch (link.sub_link_type) {
    case PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK:
      definition.fragment = {fmt::format("EXISTS ({})", query.sql), {TypeId::kBoolean}};
      return SlotBuilder(context_).add_slot(std::move(definition), kBooleanType);
    case PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK:
    case PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK:
      return bind_quantified_comparison(link, query, std::move(definition));
    default:
      break;
  }
  if (query.columns.size() != 1) throw_error({ErrorCode::kSyntaxError, "subquery must return only one column"});
  context_.binding.get_subquery_column_names()[&link] = query.columns[0].name;
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK)
    return bind_array_subquery(link, query, std::move(definition));
  definition.fragment = {fmt::format("({})", query.sql), query.columns[0].vector_type};
  if (!query.has_at_most_one_row) {
    definition.guarded_sql = fmt::format(
        "CASE WHEN (SELECT count(*) FROM ({0})) > 1 THEN error('More than one row returned by a subquery used as an "
        "expression') ELSE (SELECT first(value) FROM ({0}) AS subquery(value)) END",
        query.sql);
  }
  return SlotBuilder(context_).add_slot(std::move(definition), query.columns[0].type);
}

ExpressionPointer ScanBinder::bind_array_subquery(const PgQuery__SubLink& link, const Subquery& query,
                                                  SlotDefinition definition) {
  const SqlType type = query.columns[0].type;
  if (is_vector_type(type.id)) throw_unsupported_error(fmt::format("an array of {}", format_type_name(type.id)));
  // The routine sorts keyed rows. DuckDB would reserve 2,048 rows for each outer row that has more than 16.
  std::string rows = query.keyed_rows_sql.empty() ? query.sql : query.keyed_rows_sql;
  // DuckDB keeps only the order of the subquery's own ORDER BY.
  if (query.order != OrderState::kNone && link.subselect->select_stmt->n_sort_clause == 0) {
    const Relation relation = context_.make_relation(query);
    RowNumbering numbering(context_);
    const std::string ordering = " ORDER BY " + numbering.use_column();
    rows = context_.project_targets(relation.columns, numbering.write_rows(relation.sql, query.order) + ordering).sql;
  }
  ExpressionList arguments = {make_constant(type, Value())};
  const Function* function = get_or_throw(resolve_call("array_agg", arguments, CallSyntax::kFunction));
  definition.fragment = context_.writer.write_collection(*function, arguments, fmt::format("ARRAY({})", rows), false);
  const SqlType array_type{definition.fragment.type.id, type.modifier};
  return SlotBuilder(context_).add_slot(std::move(definition), array_type);
}

ExpressionPointer ScanBinder::bind_quantified_comparison(const PgQuery__SubLink& link, const Subquery& query,
                                                         SlotDefinition definition) {
  ExpressionWriter& writer = context_.writer;
  const bool is_any = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK;
  const std::string_view symbol =
      link.n_oper_name == 0 ? "=" : get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(link, oper_name)));
  SlotBuilder builder(context_);
  const ConstructCounts earlier_counts = context_.counts;
  ExpressionList left = get_or_throw(bind_row(*link.testexpr));
  context_.check_not_volatile(earlier_counts, "the operand of IN, ANY or ALL");
  definition.has_partial_operation |= context_.counts.partial_operations != earlier_counts.partial_operations;
  context_.has_fallible_subquery |= context_.counts.fallible_operations != earlier_counts.fallible_operations;
  const bool has_subquery_operand = std::ranges::any_of(
      left, [&](const ExpressionPointer& operand) { return context_.contains_slot(*operand, SlotKind::kSubquery); });
  for (ExpressionPointer& operand : left) {
    check_no_set_call(*operand, "the operand of IN, ANY or ALL");
    if (operand->reads_slots || operand->volatility == Volatility::kVolatile)
      operand = make_slot_reference(operand->type, writer.add_slot({.fragment = builder.add_argument(operand)}));
  }
  const Relation relation = context_.make_relation(query);
  ExpressionList right;
  for (const Target& column : relation.columns) right.push_back(column.expression);
  const ExpressionPointer comparison = get_or_throw(compare_rows(symbol, left, right));
  const bool has_native_order = right[0]->type.id != TypeId::kBytea;
  std::string sql;
  // In a correlated subquery, DuckDB tracks the NULLs of each outer row only for equality.
  const bool is_membership = symbol == (is_any ? "=" : "<>");
  if (left.size() == 1 && is_comparison_symbol(symbol) && has_native_order &&
      (is_membership || definition.correlated_columns.empty())) {
    const std::vector<std::string> keys = writer.write_comparison_keys(
        {writer.write_expression(*comparison->arguments[0]), writer.write_expression(*comparison->arguments[1])});
    sql = fmt::format("({} {} {} (SELECT {} FROM {}))", keys[0], symbol, is_any ? "ANY" : "ALL", keys[1], relation.sql);
  } else {
    // The operands move into the subquery, which makes it a correlated one.
    ++context_.counts.correlated_queries;
    if (has_subquery_operand) context_.refuse_shape("a subquery in this operand of IN, ANY or ALL");
    const std::string condition = writer.write_expression(*comparison).sql;
    const auto write_existence = [&](std::string_view test) {
      return fmt::format("EXISTS (SELECT true FROM {} WHERE {}{})", relation.sql, condition, test);
    };
    sql = fmt::format("CASE WHEN {} THEN {} WHEN NOT {} THEN {} END", write_existence(is_any ? "" : " IS FALSE"),
                      is_any, write_existence(" IS NULL"), !is_any);
    if (is_any) definition.predicate_sql = write_existence("");
  }
  definition.fragment = {std::move(sql), {TypeId::kBoolean}};
  return builder.add_slot(std::move(definition), kBooleanType);
}

}  // namespace sidedb
