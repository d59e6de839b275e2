// The methods of Planner that estimate rows and costs.
#include <algorithm>

#include "sql/planner/join_planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

constexpr double kSystemRelationRows = 1000;
constexpr double kGeneratedRows = 10;  // of a function, a working table or a RETURNING list
constexpr double kRowsPerGroup = 5;
constexpr double kRangeReadCost = 2;
// A table that looks small may have grown, or have rows of the open transaction, so it is still read by its indexes.
constexpr double kMinimumFullScanCost = 1000;
// Each level of nested joins multiplies the number of estimates. Beyond this many, all sources look like tables.
constexpr size_t kMaximumEstimateCount = 20'000;

}  // namespace

RowEstimate Planner::estimate_table(const TableReference& reference, const RowRequest& request) const {
  const AccessPath path = choose_path(reference, request);
  return {
      .row_count = path.row_count,
      .cost = (path.is_full_scan ? std::max(path.searched_row_count, kMinimumFullScanCost) : path.searched_row_count) +
              (path.search.is_point_lookup ? 0 : kRangeReadCost),
      .provides_order = path.provides_order,
      .is_single_row = path.search.is_single_key()};
}

RowEstimate Planner::estimate_query(const QueryBlock& query, RowRequest request) {
  RowEstimate estimate{.is_single_row = true};
  if (query.source) estimate = estimate_joins(*this, *query.source, make_input_request(query, std::move(request)));
  if (query.is_aggregated) {
    estimate.is_single_row = query.has_single_group();
    estimate.row_count = estimate.is_single_row ? 1 : estimate.row_count / kRowsPerGroup;
  }
  if (!query.set_calls.empty()) {
    estimate.is_single_row = false;
    estimate.row_count *= kGeneratedRows;
  }
  if (query.limit && estimate.row_count > kAssumedLimit) {
    const bool stops_early = query.is_row_by_row() && (query.sort_keys.empty() || estimate.provides_order);
    if (stops_early) estimate.cost *= kAssumedLimit / estimate.row_count;
    estimate.row_count = kAssumedLimit;
  }
  return estimate;
}

RowEstimate Planner::estimate_subquery(const QueryBlock& query, const ExpressionList& columns,
                                       const RowRequest& request) {
  SubqueryRequest inner = translate_request(query, columns, request);
  RowEstimate estimate = estimate_query(query, std::move(inner.request));
  estimate.row_count *= estimate_selectivity(inner.residual_conjuncts);
  estimate.provides_order = estimate.is_single_row || (estimate.provides_order && inner.has_order);
  return estimate;
}

RowEstimate Planner::estimate_source(const RowSource& source, const RowRequest& request) {
  if (const auto* table = std::get_if<BaseTableSource>(&source.definition)) {
    ++estimate_count_;
    return estimate_table(*table->reference, request);
  }
  const double selectivity = estimate_selectivity(request.conjuncts);
  if (++estimate_count_ > kMaximumEstimateCount || !check_stack_depth()) return {kTableRows * selectivity, kTableRows};
  if (std::holds_alternative<JoinSource>(source.definition)) return estimate_joins(*this, source, request);
  if (const QueryBlock* query = find_inlined_query(source)) return estimate_subquery(*query, source.columns, request);
  double row_count = kGeneratedRows;
  if (const auto* operation = std::get_if<SetOperationSource>(&source.definition)) {
    if (!operation->options.working_table) {
      const RowEstimate left = estimate_subquery(*operation->left, source.columns, {request.conjuncts});
      const RowEstimate right = estimate_subquery(*operation->right, source.columns, {request.conjuncts});
      return {left.row_count + right.row_count, left.cost + right.cost, left.setup_cost + right.setup_cost};
    }
    row_count = kGeneratedRows * kGeneratedRows;
  } else if (const auto* values = std::get_if<ValuesSource>(&source.definition)) {
    row_count = std::min<double>(values->rows.size(), kGeneratedRows * kGeneratedRows);
  } else if (std::holds_alternative<SystemSource>(source.definition)) {
    row_count = kSystemRelationRows;
  } else if (const auto* reference = std::get_if<WithQuerySource>(&source.definition)) {
    if (reference->definition->query) row_count = estimate_query(*reference->definition->query, {}).row_count;
  }
  return {row_count * selectivity, row_count};
}

}  // namespace sidedb
