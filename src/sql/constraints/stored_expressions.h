// Binds the expressions that the catalog stores as SQL text, and evaluates them on rows.
#pragma once

#include "sql/executor/plan.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

struct BindOptions;

// Expressions over the columns of one table. Immutable once they are bound.
class RowExpressions {
 public:
  explicit RowExpressions(std::shared_ptr<const Table> table);
  RowExpressions(const RowExpressions&) = delete;
  RowExpressions& operator=(const RowExpressions&) = delete;

  const TableReference& get_reference() const { return plan_.table_references.front(); }
  Plan& get_plan() { return plan_; }
  const Plan& get_plan() const { return plan_; }

  // The result may be an untyped literal. clause_name is for error messages. Subqueries and aggregates are refused.
  Result<ExpressionPointer> bind_expression(const Catalog& catalog, const ParseNode& node, std::string_view clause_name,
                                            const BindOptions& options);
  Result<ExpressionPointer> bind_check(const Catalog& catalog, const ParseNode& node, const BindOptions& options);
  Result<ExpressionPointer> bind_check(const Catalog& catalog, const CheckConstraint& check, TimeZone time_zone = {});

  // A context for the expressions, into whose frame get_reference() loads rows.
  ExecutionContext make_context(SessionState& session) const;

 private:
  Plan plan_;
};

// Whether a bound CHECK expression is true or NULL for the current row of context.
Task<Result<bool>> is_check_satisfied(const Expression& condition, ExecutionContext& context);

}  // namespace sidedb
