#include "sql/binder/deferred_columns.h"

#include <algorithm>

#include "sql/expression/partial_operations.h"

namespace sidedb {
namespace {

// Each use of a column repeats its expression, so nested subqueries could otherwise grow it exponentially.
constexpr size_t kMaximumDeferredNodes = 200;

// Besides partial operations, these fail for some arguments.
constexpr std::string_view kFallibleFunctions[] = {"+",
                                                   "-",
                                                   "*",
                                                   "/",
                                                   "@",
                                                   "abs",
                                                   "exp",
                                                   "asin",
                                                   "acos",
                                                   "chr",
                                                   "decode",
                                                   "make_date",
                                                   "make_time",
                                                   "make_timestamp",
                                                   "to_date",
                                                   "to_timestamp",
                                                   "json_array_length",
                                                   "jsonb_array_length"};

// The range of numeric is so wide that no query guards against its overflow.
bool contains_fallible_operation(const Expression& expression) {
  return is_partial_operation(expression) ||
         (expression.kind == ExpressionKind::kCast && expression.type.id == TypeId::kBigint &&
          !is_integer_type(expression.arguments[0]->type.id)) ||
         (expression.kind == ExpressionKind::kCall && expression.type.id != TypeId::kNumeric &&
          std::ranges::count(kFallibleFunctions, expression.function->name) > 0) ||
         std::ranges::any_of(expression.arguments,
                             [](const auto& argument) { return contains_fallible_operation(*argument); });
}

QueryBlock* find_mergeable_query(const RowSource& source) {
  QueryBlock* query = nullptr;
  if (const auto* subquery = std::get_if<SubquerySource>(&source.definition)) query = subquery->query.get();
  // If a second reference follows, the query is materialized with all its columns, as in PostgreSQL.
  if (const auto* reference = std::get_if<WithQuerySource>(&source.definition)) {
    const WithQuery& definition = *reference->definition;
    if (definition.reference_count == 1 && !definition.requires_materialization) query = definition.query.get();
  }
  const bool is_mergeable = query != nullptr && query->is_row_by_row() && query->sort_keys.empty() &&
                            !query->distinct_keys && !query->limit && !query->offset && !query->is_volatile;
  return is_mergeable ? query : nullptr;
}

// True if expression is NULL whenever one of its slots is.
bool is_strict_expression(const Expression& expression) {
  const bool is_strict_node = expression.kind == ExpressionKind::kCall
                                  ? expression.function->is_strict()
                                  : expression.kind == ExpressionKind::kCast || expression.arguments.empty();
  return is_strict_node && std::ranges::all_of(expression.arguments,
                                               [](const auto& argument) { return is_strict_expression(*argument); });
}

void replace_column(RelationNames& names, const ExpressionPointer& column, const ExpressionPointer& replacement) {
  const auto replace_in = [&](std::vector<Target>& targets) {
    for (Target& target : targets) {
      if (target.expression == column) target.expression = replacement;
    }
  };
  replace_in(names.columns);
  replace_in(names.ranges[0].columns);
  if (names.ranges[0].row_fields) replace_in(*names.ranges[0].row_fields);
}

}  // namespace

void defer_partial_columns(BindContext& context, FromItem& item, Nullability nullability) {
  QueryBlock* query = find_mergeable_query(*item.source);
  if (query == nullptr) return;
  ExpressionList& columns = item.source->columns;
  for (size_t i = 0, column_count = columns.size(); i < column_count; ++i) {
    const ExpressionPointer target = query->targets[i];
    if (!target->reads_slots || target->is_asynchronous || target->node_count > kMaximumDeferredNodes ||
        !contains_fallible_operation(*target) ||
        (nullability == Nullability::kNullable && !is_strict_expression(*target)))
      continue;
    // The columns do not share operands, so grouping by some columns never determines another.
    const auto export_operand = [&](const Expression& node) -> ExpressionPointer {
      if (node.kind != ExpressionKind::kSlot) return nullptr;
      query->targets.push_back(make_slot_reference(node.type, node.index));
      query->target_names.push_back(query->target_names[i]);
      return columns.emplace_back(make_slot_reference(node.type, context.allocate_slots()));
    };
    const ExpressionPointer replacement = replace_subexpressions(target, export_operand);
    replace_column(item.names, columns[i], replacement);
  }
}

}  // namespace sidedb
