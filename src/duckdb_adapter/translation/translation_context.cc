#include "duckdb_adapter/translation/translation_context.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"

namespace sidedb {

void TranslationContext::define_columns(const ExpressionList& bound_columns, const Relation& relation) {
  for (size_t i = 0; i < bound_columns.size(); ++i)
    columns_by_slot[bound_columns[i]->index] = relation.columns[i].expression;
}

void TranslationContext::define_projections(std::span<const Projection> projections) {
  for (const auto& [expression, slot] : projections) projections_by_slot[slot] = expression;
}

ExpressionPointer TranslationContext::add_column(std::string_view name, SqlType type, VectorType vector_type,
                                                 std::vector<size_t> primary_key_slots) {
  std::string prefix(name);
  std::erase_if(prefix, [](char character) { return !absl::ascii_isalnum(character) && character != '_'; });
  const Fragment fragment{fmt::format("\"{}#{}\"", prefix, writer.get_slot_count()), vector_type};
  return make_slot_reference(
      type, writer.add_slot({.fragment = fragment, .primary_key_slots = std::move(primary_key_slots)}));
}

std::string TranslationContext::write_alias(std::string_view source, std::span<const Target> columns) {
  std::vector<Fragment> names;
  std::string bits_columns;
  for (const Target& column : columns) {
    const Fragment& name = names.emplace_back(writer.get_slot(column.expression->index).fragment);
    if (is_float_type(name.type.id))
      bits_columns += fmt::format(", CAST({} AS BIT) AS {}", name.sql, write_bits_column_name(name));
  }
  std::string item = fmt::format("{} AS {}", source, generate_name("t"));
  if (!names.empty()) item += fmt::format("({})", join_fragments(names));
  // DuckDB's optimizer removes the columns that no subquery reads.
  return bits_columns.empty() ? item
                              : fmt::format("(SELECT *{} FROM {}) AS {}", bits_columns, item, generate_name("t"));
}

Relation TranslationContext::make_relation(std::string_view source, std::span<const OutputColumn> columns) {
  Relation relation;
  for (const OutputColumn& column : columns)
    relation.columns.push_back({column.name, add_column(column.name, column.type, column.vector_type)});
  relation.sql = write_alias(source, relation.columns);
  return relation;
}

Relation TranslationContext::make_relation(const Subquery& query) {
  Relation relation = make_relation("(" + query.sql + ")", query.columns);
  relation.order = query.order;
  relation.is_projection = true;
  return relation;
}

Subquery TranslationContext::project_targets(std::span<const Target> targets, std::string_view input) {
  Subquery query;
  std::vector<Fragment> fragments;
  for (const Target& target : targets) {
    const ExpressionPointer& expression = target.expression;
    fragments.push_back(writer.write_expression(*expression));
    query.columns.push_back({target.name, expression->type, fragments.back().type,
                             expression->kind == ExpressionKind::kConstant && expression->constant.is_null()});
  }
  query.sql = fmt::format("SELECT {} FROM {}", targets.empty() ? "true" : join_fragments(fragments), input);
  return query;
}

void TranslationContext::visit_slots(const Expression& expression, absl::FunctionRef<void(size_t)> visit) const {
  for (const ExpressionPointer& argument : expression.arguments) visit_slots(*argument, visit);
  if (expression.kind != ExpressionKind::kSlot) return;
  visit(expression.index);
  const SlotDefinition& definition = writer.get_slot(expression.index);
  for (const ExpressionPointer& argument : definition.arguments) visit_slots(*argument, visit);
  for (const ExpressionPointer& column : definition.correlated_columns) visit_slots(*column, visit);
}

ExpressionList TranslationContext::list_outer_columns(size_t first_reference, size_t first_slot) const {
  ExpressionList columns;
  for (const ExpressionPointer& column : std::span(referenced_columns).subspan(first_reference)) {
    visit_slots(*column, [&](size_t slot) {
      if (slot < first_slot) columns.push_back(make_slot_reference({writer.get_slot(slot).fragment.type.id}, slot));
    });
  }
  return columns;
}

bool TranslationContext::has_reference(size_t first_reference, size_t begin_slot, size_t end_slot) const {
  return std::ranges::any_of(list_outer_columns(first_reference, end_slot),
                             [&](const ExpressionPointer& column) { return column->index >= begin_slot; });
}

bool TranslationContext::contains_slot(const Expression& expression, SlotKind kind) const {
  bool is_found = false;
  visit_slots(expression, [&](size_t slot) { is_found |= writer.get_slot(slot).kind == kind; });
  return is_found;
}

bool TranslationContext::contains_aggregate(const Expression& expression) const {
  return contains_slot(expression, SlotKind::kAggregate) || contains_slot(expression, SlotKind::kGrouping);
}

void check_no_set_call(const Expression& expression, std::string_view clause_name) {
  if (contains_set_call(expression))
    throw_unsupported_error(fmt::format("a set-returning function in {}", clause_name));
}

void TranslationContext::check_no_recursion(size_t earlier_count, std::string_view construct) const {
  if (recursive_reference_count != earlier_count)
    throw_unsupported_error(fmt::format("a recursive reference in {}", construct));
}

void TranslationContext::refuse_shape(std::string_view description) {
  if (refused_shape.empty()) refused_shape = description;
}

void TranslationContext::check_not_volatile(const ConstructCounts& earlier, std::string_view construct) {
  if (counts.volatile_calls != earlier.volatile_calls)
    refuse_shape(fmt::format("a volatile function in {}", construct));
}

Fragment SlotBuilder::add_argument(ExpressionPointer argument) {
  const Expression& added = *arguments_.emplace_back(std::move(argument));
  return {fmt::format("{{{}}}", arguments_.size() - 1), context_.writer.write_expression(added).type};
}

ExpressionPointer SlotBuilder::add_slot(SlotDefinition definition, SqlType type) const {
  definition.arguments = arguments_;
  return make_slot_reference(type, context_.writer.add_slot(std::move(definition)));
}

std::string write_sort_direction(const SortKey& key) {
  return fmt::format(" {} NULLS {}", key.is_descending ? "DESC" : "ASC", key.are_nulls_first ? "FIRST" : "LAST");
}

std::string write_binary_sort_key(std::span<const SortKeyText> keys) {
  std::vector<std::string> arguments;
  for (const SortKeyText& key : keys) arguments.push_back(fmt::format("{}, '{}'", key.sql, key.direction.substr(1)));
  return fmt::format("create_sort_key({})", absl::StrJoin(arguments, ", "));
}

}  // namespace sidedb
