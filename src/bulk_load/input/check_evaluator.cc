#include "bulk_load/input/check_evaluator.h"

#include "sql/constraints/foreign_key_access.h"
#include "sql/constraints/violation_errors.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumReportedCharacters = 500;

class ConditionEvaluator final : public CheckEvaluator {
 public:
  ConditionEvaluator(std::shared_ptr<const Table> table, const TextOptions& text_options)
      : expressions_(std::move(table)) {
    context_.sessionless_text_options = text_options;
  }

  Status add_check(const CheckConstraint& check, const SessionlessSettings& settings) {
    Result<ExpressionPointer> condition = expressions_.bind_check(make_expression_catalog(get_table()), check);
    if (condition) condition = make_sessionless_expression(**condition, settings);
    if (!condition) return add_constraint_name(condition.get_error(), check);
    conditions_.emplace_back(check, *std::move(condition));
    context_.frame.slots.resize(expressions_.get_plan().slot_count);
    return Ok{};
  }

  Status check_row(std::span<const Cell> cells) override {
    for (const auto& [column_index, slot, is_only_row_field] : expressions_.get_reference().column_slots) {
      context_.frame.slots[slot] = convert_cell_to_value(get_table().columns[column_index].type, cells[column_index]);
    }
    for (const auto& [check, condition] : conditions_) {
      const Result<Value> value = evaluate_synchronously(*condition, context_);
      if (!value) return add_constraint_name(value.get_error(), check);
      if (!value->is_null() && !value->get_boolean()) return make_violation_error(check, cells);
    }
    return Ok{};
  }

 private:
  const Table& get_table() const { return *expressions_.get_reference().table; }

  Error add_constraint_name(Error error, const CheckConstraint& check) const {
    error.message =
        fmt::format(R"(check constraint "{}" of table "{}": {})", check.name, get_table().name, error.message);
    return error;
  }

  // Only the cells of the constraint's columns are known to be those of the row.
  Error make_violation_error(const CheckConstraint& check, std::span<const Cell> cells) const {
    const Table& table = get_table();
    Error error = make_check_error(table, check, {});
    std::vector<ColumnId> columns = check.columns;
    std::ranges::sort(columns);
    std::erase_if(columns, [&](ColumnId id) { return std::ranges::count(table.columns, id, &Column::id) == 0; });
    error.detail = fmt::format("Failing row contains {:.{}}.",
                               format_key_values(table, columns, extract_key_values(table, columns, cells)),
                               kMaximumReportedCharacters);
    return error;
  }

  RowExpressions expressions_;
  std::vector<std::pair<CheckConstraint, ExpressionPointer>> conditions_;
  ExecutionContext context_;
};

}  // namespace

Result<std::unique_ptr<CheckEvaluator>> CheckEvaluator::create(std::shared_ptr<const Table> table,
                                                               std::span<const CheckConstraint> checks,
                                                               const SessionlessSettings& settings) {
  auto evaluator = std::make_unique<ConditionEvaluator>(std::move(table), settings.text_options);
  for (const CheckConstraint& check : checks) SIDEDB_TRY(evaluator->add_check(check, settings));
  return evaluator;
}

}  // namespace sidedb
