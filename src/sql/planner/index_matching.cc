#include "sql/planner/index_matching.h"

#include "sql/expression/slot_usage.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum ExpressionKind;

// The proof compares every pair of nodes at worst.
constexpr size_t kMaximumProofSteps = 10'000;

bool is_call(const Expression& expression, std::string_view name) {
  return expression.kind == kCall && expression.function->name == name;
}

// "operand symbol constant", where the symbol accepts some of the three orderings.
struct Comparison {
  const Expression* operand = nullptr;
  const Expression* constant = nullptr;
  bool accepts_less = false;
  bool accepts_equal = false;
  bool accepts_greater = false;

  bool accepts_order(std::weak_ordering order) const {
    return order < 0 ? accepts_less : order > 0 ? accepts_greater : accepts_equal;
  }
};

// A boolean x counts as x = true, and NOT x as x = false.
Comparison read_comparison(const Expression& expression) {
  static const Expression true_constant{.type = {TypeId::kBoolean}, .constant = Value::make_boolean(true)};
  static const Expression false_constant{.type = {TypeId::kBoolean}, .constant = Value::make_boolean(false)};
  if (is_call(expression, kNotFunction)) return {expression.arguments[0].get(), &false_constant, false, true, false};
  const std::string_view symbol = expression.kind == kCall ? expression.function->name : "";
  constexpr std::string_view kSymbols[] = {"=", "<>", "<", "<=", ">", ">="};
  for (size_t i = 0; i < 2 && std::ranges::count(kSymbols, symbol) > 0; ++i) {
    if (expression.arguments[i]->constant.is_null()) continue;
    const auto has_character = [&](char character) { return symbol.find(character) != std::string_view::npos; };
    return {expression.arguments[1 - i].get(), expression.arguments[i].get(), has_character(i == 1 ? '<' : '>'),
            has_character('='), has_character(i == 1 ? '>' : '<')};
  }
  return {&expression, &true_constant, false, true, false};
}

bool implies_comparison(const Comparison& known, const Comparison& goal) {
  const TypeId type = known.constant->type.id;
  const TypeId goal_type = goal.constant->type.id;
  if ((type != goal_type && !(is_integer_type(type) && is_integer_type(goal_type))) ||
      !are_expressions_equal(*known.operand, *goal.operand))
    return false;
  const std::weak_ordering order = compare_values(type, known.constant->constant, goal.constant->constant);
  return (!known.accepts_equal || goal.accepts_order(order)) &&
         (!known.accepts_less || (order <= 0 && goal.accepts_less)) &&
         (!known.accepts_greater || (order >= 0 && goal.accepts_greater));
}

// Whether expression is NULL whenever operand is.
bool is_strict_in(const Expression& expression, const Expression& operand) {
  if (are_expressions_equal(expression, operand)) return true;
  if (expression.kind != kCast && !(expression.kind == kCall && expression.function->is_strict())) return false;
  return std::ranges::any_of(expression.arguments,
                             [&](const auto& argument) { return is_strict_in(*argument, operand); });
}

class Prover {
 public:
  // True only if goal is true whenever known is.
  bool prove_implication(const Expression& known, const Expression& goal) {
    if (++step_count_ > kMaximumProofSteps) return false;
    if (are_expressions_equal(known, goal)) return true;
    const auto is_implied = [&](const ExpressionPointer& operand) { return prove_implication(known, *operand); };
    const auto implies_goal = [&](const ExpressionPointer& operand) { return prove_implication(*operand, goal); };
    if (goal.kind == kAnd) return std::ranges::all_of(goal.arguments, is_implied);
    if (known.kind == kOr) return std::ranges::all_of(known.arguments, implies_goal);
    if (known.kind == kAnd && std::ranges::any_of(known.arguments, implies_goal)) return true;
    if (goal.kind == kOr && std::ranges::any_of(goal.arguments, is_implied)) return true;
    if (is_call(goal, kIsNotNullFunction))
      return is_strict_in(known.kind == kIn || known.kind == kAny ? *known.arguments[0] : known, *goal.arguments[0]);
    if (known.kind != kIn) return prove_from_comparison(read_comparison(known), goal);
    return std::ranges::all_of(std::span(known.arguments).subspan(1), [&](const ExpressionPointer& item) {
      return !item->constant.is_null() && prove_from_comparison(make_equality(known, *item), goal);
    });
  }

 private:
  static Comparison make_equality(const Expression& list, const Expression& item) {
    return {list.arguments[0].get(), &item, false, true, false};
  }

  bool prove_from_comparison(const Comparison& known, const Expression& goal) {
    if (goal.kind != kIn) return implies_comparison(known, read_comparison(goal));
    return std::ranges::any_of(std::span(goal.arguments).subspan(1), [&](const ExpressionPointer& item) {
      return ++step_count_ <= kMaximumProofSteps && !item->constant.is_null() &&
             implies_comparison(known, make_equality(goal, *item));
    });
  }

  size_t step_count_ = 0;
};

}  // namespace

IndexMatcher::IndexMatcher(const TableReference& reference, const IndexCodec* index)
    : reference_(reference), index_(index) {
  if (index == nullptr) return;
  for (const CellExpression& expression : index->get_expressions()) {
    const Result<ExpressionPointer> bound = expression.get_column_expression();
    expressions_.push_back(bound ? *bound : nullptr);
  }
}

ExpressionPointer IndexMatcher::map_slots(const ExpressionPointer& expression) const {
  return replace_subexpressions(expression, [&](const Expression& node) -> ExpressionPointer {
    if (node.kind != kSlot) return nullptr;
    const size_t outer_slot = reference_.table->columns.size() + node.index;
    return make_slot_reference(node.type, reference_.find_column_index(node.index).value_or(outer_slot));
  });
}

std::optional<size_t> IndexMatcher::find_column_index(const Expression& expression) const {
  for (size_t i = 0; i < expressions_.size() && expression.reads_slots; ++i) {
    if (expressions_[i] && expressions_[i]->node_count == expression.node_count &&
        are_expressions_equal(*expressions_[i], *map_slots(std::make_shared<const Expression>(expression))))
      return reference_.table->columns.size() + i;
  }
  return expression.kind == kSlot ? reference_.find_column_index(expression.index) : std::nullopt;
}

bool IndexMatcher::may_match_with_constants(const ExpressionPointer& conjunct) const {
  if (!conjunct->reads_parameters) return false;
  SlotSet column_indexes;
  if (index_->get_predicate()) {
    if (const auto predicate = index_->get_predicate()->get_column_expression())
      collect_slots(*predicate, column_indexes);
  }
  // A comparison of the expression with a parameter already matches.
  const auto matches = [&](const ExpressionPointer& operand) { return find_column_index(*operand).has_value(); };
  if (std::ranges::none_of(conjunct->arguments, matches)) {
    for (const ExpressionPointer& expression : expressions_) collect_slots(expression, column_indexes);
  }
  return reads_any_slot(map_slots(conjunct), column_indexes);
}

bool IndexMatcher::is_predicate_implied(const ExpressionList& conjuncts) const {
  if (index_ == nullptr || !index_->get_predicate()) return true;
  const Result<ExpressionPointer> predicate = index_->get_predicate()->get_column_expression();
  return predicate && !conjuncts.empty() &&
         Prover().prove_implication(*map_slots(make_conjunction(conjuncts)), **predicate);
}

}  // namespace sidedb
