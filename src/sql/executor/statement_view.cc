#include "sql/executor/statement_view.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "sql/functions/function.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

class StatementViewNode : public PlanNode {
 public:
  StatementViewNode(PlanNodePointer input, bool calls_volatile_routines)
      : input_(std::move(input)), calls_volatile_routines_(calls_volatile_routines) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    context.calls_volatile_routines = calls_volatile_routines_;
    const StatementViewScope view(context.get_engine());
    co_return co_await input_->produce_rows(context, expected_row_count, consume_row);
  }

 private:
  PlanNodePointer input_;
  bool calls_volatile_routines_;
};

class DistinctTargetNode : public PlanNode {
 public:
  DistinctTargetNode(PlanNodePointer input, const TableReference& reference)
      : input_(std::move(input)), reference_(reference) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    absl::flat_hash_set<std::string> produced_keys;
    const auto filter_row = [&]() -> Task<Result<Flow>> {
      if (!produced_keys.insert(context.frame.rows[reference_.row_index].key).second) co_return Flow::kContinue;
      co_return co_await consume_row();
    };
    co_return co_await input_->produce_rows(context, expected_row_count, filter_row);
  }

 private:
  PlanNodePointer input_;
  const TableReference& reference_;
};

}  // namespace

StatementViewScope::StatementViewScope(EngineSession& engine)
    : engine_(engine), view_(engine.is_in_statement_view() ? nullptr : engine.retain_statement_view()) {
  if (view_) SIDEDB_CHECK(engine.enter_statement_view(view_.get()));
}

StatementViewScope::~StatementViewScope() {
  if (view_) engine_.leave_statement_view();
}

LatestWritesScope::LatestWritesScope(EngineSession& engine) : engine_(engine) {
  SIDEDB_CHECK(engine.enter_statement_view(nullptr));
}

bool calls_volatile_routines(const Plan& plan) {
  return std::ranges::count(plan.routines, Volatility::kVolatile, &Function::get_volatility) > 0;
}

bool may_call_routines_on_write(const Table& table) {
  const auto names_user_object = [](const CheckConstraint& check) {
    return absl::StrContains(check.expression, kOidQualifierPrefix);
  };
  return std::ranges::any_of(table.triggers, &Trigger::is_enabled) ||
         std::ranges::any_of(table.checks, names_user_object);
}

Error make_triggered_change_error() {
  return {ErrorCode::kTriggeredDataChangeViolation,
          "tuple to be changed was already modified by an operation triggered by the current command", "",
          "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows."};
}

PlanNodePointer make_statement_view_node(PlanNodePointer input, bool calls_volatile_routines) {
  return std::make_unique<StatementViewNode>(std::move(input), calls_volatile_routines);
}

PlanNodePointer make_distinct_target_node(PlanNodePointer input, const TableReference& reference) {
  return std::make_unique<DistinctTargetNode>(std::move(input), reference);
}

}  // namespace sidedb
