#include "sql/session/plan_variants.h"

#include "sql/binder/statement_binder.h"
#include "sql/statistics/search_estimates.h"

namespace sidedb {

struct PlanVariant {
  std::shared_ptr<const Plan> plan;
  std::vector<SearchEstimate> estimates;
  size_t table_count = 0;  // of those with statistics
};

namespace {

constexpr size_t kMaximumPlanVariants = 4;
// Sessions and caches do not count variants, so a larger one serves only one execution.
constexpr uint64_t kMaximumVariantStatementBytes = uint64_t{1} << 20;

// plan is valid for catalog, so the statistics of estimator describe its definitions of the tables.
Result<std::shared_ptr<const Plan>> plan_variant(const SqlStatement& statement, const Plan& plan,
                                                 const Catalog& catalog, SearchEstimator& estimator,
                                                 const ExecutionContext& context) {
  SessionState& session = *context.session;
  std::shared_ptr<const ParseTree> tree = statement.tree;
  if (!statement.literal_values.empty() && !plan.has_extracted_literals) {
    SIDEDB_ASSIGN(tree, ParseTree::parse(statement.text_with_literals));
  }
  BindOptions options{statement.time_zone, plan.declared_parameter_types};
  options.search_path = &session.connection.get_settings().get_search_path();
  options.has_extracted_literals = plan.has_extracted_literals;
  options.estimator = &estimator;
  if (plan.depends_on_parameter_values) {
    options.parameter_types = plan.parameter_types;
    options.parameter_values = context.parameters;
  }
  return plan_statement(tree->get_statement(0), catalog, options);
}

}  // namespace

Task<Result<std::shared_ptr<const Plan>>> choose_plan_variant(const SqlStatement& statement,
                                                              std::shared_ptr<const Plan> plan,
                                                              ExecutionContext& context) {
  SessionState& session = *context.session;
  std::vector<TableStatisticsPointer> statistics(plan->table_references.size());
  for (const TableReference& reference : plan->table_references) {
    if (reference.is_scanned && plan->depends_on_statistics)
      statistics[reference.row_index] = co_await session.engine.get_statistics(reference.table);
  }
  SearchEstimator estimator(std::move(statistics), context);
  const size_t table_count = estimator.count_tables_with_statistics();
  // No lock of a reader keeps an index from being created meanwhile.
  const CatalogPointer catalog = session.engine.get_catalog();
  if (!plan->is_valid_for(*catalog)) co_return plan;
  if (plan->depends_on_parameter_values) {
    const Computation computation(session.control);
    co_return plan_variant(statement, *plan, *catalog, estimator, context);
  }
  if (table_count == 0) co_return plan;
  const Plan::Variants variants = plan->variants;  // another session may change them during the computation
  std::shared_ptr<const PlanVariant> variant;
  {
    const Computation computation(session.control);
    for (const std::shared_ptr<const PlanVariant>& candidate : variants) {
      if (candidate->table_count == table_count && estimator.confirm_estimates(candidate->estimates))
        co_return candidate->plan;
    }
    SIDEDB_CO_ASSIGN(std::shared_ptr<const Plan> variant_plan,
                     plan_variant(statement, *plan, *catalog, estimator, context));
    variant = std::make_shared<const PlanVariant>(std::move(variant_plan), estimator.take_estimates(), table_count);
  }
  if (statement.uncounted_bytes <= kMaximumVariantStatementBytes) {
    if (plan->variants.size() == kMaximumPlanVariants) plan->variants.pop_back();
    plan->variants.insert(plan->variants.begin(), variant);
  }
  co_return variant->plan;
}

}  // namespace sidedb
