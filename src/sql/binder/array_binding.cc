// The methods of ExpressionBinder for array constructors, subscripts, and ANY and ALL.
#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "types/array.h"

namespace sidedb {
namespace {

ExpressionPointer make_typed_call(std::string_view name, SqlType type, ExpressionList arguments) {
  return make_expression({.kind = ExpressionKind::kCall,
                          .type = type,
                          .arguments = std::move(arguments),
                          .function = &FunctionRegistry::get_instance().get_function(name)});
}

}  // namespace

Result<ExpressionPointer> ExpressionBinder::bind_array_constructor(const PgQuery__AArrayExpr& array, SqlType type) {
  ExpressionList elements;
  for (const ParseNode* node : SIDEDB_NODE_LIST(array, elements)) {
    const bool is_constructor = node->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR;
    SIDEDB_ASSIGN(elements.emplace_back(),
                  is_constructor ? bind_array_constructor(*node->a_array_expr, type) : bind_expression(*node));
  }
  const bool has_subarrays = std::ranges::any_of(list_expression_types(elements), [](TypeId element_type) {
    return is_array_type(element_type) && !is_vector_type(element_type);
  });
  if (type.id != TypeId::kUnspecified) {
    if (elements.empty()) return make_constant(type, *ArrayBuilder().build_array());
    const SqlType element_type{has_subarrays ? type.id : get_element_type(type.id), type.modifier};
    for (ExpressionPointer& element : elements) {
      SIDEDB_ASSIGN(element, context_.coerce_expression(element, element_type, CastContext::kExplicit));
    }
  } else {
    if (elements.empty()) return Error{ErrorCode::kIndeterminateDatatype, "cannot determine type of empty array"};
    SIDEDB_ASSIGN(type, context_.coerce_to_common_type(elements, "ARRAY"));
    if (!has_subarrays) {
      SIDEDB_ASSIGN(type.id, resolve_array_type(type.id));
    }
  }
  return make_typed_call(has_subarrays ? kStackArraysFunction : kArrayFunction, type, std::move(elements));
}

Result<ExpressionPointer> ExpressionBinder::bind_subscripts(const PgQuery__AIndirection& indirection) {
  const ParseNodeList subscripts = SIDEDB_NODE_LIST(indirection, indirection);
  if (std::ranges::count(subscripts, PG_QUERY__NODE__NODE_A_INDICES, &ParseNode::node_case) != std::ssize(subscripts))
    return make_unsupported_error("field selection");
  SIDEDB_ASSIGN(ExpressionPointer container, bind_expression(*indirection.arg));
  const SqlType type = container->type;
  const bool is_slice =
      std::ranges::any_of(subscripts, [](const ParseNode* node) { return node->a_indices->is_slice; });
  if (type.id == TypeId::kJsonb && !is_slice) return bind_jsonb_subscripts(std::move(container), subscripts);
  if (type.id == TypeId::kName) {
    const Result<std::string> index = is_slice ? "" : get_constant_text(*subscripts[0]->a_indices->uidx);
    if (subscripts.size() != 1 || !index || *index != "0")
      return make_unsupported_error("a subscript of type name other than 0");
    SIDEDB_ASSIGN(container,
                  make_resolved_call("left", {container, make_constant({TypeId::kInteger}, Value::make_integer(1))},
                                     CallSyntax::kFunction));
    return context_.coerce_expression(std::move(container), {TypeId::kInternalChar}, CastContext::kExplicit);
  }
  if (!is_array_type(type.id)) {
    return make_error(ErrorCode::kDatatypeMismatch, "type {} does not support {}", format_type_name(type.id),
                      is_slice ? "slices" : "subscripting");
  }
  SIDEDB_TRY(check_dimension_count(subscripts.size()));
  ExpressionList arguments = {std::move(container)};
  const auto add_bound = [&](const ParseNode* node, int32_t default_bound) -> Status {
    ExpressionPointer bound = make_constant({TypeId::kInteger}, Value::make_integer(default_bound));
    if (node != nullptr) {
      SIDEDB_ASSIGN(bound, bind_expression(*node));
    }
    SIDEDB_ASSIGN(arguments.emplace_back(),
                  context_.coerce_for_assignment(bound, {TypeId::kInteger}, "array subscript"));
    return Ok{};
  };
  for (const ParseNode* node : subscripts) {
    const PgQuery__AIndices& bounds = *node->a_indices;
    if (is_slice) SIDEDB_TRY(add_bound(bounds.lidx, bounds.is_slice != 0 ? std::numeric_limits<int32_t>::min() : 1));
    SIDEDB_TRY(add_bound(bounds.uidx, std::numeric_limits<int32_t>::max()));
  }
  const TypeId element_type = get_element_type(type.id);
  return make_typed_call(is_slice ? kArraySliceFunction : kArrayElementFunction,
                         {is_slice ? get_array_type(element_type) : element_type, type.modifier}, std::move(arguments));
}

Result<ExpressionPointer> ExpressionBinder::bind_jsonb_subscripts(ExpressionPointer document,
                                                                  ParseNodeList subscripts) {
  ExpressionList arguments = {std::move(document)};
  for (const ParseNode* node : subscripts) {
    SIDEDB_ASSIGN(const ExpressionPointer key, bind_expression(*node->a_indices->uidx));
    if (!is_cast_allowed(key->type.id, TypeId::kText, CastContext::kImplicit) &&
        !is_cast_allowed(key->type.id, TypeId::kInteger, CastContext::kImplicit)) {
      return make_error(ErrorCode::kDatatypeMismatch, "jsonb subscript must be integer or text, not {}",
                        format_type_name(key->type.id));
    }
    SIDEDB_ASSIGN(arguments.emplace_back(), context_.coerce_expression(key, {TypeId::kText}, CastContext::kExplicit));
  }
  return make_resolved_call("jsonb_extract_path", std::move(arguments), CallSyntax::kFunction);
}

Result<ExpressionPointer> ExpressionBinder::bind_array_comparison(ExpressionKind kind, std::string_view symbol,
                                                                  ExpressionList operands) {
  const ExpressionPointer array = operands[1];
  const TypeId element_type = array->type.id == TypeId::kUnknown ? TypeId::kUnknown : get_element_type(array->type.id);
  if (element_type == TypeId::kUnspecified)
    return Error{ErrorCode::kWrongObjectType, "op ANY/ALL (array) requires array on right side"};
  operands[1] = make_constant({element_type}, Value());
  SIDEDB_ASSIGN(const Function* function, resolve_call(symbol, operands, CallSyntax::kOperator));
  if (function->result_type != TypeId::kBoolean)
    return Error{ErrorCode::kWrongObjectType, "op ANY/ALL (array) requires operator to yield boolean"};
  SIDEDB_ASSIGN(const TypeId array_type, resolve_array_type(operands[1]->type.id));
  SIDEDB_ASSIGN(operands[1], context_.coerce_expression(array, {array_type}));
  return make_expression(
      {.kind = kind, .type = {TypeId::kBoolean}, .arguments = std::move(operands), .function = function});
}

}  // namespace sidedb
