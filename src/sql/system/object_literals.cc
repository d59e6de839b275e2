#include "sql/system/object_literals.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/constraints/stored_expressions.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/tokens.h"
#include "sql/routines/table_triggers.h"
#include "sql/system/object_lookup.h"
#include "types/array.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

// type is not an array type.
using ReferenceMapper = absl::FunctionRef<Result<Value>(TypeId type, ObjectReference reference)>;
using LiteralTypes = std::map<const ParseNode*, TypeId>;

constexpr std::array kReferenceTypes = {TypeId::kRegclass, TypeId::kRegtype, TypeId::kRegnamespace};

// Only the binder knows the type of a literal without a cast, as in pg_relation_size('orders').
Result<LiteralTypes> find_object_literals(const ParseNode& root, std::span<const TypeId> types,
                                          absl::FunctionRef<Status(const BindOptions&)> bind_root) {
  std::set<const ParseNode*> own_nodes;  // the binder also sees those of the views that root reads
  visit_nodes(root, [&](const ParseNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) own_nodes.insert(&node);
  });
  // The values keep the expressions alive, so that no address is reused.
  std::map<const Expression*, std::pair<ExpressionPointer, const ParseNode*>> nodes;
  LiteralTypes literals;
  BindOptions options{.definition_kind = DefinitionKind::kStored};
  options.observe_literal_node = [&](const ParseNode& node, const ExpressionPointer& literal) {
    if (own_nodes.contains(&node)) nodes[literal.get()] = {literal, &node};
  };
  options.observe_literal = [&](const Expression& literal, TypeId type) {
    if (!nodes.contains(&literal)) return;
    TypeId& known_type = literals.try_emplace(nodes.at(&literal).second, type).first->second;
    if (known_type != type) known_type = TypeId::kUnspecified;  // the operand of IN can be read as several types
  };
  SIDEDB_TRY(bind_root(options));
  std::erase_if(literals,
                [&](const auto& literal) { return std::ranges::count(types, get_scalar_type(literal.second)) == 0; });
  return literals;
}

Result<LiteralTypes> find_object_literals(const Catalog& catalog, const Table& table, const ParseNode& root,
                                          std::span<const TypeId> types = kReferenceTypes) {
  return find_object_literals(root, types, [&](BindOptions options) -> Status {
    const std::vector<Variable> rows(2, make_null_row(table));  // for a trigger's condition
    VariableBindings bindings(get_condition_names(), get_condition_names().size() - 1, rows, true);
    options.variables = &bindings;
    RowExpressions expressions(std::make_shared<const Table>(table));
    BindContext context(catalog, options, expressions.get_plan());
    SIDEDB_TRY(ExpressionBinder(context, {"DEFAULT", {&expressions.get_plan().table_references.front()}})
                   .bind_expression(root));
    return Ok{};
  });
}

Result<LiteralTypes> find_object_literals(const Catalog& catalog, const View& view, const ParseNode& root,
                                          std::span<const TypeId> types = kReferenceTypes) {
  return find_object_literals(root, types, [&](const BindOptions& options) -> Status {
    Plan plan;
    BindContext context(catalog, options, plan);
    const auto view_scope = context.enter_view(&view);
    SIDEDB_TRY(bind_query(context, {.view = &view}, *root.select_stmt));
    return Ok{};
  });
}

Result<std::string> map_literal_text(TypeId type, std::string_view text, ReferenceMapper map_reference) {
  const TypeId scalar_type = get_scalar_type(type);
  const auto map_value = [&](const Value& value) { return map_reference(scalar_type, get_object_reference(value)); };
  SIDEDB_ASSIGN(const Value value, parse_text_value(type, text));
  SIDEDB_ASSIGN(const Value mapped, type == scalar_type
                                        ? map_value(value)
                                        : transform_array(scalar_type, scalar_type, value.get_string(), map_value));
  return format_value(type, mapped);
}

Result<std::string> map_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                 std::span<const TypeId> types, LiteralMapper map_literal) {
  if (!absl::StrContains(text, '\'')) return std::string(text);
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  SIDEDB_ASSIGN(const LiteralTypes literals, find_object_literals(catalog, table, parsed.get_node(), types));
  if (literals.empty()) return std::string(text);
  for (const auto& [node, type] : literals) {
    SIDEDB_TRY(map_string_literal(*node, [&](std::string_view literal) { return map_literal(type, literal); }));
  }
  return format_expression(parsed.get_node());
}

// Replaces only the tokens of the literals, because a view keeps the text that its author wrote.
Result<std::string> map_literals(const Catalog& catalog, const View& view, std::span<const TypeId> types,
                                 LiteralMapper map_literal) {
  const std::string& text = view.definition;
  if (text.find_first_of("'$") == std::string::npos) return text;
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(text));
  SIDEDB_ASSIGN(const LiteralTypes literals, find_object_literals(catalog, view, tree->get_statement(0), types));
  if (literals.empty()) return text;
  std::map<size_t, std::string> values_by_offset;
  for (const auto& [node, type] : literals) {
    SIDEDB_ASSIGN(values_by_offset[node->a_const->location], map_literal(type, node->a_const->sval->sval));
  }
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
  std::string result;
  size_t copied_end = 0;
  for (size_t i = 0; i < tokens.size(); ++i) {
    const auto value = values_by_offset.find(tokens[i].begin);
    if (value == values_by_offset.end()) continue;
    result.append(text, copied_end, tokens[i].begin - copied_end);
    result += fmt::format("'{}'", absl::StrReplaceAll(value->second, {{"'", "''"}}));
    if (i + 2 < tokens.size() && tokens[i].kind == PG_QUERY__TOKEN__USCONST &&
        tokens[i + 1].kind == PG_QUERY__TOKEN__UESCAPE)
      i += 2;
    copied_end = tokens[i].end;
  }
  return result.append(text, copied_end);
}

Result<std::string> map_object_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                        ReferenceMapper map_reference) {
  return map_literals(catalog, table, text, kReferenceTypes, [&](TypeId type, std::string_view literal) {
    return map_literal_text(type, literal, map_reference);
  });
}

Result<std::string> map_object_literals(const Catalog& catalog, const View& view, ReferenceMapper map_reference) {
  return map_literals(catalog, view, kReferenceTypes, [&](TypeId type, std::string_view literal) {
    return map_literal_text(type, literal, map_reference);
  });
}

auto make_name_resolver(const SessionState& session) {
  return [&session, objects = std::optional<SystemCatalog>()](TypeId type,
                                                              ObjectReference reference) mutable -> Result<Value> {
    if (reference.name.empty()) return make_object_reference(reference);
    if (!objects) objects.emplace(session);
    const Result<uint32_t> oid = resolve_object_name(*objects, type, reference.name);
    // A type that only PostgreSQL has keeps its name, so that only the statements that evaluate it are refused.
    if (type == TypeId::kRegtype && oid.has_error(ErrorCode::kFeatureNotSupported))
      return make_object_reference(reference);
    SIDEDB_TRY(oid);
    return make_object_reference({*oid});
  };
}

auto make_oid_printer(const SystemCatalog& catalog) {
  return [&catalog](TypeId type, ObjectReference reference) -> Result<Value> {
    if (!reference.name.empty()) return make_object_reference(reference);
    return make_object_reference({reference.oid, format_object_name(catalog, type, reference.oid)});
  };
}

void add_quoted_numbers(std::string_view text, std::set<uint32_t>& numbers) {
  for (const std::string_view part : absl::StrSplit(text, '\'')) {
    if (uint32_t number = 0; absl::SimpleAtoi(part, &number)) numbers.insert(number);
  }
}

bool contains_oid(const Result<LiteralTypes>& literals, uint32_t oid) {
  return literals && std::ranges::any_of(*literals, [oid_text = std::to_string(oid)](const auto& literal) {
           return literal.first->a_const->sval->sval == oid_text;
         });
}

}  // namespace

Result<std::string> replace_names_by_oids(const SessionState& session, const Table& table, std::string_view text) {
  auto resolve_name = make_name_resolver(session);
  return map_object_literals(*session.engine.get_catalog(), table, text, std::ref(resolve_name));
}

Result<std::string> replace_names_by_oids(const SessionState& session, const View& view) {
  auto resolve_name = make_name_resolver(session);
  return map_object_literals(*session.engine.get_catalog(), view, std::ref(resolve_name));
}

std::string replace_oids_by_names(const SystemCatalog& catalog, const Table& table, std::string_view text) {
  Result<std::string> result = map_object_literals(catalog.get_catalog(), table, text, make_oid_printer(catalog));
  return result ? *std::move(result) : std::string(text);
}

std::string replace_oids_by_names(const SystemCatalog& catalog, const View& view) {
  Result<std::string> result = map_object_literals(catalog.get_catalog(), view, make_oid_printer(catalog));
  return result ? *std::move(result) : view.definition;
}

Result<std::string> map_typed_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                       TypeId element_type, LiteralMapper map_literal) {
  return map_literals(catalog, table, text, {&element_type, 1}, map_literal);
}

Result<std::string> map_typed_literals(const Catalog& catalog, const View& view, TypeId element_type,
                                       LiteralMapper map_literal) {
  // A view that no longer binds has nothing to keep.
  Result<std::string> text = map_literals(catalog, view, {&element_type, 1}, map_literal);
  return text.has_error(ErrorCode::kFeatureNotSupported) ? view.definition : text;
}

Result<std::string> map_catalog_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                         absl::FunctionRef<uint32_t(uint32_t)> map_oid,
                                         LiteralMapper map_enum_literal) {
  std::vector<TypeId> types(kReferenceTypes.begin(), kReferenceTypes.end());
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->is_type()) types.push_back(get_type_id(*object));
  }
  const auto map_reference = [&](TypeId /*type*/, ObjectReference reference) -> Result<Value> {
    return make_object_reference({map_oid(reference.oid), reference.name});
  };
  return map_literals(catalog, table, text, types, [&](TypeId type, std::string_view literal) {
    return is_enum_type(get_scalar_type(type)) ? map_enum_literal(type, literal)
                                               : map_literal_text(type, literal, map_reference);
  });
}

std::set<uint32_t> list_possible_oids(const Catalog& catalog) {
  std::set<uint32_t> oids;
  for (const auto& [map, table] : catalog.tables) {
    for (const Column& column : table->columns) add_quoted_numbers(column.default_value.expression, oids);
    for (const CheckConstraint& check : table->checks) add_quoted_numbers(check.expression, oids);
    for (const Trigger& trigger : table->triggers) add_quoted_numbers(trigger.condition, oids);
  }
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->get_routine() == nullptr) continue;
    for (const RoutineParameter& parameter : object->get_routine()->parameters)
      add_quoted_numbers(parameter.default_expression, oids);
  }
  for (const auto& view : list_view_definitions(catalog)) add_quoted_numbers(view->definition, oids);
  return oids;
}

std::set<uint32_t> list_literal_oids(const Catalog& catalog, const Table& table, std::string_view text) {
  std::set<uint32_t> oids;
  add_quoted_numbers(text, oids);
  oids.erase(oids.begin(), oids.lower_bound(kFirstUserOid));
  if (oids.empty()) return oids;
  const Result<ParsedExpression> parsed = parse_expression(text);
  if (!parsed) return {};
  const Result<LiteralTypes> literals = find_object_literals(catalog, table, parsed->get_node());
  std::erase_if(oids, [&](uint32_t oid) { return !contains_oid(literals, oid); });
  return oids;
}

std::set<uint32_t> list_literal_oids(const Catalog& catalog, const View& view) {
  std::set<uint32_t> oids;
  add_quoted_numbers(view.definition, oids);
  std::erase_if(oids, [&](uint32_t oid) { return oid < kFirstUserOid || !has_object_literal(catalog, view, oid); });
  return oids;
}

bool has_object_literal(const Catalog& catalog, const View& view, uint32_t oid) {
  if (!absl::StrContains(view.definition, std::to_string(oid))) return false;
  const auto tree = ParseTree::parse(view.definition);
  return tree && contains_oid(find_object_literals(catalog, view, (*tree)->get_statement(0)), oid);
}

}  // namespace sidedb
