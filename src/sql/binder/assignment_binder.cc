#include "sql/binder/assignment_binder.h"

#include <algorithm>

#include "sql/binder/clause_binder.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

// The right side of "(a, b) = ...".
struct AssignmentSource {
  const ParseNode* node = nullptr;
  ExpressionList subquery_columns;
};

// The value of a SET item, or null for DEFAULT. The first item of a multiple-column assignment sets current_source.
Result<ExpressionPointer> bind_assigned_value(ClauseBinder& binder, const ParseNode& node,
                                              AssignmentSource& current_source) {
  if (node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) return nullptr;
  if (node.node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) return binder.bind_expression(node);
  const PgQuery__MultiAssignRef& assignment = *node.multi_assign_ref;
  if (assignment.colno == 1) current_source.node = assignment.source;
  const ParseNode& source = *current_source.node;
  ExpressionList& subquery_columns = current_source.subquery_columns;
  const bool is_row = source.node_case == PG_QUERY__NODE__NODE_ROW_EXPR;
  if (!is_row && (source.node_case != PG_QUERY__NODE__NODE_SUB_LINK ||
                  source.sub_link->sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK)) {
    return make_unsupported_error("a multiple-column assignment from anything but a row constructor or a subquery");
  }
  if (is_row) SIDEDB_TRY(check_no_star(SIDEDB_NODE_LIST(*source.row_expr, args), "a row constructor"));
  if (!is_row && assignment.colno == 1) {
    SIDEDB_ASSIGN(subquery_columns, binder.bind_subquery_columns(*source.sub_link));
  }
  if (std::cmp_not_equal(is_row ? source.row_expr->n_args : subquery_columns.size(), assignment.ncolumns)) {
    return Error{ErrorCode::kSyntaxError, "number of columns does not match number of values"};
  }
  if (!is_row) return subquery_columns[assignment.colno - 1];
  return bind_assigned_value(binder, *source.row_expr->args[assignment.colno - 1], current_source);
}

// array[subscripts] = element
Result<ExpressionPointer> bind_element_assignment(BindContext& context, ClauseBinder& binder, ExpressionPointer array,
                                                  ParseNodeList subscripts, ExpressionPointer element) {
  const SqlType type = array->type;
  if (!is_array_type(type.id))
    return make_unsupported_error(fmt::format("an assignment to a part of type {}", format_type_name(type.id)));
  for (const ParseNode* subscript : subscripts) {
    if (subscript->node_case != PG_QUERY__NODE__NODE_A_INDICES || subscript->a_indices->is_slice != 0)
      return make_unsupported_error("an assignment to a slice or a field");
  }
  if (!element) return make_unsupported_error("DEFAULT for an array element");
  SIDEDB_ASSIGN(element, context.coerce_for_assignment(std::move(element), {get_element_type(type.id), type.modifier},
                                                       "the array element"));
  ExpressionList arguments = {std::move(array), std::move(element)};
  for (const ParseNode* subscript : subscripts) {
    SIDEDB_ASSIGN(const ExpressionPointer index, binder.bind_expression(*subscript->a_indices->uidx));
    SIDEDB_ASSIGN(arguments.emplace_back(),
                  context.coerce_for_assignment(index, {TypeId::kInteger}, "array subscript"));
  }
  return make_expression({.kind = ExpressionKind::kCall,
                          .type = type,
                          .arguments = std::move(arguments),
                          .function = &FunctionRegistry::get_instance().get_function(kAssignElementFunction)});
}

bool is_key_column(const Table& table, ColumnId column) {
  const auto reads_column = [&](const Index& index) {
    return std::ranges::count(index.columns, column, &KeyColumn::column) > 0 ||
           std::ranges::count(index.expression_columns, column) > 0;
  };
  const auto is_derived_key = [&](const Column& generated) {
    return std::ranges::count(generated.generation_columns, column) > 0 && is_key_column(table, generated.id);
  };
  const auto is_constrained_by = [&](const ForeignKey& foreign_key) {
    return std::ranges::count(foreign_key.columns, column) > 0;
  };
  return std::ranges::count(table.primary_key, column, &KeyColumn::column) > 0 ||
         std::ranges::any_of(table.indexes, reads_column) || std::ranges::any_of(table.pending_indexes, reads_column) ||
         std::ranges::any_of(table.columns, is_derived_key) ||
         std::ranges::any_of(table.foreign_keys, is_constrained_by);
}

}  // namespace

Error make_identity_error(const Column& column, std::string message) {
  return {ErrorCode::kGeneratedAlways, std::move(message),
          fmt::format("Column \"{}\" is {}.", column.name,
                      column.is_generated() ? "a generated column" : "an identity column defined as GENERATED ALWAYS")};
}

Result<ExpressionPointer> coerce_to_column(BindContext& context, ExpressionPointer value, const Column& column) {
  return context.coerce_for_assignment(std::move(value), column.type, fmt::format("column \"{}\"", column.name));
}

Result<ExpressionPointer> bind_default_expression(BindContext& context, const ParseNode& node, const Column& column) {
  SIDEDB_ASSIGN(ExpressionPointer value, ExpressionBinder(context, {"DEFAULT"}).bind_expression(node));
  return coerce_to_column(context, std::move(value), column);
}

Result<ExpressionPointer> bind_column_default(BindContext& context, const Column& column) {
  const ColumnDefault& definition = column.default_value;
  switch (definition.kind) {
    case DefaultKind::kNone:
      return make_constant(column.type, Value());
    case DefaultKind::kConstant:
      return coerce_to_column(context, make_constant({TypeId::kUnknown}, Value::make_string(definition.constant_text)),
                              column);
    case DefaultKind::kSequence: {
      const ExpressionPointer id = make_constant({TypeId::kBigint}, Value::make_integer(definition.sequence.value));
      return coerce_to_column(context, make_builtin_call("nextval", {id}), column);
    }
    default: {
      SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(definition.expression));
      // Only the statement that has stored the default needed USAGE on the schemas that it names.
      std::vector<PrivilegeRequirement> requirements = std::exchange(context.get_plan().privilege_requirements, {});
      BindOptions options = context.get_options();
      options.time_zone = {};  // the literals of a stored expression are in UTC
      options.variables = nullptr;
      options.parameter_types.reset();  // the plan has them already
      options.definition_kind = DefinitionKind::kStored;
      BindContext stored_context(context.get_catalog(), options, context.get_plan());
      Result<ExpressionPointer> value = bind_default_expression(stored_context, parsed.get_node(), column);
      for (PrivilegeRequirement& added :
           std::exchange(context.get_plan().privilege_requirements, std::move(requirements))) {
        if (added.object.kind != ObjectKind::kSchema) context.get_plan().add_privilege_requirement(std::move(added));
      }
      return value;
    }
  }
}

Result<RowAssignments> bind_assignments(BindContext& context, const NameScope& scope, TableReference& reference,
                                        ParseNodeList nodes) {
  const Table& table = *reference.table;
  std::set<size_t> subscripted_columns;
  ClauseBinder binder(context, scope, {"UPDATE"});
  AssignmentSource current_source;
  RowAssignments assignments{ExpressionList(table.columns.size()), false};
  for (const ParseNode* node : nodes) {
    const PgQuery__ResTarget& target = *node->res_target;
    SIDEDB_TRY(check_supported_fields(target.base, {"name", "val", "indirection"}));
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, target.name));
    const Column& column = table.columns[column_index];
    ExpressionPointer& value = assignments.column_values[column_index];
    if (value && (target.n_indirection == 0 || !subscripted_columns.contains(column_index)))
      return make_error(ErrorCode::kSyntaxError, "multiple assignments to same column \"{}\"", column.name);
    const ExpressionPointer earlier_value = value;
    SIDEDB_ASSIGN(value, bind_assigned_value(binder, *target.val, current_source));
    if (target.n_indirection > 0) {
      subscripted_columns.insert(column_index);
      SIDEDB_ASSIGN(
          value, bind_element_assignment(context, binder,
                                         earlier_value ? earlier_value : context.bind_column(reference, column_index),
                                         SIDEDB_NODE_LIST(target, indirection), value));
    }
    if (value && (column.identity == IdentityKind::kAlways || column.is_generated())) {
      return make_identity_error(column, fmt::format("column \"{}\" can only be updated to DEFAULT", column.name));
    }
    SIDEDB_ASSIGN(value, value ? coerce_to_column(context, value, column) : bind_column_default(context, column));
    assignments.changes_keys |= is_key_column(table, column.id);
  }
  for (const ExpressionPointer& value : assignments.column_values) context.add_constant_check(value);
  return assignments;
}

}  // namespace sidedb
