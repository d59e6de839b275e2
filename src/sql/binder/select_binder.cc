#include "sql/binder/select_binder.h"

#include <ranges>

#include <algorithm>

#include "common/interruption.h"
#include "pgwire/result_limits.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/grouping_check.h"
#include "sql/binder/grouping_sets.h"
#include "sql/binder/query_binder.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

bool has_slot(std::span<const SortKey> keys, size_t slot) { return std::ranges::count(keys, slot, &SortKey::slot) > 0; }

// The target that a key denotes by its position or its name, or null. GROUP BY prefers a column of the input.
Result<Target*> find_key_target(std::span<Target> targets, const ParseNode& node, std::string_view clause_name,
                                absl::FunctionRef<bool(std::string_view)> is_preferred_column) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return make_error(ErrorCode::kSyntaxError, "non-integer constant in {}", clause_name);
    }
    const int32_t position = node.a_const->ival->ival;
    if (position >= 1 && position <= std::ssize(targets)) return &targets[position - 1];
    return make_error(ErrorCode::kInvalidColumnReference, "{} position {} is not in select list", clause_name,
                      position);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1 ||
      node.column_ref->fields[0]->node_case != PG_QUERY__NODE__NODE_STRING) {
    return nullptr;
  }
  const std::string_view name = get_string(*node.column_ref->fields[0]);
  if (is_preferred_column(name)) return nullptr;
  Target* match = nullptr;
  for (Target& target : targets) {
    if (target.name != name) continue;
    if (match != nullptr && !are_expressions_equal(*match->expression, *target.expression)) {
      return make_error(ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name, name);
    }
    match = &target;
  }
  return match;
}

// Fails unless the slots of DISTINCT ON come first in ORDER BY.
Status check_distinct_on_order(const std::set<size_t>& distinct_keys, std::span<const size_t> sort_keys) {
  std::set<size_t> unsorted_keys = distinct_keys;
  for (const size_t key : sort_keys) {
    unsorted_keys.erase(key);
    if (unsorted_keys.empty() || distinct_keys.contains(key)) continue;
    return Error{ErrorCode::kInvalidColumnReference,
                 "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"};
  }
  return Ok{};
}

class SelectBinder {
 public:
  SelectBinder(BindContext& context, const NameScope& parent, const PgQuery__SelectStmt& statement, QueryBlock& query)
      : context_(context), statement_(statement), query_(query), query_scope_{.parent = &parent, .query = &query} {}

  Status bind_statement(const QueryOptions& options) {
    if (statement_.into_clause != nullptr) return make_unsupported_error("SELECT INTO");
    if (statement_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
      return make_unsupported_error("FETCH FIRST WITH TIES");
    }
    SIDEDB_TRY(check_result_column_count(
        std::max({statement_.n_group_clause, statement_.n_sort_clause, statement_.n_distinct_clause})));
    SIDEDB_TRY(bind_with_clause(context_, with_scope_, statement_.with_clause));
    SIDEDB_TRY(bind_input_and_targets(options.recursive_query));
    SIDEDB_ASSIGN(query_.predicate, make_binder({"WHERE"}).bind_predicate(statement_.where_clause));
    SIDEDB_ASSIGN(query_.having_predicate,
                  make_binder({"HAVING", &state_, true}).bind_predicate(statement_.having_clause));
    if (statement_.n_group_clause != 0) SIDEDB_TRY(bind_group_clause());
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, sort_clause)) {
      SIDEDB_ASSIGN(query_.sort_keys.emplace_back(), bind_result_key(*node->sort_by->node, "ORDER BY", node->sort_by));
    }
    SIDEDB_TRY(bind_distinct_clause());
    SIDEDB_ASSIGN(query_.offset, bind_row_count(statement_.limit_offset, "OFFSET"));
    SIDEDB_ASSIGN(query_.limit, bind_row_count(statement_.limit_count, "LIMIT"));
    if (!options.keeps_unknown_types) SIDEDB_TRY(resolve_target_types(context_, targets_));
    return complete_query();
  }

 private:
  ClauseBinder make_binder(Clause clause) { return {context_, scope_, clause}; }
  ClauseBinder make_result_binder(std::string_view name) { return make_binder({name, &state_, true, true, true}); }

  Status bind_input_and_targets(WithQuery* recursive_query) {
    if (statement_.larg == nullptr && statement_.n_values_lists == 0) {
      SIDEDB_ASSIGN(input_, bind_from_clause(context_, with_scope_, SIDEDB_NODE_LIST(statement_, from_clause)));
      SIDEDB_ASSIGN(targets_, make_result_binder("SELECT").bind_target_list(SIDEDB_NODE_LIST(statement_, target_list)));
      return Ok{};
    }
    SIDEDB_ASSIGN(input_, bind_row_combination(context_, with_scope_, statement_, recursive_query));
    SIDEDB_TRY(input_.names.apply_alias(nullptr, "*VALUES*"));
    for (const Target& column : input_.names.columns)
      targets_.push_back({column.name, reference_column(context_, column)});
    return Ok{};
  }

  Status bind_group_clause() {
    SIDEDB_ASSIGN(std::vector<SlotSet> sets,
                  expand_group_clause(statement_, [&](const ParseNode& node) { return bind_group_key(node); }));
    if (sets.size() == 1) return Ok{};
    // PostgreSQL keeps such keys apart, so one can be NULL while the other is not.
    if (has_duplicate_key_targets_) return make_unsupported_error("two equal output columns as keys of grouping sets");
    query_.grouping_sets = std::move(sets);
    return check_grouping_set_keys(query_);
  }

  // Returns the key's slot.
  Result<size_t> bind_group_key(const ParseNode& node) {
    const auto is_input_column = [&](std::string_view name) {
      return std::ranges::count(input_.names.columns, name, &Target::name) > 0;
    };
    SIDEDB_ASSIGN(Target* const target, find_key_target(targets_, node, "GROUP BY", is_input_column));
    SIDEDB_ASSIGN(ExpressionPointer key,
                  target != nullptr ? target->expression
                                    : make_binder({"GROUP BY", &state_, false, false, true}).bind_expression(node));
    SIDEDB_ASSIGN(key, context_.resolve_unknown_type(key));
    if (target != nullptr && key->volatility == Volatility::kVolatile) {  // it may be named twice
      const auto same_target = std::ranges::find(query_.group_projections, key, &Projection::expression);
      if (same_target != query_.group_projections.end()) return same_target->slot;
    }
    SIDEDB_TRY(check_group_key(query_, key));
    if (target != nullptr) {
      target->expression = key;
      has_duplicate_key_targets_ |= std::any_of(
          targets_.data(), target, [&](const Target& other) { return are_expressions_equal(*other.expression, *key); });
    }
    const bool is_repeated = std::ranges::any_of(query_.group_projections, [&](const Projection& other) {
      return are_expressions_equal(*other.expression, *key);
    });
    const ExpressionPointer key_value = add_projection(context_, query_.group_projections, key);
    // apply_grouping() would replace the target by the first of the equal keys.
    if (target != nullptr && is_repeated && key->volatility == Volatility::kVolatile) target->expression = key_value;
    SIDEDB_ASSIGN(const SortKey group_key, make_sort_key(*key_value));
    if (std::ranges::count(query_.group_keys, group_key) == 0) query_.group_keys.push_back(group_key);
    return group_key.slot;
  }

  // Replaces expression by its key's slot, so that the result shows the value that was sorted or compared.
  Result<SortKey> convert_to_key(ExpressionPointer& expression, const PgQuery__SortBy* sort_by) {
    SIDEDB_ASSIGN(expression, context_.resolve_unknown_type(expression));
    expression = add_projection(context_, query_.key_projections, expression);
    return make_sort_key(*expression, sort_by);
  }

  // A key of ORDER BY or DISTINCT ON.
  Result<SortKey> bind_result_key(const ParseNode& node, std::string_view clause_name, const PgQuery__SortBy* sort_by) {
    SIDEDB_ASSIGN(Target* const target,
                  find_key_target(targets_, node, clause_name, [](std::string_view) { return false; }));
    if (target != nullptr) return convert_to_key(target->expression, sort_by);
    SIDEDB_ASSIGN(ExpressionPointer key, make_result_binder(clause_name).bind_expression(node));
    if (statement_.larg != nullptr) return make_unsupported_error("an expression in the ORDER BY of a set operation");
    for (const auto& [expression, slot] : query_.key_projections) {
      if (are_expressions_equal(*expression, *key))
        return make_sort_key(*make_slot_reference(key->type, slot), sort_by);
    }
    const auto equal_target = std::ranges::find_if(
        targets_, [&](const Target& other) { return are_expressions_equal(*other.expression, *key); });
    return convert_to_key(equal_target == targets_.end() ? key : equal_target->expression, sort_by);
  }

  Status bind_distinct_clause() {
    if (statement_.n_distinct_clause == 0) return Ok{};
    if (statement_.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET) return bind_distinct_on();
    std::vector<SortKey>& keys = query_.distinct_keys.emplace();
    for (Target& target : targets_) {
      SIDEDB_ASSIGN(keys.emplace_back(), convert_to_key(target.expression, nullptr));
    }
    if (std::ranges::all_of(query_.sort_keys, [&](const SortKey& key) { return has_slot(keys, key.slot); }))
      return Ok{};
    return Error{ErrorCode::kInvalidColumnReference,
                 "for SELECT DISTINCT, ORDER BY expressions must appear in select list"};
  }

  Status bind_distinct_on() {
    query_.is_distinct_on = true;
    std::vector<SortKey>& keys = query_.distinct_keys.emplace();
    std::set<size_t> distinct_slots;
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, distinct_clause)) {
      SIDEDB_ASSIGN(keys.emplace_back(), bind_result_key(*node, "DISTINCT ON", nullptr));
      distinct_slots.insert(keys.back().slot);
    }
    std::vector<size_t> sorted_slots;
    std::ranges::transform(query_.sort_keys, std::back_inserter(sorted_slots), &SortKey::slot);
    for (const SortKey& key : keys) {
      if (!has_slot(query_.sort_keys, key.slot)) query_.sort_keys.push_back(key);
    }
    query_.postpones_set_calls = !sorted_slots.empty() && !do_keys_read_set_calls();
    return check_distinct_on_order(distinct_slots, sorted_slots);
  }

  bool do_keys_read_set_calls() const {
    SlotSet slots;
    collect_key_slots(query_.sort_keys, slots);
    for (const Projection& key : query_.key_projections) collect_slots(key.expression, slots);
    for (const Projection& key : query_.group_projections) collect_slots(key.expression, slots);
    return std::ranges::any_of(query_.set_calls | std::views::join,
                               [&](const SetCall& call) { return slots.contains(call.first_slot); });
  }

  Result<ExpressionPointer> bind_row_count(const ParseNode* node, std::string_view clause_name) {
    if (node == nullptr) return nullptr;
    SIDEDB_ASSIGN(ExpressionPointer count, make_binder({clause_name}).bind_expression(*node));
    if (!reads_only_slots(count, query_.outer_slots)) {
      return make_error(ErrorCode::kInvalidColumnReference, "argument of {} must not contain variables", clause_name);
    }
    return context_.coerce_for_assignment(count, {TypeId::kBigint}, fmt::format("argument of {}", clause_name));
  }

  Status complete_query() {
    query_.with_queries = with_scope_.with_queries;
    query_.source = input_.source;
    for (Target& target : targets_) {
      query_.target_names.push_back(std::move(target.name));
      query_.targets.push_back(std::move(target.expression));
    }
    query_.is_aggregated = !query_.aggregate_calls.empty() || !query_.grouping_calls.empty() ||
                           statement_.n_group_clause != 0 || query_.having_predicate;
    if (query_.is_aggregated) SIDEDB_TRY(apply_grouping(query_, input_.names));
    if (!query_.aggregate_calls.empty() && query_.source && reads_working_table(*query_.source)) {
      return Error{ErrorCode::kInvalidRecursion, "aggregate functions are not allowed in a recursive term"};
    }
    if (query_.has_single_group() && query_.aggregate_calls.empty()) skip_input_rows();
    if (query_.execution_count_slot) query_.outer_slots.erase(*query_.execution_count_slot);
    query_.is_volatile |=
        (query_.source && query_.source->is_volatile) ||
        std::ranges::count(query_.list_expressions(), Volatility::kVolatile, &Expression::volatility) > 0;
    if (context_.get_options().is_for_planner) context_.get_query_state().planner.convert_to_semi_joins(query_);
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, locking_clause)) {
      SIDEDB_TRY(bind_locking_clause(context_, query_, input_.names, *node->locking_clause));
    }
    return Ok{};
  }

  // For a query whose result does not depend on them. Like PostgreSQL, it still reports the errors of constants.
  void skip_input_rows() {
    ExpressionList conjuncts = split_conjuncts(query_.predicate);
    conjuncts.push_back(make_constant({TypeId::kBoolean}, Value::make_boolean(false)));
    query_.predicate = make_conjunction(std::move(conjuncts));
  }

  static bool reads_working_table(const RowSource& source) {
    const auto* join = std::get_if<JoinSource>(&source.definition);
    if (join == nullptr) return std::holds_alternative<WorkingTableSource>(source.definition);
    return reads_working_table(*join->left) || reads_working_table(*join->right);
  }

  BindContext& context_;
  const PgQuery__SelectStmt& statement_;
  QueryBlock& query_;
  SelectState state_{query_, statement_};
  FromItem input_;
  const NameScope query_scope_;
  NameScope with_scope_{.parent = &query_scope_};
  const NameScope scope_{.parent = &with_scope_, .names = &input_.names};
  std::vector<Target> targets_;
  bool has_duplicate_key_targets_ = false;
};

}  // namespace

Result<QueryBlockPointer> bind_query(BindContext& context, const NameScope& scope, const PgQuery__SelectStmt& statement,
                                     QueryOptions options) {
  SIDEDB_TRY(check_stack_depth());
  SIDEDB_TRY(check_interruption());
  SIDEDB_TRY(context.get_query_state().count_relation());
  auto query = std::make_shared<QueryBlock>();
  SIDEDB_TRY(SelectBinder(context, scope, statement, *query).bind_statement(options));
  return query;
}

}  // namespace sidedb
