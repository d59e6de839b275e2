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
  const Subquery query = translate_select(context_, &scope_, *link.subselect->select_stmt);
  context_.check_no_recursion(recursion_count, "a subquery");
  SlotDefinition definition{.kind = SlotKind::kSubquery,
                            .correlated_columns = context_.list_outer_columns(first_reference, first_slot)};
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
  SqlType type = query.columns[0].type;
  definition.fragment = {fmt::format("({})", query.sql), query.columns[0].vector_type};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) {
    ExpressionList arguments = {make_constant(type, Value())};
    const Function* function = get_or_throw(resolve_call("array_agg", arguments, CallSyntax::kFunction));
    definition.fragment =
        context_.writer.write_collection(*function, arguments, "ARRAY" + definition.fragment.sql, false);
    type.id = definition.fragment.type.id;
  }
  return SlotBuilder(context_).add_slot(std::move(definition), type);
}

ExpressionPointer ScanBinder::bind_quantified_comparison(const PgQuery__SubLink& link, const Subquery& query,
                                                         SlotDefinition definition) {
  ExpressionWriter& writer = context_.writer;
  const bool is_any = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK;
  const std::string_view symbol =
      link.n_oper_name == 0 ? "=" : get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(link, oper_name)));
  SlotBuilder builder(context_);
  ExpressionList left = get_or_throw(bind_row(*link.testexpr));
  for (ExpressionPointer& operand : left) {
    if (operand->reads_slots || operand->volatility == Volatility::kVolatile)
      operand = make_slot_reference(operand->type, writer.add_slot({.fragment = builder.add_argument(operand)}));
  }
  const Relation relation = context_.make_relation(query);
  ExpressionList right;
  for (const Target& column : relation.columns) right.push_back(column.expression);
  const ExpressionPointer comparison = get_or_throw(compare_rows(symbol, left, right));
  const bool has_native_order = right[0]->type.id != TypeId::kBytea;
  std::string sql;
  if (left.size() == 1 && is_comparison_symbol(symbol) && has_native_order) {
    const std::vector<std::string> keys = writer.write_comparison_keys(
        {writer.write_expression(*comparison->arguments[0]), writer.write_expression(*comparison->arguments[1])});
    sql = fmt::format("({} {} {} (SELECT {} FROM {}))", keys[0], symbol, is_any ? "ANY" : "ALL", keys[1], relation.sql);
  } else {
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
