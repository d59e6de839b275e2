#include "sql/planner/join_graph.h"

#include <algorithm>

#include "sql/planner/predicate_analysis.h"

namespace sidedb {
namespace {

void add_relation(JoinGraph& graph, const RowSource& source, JoinKind kind = JoinKind::kInner,
                  const ExpressionPointer& condition = nullptr) {
  graph.relations.push_back({&source, list_output_slots(source), kind, split_conjuncts(condition)});
}

bool accepts_null_rows(const JoinGraph& graph, const RowSource& source) {
  const SlotSet slots = list_output_slots(source);
  return std::ranges::none_of(graph.conjuncts,
                              [&](const JoinConjunct& conjunct) { return rejects_nulls(*conjunct.expression, slots); });
}

void add_source(JoinGraph& graph, const RowSource& source) {
  const auto* join = std::get_if<JoinSource>(&source.definition);
  if (join == nullptr) return add_relation(graph, source);
  const bool is_full = join->kind == JoinKind::kFull;
  const bool is_left_nullable = is_full && accepts_null_rows(graph, *join->left);
  const bool is_right_nullable = (is_full || join->kind == JoinKind::kLeft) && accepts_null_rows(graph, *join->right);
  if (is_left_nullable && is_right_nullable) return add_relation(graph, source);
  if (is_left_nullable || is_right_nullable) {
    add_source(graph, is_left_nullable ? *join->right : *join->left);
    return add_relation(graph, is_left_nullable ? *join->left : *join->right, JoinKind::kLeft, join->condition);
  }
  for (ExpressionPointer& conjunct : split_conjuncts(join->condition)) graph.conjuncts.push_back({std::move(conjunct)});
  add_source(graph, *join->left);
  if (join->kind == JoinKind::kSemi) return add_relation(graph, *join->right, JoinKind::kSemi, join->condition);
  add_source(graph, *join->right);
}

RelationSet find_producers(const JoinGraph& graph, const SlotSet& slots) {
  RelationSet producers = 0;
  for (size_t i = 0; i < graph.relations.size(); ++i) {
    const auto is_output = [&](size_t slot) { return graph.relations[i].output_slots.contains(slot); };
    if (std::ranges::any_of(slots, is_output)) producers |= RelationSet{1} << i;
  }
  return producers;
}

}  // namespace

const JoinSource* JoinedRelation::find_full_join() const {
  const auto* join = std::get_if<JoinSource>(&source->definition);
  return join != nullptr && join->kind == JoinKind::kFull ? join : nullptr;
}

JoinGraph::JoinGraph(const RowSource& source, const ExpressionList& where_conjuncts) {
  for (const ExpressionPointer& conjunct : where_conjuncts) conjuncts.push_back({conjunct});
  add_source(*this, source);
  // The conditions of joins may guard those of WHERE.
  std::ranges::rotate(conjuncts, conjuncts.begin() + std::ssize(where_conjuncts));
  RelationSet all_relations = 0;
  for (size_t i = 0; i < relations.size(); ++i) {
    JoinedRelation& relation = relations[i];
    all_relations |= RelationSet{1} << i;
    relation.lateral_relations = find_producers(*this, relation.source->outer_slots);
    relation.condition_relations = find_producers(*this, list_slots(relation.join_conjuncts)) & ~(RelationSet{1} << i);
  }
  for (auto& [expression, read_relations] : conjuncts) {
    const bool is_volatile = expression->volatility == Volatility::kVolatile;
    read_relations = is_volatile ? all_relations : find_producers(*this, list_slots({&expression, 1}));
  }
}

bool JoinGraph::can_join(size_t index, RelationSet joined) const {
  const JoinedRelation& relation = relations[index];
  if ((joined >> index & 1) != 0 || (relation.lateral_relations & ~joined) != 0) return false;
  return relation.kind != JoinKind::kLeft || (joined != 0 && (relation.condition_relations & ~joined) == 0);
}

}  // namespace sidedb
