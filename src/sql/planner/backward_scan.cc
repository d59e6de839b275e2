#include "sql/planner/backward_scan.h"

#include <algorithm>

namespace sidedb {
namespace {

// Null unless the source of query is a subquery.
const QueryBlock* find_source_query(const QueryBlock& query) {
  const auto* subquery = std::get_if<SubquerySource>(&query.source->definition);
  return subquery != nullptr ? subquery->query.get() : nullptr;
}

bool supports_backward_scan(const QueryBlock& query) {
  if (!query.source || !query.is_row_by_row() || query.distinct_keys || !query.locks.empty()) return false;
  if (const QueryBlock* inner = find_source_query(query))
    return inner->sort_keys.empty() && supports_backward_scan(*inner);
  const RowSource::Definition& source = query.source->definition;
  return std::holds_alternative<BaseTableSource>(source) || std::holds_alternative<SystemSource>(source) ||
         std::holds_alternative<FunctionSource>(source) || std::holds_alternative<ValuesSource>(source);
}

void append_projections(const QueryBlock& query, std::span<const Projection> outputs,
                        std::vector<Projection>& projections, SlotSet& recomputed_slots) {
  // The prefetch for a subquery reads ahead, which overwrites the slots within the source.
  const bool reads_ahead =
      std::ranges::any_of(outputs, [](const Projection& output) { return output.expression->is_asynchronous; });
  if (const QueryBlock* inner = find_source_query(query); inner != nullptr && !reads_ahead) {
    SlotSet read_slots;
    for (const Projection& output : outputs) collect_slots(output.expression, read_slots);
    std::vector<Projection> inner_outputs;
    for (size_t i = 0; i < query.source->columns.size(); ++i) {
      const size_t slot = query.source->columns[i]->index;
      if (read_slots.contains(slot)) inner_outputs.push_back({inner->targets[i], slot});
    }
    append_projections(*inner, inner_outputs, projections, recomputed_slots);
  }
  for (const Projection& output : outputs) {
    const ExpressionPointer& expression = output.expression;
    if (expression->is_asynchronous || expression->volatility == Volatility::kVolatile) continue;
    if (expression->volatility == Volatility::kImmutable && !reads_any_slot(expression, recomputed_slots)) continue;
    projections.push_back(output);
    recomputed_slots.insert(output.slot);
  }
}

}  // namespace

std::vector<Projection> list_refetched_projections(const QueryBlock& query, std::span<const Projection> outputs,
                                                   bool is_sorted) {
  std::vector<Projection> projections;
  SlotSet recomputed_slots;
  if (!is_sorted && supports_backward_scan(query)) append_projections(query, outputs, projections, recomputed_slots);
  return projections;
}

}  // namespace sidedb
