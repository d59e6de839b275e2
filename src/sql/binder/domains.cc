#include "sql/binder/domains.h"

#include "catalog/user_object_lookup.h"
#include "sql/binder/expression_binder.h"
#include "sql/functions/domain_functions.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

class DomainValue final : public VariableResolver {
 public:
  explicit DomainValue(ExpressionPointer value) : VariableResolver(false), value_(std::move(value)) {}

  Result<ExpressionPointer> bind_variable(std::span<const std::string_view> parts) override {
    return parts.size() == 1 && parts[0] == kDomainValueName ? value_ : nullptr;
  }
  Result<std::vector<std::pair<std::string, ExpressionPointer>>> bind_fields(
      std::span<const std::string_view> /*parts*/) override {
    return std::vector<std::pair<std::string, ExpressionPointer>>();
  }

 private:
  ExpressionPointer value_;
};

ExpressionPointer set_domain(ExpressionPointer expression, TypeId domain) {
  if (expression->type.domain == domain) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  copy->type.domain = domain;
  return copy;
}

bool has_domain_constraint(const UserObjectPointer& domain) {
  return domain->get_domain()->not_null || !domain->get_domain()->checks.empty();
}

// A column's own collation does not apply to the checks of its domain.
Result<ExpressionPointer> bind_domain_check(BindContext& context, const CheckConstraint& check,
                                            const Expression& value) {
  const auto operand = std::make_shared<Expression>(value);
  operand->type = {value.type.id, value.type.modifier,
                   value.type.id == TypeId::kName ? Collation::kC : Collation::kDefault};
  DomainValue variables(operand);
  BindOptions options{.functions = context.get_options().functions, .definition_kind = DefinitionKind::kStored};
  options.variables = &variables;
  BindContext stored_context(context.get_catalog(), options, context.get_plan());
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(check.expression));
  SIDEDB_ASSIGN(ExpressionPointer condition,
                ExpressionBinder(stored_context, {"check constraints"}).bind_expression(parsed.get_node()));
  return stored_context.coerce_for_assignment(std::move(condition), {TypeId::kBoolean}, "argument of CHECK");
}

// domains is the result of list_domains(). value is evaluated several times.
Result<ExpressionPointer> add_domain_checks(BindContext& context, const ExpressionPointer& value,
                                            std::span<const UserObjectPointer> domains) {
  ExpressionPointer result = value;
  const auto add_check = [&](ExpressionPointer condition, std::string_view constraint_name) {
    const auto make_text = [](std::string_view text) {
      return make_constant({TypeId::kText}, Value::make_string(std::string(text)));
    };
    result = make_expression({.kind = ExpressionKind::kCall,
                              .type = value->type,
                              .arguments = {result, std::move(condition), make_text(domains.back()->schema_name),
                                            make_text(domains.back()->name), make_text(constraint_name)},
                              .function = &FunctionRegistry::get_instance().get_function(kCheckDomainFunction)});
  };
  if (std::ranges::any_of(domains, [](const auto& domain) { return domain->get_domain()->not_null.has_value(); }))
    add_check(make_builtin_call(kIsNotNullFunction, {value}), "");
  for (const UserObjectPointer& domain : domains) {
    for (const CheckConstraint& check : domain->get_domain()->checks) {
      SIDEDB_ASSIGN(ExpressionPointer condition, bind_domain_check(context, check, *value));
      add_check(std::move(condition), check.name);
    }
  }
  return result;
}

}  // namespace

Result<ExpressionPointer> apply_domain(BindContext& context, ExpressionPointer value, SqlType target) {
  if (!target.is_domain() || value->type.domain == target.domain) return set_domain(std::move(value), target.domain);
  const std::vector<UserObjectPointer> domains = list_domains(context.get_catalog(), target);
  for (const UserObjectPointer& domain : domains) {
    if (std::ranges::count(context.get_plan().user_objects, domain) == 0)
      context.get_plan().user_objects.push_back(domain);
  }
  if (std::ranges::any_of(domains, has_domain_constraint)) {
    const auto add_checks = [&](const ExpressionPointer& operand) {
      return add_domain_checks(context, operand, domains);
    };
    SIDEDB_ASSIGN(value, ExpressionBinder(context, {}).bind_with_operand(std::move(value), add_checks));
  }
  return set_domain(std::move(value), target.domain);
}

void inherit_from_domains(const Catalog& catalog, Table& table) {
  std::erase_if(table.checks, std::mem_fn(&CheckConstraint::is_from_domain));
  std::ranges::stable_sort(table.checks, {}, &CheckConstraint::name);
  if (table.is_materialized_view()) return;
  for (ptrdiff_t check_count = 0; Column& column : table.columns) {
    if (column.default_value.is_from_domain) column.default_value = {};
    const std::vector<UserObjectPointer> domains = list_domains(catalog, column.type);
    if (domains.empty()) continue;
    if (column.default_value.kind == DefaultKind::kNone && column.default_value.expression.empty() &&
        !column.is_generated()) {
      column.default_value = domains.back()->get_domain()->default_value;
      column.default_value.is_from_domain = true;
    }
    if (std::ranges::none_of(domains, has_domain_constraint)) continue;
    // COALESCE yields the base type, so the cast checks the value and raises the domain's own error.
    std::string expression = fmt::format("num_nulls(COALESCE({}, NULL)::{}.domain) >= 0", quote_identifier(column.name),
                                         format_oid_qualifier(static_cast<uint32_t>(column.type.domain)));
    table.checks.insert(table.checks.begin() + check_count++, {.name = "domain of column " + column.name,
                                                               .expression = std::move(expression),
                                                               .columns = {column.id},
                                                               .is_from_domain = true});
  }
}

}  // namespace sidedb
