#include "sql/planner/join_planner.h"

#include <algorithm>
#include <map>

#include "sql/executor/prefetch_node.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/predicate_analysis.h"

namespace sidedb {
namespace {

// Up to this many relations, each is tried as the first.
constexpr size_t kMaximumStartCandidates = 12;
constexpr double kHashKeySelectivity = 0.001;
constexpr double kSemiJoinSelectivity = 0.5;

// How one relation is joined to those before it.
struct JoinStep {
  size_t relation_index = 0;
  JoinKind kind = JoinKind::kInner;
  RowRequest request;
  bool has_order = false;  // request has the keys of the join's order that are still missing
  bool is_materialized = false;
  ExpressionList lookup_conjuncts;  // applied to the materialized rows
  ExpressionList later_conjuncts;   // applied after a left join
  bool is_cross_join = false;
  RowEstimate estimate;  // for one outer row
};

struct JoinOrder {
  std::vector<JoinStep> steps;
  RelationSet joined = 0;
  RowEstimate estimate{.cost = 0, .is_single_row = true};

  void add_step(JoinStep step) {
    const RowEstimate& inner = step.estimate;
    const double outer_row_count = std::max(estimate.row_count, 1.0);
    estimate.setup_cost += inner.setup_cost;
    estimate.cost += outer_row_count * inner.cost;
    estimate.row_count = outer_row_count * inner.row_count;
    estimate.is_single_row &= inner.is_single_row;
    estimate.provides_order |= step.has_order && inner.provides_order;
    joined |= RelationSet{1} << step.relation_index;
    steps.push_back(std::move(step));
  }
};

class JoinPlanner {
 public:
  JoinPlanner(Planner& planner, const RowSource& source, RowRequest request)
      : planner_(planner), request_(std::move(request)), graph_(source, request_.conjuncts) {}

  JoinOrder choose_order() {
    if (graph_.relations.size() > kMaximumStartCandidates) return complete_order({});
    std::optional<JoinOrder> best_order;
    for (size_t i = 0; i < graph_.relations.size(); ++i) {
      if (!graph_.can_join(i, 0)) continue;
      JoinOrder order;
      order.add_step(make_estimated_step(i, order));
      order = complete_order(std::move(order));
      if (!best_order || compute_cost(order) < compute_cost(*best_order)) best_order = std::move(order);
    }
    return *std::move(best_order);
  }

  Result<PlannedRows> build_plan() {
    const std::vector<JoinStep> steps =
        graph_.relations.size() == 1 ? std::vector{make_step(0, {})} : choose_order().steps;
    // No other order can beat one that starts with a single row and multiplies it only once.
    const auto has_several_rows = [](const JoinStep& step) { return !step.estimate.is_single_row; };
    if (steps.size() > 1 && (has_several_rows(steps[0]) || std::ranges::count_if(steps, has_several_rows) > 1))
      planner_.request_statistics();
    SIDEDB_ASSIGN(PlannedRows rows, plan_step(steps[0]));
    FrameLayout outer_layout;
    bool is_outer_volatile = false;
    for (size_t i = 1; i < steps.size(); ++i) {
      const RowSource& previous = *graph_.relations[steps[i - 1].relation_index].source;
      outer_layout.append_layout(make_output_layout(previous));
      is_outer_volatile |= previous.is_volatile;
      SIDEDB_ASSIGN(PlannedRows inner, plan_step(steps[i]));
      if (steps[i].kind == JoinKind::kSemi) inner.first_scan.expected_row_count = 1;
      if (!rows.is_single_row && !is_outer_volatile)
        rows.root = make_prefetch_node(std::move(rows.root), outer_layout, inner.first_scan);
      rows.provides_order |= rows.is_single_row && inner.provides_order;
      rows.is_single_row &= inner.is_single_row || steps[i].kind == JoinKind::kSemi;
      rows.root = make_nested_loop_node(std::move(rows.root), std::move(inner.root), steps[i].kind,
                                        make_output_layout(*graph_.relations[steps[i].relation_index].source));
      rows.root = make_filter_node(std::move(rows.root), make_conjunction(steps[i].later_conjuncts));
      rows.root = planner_.describe_node(std::move(rows.root), 2, get_join_label(steps[i].kind));
    }
    if (execution_count_slot_) rows.root = make_execution_count_node(std::move(rows.root), *execution_count_slot_);
    return apply_constant_conjuncts(std::move(rows));
  }

 private:
  static std::string_view get_join_label(JoinKind kind) {
    if (kind == JoinKind::kInner) return "Nested Loop";
    return kind == JoinKind::kLeft ? "Nested Loop Left Join" : "Nested Loop Semi Join";
  }

  double compute_cost(const JoinOrder& order) const {
    const RowEstimate& estimate = order.estimate;
    const bool stops_early = request_.has_limit && (request_.order.empty() || estimate.provides_order);
    return estimate.setup_cost + estimate.cost * (stops_early ? std::min(kAssumedLimit / estimate.row_count, 1.0) : 1);
  }

  // Greedily adds the cheapest relation, and a cross join only where there is no other.
  JoinOrder complete_order(JoinOrder order) {
    const auto compute_rank = [&](const JoinStep& step) {
      const RowEstimate& inner = step.estimate;
      return std::pair(step.is_cross_join && !inner.is_single_row && !order.estimate.is_single_row,
                       inner.setup_cost + std::max(order.estimate.row_count, 1.0) * (inner.cost + inner.row_count));
    };
    while (order.steps.size() < graph_.relations.size()) {
      std::optional<JoinStep> best_step;
      for (size_t i = 0; i < graph_.relations.size(); ++i) {
        if (!graph_.can_join(i, order.joined)) continue;
        JoinStep step = make_estimated_step(i, order);
        if (!best_step || compute_rank(step) < compute_rank(*best_step)) best_step = std::move(step);
      }
      order.add_step(*std::move(best_step));
    }
    return order;
  }

  JoinStep make_step(size_t relation_index, const JoinOrder& order) {
    const JoinedRelation& relation = graph_.relations[relation_index];
    const RelationSet self = RelationSet{1} << relation_index;
    JoinStep step{relation_index, relation.kind};
    if (step.kind == JoinKind::kSemi && (order.joined == 0 || (relation.condition_relations & ~order.joined) != 0)) {
      step.kind = JoinKind::kInner;
    }
    const bool is_nullable = step.kind == JoinKind::kLeft;
    if (is_nullable) step.request.conjuncts = relation.join_conjuncts;
    step.is_cross_join = relation.lateral_relations == 0 && step.kind == JoinKind::kInner;
    for (const auto& [expression, relations] : graph_.conjuncts) {
      if ((relations & ~order.joined) != self) continue;
      (is_nullable ? step.later_conjuncts : step.request.conjuncts).push_back(expression);
      step.is_cross_join &= relations == self;
    }
    sort_conjuncts(step.request.conjuncts);
    sort_conjuncts(step.later_conjuncts);
    if (order.estimate.is_single_row) request_order(step, order);
    if (needs_materialization(step, order)) materialize_step(step);
    return step;
  }

  // While the join has a single row, the next relation decides its order.
  void request_order(JoinStep& step, const JoinOrder& order) const {
    std::vector<SortKey> keys = request_.order;
    const auto make_key_test = [&](const JoinStep& owner) {
      return [&](const SortKey& key) { return graph_.relations[owner.relation_index].output_slots.contains(key.slot); };
    };
    for (const JoinStep& earlier_step : order.steps) std::erase_if(keys, make_key_test(earlier_step));
    step.has_order = graph_.relations.size() == 1 || std::ranges::all_of(keys, make_key_test(step));
    if (!step.has_order) return;
    step.request.order = std::move(keys);
    step.request.has_limit = request_.has_limit;
  }

  void materialize_step(JoinStep& step) const {
    const SlotSet& slots = graph_.relations[step.relation_index].output_slots;
    step.is_materialized = true;
    step.request.has_limit = false;
    for (ExpressionPointer& conjunct : std::exchange(step.request.conjuncts, {})) {
      const bool is_local = conjunct->volatility != Volatility::kVolatile && reads_only_slots(conjunct, slots);
      (is_local ? step.request.conjuncts : step.lookup_conjuncts).push_back(std::move(conjunct));
    }
  }

  // A relation that is read repeatedly is kept in memory, unless its outer row narrows the read. The first relation is
  // repeated if it has a condition on an enclosing query.
  bool needs_materialization(const JoinStep& step, const JoinOrder& order) {
    const JoinedRelation& relation = graph_.relations[step.relation_index];
    if (relation.lateral_relations != 0) return false;
    const bool is_correlated = std::ranges::any_of(step.request.conjuncts, [&](const ExpressionPointer& conjunct) {
      return !reads_only_slots(conjunct, relation.output_slots);
    });
    if (!is_correlated) return !order.estimate.is_single_row || relation.kind == JoinKind::kSemi;
    if (relation.source->is_volatile) return true;
    JoinStep materialized = step;
    materialize_step(materialized);
    const RowEstimate narrowed = estimate_relation(step);
    if (narrowed.get_total_cost() < estimate_relation(materialized).get_total_cost()) return false;
    const bool stops_early = step.request.has_limit && (step.request.order.empty() || narrowed.provides_order);
    return !stops_early || has_hash_key(materialized);
  }

  bool has_hash_key(const JoinStep& step) const {
    return std::ranges::any_of(step.lookup_conjuncts, [&](const ExpressionPointer& conjunct) {
      return match_hash_equality(*conjunct, graph_.relations[step.relation_index].output_slots).has_value();
    });
  }

  RowEstimate estimate_relation(const JoinStep& step) {
    const RowRequest& request = step.request;
    const auto [entry, is_new] =
        estimates_.try_emplace({step.relation_index, request.conjuncts, request.order.size(), request.has_limit});
    if (!is_new) return entry->second;
    const JoinedRelation& relation = graph_.relations[step.relation_index];
    const JoinSource* join = relation.find_full_join();
    if (join == nullptr) return entry->second = planner_.estimate_source(*relation.source, request);
    const RowEstimate left = planner_.estimate_source(*join->left, {});
    const RowEstimate right = planner_.estimate_source(*join->right, {});
    return entry->second = {(left.row_count + right.row_count) * estimate_selectivity(request.conjuncts),
                            left.cost + right.row_count, left.setup_cost + right.get_total_cost()};
  }

  JoinStep make_estimated_step(size_t relation_index, const JoinOrder& order) {
    JoinStep step = make_step(relation_index, order);
    RowEstimate& estimate = step.estimate = estimate_relation(step);
    if (step.is_materialized) {
      const bool is_hashed = has_hash_key(step);
      estimate.setup_cost += estimate.cost;
      if (is_hashed) estimate.row_count = std::min(estimate.row_count, kTableRows) * kHashKeySelectivity;
      estimate.cost = 1 + estimate.row_count;
      if (!is_hashed) estimate.row_count *= estimate_selectivity(step.lookup_conjuncts);
    }
    if (step.kind == JoinKind::kSemi) {
      estimate.cost *= kSemiJoinSelectivity / std::max(estimate.row_count, 1.0);
      estimate.row_count = std::min(estimate.row_count, kSemiJoinSelectivity);
      estimate.is_single_row = true;
    } else if (step.kind == JoinKind::kLeft) {
      estimate.row_count = std::max(estimate.row_count, 1.0) * estimate_selectivity(step.later_conjuncts);
    }
    return step;
  }

  Planner::HashedRows hash_source(const RowSource& source, PlanNodePointer input, const ExpressionList& conjuncts) {
    Planner::HashedRows hashed = planner_.hash_rows(std::move(input), make_output_layout(source), conjuncts);
    hashed.rows.dependencies = source.outer_slots;
    if (source.is_volatile && !source.outer_slots.empty()) {  // it runs again even for equal outer values
      if (!execution_count_slot_) execution_count_slot_ = planner_.allocate_slot();
      hashed.rows.dependencies.insert(*execution_count_slot_);
    }
    return hashed;
  }

  Result<PlannedRows> plan_full_join(const JoinSource& join, const ExpressionList& conjuncts) {
    SIDEDB_ASSIGN(PlannedRows left, planner_.plan_source(*join.left, {}));
    SIDEDB_ASSIGN(PlannedRows right, planner_.plan_source(*join.right, {}));
    auto [rows, probes, residual] = hash_source(*join.right, std::move(right.root), split_conjuncts(join.condition));
    PlanNodePointer root = make_full_join_node(std::move(left.root), list_output_slots(*join.left), std::move(rows),
                                               {std::move(probes), std::move(residual)});
    root = make_filter_node(std::move(root), make_conjunction(conjuncts));
    return PlannedRows{planner_.describe_node(std::move(root), 2, "Hash Full Join")};
  }

  Result<PlannedRows> plan_step(const JoinStep& step) {
    const JoinedRelation& relation = graph_.relations[step.relation_index];
    const JoinSource* full_join = relation.find_full_join();
    SIDEDB_ASSIGN(PlannedRows result, full_join != nullptr ? plan_full_join(*full_join, step.request.conjuncts)
                                                           : planner_.plan_source(*relation.source, step.request));
    result.provides_order = step.has_order && (result.provides_order || step.request.order.empty());
    if (!step.is_materialized) return result;
    auto [rows, probes, residual] = hash_source(*relation.source, std::move(result.root), step.lookup_conjuncts);
    const std::string_view label = probes.empty() ? "Materialize" : "Hash Lookup";
    result.root = make_filter_node(make_hash_lookup_node(std::move(rows), std::move(probes)), std::move(residual));
    result.root = planner_.describe_node(std::move(result.root), 1, label);
    result.first_scan = {};
    return result;
  }

  // A condition that reads none of the relations is evaluated once, before any of them is read.
  PlannedRows apply_constant_conjuncts(PlannedRows rows) {
    ExpressionList conjuncts;
    for (const auto& [expression, relations] : graph_.conjuncts) {
      const bool is_true =
          expression->kind == ExpressionKind::kConstant && expression->constant == Value::make_boolean(true);
      if (relations == 0 && !is_true) conjuncts.push_back(expression);
    }
    if (conjuncts.empty()) return rows;
    PlanNodePointer condition = make_filter_node(make_single_row_node(), make_conjunction(std::move(conjuncts)));
    rows.root =
        planner_.describe_node(make_nested_loop_node(std::move(condition), std::move(rows.root)), 1, "One-Time Filter");
    return rows;
  }

  Planner& planner_;
  RowRequest request_;
  JoinGraph graph_;
  std::map<std::tuple<size_t, ExpressionList, size_t, bool>, RowEstimate> estimates_;
  std::optional<size_t> execution_count_slot_;
};

}  // namespace

Result<PlannedRows> plan_joins(Planner& planner, const RowSource& source, RowRequest request) {
  return JoinPlanner(planner, source, std::move(request)).build_plan();
}

RowEstimate estimate_joins(Planner& planner, const RowSource& source, RowRequest request) {
  return JoinPlanner(planner, source, std::move(request)).choose_order().estimate;
}

}  // namespace sidedb
