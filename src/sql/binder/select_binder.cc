// Binds a SELECT and stacks its plan: scan, aggregation, sort, row locks, projection, DISTINCT, limit.
#include <algorithm>

#include "sql/binder/query_binder.h"

namespace sidedb {
namespace {

// The keys of GROUP BY or ORDER BY.
struct KeyClause {
  ExpressionList expressions;
  std::vector<SortKey> keys;
  std::vector<Projection> projections;  // fill the slots of the keys that are not columns or aggregates
};

bool contains_expression(const ExpressionList& expressions, const Expression& expected) {
  return std::ranges::any_of(expressions, [&](const auto& other) { return are_expressions_equal(*other, expected); });
}

class SelectBinder {
 public:
  SelectBinder(BindContext& context, const PgQuery__SelectStmt& statement) : context_(context), statement_(statement) {}

  Result<BoundQuery> bind_statement(bool keeps_unknown_types) {
    SIDEDB_TRY(check_supported_fields(statement_.base, {"distinct_clause", "target_list", "from_clause", "where_clause",
                                                        "group_clause", "having_clause", "sort_clause", "limit_offset",
                                                        "limit_count", "limit_option", "locking_clause"}));
    SIDEDB_TRY(bind_from_clause());
    SIDEDB_ASSIGN(targets_,
                  bind_target_list(context_, make_scope("SELECT", true), SIDEDB_NODE_LIST(statement_, target_list)));
    SIDEDB_ASSIGN(predicate_, make_binder("WHERE", false).bind_predicate(statement_.where_clause));
    SIDEDB_ASSIGN(having_predicate_, make_binder("HAVING", true).bind_predicate(statement_.having_clause));
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, group_clause)) SIDEDB_TRY(bind_group_key(*node));
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, sort_clause)) SIDEDB_TRY(bind_sort_key(*node->sort_by));
    if (statement_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
      return make_unsupported_error("FETCH FIRST WITH TIES");
    }
    SIDEDB_ASSIGN(offset_, bind_row_count(statement_.limit_offset, "OFFSET"));
    SIDEDB_ASSIGN(limit_, bind_row_count(statement_.limit_count, "LIMIT"));
    if (!keeps_unknown_types || is_distinct()) SIDEDB_TRY(resolve_target_types(context_, targets_));
    SIDEDB_TRY(check_distinct_clause());
    SIDEDB_TRY(bind_locking_clauses());
    if (is_aggregated()) SIDEDB_TRY(check_grouping());
    add_constant_checks();
    return build_plan();
  }

 private:
  bool is_distinct() const { return statement_.n_distinct_clause > 0; }
  bool is_aggregated() const { return !aggregate_calls_.empty() || !grouping_.keys.empty() || having_predicate_; }

  Scope make_scope(std::string_view clause_name, bool allows_aggregates) {
    Scope scope{clause_name, {}, allows_aggregates ? &aggregate_calls_ : nullptr};
    if (reference_ != nullptr) scope.tables.push_back(reference_);
    return scope;
  }

  ExpressionBinder make_binder(std::string_view clause_name, bool allows_aggregates) {
    return {context_, make_scope(clause_name, allows_aggregates)};
  }

  Status bind_from_clause() {
    if (statement_.n_from_clause == 0) return Ok{};
    if (statement_.n_from_clause > 1) return make_unsupported_error("JOIN");
    const ParseNode& item = *statement_.from_clause[0];
    if (item.node_case != PG_QUERY__NODE__NODE_RANGE_VAR) return make_unsupported_error(item);
    const Result<std::string_view> name = get_relation_name(*item.range_var);
    if (name && context_.get_catalog().find_sequence(*name) != nullptr)
      return make_unsupported_error("a sequence in FROM");
    SIDEDB_ASSIGN(reference_, context_.add_table_reference(*item.range_var));
    return Ok{};
  }

  Result<Target*> find_target(const ParseNode& node, std::string_view clause_name) {
    return find_key_target(targets_, node, clause_name, [&](std::string_view name) {
      return clause_name == "GROUP BY" && reference_ != nullptr && reference_->table->find_column(name) != nullptr;
    });
  }

  Status add_key(KeyClause& clause, const ParseNode& node, const Scope& scope) {
    SIDEDB_ASSIGN(Target* const target, find_target(node, scope.clause_name));
    SIDEDB_ASSIGN(ExpressionPointer key,
                  target != nullptr ? target->expression : ExpressionBinder(context_, scope).bind_expression(node));
    SIDEDB_ASSIGN(key, context_.resolve_unknown_type(key));
    SIDEDB_TRY(check_comparable_type(key->type.id));
    if (target != nullptr) target->expression = key;
    const size_t slot = key->kind == ExpressionKind::kSlot ? key->index : context_.allocate_slots();
    clause.keys.push_back({slot, key->type.id});
    if (key->kind != ExpressionKind::kSlot) clause.projections.push_back({key, slot});
    if (key->volatility != Volatility::kVolatile) {
      clause.expressions.push_back(std::move(key));
      return Ok{};
    }
    // The result shows the value that was sorted or grouped by, not that of a second evaluation.
    clause.expressions.push_back(make_slot_reference(key->type, slot));
    for (Target& other : targets_) {
      if (target != nullptr ? &other != target : !are_expressions_equal(*other.expression, *key)) continue;
      other.expression = clause.expressions.back();
      break;
    }
    return Ok{};
  }

  bool contains_aggregate(const Expression& expression) const {
    if (expression.kind == ExpressionKind::kSlot) {
      return std::ranges::count(aggregate_calls_, expression.index, &AggregateCall::slot) > 0;
    }
    return std::ranges::any_of(expression.arguments,
                               [&](const auto& argument) { return contains_aggregate(*argument); });
  }

  Status bind_group_key(const ParseNode& node) {
    SIDEDB_ASSIGN(const Target* const target, find_target(node, "GROUP BY"));
    if (target != nullptr && contains_aggregate(*target->expression)) {
      return Error{ErrorCode::kGroupingError, "aggregate functions are not allowed in GROUP BY"};
    }
    return add_key(grouping_, node, make_scope("GROUP BY", false));
  }

  Status bind_sort_key(const PgQuery__SortBy& sort_by) {
    SIDEDB_TRY(check_supported_fields(sort_by.base, {"node", "sortby_dir", "sortby_nulls"}));
    SIDEDB_TRY(add_key(ordering_, *sort_by.node, make_scope("ORDER BY", true)));
    SortKey& key = ordering_.keys.back();
    key.is_descending = sort_by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
    key.are_nulls_first = are_nulls_first(sort_by);
    return Ok{};
  }

  Result<ExpressionPointer> bind_row_count(const ParseNode* node, std::string_view clause_name) {
    if (node == nullptr) return nullptr;
    SIDEDB_ASSIGN(ExpressionPointer count, make_binder(clause_name, false).bind_expression(*node));
    if (find_ungrouped_column(*count, {})) {
      return make_error(ErrorCode::kInvalidColumnReference, "argument of {} must not contain variables", clause_name);
    }
    return context_.coerce_for_assignment(count, {TypeId::kBigint}, fmt::format("argument of {}", clause_name));
  }

  Status check_distinct_clause() const {
    if (!is_distinct()) return Ok{};
    if (statement_.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET) {
      return make_unsupported_error("DISTINCT ON");
    }
    for (const Target& target : targets_) SIDEDB_TRY(check_comparable_type(target.expression->type.id));
    for (const ExpressionPointer& key : ordering_.expressions) {
      const auto is_key = [&](const Target& target) { return are_expressions_equal(*target.expression, *key); };
      if (std::ranges::any_of(targets_, is_key)) continue;
      return Error{ErrorCode::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list"};
    }
    return Ok{};
  }

  Status bind_locking_clauses() {
    if (statement_.n_locking_clause == 0) return Ok{};
    if (statement_.n_locking_clause > 1) return make_unsupported_error("more than one locking clause");
    const PgQuery__LockingClause& clause = *statement_.locking_clause[0]->locking_clause;
    if (clause.strength < PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE) {
      return make_unsupported_error("FOR SHARE or FOR KEY SHARE");
    }
    if (is_aggregated() || is_distinct()) return make_unsupported_error("FOR UPDATE with aggregation or DISTINCT");
    for (const ParseNode* node : SIDEDB_NODE_LIST(clause, locked_rels)) {
      SIDEDB_ASSIGN(const std::string_view name, get_relation_name(*node->range_var));
      if (reference_ != nullptr && reference_->name == name) continue;
      return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                        name);
    }
    if (reference_ == nullptr) return Ok{};
    lock_action_ = LockConflictAction::kWait;
    if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError) lock_action_ = LockConflictAction::kFail;
    if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip) lock_action_ = LockConflictAction::kSkip;
    context_.get_plan().writing_command = "SELECT FOR UPDATE";
    return Ok{};
  }

  // The index of a column that expression reads outside of group_keys.
  std::optional<size_t> find_ungrouped_column(const Expression& expression, const ExpressionList& group_keys) const {
    if (reference_ == nullptr || !expression.reads_slots || contains_expression(group_keys, expression)) {
      return std::nullopt;
    }
    if (expression.kind == ExpressionKind::kSlot) return reference_->find_column_index(expression.index);
    for (const ExpressionPointer& argument : expression.arguments) {
      if (const std::optional<size_t> column_index = find_ungrouped_column(*argument, group_keys)) return column_index;
    }
    return std::nullopt;
  }

  bool is_grouped_by_primary_key() const {
    if (reference_ == nullptr || reference_->table->primary_key.empty()) return false;
    return std::ranges::all_of(reference_->codec.get_primary_key_codec().get_parts(), [&](const KeyCodec::Part& part) {
      return std::ranges::any_of(grouping_.keys, [&](const SortKey& key) {
        return reference_->find_column_index(key.slot) == part.column_index;
      });
    });
  }

  Status check_grouping() const {
    if (is_grouped_by_primary_key()) return Ok{};
    ExpressionList expressions = ordering_.expressions;
    for (const Projection& projection : ordering_.projections) expressions.push_back(projection.expression);
    for (const Target& target : targets_) expressions.push_back(target.expression);
    if (having_predicate_) expressions.push_back(having_predicate_);
    for (const ExpressionPointer& expression : expressions) {
      const std::optional<size_t> column_index = find_ungrouped_column(*expression, grouping_.expressions);
      if (!column_index) continue;
      return make_error(ErrorCode::kGroupingError,
                        "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                        reference_->name, reference_->table->columns[*column_index].name);
    }
    return Ok{};
  }

  void add_constant_checks() {
    for (const Target& target : targets_) context_.add_constant_check(target.expression);
    for (const AggregateCall& call : aggregate_calls_) context_.add_constant_check(call.argument);
    for (const KeyClause* clause : {&ordering_, &grouping_}) {
      for (const Projection& projection : clause->projections) context_.add_constant_check(projection.expression);
    }
    for (const auto& clause : {predicate_, having_predicate_, offset_, limit_}) context_.add_constant_check(clause);
  }

  TableScan plan_input(AccessRequest request) {
    if (reference_ != nullptr) return plan_table_scan(context_, *reference_, std::move(request));
    return {make_filter_node(make_single_row_node(), request.predicate), true, true};
  }

  // A lone min or max of a column needs only the first row in the column's order.
  PlanNodePointer plan_aggregate_input() {
    const AggregateCall* call =
        aggregate_calls_.size() == 1 && grouping_.keys.empty() ? aggregate_calls_.data() : nullptr;
    if (call == nullptr || (call->function->name != "min" && call->function->name != "max") ||
        call->argument->kind != ExpressionKind::kSlot) {
      return plan_input({predicate_}).root;
    }
    ExpressionList conjuncts = split_conjuncts(predicate_);
    conjuncts.push_back(make_builtin_call(kIsNotNullFunction, {call->argument}));
    const bool is_descending = call->function->name == "max";
    TableScan scan = plan_input({make_logical_expression(ExpressionKind::kAnd, std::move(conjuncts)),
                                 {{call->argument->index, call->argument->type.id, is_descending, is_descending}},
                                 true});
    if (!scan.provides_order) return std::move(scan.root);
    return make_limit_node(std::move(scan.root), make_constant({TypeId::kBigint}, Value::make_integer(1)), nullptr);
  }

  BoundQuery build_plan() {
    TableScan input;
    if (is_aggregated()) {
      input.root = make_projection_node(plan_aggregate_input(), grouping_.projections);
      input.root = make_aggregate_node(std::move(input.root), grouping_.keys, aggregate_calls_);
      input.root = make_filter_node(std::move(input.root), having_predicate_);
    } else {
      input = plan_input({predicate_, ordering_.keys, limit_ != nullptr});
    }
    PlanNodePointer root = make_projection_node(std::move(input.root), ordering_.projections);
    if (!ordering_.keys.empty() && !input.provides_order) root = make_sort_node(std::move(root), ordering_.keys);
    if (lock_action_) root = make_lock_node(std::move(root), *reference_, predicate_, *lock_action_);

    BoundQuery query = project_targets(context_, std::move(root), std::move(targets_));
    if (is_distinct()) {
      std::vector<SortKey> keys;
      keys.reserve(query.targets.size());
      for (const Target& target : query.targets) keys.push_back({target.expression->index, target.expression->type.id});
      query.root = make_distinct_node(std::move(query.root), std::move(keys));
    }
    query.root = make_limit_node(std::move(query.root), limit_, offset_);
    return query;
  }

  BindContext& context_;
  const PgQuery__SelectStmt& statement_;
  TableReference* reference_ = nullptr;
  std::vector<Target> targets_;
  ExpressionPointer predicate_;
  std::vector<AggregateCall> aggregate_calls_;
  KeyClause grouping_;
  ExpressionPointer having_predicate_;
  KeyClause ordering_;
  ExpressionPointer limit_;
  ExpressionPointer offset_;
  std::optional<LockConflictAction> lock_action_;
};

}  // namespace

Result<BoundQuery> bind_select(BindContext& context, const PgQuery__SelectStmt& statement, bool keeps_unknown_types) {
  return SelectBinder(context, statement).bind_statement(keeps_unknown_types);
}

}  // namespace sidedb
