// The methods of ExpressionTranslator for functions in FROM.
#include "duckdb_adapter/translation/expression_translator.h"
#include "sql/functions/set_returning_functions.h"

namespace sidedb {
namespace {

// The constant step of a series of integers, and 0 for any other call. DuckDB streams the rows of such a series,
// whereas a routine builds a list of them.
int64_t get_series_step(const Expression& call) {
  if (call.function->name != "generate_series" || !is_integer_type(call.type.id)) return 0;
  if (call.arguments.size() < 3) return 1;
  const Value& step = call.arguments[2]->constant;
  return step.is_null() ? 0 : step.get_integer();
}

}  // namespace

Relation ExpressionTranslator::translate_function(const FunctionSource& source, const ExpressionList& columns) {
  if (source.calls.size() != 1 || !is_set_returning_call(*source.calls[0].expression))
    throw_unsupported_error("ROWS FROM, unnest of several arrays or a scalar function in the FROM clause of a scan");
  ExpressionWriter& writer = context_.writer;
  const auto subquery_scope = writer.enter_subquery();
  const size_t first_slot = writer.get_slot_count();
  const size_t first_reference = context_.referenced_columns.size();
  const ConstructCounts earlier_counts = context_.counts;
  const ExpressionPointer call = translate_expression(source.calls[0].expression);
  const auto is_polymorphic = [](const ResultColumn& column) { return is_polymorphic_type(column.type.id); };
  if (std::ranges::any_of(call->function->set_returning->columns, is_polymorphic))
    throw_unsupported_error(fmt::format("function {} in a scan", call->function->name));
  context_.check_not_volatile(earlier_counts, "the arguments of a function in FROM");
  if (context_.contains_slot(*call, SlotKind::kSubquery) &&
      (context_.counts.correlated_queries != earlier_counts.correlated_queries ||
       context_.has_reference(first_reference, 0, first_slot)))
    context_.refuse_shape("a subquery in the arguments of a lateral function");
  ++context_.counts.partial_operations;  // such as jsonb_each() of an array
  Subquery query{.order = OrderState::kStreamed};
  for (const ExpressionPointer& column : columns) query.columns.push_back({"value", column->type, {column->type.id}});
  const int64_t step = source.ordinality_slot ? 0 : get_series_step(*call);
  std::optional<SortKeyText> position;
  if (context_.restores_row_order())
    position = {context_.generate_name("position"), step < 0 ? " DESC NULLS LAST" : " ASC NULLS LAST"};
  const std::string position_target =
      position ? fmt::format(", {} AS {}", step != 0 ? "value" : "fields.ordinality", position->sql) : "";
  query.sql = step != 0 ? fmt::format("SELECT {}{} FROM generate_series({}) AS series(value)",
                                      write_native_cast("value", {call->type.id}).sql, position_target,
                                      join_fragments(writer.write_arguments(call->arguments)))
                        : fmt::format("SELECT fields.*{}{} FROM (SELECT {} AS fields)",
                                      source.ordinality_slot ? "" : " EXCLUDE (ordinality)", position_target,
                                      writer.write_generated_rows(*call));
  Relation relation = context_.make_relation(query);
  relation.position = std::move(position);
  return relation;
}

}  // namespace sidedb
