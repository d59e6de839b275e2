// Translates the items of a FROM clause.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/table_scan.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/expression_translator.h"
#include "duckdb_adapter/translation/outer_join_condition.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

// next_item is about to be translated and joined to relation.
void mark_function_input(const TranslationContext& context, Relation& relation, const RowSource& next_item) {
  if (!std::holds_alternative<FunctionSource>(next_item.definition) || !relation.function_input_sql.empty()) return;
  relation.function_input_sql = relation.sql;
  relation.function_input_slot_count = context.writer.get_slot_count();
}

// The order of a nested loop over left and right.
OrderState combine_orders(const Relation& left, const Relation& right) {
  const bool is_ordered = right.is_lateral ? right.order != OrderState::kNone || left.order != OrderState::kNone
                                           : right.order != OrderState::kNone && left.order != OrderState::kNone;
  return is_ordered ? OrderState::kUnavailable : OrderState::kNone;
}

// The FROM item that joins left and right with separator and suffix. numbering was created before left was translated.
Relation join_items(TranslationContext& context, RowNumbering numbering, const Relation& left,
                    std::string_view separator, const Relation& right, std::string_view suffix) {
  Relation result{.sql = fmt::format("{}{}{}{}", left.sql, separator, right.sql, suffix),
                  .order = combine_orders(left, right)};
  if (!context.restores_row_order() || result.order == OrderState::kNone || left.order == OrderState::kUnavailable)
    return result;
  // PostgreSQL may run any other join with either side as the outer one, so the order of its right rows is free.
  if (right.is_lateral && right.order != OrderState::kNone && !right.position) return result;
  ++context.counts.order_sorts;
  std::string order_clause = " ORDER BY " + numbering.use_column();
  if (right.position) order_clause += ", " + right.position->sql + right.position->direction;
  return {.sql = fmt::format("(FROM {}{}{}{}{}) AS {}", numbering.write_rows(left.sql, left.order), separator,
                             right.sql, suffix, order_clause, context.generate_name("t")),
          .order = OrderState::kStreamed,
          .order_clause = order_clause};
}

// The items that commas separate, or could.
std::vector<const RowSource*> list_cross_joined_items(const RowSource& source) {
  std::vector<const RowSource*> items = {&source};
  while (const auto* join = std::get_if<JoinSource>(&items.back()->definition)) {
    if (join->kind != JoinKind::kInner || join->condition) break;
    items.back() = join->right.get();
    items.push_back(join->left.get());
  }
  std::ranges::reverse(items);
  return items;
}

// DuckDB cannot run a subquery in the condition of an outer join. This makes each one that reads only the left side a
// column of that side, and returns expression with those columns. A subquery that can fail stays, because it would
// also run for the rows without a match.
ExpressionPointer move_subqueries_to_left(TranslationContext& context, const ExpressionPointer& expression,
                                          JoinSlots& slots, Relation& left) {
  if (expression->kind != ExpressionKind::kSlot) {
    if (!expression->reads_slots) return expression;
    ExpressionList arguments;
    for (const ExpressionPointer& argument : expression->arguments)
      arguments.push_back(move_subqueries_to_left(context, argument, slots, left));
    return replace_arguments(expression, std::move(arguments));
  }
  const SlotDefinition& subquery = context.writer.get_slot(expression->index);
  const auto is_left_column = [&](const ExpressionPointer& column) {
    return column->index >= slots.left_begin && column->index < slots.right_begin;
  };
  if (subquery.kind != SlotKind::kSubquery || !subquery.arguments.empty() || !subquery.guarded_sql.empty() ||
      subquery.has_partial_operation || subquery.correlated_columns.empty() ||
      !std::ranges::all_of(subquery.correlated_columns, is_left_column))
    return expression;
  const Fragment value = context.writer.write_expression(*expression);
  ExpressionPointer column = context.add_column("subquery", expression->type, value.type);
  left.sql = fmt::format("(SELECT *, {} AS {} FROM {}) AS {}", value.sql, context.writer.write_expression(*column).sql,
                         left.sql, context.generate_name("t"));
  slots.added_left_columns.insert(column->index);
  return column;
}

class FromTranslator {
 public:
  FromTranslator(TranslationContext& context, const RowSource& clause) : context_(context), clause_(clause) {}

  Relation translate_item(const RowSource& source) {
    const CorrelationCheck check(context_);
    const size_t fallible_operation_count = context_.counts.fallible_operations;
    Relation item = std::visit([&](const auto& definition) { return translate_source(definition, source.columns); },
                               source.definition);
    context_.define_columns(source.columns, item);
    item.is_lateral = check.check_from_item(source, first_slot_,
                                            &source == &clause_ ? ItemPosition::kSole : ItemPosition::kAmongOthers);
    context_.has_fallible_subquery |=
        item.is_lateral && context_.counts.fallible_operations != fallible_operation_count;
    if (check.is_correlated()) item.order = lose_order(item.order);
    return item;
  }

 private:
  Relation translate_source(const SubquerySource& source, const ExpressionList& /*columns*/) {
    Subquery query = translate_select(context_, *source.query);
    if (query.position_column.empty()) return context_.make_relation(query);
    query.sql = std::move(query.positioned_rows_sql);
    Relation relation = context_.make_relation(query);
    relation.position = {query.position_column, " ASC NULLS LAST"};
    return relation;
  }

  Relation translate_source(const FunctionSource& source, const ExpressionList& columns) {
    return ExpressionTranslator(context_).translate_function(source, columns);
  }

  Relation translate_source(const WithQuerySource& source, const ExpressionList& /*columns*/) {
    return read_common_table(context_.with_queries.at(source.definition.get()));
  }

  Relation translate_source(const WorkingTableSource& source, const ExpressionList& /*columns*/) {
    ++context_.recursive_reference_count;
    return read_common_table(context_.working_tables.at(source.table.get()));
  }

  // A system relation. The other remaining sources are never items of a FROM clause.
  static Relation translate_source(const auto& /*source*/, const ExpressionList& /*columns*/) {
    throw_unsupported_error("a system relation in a scan");
  }

  Relation read_common_table(const Subquery& table) {
    ++context_.table_reference_count;
    ++context_.union_count;
    if (table.reads_recursion) ++context_.counts.recursion_reads;
    Relation relation = context_.make_relation(table.sql, table.columns);
    relation.order = table.order;
    return relation;
  }

  Relation translate_source(const BaseTableSource& source, const ExpressionList& /*columns*/) {
    ++context_.table_reference_count;
    const Table& table = *source.reference->table;
    if (table.columns.empty()) throw_unsupported_error("a scan of a table without columns");
    const auto list_slots = [&](const std::vector<KeyColumn>& key) {
      std::vector<size_t> slots;
      slots.reserve(key.size());
      for (const KeyColumn& part : key)
        slots.push_back(context_.writer.get_slot_count() + table.get_column_index(part.column));
      return slots;
    };
    const std::vector<size_t> key_slots = list_slots(table.primary_key);
    Relation relation;
    if (!key_slots.empty()) relation.unique_keys.push_back(key_slots);
    for (const Index& index : table.indexes) {
      if (index.is_unique && index.is_plain()) relation.unique_keys.push_back(list_slots(index.columns));
    }
    for (const Column& column : table.columns) {
      relation.columns.push_back(
          {column.name,
           context_.add_column(column.name, column.type,
                               VectorType::convert_from(get_scanned_type(context_.request, column)), key_slots)});
    }
    for (const auto& [column_index, slot, is_only_row_field] : source.reference->column_slots)
      context_.columns_by_slot[slot] = relation.columns[column_index].expression;
    relation.sql = context_.write_alias(fmt::format("{}({})", kTableScanFunction, table.id.value), relation.columns);
    relation.is_projection = !relation.sql.starts_with(kTableScanFunction);
    return relation;
  }

  Relation translate_source(const JoinSource& join, const ExpressionList& /*columns*/) {
    get_or_throw(check_stack_depth());
    const CorrelationCheck check(context_);
    const RowNumbering numbering(context_);
    const size_t first_left_slot = context_.writer.get_slot_count();
    Relation left = translate_item(*join.left);
    mark_function_input(context_, left, *join.right);
    const size_t first_right_slot = context_.writer.get_slot_count();
    const Relation right = translate_item(*join.right);
    JoinSlots slots{first_left_slot, first_right_slot, context_.writer.get_slot_count()};
    const ConstructCounts earlier_counts = context_.counts;
    ExpressionPointer predicate = ExpressionTranslator(context_).translate_expression(join.condition);
    context_.check_not_volatile(earlier_counts, "a join condition");
    if (predicate && join.kind == JoinKind::kLeft && !right.is_lateral && left.order == OrderState::kNone)
      predicate = move_subqueries_to_left(context_, predicate, slots, left);
    check.check_join(join.kind, predicate, right, slots);
    if (join.kind != JoinKind::kInner && !right.is_lateral)
      predicate = make_hashable_condition(predicate, join.kind, slots);
    const std::string_view separator = join.kind == JoinKind::kInner  ? " INNER JOIN "
                                       : join.kind == JoinKind::kLeft ? " LEFT JOIN "
                                                                      : " FULL JOIN ";
    Relation result =
        join_items(context_, numbering, left, separator, right, " ON " + context_.writer.write_predicate(predicate));
    if (result.order != OrderState::kStreamed) result.sql = fmt::format("({})", result.sql);
    if (join.kind != JoinKind::kFull) {
      result.function_input_sql = left.function_input_sql;
      result.function_input_slot_count = left.function_input_slot_count;
    }
    return result;
  }

  TranslationContext& context_;
  const RowSource& clause_;
  const size_t first_slot_ = context_.writer.get_slot_count();
};

}  // namespace

Relation translate_from_clause(TranslationContext& context, const RowSource& source) {
  FromTranslator translator(context, source);
  const std::vector<const RowSource*> items = list_cross_joined_items(source);
  const RowNumbering numbering(context);
  Relation result = translator.translate_item(*items.front());
  for (const RowSource* next_item : std::span(items).subspan(1)) {
    mark_function_input(context, result, *next_item);
    const Relation item = translator.translate_item(*next_item);
    Relation joined = join_items(context, numbering, result, ", ", item, "");
    joined.function_input_sql = std::move(result.function_input_sql);
    joined.function_input_slot_count = result.function_input_slot_count;
    result = std::move(joined);
  }
  return result;
}

}  // namespace sidedb
