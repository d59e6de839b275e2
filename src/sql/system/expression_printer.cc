#include "sql/system/expression_printer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "sql/binder/expression_binder.h"
#include "sql/constraints/stored_expressions.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/system/object_literals.h"
#include "sql/system/object_lookup.h"
#include "sql/system/overloaded_calls.h"
#include "sql/system/user_object_names.h"
#include "types/object_reference.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

using enum TypeId;

// Each subexpression is bound separately for its type, which takes quadratic time in the depth.
constexpr size_t kMaximumNormalizedBytes = 2048;

enum class Precedence : uint8_t { kOr, kAnd, kNot, kOperator, kSum, kProduct, kAtom };

struct Fragment {
  std::string text;  // without enclosing parentheses; of an untyped literal, its value
  TypeId type = kUnspecified;
  Precedence precedence = Precedence::kAtom;
  bool is_array_comparison = false;  // PostgreSQL encloses these even in AND and OR
};

// PostgreSQL has operators for these pairs of different types, where SideDB converts an operand.
bool has_mixed_operator(std::string_view symbol, TypeId left, TypeId right) {
  if (is_datetime_type(left) && is_datetime_type(right)) return is_comparison_symbol(symbol);
  const bool is_arithmetic = symbol == "+" || symbol == "-" || symbol == "*" || symbol == "/";
  return (is_arithmetic || is_comparison_symbol(symbol)) &&
         ((is_integer_type(left) && is_integer_type(right)) || (is_float_type(left) && is_float_type(right)));
}

class ExpressionPrinter {
 public:
  ExpressionPrinter(const SystemCatalog& catalog, const Table& table, bool is_pretty)
      : catalog_(catalog), expressions_(std::make_shared<const Table>(table)), is_pretty_(is_pretty) {}

  // The conversion of the result to type is shown only for an untyped literal.
  Result<std::string> print_expression(std::string_view text, SqlType type) {
    if (text.size() > kMaximumNormalizedBytes) return make_unsupported_error("a long expression");
    SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
    SIDEDB_ASSIGN(Fragment fragment, print_node(parsed.get_node()));
    if (fragment.type == kUnknown) SIDEDB_TRY(add_cast(fragment, {type.id}));
    return enclose_operand(fragment, SqlType{fragment.type} == type ? Precedence::kOr : Precedence::kAtom, false);
  }

 private:
  std::string enclose_operand(const Fragment& operand, Precedence minimum, bool is_nested = true) const {
    const bool needs_parentheses =
        operand.precedence < (is_pretty_ ? minimum : Precedence::kAtom) || (is_nested && operand.is_array_comparison);
    return needs_parentheses ? fmt::format("({})", operand.text) : operand.text;
  }

  Fragment print_constant(SqlType type, const Value& value) const {
    if (type.id == kBoolean) return {value.get_boolean() ? "true" : "false", kBoolean};
    std::string text =
        format_value(type.id, value, catalog_.get_session().connection.get_settings().get_text_options());
    if (type.id == kRegclass) {
      uint32_t oid = get_object_reference(value).oid;
      if (const Result<uint32_t> named_oid = resolve_object_name(catalog_, kRegclass, text); oid == 0 && named_oid)
        oid = *named_oid;
      if (std::string name = format_object_name(catalog_, kRegclass, oid); !name.empty()) text = std::move(name);
    }
    const bool is_decimal = type == SqlType{kNumeric} && text.find('.') != std::string::npos;
    if ((type.id == kInteger || is_decimal) && text.front() != '-') return {std::move(text), type.id};
    return {fmt::format("{}::{}", quote_standard_literal(text), format_type_with_modifier(type)), type.id};
  }

  static std::string quote_standard_literal(std::string_view text) {
    return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
  }

  Status add_cast(Fragment& fragment, SqlType type) const {
    if (fragment.type == kUnknown) {
      SIDEDB_ASSIGN(const Value value, parse_text_value(type.id, fragment.text));
      fragment = print_constant(type, value);
    } else if (SqlType{fragment.type} != type) {
      const bool is_bare = is_pretty_ && fragment.precedence == Precedence::kAtom;
      const std::string operand = is_pretty_ ? fragment.text : enclose_operand(fragment, Precedence::kAtom);
      // PostgreSQL treats a conversion of text like its operand.
      const bool is_compound = is_pretty_ && !is_bare && (is_string_type(fragment.type) || is_string_type(type.id));
      fragment = {fmt::format("{}::{}", is_bare ? operand : "(" + operand + ")", format_type_with_modifier(type)),
                  type.id, is_compound ? Precedence::kOperator : Precedence::kAtom};
    }
    return Ok{};
  }

  Result<std::vector<Fragment>> print_nodes(ParseNodeList nodes) {
    std::vector<Fragment> fragments;
    for (const ParseNode* node : nodes) {
      SIDEDB_ASSIGN(fragments.emplace_back(), print_node(*node));
    }
    return fragments;
  }

  std::string join_arguments(std::span<const Fragment> arguments) const {
    std::vector<std::string> texts;
    for (const Fragment& argument : arguments) texts.push_back(enclose_operand(argument, Precedence::kOr, false));
    return fmt::to_string(fmt::join(texts, ", "));
  }

  Result<std::string> print_list(ParseNodeList nodes, TypeId type) {
    SIDEDB_ASSIGN(std::vector<Fragment> items, print_nodes(nodes));
    for (Fragment& item : items) SIDEDB_TRY(add_cast(item, {type}));
    return join_arguments(items);
  }

  Result<Fragment> print_node(const ParseNode& node) {
    SIDEDB_ASSIGN(const ExpressionPointer bound,
                  expressions_.bind_expression(catalog_.get_catalog(), node, "DEFAULT", {}));
    SIDEDB_ASSIGN(Fragment fragment, print_bound_node(node, *bound));
    fragment.type = bound->type.id;
    return fragment;
  }

  Result<Fragment> print_bound_node(const ParseNode& node, const Expression& bound) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_A_CONST:
        if (bound.constant.is_null()) return make_unsupported_error(node);
        if (bound.type.id == kUnknown) return Fragment{bound.constant.get_string()};
        return print_constant(bound.type, bound.constant);
      case PG_QUERY__NODE__NODE_COLUMN_REF:
        return Fragment{quote_identifier(get_string(*node.column_ref->fields[0]))};
      case PG_QUERY__NODE__NODE_TYPE_CAST: {
        if (const ParseNode& operand = *node.type_cast->arg;
            operand.node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && operand.a_array_expr->n_elements == 0)
          return Fragment{"ARRAY[]::" + format_type_with_modifier(bound.type)};
        SIDEDB_ASSIGN(Fragment fragment, print_node(*node.type_cast->arg));
        if (bound.type.id == kInterval && bound.type.modifier != -1) return make_unsupported_error(node);
        SIDEDB_TRY(add_cast(fragment, bound.type));
        return fragment;
      }
      case PG_QUERY__NODE__NODE_A_EXPR:
        return print_operation(*node.a_expr);
      case PG_QUERY__NODE__NODE_BOOL_EXPR: {
        SIDEDB_ASSIGN(std::vector<Fragment> operands, print_nodes(SIDEDB_NODE_LIST(*node.bool_expr, args)));
        for (Fragment& operand : operands) SIDEDB_TRY(add_cast(operand, {kBoolean}));
        if (operands.size() == 1)
          return Fragment{"NOT " + enclose_operand(operands[0], Precedence::kOperator), kBoolean, Precedence::kNot};
        return join_conditions(operands, node.bool_expr->boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR);
      }
      case PG_QUERY__NODE__NODE_NULL_TEST: {
        SIDEDB_ASSIGN(const Fragment operand, print_node(*node.null_test->arg));
        if (operand.type == kUnknown) return make_unsupported_error(node);
        const bool is_negated = node.null_test->nulltesttype != PG_QUERY__NULL_TEST_TYPE__IS_NULL;
        return Fragment{enclose_operand(operand, Precedence::kAtom) + (is_negated ? " IS NOT NULL" : " IS NULL"),
                        kBoolean, Precedence::kOperator};
      }
      case PG_QUERY__NODE__NODE_FUNC_CALL:
        return print_call(*node.func_call);
      case PG_QUERY__NODE__NODE_COALESCE_EXPR: {
        SIDEDB_ASSIGN(const std::string list, print_list(SIDEDB_NODE_LIST(*node.coalesce_expr, args), bound.type.id));
        return Fragment{fmt::format("COALESCE({})", list)};
      }
      case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
        return print_array(SIDEDB_NODE_LIST(*node.a_array_expr, elements), get_element_type(bound.type.id));
      case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION: {
        SIDEDB_ASSIGN(const std::string keyword, format_expression(node));
        return Fragment{absl::AsciiStrToUpper(keyword)};
      }
      default:
        return make_unsupported_error(node);
    }
  }

  Fragment join_conditions(std::span<const Fragment> operands, bool is_conjunction) const {
    const Precedence precedence = is_conjunction ? Precedence::kAnd : Precedence::kOr;
    std::vector<std::string> texts;
    for (const Fragment& operand : operands) texts.push_back(enclose_operand(operand, precedence));
    return {fmt::to_string(fmt::join(texts, is_conjunction ? " AND " : " OR ")), kBoolean, precedence};
  }

  // The elements get the type that they have in common with other_type.
  Result<Fragment> print_array(ParseNodeList nodes, TypeId other_type) {
    SIDEDB_ASSIGN(std::vector<Fragment> elements, print_nodes(nodes));
    std::vector<TypeId> types = list_fragment_types(elements);
    types.insert(types.begin(), other_type);
    SIDEDB_ASSIGN(const TypeId type, select_common_type(types, "ARRAY"));
    SIDEDB_ASSIGN(const TypeId array_type, resolve_array_type(type));
    for (Fragment& element : elements) SIDEDB_TRY(add_cast(element, {type}));
    return Fragment{fmt::format("ARRAY[{}]", join_arguments(elements)), array_type};
  }

  static std::vector<TypeId> list_fragment_types(std::span<const Fragment> fragments) {
    std::vector<TypeId> types;
    for (const Fragment& fragment : fragments) types.push_back(fragment.type);
    return types;
  }

  // The types to which PostgreSQL converts arguments of the given types.
  static Result<std::vector<TypeId>> resolve_parameter_types(std::string_view name, const std::vector<TypeId>& types,
                                                             CallSyntax syntax) {
    if (syntax == CallSyntax::kOperator && has_mixed_operator(name, types.front(), types.back())) return types;
    SIDEDB_ASSIGN(const Function* function, resolve_overload(FunctionRegistry::get_instance(), name, types, syntax));
    std::vector<TypeId> result;
    for (size_t i = 0; i < types.size(); ++i) {
      SIDEDB_ASSIGN(const TypeId type, resolve_parameter_type(*function, types, i));
      result.push_back(type != kAnyType ? type : types[i] == kUnknown ? kText : types[i]);
    }
    return result;
  }

  Status convert_arguments(std::string_view name, std::span<Fragment> arguments, CallSyntax syntax) const {
    SIDEDB_ASSIGN(const auto types, resolve_parameter_types(name, list_fragment_types(arguments), syntax));
    for (size_t i = 0; i < arguments.size(); ++i) SIDEDB_TRY(add_cast(arguments[i], {types[i]}));
    return Ok{};
  }

  Result<Fragment> print_call(const PgQuery__FuncCall& call) {
    const std::string_view name = get_string(*SIDEDB_NODE_LIST(call, funcname).back());
    SIDEDB_ASSIGN(std::vector<Fragment> arguments, print_nodes(SIDEDB_NODE_LIST(call, args)));
    if (const auto oid = parse_oid_qualifier(get_string(*call.funcname[0]))) {
      const std::vector<TypeId> types =
          find_user_routine(catalog_.get_catalog(), *oid)->get_routine()->list_input_types();
      for (size_t i = 0; i < std::min(arguments.size(), types.size()); ++i) {
        if (is_polymorphic_type(types[i]) || is_array_type(types[i]) || types[i] == kRecord || call.func_variadic != 0)
          return make_unsupported_error(name);
        SIDEDB_TRY(add_cast(arguments[i], {types[i]}));
      }
      return Fragment{
          fmt::format("{}.{}({})", format_oid_qualifier(*oid), quote_identifier(name), join_arguments(arguments))};
    }
    const bool is_plain = call.funcformat == PG_QUERY__COERCION_FORM__COERCE_EXPLICIT_CALL;
    if (!is_plain && name == "btrim" && arguments.size() == 1 && arguments[0].type != kUnknown)
      return Fragment{fmt::format("TRIM(BOTH FROM {})", join_arguments(arguments))};
    SIDEDB_TRY(name == "nextval" ? add_cast(arguments[0], {kRegclass})
                                 : convert_arguments(name, arguments, CallSyntax::kFunction));
    if (is_plain) return Fragment{fmt::format("{}({})", quote_identifier(name), join_arguments(arguments))};
    if (name != "timezone") return make_unsupported_error(name);
    return Fragment{fmt::format("({} AT TIME ZONE {})", enclose_operand(arguments[1], Precedence::kAtom),
                                enclose_operand(arguments[0], Precedence::kAtom))};
  }

  Result<Fragment> print_operator(std::string_view symbol, std::vector<Fragment> operands) const {
    SIDEDB_TRY(convert_arguments(symbol, operands, CallSyntax::kOperator));
    using enum Precedence;
    if (operands.size() == 1)
      return Fragment{fmt::format("{} {}", symbol, enclose_operand(operands[0], kAtom)), kUnspecified, kOperator};
    const bool is_product = symbol == "*" || symbol == "/" || symbol == "%";
    const Precedence precedence = is_product ? kProduct : symbol == "+" || symbol == "-" ? kSum : kOperator;
    return Fragment{fmt::format("{} {} {}", enclose_operand(operands[0], precedence == kOperator ? kAtom : precedence),
                                symbol, enclose_operand(operands[1], precedence == kSum ? kProduct : kAtom)),
                    kUnspecified, precedence};
  }

  Result<Fragment> print_array_comparison(Fragment operand, std::string_view symbol, bool is_any,
                                          Fragment array) const {
    const TypeId element_type = array.type == kUnknown ? kUnknown : get_element_type(array.type);
    SIDEDB_ASSIGN(const auto types,
                  resolve_parameter_types(symbol, {operand.type, element_type}, CallSyntax::kOperator));
    SIDEDB_TRY(add_cast(operand, {types[0]}));
    SIDEDB_TRY(add_cast(array, {get_array_type(types[1])}));
    return Fragment{fmt::format("{} {} {} ({})", enclose_operand(operand, Precedence::kAtom), symbol,
                                is_any ? "ANY" : "ALL", join_arguments({&array, 1})),
                    kBoolean, Precedence::kOperator, /*is_array_comparison=*/true};
  }

  // IN and BETWEEN.
  Result<Fragment> print_list_operation(const PgQuery__AExpr& operation, std::string_view symbol) {
    const ParseNodeList nodes = SIDEDB_NODE_LIST(*operation.rexpr->list, items);
    SIDEDB_ASSIGN(const Fragment operand, print_node(*operation.lexpr));
    const bool is_membership = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN;
    if (is_membership && nodes.size() > 1) {
      SIDEDB_ASSIGN(Fragment array, print_array(nodes, operand.type));
      return print_array_comparison(operand, symbol, symbol == "=", std::move(array));
    }
    SIDEDB_ASSIGN(const std::vector<Fragment> items, print_nodes(nodes));
    if (is_membership) return print_operator(symbol, {operand, items[0]});
    const bool is_inside = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN;
    if (!is_inside && operation.kind != PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN)
      return make_unsupported_error(symbol);
    SIDEDB_ASSIGN(const Fragment lower_test, print_operator(is_inside ? ">=" : "<", {operand, items[0]}));
    SIDEDB_ASSIGN(const Fragment upper_test, print_operator(is_inside ? "<=" : ">", {operand, items[1]}));
    return join_conditions(std::array{lower_test, upper_test}, is_inside);
  }

  Result<Fragment> print_operation(const PgQuery__AExpr& operation) {
    const std::string_view symbol = get_string(*SIDEDB_NODE_LIST(operation, name).back());
    if (operation.rexpr->node_case == PG_QUERY__NODE__NODE_LIST) return print_list_operation(operation, symbol);
    std::vector<ParseNode*> nodes = {operation.lexpr, operation.rexpr};
    std::erase(nodes, nullptr);
    SIDEDB_ASSIGN(std::vector<Fragment> operands, print_nodes(nodes));
    switch (operation.kind) {
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
      case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
      case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
        return print_operator(symbol, std::move(operands));
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
        return print_array_comparison(operands[0], symbol, true, operands[1]);
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
        return print_array_comparison(operands[0], symbol, false, operands[1]);
      default:
        return make_unsupported_error(symbol);
    }
  }

  const SystemCatalog& catalog_;
  RowExpressions expressions_;
  bool is_pretty_;
};

}  // namespace

std::string print_stored_expression(const SystemCatalog& catalog, const Table& table, const std::string& stored_text,
                                    SqlType type, bool is_pretty) {
  const std::string text = replace_oids_by_names(catalog, table, stored_text);
  Result<std::string> result = ExpressionPrinter(catalog, table, is_pretty).print_expression(text, type);
  if (!result) result = add_argument_casts(catalog.get_catalog(), is_pretty ? text : fmt::format("({})", text));
  return print_user_object_names(catalog.get_catalog(), catalog.get_search_path(), *std::move(result));
}

std::string print_check(const SystemCatalog& catalog, const Table& table, const CheckConstraint& check,
                        bool is_pretty) {
  return print_stored_expression(catalog, table, check.expression, {kBoolean}, is_pretty);
}

Result<std::string> normalize_check(const SystemCatalog& catalog, const Table& table, const CheckConstraint& check) {
  SIDEDB_ASSIGN(const std::string text,
                ExpressionPrinter(catalog, table, /*is_pretty=*/false).print_expression(check.expression, {kBoolean}));
  return replace_names_by_oids(catalog.get_session(), table, text);
}

std::string print_default(const SystemCatalog& catalog, const Table& table, const Column& column, bool is_pretty) {
  const ColumnDefault& definition = column.default_value;
  std::string text = column.is_generated() ? column.generation_expression : definition.expression;
  if (const RelationEntry* sequence = catalog.find_relation(compute_oid(ObjectId(definition.sequence.value))))
    return fmt::format("nextval({}::regclass)", quote_literal(catalog.format_relation_name(*sequence)));
  if (definition.kind == DefaultKind::kNone && !column.is_generated())
    return print_user_object_names(catalog.get_catalog(), catalog.get_search_path(),
                                   "NULL::" + format_type_with_modifier({column.type.id}));
  // The text may depend on the time zone of the session that wrote it.
  const bool has_time_zone = column.type.id == kTimestampTz || get_element_type(column.type.id) == kTimestampTz;
  if (definition.kind == DefaultKind::kConstant && has_time_zone) text = quote_literal(definition.constant_text);
  return print_stored_expression(catalog, table, text, column.type, is_pretty);
}

}  // namespace sidedb
