#include "sql/system/domain_catalogs.h"

#include "catalog/user_object_lookup.h"
#include "sql/parser/tokens.h"
#include "sql/system/expression_printer.h"
#include "sql/system/object_definitions.h"

namespace sidedb {
namespace {

void visit_domain_constraints(const Catalog& catalog,
                              absl::FunctionRef<void(const UserObject& domain, const CheckConstraint&)> visit) {
  for (const auto& [id, object] : catalog.user_objects) {
    const DomainType* domain = object->get_domain();
    if (domain == nullptr) continue;
    if (domain->not_null) visit(*object, *domain->not_null);
    for (const CheckConstraint& check : domain->checks) visit(*object, check);
  }
}

std::string print_domain_check(const SystemCatalog& catalog, const UserObject& domain, const CheckConstraint& check,
                               bool is_pretty) {
  std::string text = print_check(catalog, make_domain_table(domain), check, is_pretty);
  if (const Result<std::vector<Token>> tokens = scan_tokens(text)) {
    for (const Token& token : *tokens) {
      if (token.kind == PG_QUERY__TOKEN__VALUE_P) text.replace(token.begin, token.end - token.begin, "VALUE");
    }
  }
  return text;
}

}  // namespace

void generate_domain_constraints(const SystemCatalog& catalog, SystemRowSink add_row) {
  visit_domain_constraints(catalog.get_catalog(), [&](const UserObject& domain, const CheckConstraint& constraint) {
    const uint32_t oid = compute_oid(constraint.id);
    const bool is_check = !constraint.expression.empty();
    add_row({oid, constraint.name, catalog.find_schema(domain.schema_name)->oid, is_check ? 'c' : 'n', false, false,
             true, 0, get_type_id(domain), 0, 0, ' ', ' ', ' ', false, nullptr, nullptr,
             is_check ? make_expression_reference(oid) : Value()});
  });
}

Value format_domain_constraint(const SystemCatalog& catalog, int64_t oid, bool is_pretty) {
  Value result;
  visit_domain_constraints(catalog.get_catalog(), [&](const UserObject& domain, const CheckConstraint& constraint) {
    if (compute_oid(constraint.id) != oid) return;
    result =
        Value::make_string(constraint.expression.empty()
                               ? "NOT NULL"
                               : fmt::format("CHECK ({})", print_domain_check(catalog, domain, constraint, is_pretty)));
  });
  return result;
}

std::optional<std::string> format_domain_expression(const SystemCatalog& catalog, int64_t oid, bool is_pretty) {
  if (const UserObjectPointer domain = find_user_object(catalog.get_catalog(), oid);
      domain && domain->get_domain() != nullptr) {
    const Table table = make_domain_table(*domain);
    if (has_default_expression(table.columns.front()))
      return print_default(catalog, table, table.columns.front(), is_pretty);
  }
  std::optional<std::string> result;
  visit_domain_constraints(catalog.get_catalog(), [&](const UserObject& domain, const CheckConstraint& constraint) {
    if (compute_oid(constraint.id) == oid && !constraint.expression.empty())
      result = print_domain_check(catalog, domain, constraint, is_pretty);
  });
  return result;
}

}  // namespace sidedb
