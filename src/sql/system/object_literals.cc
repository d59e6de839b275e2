#include "sql/system/object_literals.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "sql/binder/expression_binder.h"
#include "sql/constraints/stored_expressions.h"
#include "sql/parser/expression_text.h"
#include "sql/system/object_lookup.h"
#include "types/array.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

// type is not an array type.
using ReferenceMapper = absl::FunctionRef<Result<Value>(TypeId type, ObjectReference reference)>;
// The values keep the expressions alive, so that no address is reused.
using LiteralNodes = std::map<const Expression*, std::pair<ExpressionPointer, const ParseNode*>>;

class LiteralRecorder final : public ExpressionBinder {
 public:
  LiteralRecorder(BindContext& context, Scope scope, LiteralNodes& nodes)
      : ExpressionBinder(context, std::move(scope)), nodes_(nodes) {}

 private:
  Result<ExpressionPointer> bind_node(const ParseNode& node) override {
    SIDEDB_ASSIGN(ExpressionPointer expression, ExpressionBinder::bind_node(node));
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL)
      nodes_[expression.get()] = {expression, &node};
    return expression;
  }

  LiteralNodes& nodes_;
};

TypeId get_scalar_type(TypeId type) { return is_array_type(type) ? get_element_type(type) : type; }

// Only the binder knows the type of a literal without a cast, as in pg_relation_size('orders').
Result<std::map<const ParseNode*, TypeId>> find_object_literals(const Catalog& catalog, const Table& table,
                                                                const ParseNode& root) {
  LiteralNodes nodes;
  std::map<const ParseNode*, TypeId> literals;
  BindOptions options{.definition_kind = DefinitionKind::kStored};
  options.observe_literal = [&](const Expression& literal, TypeId type) {
    constexpr std::array kTypes = {TypeId::kRegclass, TypeId::kRegtype, TypeId::kRegnamespace};
    if (nodes.contains(&literal) && std::ranges::count(kTypes, get_scalar_type(type)) > 0)
      literals[nodes.at(&literal).second] = type;
  };
  RowExpressions expressions(std::make_shared<const Table>(table));
  BindContext context(catalog, options, expressions.get_plan());
  Scope scope{"DEFAULT", {&expressions.get_plan().table_references.front()}};
  SIDEDB_TRY(LiteralRecorder(context, std::move(scope), nodes).bind_expression(root));
  return literals;
}

Result<std::string> map_object_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                        ReferenceMapper map_reference) {
  if (!absl::StrContains(text, '\'')) return std::string(text);
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  SIDEDB_ASSIGN(const auto literals, find_object_literals(catalog, table, parsed.get_node()));
  if (literals.empty()) return std::string(text);
  for (const auto& [node, type] : literals) {
    const TypeId scalar_type = get_scalar_type(type);
    const auto map_value = [&](const Value& value) { return map_reference(scalar_type, get_object_reference(value)); };
    SIDEDB_TRY(map_string_literal(*node, [&](std::string_view literal) -> Result<std::string> {
      SIDEDB_ASSIGN(const Value value, parse_text_value(type, literal));
      SIDEDB_ASSIGN(const Value mapped, type == scalar_type
                                            ? map_value(value)
                                            : transform_array(scalar_type, scalar_type, value.get_string(), map_value));
      return format_value(type, mapped);
    }));
  }
  return format_expression(parsed.get_node());
}

}  // namespace

Result<std::string> replace_names_by_oids(const SessionState& session, const Table& table, std::string_view text) {
  const CatalogPointer catalog = session.engine.get_catalog();
  std::optional<SystemCatalog> objects;
  const auto resolve_name = [&](TypeId type, ObjectReference reference) -> Result<Value> {
    if (!reference.name.empty()) {
      if (!objects) objects.emplace(session);
      SIDEDB_ASSIGN(reference.oid, resolve_object_name(*objects, type, reference.name));
    }
    return make_object_reference({reference.oid});
  };
  return map_object_literals(*catalog, table, text, resolve_name);
}

std::string replace_oids_by_names(const SystemCatalog& catalog, const Table& table, std::string_view text) {
  const auto add_name = [&](TypeId type, ObjectReference reference) -> Result<Value> {
    if (!reference.name.empty()) return make_object_reference(reference);
    return make_object_reference({reference.oid, format_object_name(catalog, type, reference.oid)});
  };
  Result<std::string> result = map_object_literals(catalog.get_catalog(), table, text, add_name);
  return result ? *std::move(result) : std::string(text);
}

void add_possible_oids(const Table& table, std::set<uint32_t>& oids) {
  const auto add_numbers = [&](std::string_view text) {
    for (const std::string_view part : absl::StrSplit(text, '\'')) {
      if (uint32_t number = 0; absl::SimpleAtoi(part, &number)) oids.insert(number);
    }
  };
  for (const Column& column : table.columns) add_numbers(column.default_value.expression);
  for (const CheckConstraint& check : table.checks) add_numbers(check.expression);
}

bool has_object_literal(const Catalog& catalog, const Table& table, std::string_view text, uint32_t oid) {
  const std::string oid_text = std::to_string(oid);
  if (!absl::StrContains(text, oid_text)) return false;
  const Result<ParsedExpression> parsed = parse_expression(text);
  if (!parsed) return false;
  const auto literals = find_object_literals(catalog, table, parsed->get_node());
  return literals && std::ranges::any_of(*literals, [&](const auto& literal) {
           return literal.first->a_const->sval->sval == oid_text;
         });
}

}  // namespace sidedb
