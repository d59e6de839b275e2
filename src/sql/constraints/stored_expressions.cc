#include "sql/constraints/stored_expressions.h"

#include "sql/binder/expression_binder.h"
#include "sql/expression/evaluator.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

// The binder refuses some combinations of the synonyms of C, which earlier versions have stored.
Result<std::string> normalize_collations(std::string text) {
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
  for (size_t first = tokens.size(); first-- > 1;) {
    if (tokens[first - 1].kind != PG_QUERY__TOKEN__COLLATE) continue;
    size_t last = first;
    while (last + 2 < tokens.size() && tokens[last + 1].kind == PG_QUERY__TOKEN__ASCII_46) last += 2;
    const std::string_view name =
        std::string_view(text).substr(tokens[last].begin, tokens[last].end - tokens[last].begin);
    if (name == "\"default\"" || name == kUnicodeCollationName) continue;
    text.replace(tokens[last].begin, tokens[last].end - tokens[last].begin, "\"C\"");
  }
  return text;
}

}  // namespace

RowExpressions::RowExpressions(std::shared_ptr<const Table> table) {
  RowBuilder codec(*table);
  std::string name = table->name;
  plan_.table_references.push_back(TableReference{std::move(table), std::move(name), 0, std::move(codec)});
}

Result<ExpressionPointer> RowExpressions::bind_expression(const Catalog& catalog, const ParseNode& node,
                                                          std::string_view clause_name, const BindOptions& options) {
  BindContext context(catalog, options, plan_);
  return ExpressionBinder(context, {clause_name, {&plan_.table_references.front()}}).bind_expression(node);
}

Result<ExpressionPointer> RowExpressions::bind_check(const Catalog& catalog, const ParseNode& node,
                                                     const BindOptions& options) {
  SIDEDB_ASSIGN(ExpressionPointer condition, bind_expression(catalog, node, "check constraints", options));
  return BindContext(catalog, options, plan_)
      .coerce_for_assignment(std::move(condition), {TypeId::kBoolean}, "argument of CHECK");
}

Result<ExpressionPointer> RowExpressions::bind_check(const Catalog& catalog, const CheckConstraint& check,
                                                     TimeZone time_zone) {
  SIDEDB_ASSIGN(const std::string text, normalize_collations(check.expression));
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  return bind_check(catalog, parsed.get_node(), {.time_zone = time_zone, .definition_kind = DefinitionKind::kStored});
}

ExecutionContext RowExpressions::make_context(SessionState& session) const {
  ExecutionContext context{.session = &session};
  context.frame.slots.resize(plan_.slot_count);
  context.frame.rows.resize(1);
  return context;
}

Task<Result<bool>> is_check_satisfied(const Expression& condition, ExecutionContext& context) {
  SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_expression(condition, context));
  co_return value.is_null() || value.get_boolean();
}

}  // namespace sidedb
