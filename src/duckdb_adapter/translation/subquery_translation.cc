// The methods of ExpressionTranslator for subqueries.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/expression_translator.h"
#include "sql/binder/name_scope.h"

namespace sidedb {
namespace {

constexpr SqlType kBooleanType{TypeId::kBoolean};

}  // namespace

ExpressionPointer ExpressionTranslator::translate_subquery(const Expression& call, const SubqueryFunction& function) {
  const BoundSubquery bound = context_.binding.get_query_state().planner.get_subquery(function);
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    // An argument in its own slot only records that a WITH query depends on it.
    const Expression& argument = *call.arguments[i];
    if (argument.kind != ExpressionKind::kSlot || argument.index != function.argument_slots[i])
      context_.projections_by_slot[function.argument_slots[i]] = call.arguments[i];
  }
  const size_t first_slot = context_.writer.get_slot_count();
  const size_t first_reference = context_.referenced_columns.size();
  const ConstructCounts earlier_counts = context_.counts;
  const Subquery query = translate_select(context_, *bound.query);
  // DuckDB runs a correlated subquery once for equal outer values, and the text of any subquery may be repeated.
  context_.check_not_volatile(earlier_counts, "a subquery");
  context_.has_fallible_subquery |= context_.counts.fallible_operations != earlier_counts.fallible_operations;
  SlotDefinition definition{
      .kind = SlotKind::kSubquery,
      .correlated_columns = context_.list_outer_columns(first_reference, first_slot),
      .has_partial_operation = context_.counts.partial_operations != earlier_counts.partial_operations};
  if (!definition.correlated_columns.empty()) ++context_.counts.correlated_queries;
  switch (function.kind) {
    case SubqueryKind::kExists:
      if (!definition.correlated_columns.empty()) {
        context_.existence_test_slots.push_back(
            std::ranges::min(definition.correlated_columns, {}, &Expression::index)->index);
      }
      definition.fragment = {fmt::format("EXISTS ({})", query.sql), {TypeId::kBoolean}};
      return SlotBuilder(context_).add_slot(std::move(definition), kBooleanType);
    case SubqueryKind::kAny:
    case SubqueryKind::kAll:
      return translate_quantified_comparison(call, bound, query, std::move(definition));
    case SubqueryKind::kArray:
      return translate_array_subquery(*bound.query, query, std::move(definition));
    case SubqueryKind::kScalar:
      break;
  }
  if (function.results != bound.columns) throw_unsupported_error("a comparison of a row with a subquery");
  definition.fragment = {fmt::format("({})", query.sql), query.columns[0].vector_type};
  if (!query.has_at_most_one_row) {
    definition.guarded_sql = fmt::format(
        "CASE WHEN (SELECT count(*) FROM ({0})) > 1 THEN error('More than one row returned by a subquery used as an "
        "expression') ELSE (SELECT first(value) FROM ({0}) AS subquery(value)) END",
        query.sql);
  }
  return SlotBuilder(context_).add_slot(std::move(definition), call.type);
}

ExpressionPointer ExpressionTranslator::translate_array_subquery(const QueryBlock& block, const Subquery& query,
                                                                 SlotDefinition definition) {
  const SqlType type = block.targets[0]->type;
  if (is_vector_type(type.id)) throw_unsupported_error(fmt::format("an array of {}", format_type_name(type.id)));
  // The routine sorts keyed rows. DuckDB would reserve 2,048 rows for each outer row that has more than 16.
  std::string rows = query.keyed_rows_sql.empty() ? query.sql : query.keyed_rows_sql;
  // DuckDB keeps only the order of the subquery's own ORDER BY.
  if (query.order != OrderState::kNone && block.sort_keys.empty()) {
    const Relation relation = context_.make_relation(query);
    RowNumbering numbering(context_);
    const std::string ordering = " ORDER BY " + numbering.use_column();
    rows = context_.project_targets(relation.columns, numbering.write_rows(relation.sql, query.order) + ordering).sql;
  }
  ExpressionList arguments = {make_constant(type, Value())};
  const Function* function =
      get_or_throw(ExpressionBinder(context_.binding, {}).resolve_call("array_agg", arguments, CallSyntax::kFunction));
  definition.fragment = context_.writer.write_collection(*function, arguments, fmt::format("ARRAY({})", rows), false);
  const SqlType array_type{definition.fragment.type.id, type.modifier};
  return SlotBuilder(context_).add_slot(std::move(definition), array_type);
}

ExpressionPointer ExpressionTranslator::translate_quantified_comparison(const Expression& call,
                                                                        const BoundSubquery& bound,
                                                                        const Subquery& query,
                                                                        SlotDefinition definition) {
  ExpressionWriter& writer = context_.writer;
  const SubqueryFunction& function = *bound.function;
  const bool is_any = function.kind == SubqueryKind::kAny;
  SlotBuilder builder(context_);
  const ConstructCounts earlier_counts = context_.counts;
  bool has_subquery_operand = false;
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    const size_t slot = function.argument_slots[i];
    if (!reads_any_slot(function.results[0], {slot})) continue;  // an outer column of the query
    const ExpressionPointer operand = translate_expression(call.arguments[i]);
    check_no_set_call(*operand, "the operand of IN, ANY or ALL");
    has_subquery_operand |= context_.contains_slot(*operand, SlotKind::kSubquery);
    const bool is_variable = operand->reads_slots || operand->volatility == Volatility::kVolatile;
    context_.columns_by_slot[slot] =
        is_variable ? make_slot_reference(operand->type, writer.add_slot({.fragment = builder.add_argument(operand)}))
                    : operand;
  }
  context_.check_not_volatile(earlier_counts, "the operand of IN, ANY or ALL");
  definition.has_partial_operation |= context_.counts.partial_operations != earlier_counts.partial_operations;
  context_.has_fallible_subquery |= context_.counts.fallible_operations != earlier_counts.fallible_operations;
  const Relation relation = context_.make_relation(query);
  context_.define_columns(bound.columns, relation);
  const ExpressionPointer comparison = translate_expression(function.results[0]);
  const std::string_view symbol = bound.columns.size() == 1 ? function.results[0]->function->name : "";
  const bool has_native_order = bound.columns[0]->type.id != TypeId::kBytea;
  std::string sql;
  // In a correlated subquery, DuckDB tracks the NULLs of each outer row only for equality.
  const bool is_membership = symbol == (is_any ? "=" : "<>");
  if (is_comparison_symbol(symbol) && has_native_order && (is_membership || definition.correlated_columns.empty())) {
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
