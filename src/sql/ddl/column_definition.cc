#include "sql/ddl/column_definition.h"

#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/binder/assignment_binder.h"
#include "sql/binder/bind_context.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/storage_hints.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/system/object_literals.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

// PostgreSQL's limit, which counts dropped columns.
constexpr size_t kMaximumColumnCount = 1600;

constexpr std::pair<std::string_view, TypeId> kSerialTypes[] = {
    {"smallserial", TypeId::kSmallint}, {"serial2", TypeId::kSmallint}, {"serial", TypeId::kInteger},
    {"serial4", TypeId::kInteger},      {"bigserial", TypeId::kBigint}, {"serial8", TypeId::kBigint}};

std::optional<TypeId> find_serial_type(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_typmods != 0 || type_name.n_array_bounds != 0) return std::nullopt;
  for (const auto& [name, type] : kSerialTypes) {
    if (name == get_string(*type_name.names[0])) return type;
  }
  return std::nullopt;
}

// Recognizes the defaults that a loader can compute without evaluating expressions.
void classify_default(const Expression& value, const Column& column, ColumnDefault& definition) {
  const Expression& source = value.kind == ExpressionKind::kCast ? *value.arguments[0] : value;
  const std::string_view function_name = source.kind == ExpressionKind::kCall ? source.function->name : "";
  if (value.kind == ExpressionKind::kConstant) {
    definition.kind = value.constant.is_null() ? DefaultKind::kNone : DefaultKind::kConstant;
    if (!value.constant.is_null()) definition.constant_text = format_value(column.type.id, value.constant);
  } else if (function_name == "nextval" && source.arguments[0]->kind == ExpressionKind::kConstant &&
             !source.arguments[0]->constant.is_null() && is_integer_type(column.type.id)) {
    definition = {DefaultKind::kSequence};
    definition.sequence = SequenceId(static_cast<uint32_t>(source.arguments[0]->constant.get_integer()));
  } else if (function_name == "now" && column.type.id == TypeId::kTimestampTz && value.type == column.type) {
    definition.kind = DefaultKind::kCurrentTimestamp;
  } else {
    definition.kind = DefaultKind::kExpression;
  }
}

// Applies [NOT] DEFERRABLE or INITIALLY to the constraint before it.
Status apply_constraint_attribute(PgQuery__ConstrType attribute, const PgQuery__Constraint* previous,
                                  ColumnDeclaration& declaration) {
  if (declaration.constraints.empty() || declaration.constraints.back().node != previous ||
      previous->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
    return Error{ErrorCode::kSyntaxError, "misplaced DEFERRABLE or INITIALLY clause"};
  }
  ConstraintDeclaration& constraint = declaration.constraints.back();
  constraint.is_initially_deferred |= attribute == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
  constraint.is_deferrable |=
      constraint.is_initially_deferred || attribute == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE;
  return Ok{};
}

Status read_column_constraints(const PgQuery__ColumnDef& definition, ColumnDeclaration& declaration) {
  Column& column = declaration.column;
  bool is_declared_nullable = false;
  size_t default_count = declaration.has_sequence ? 1 : 0;
  const PgQuery__Constraint* previous = nullptr;
  for (const ParseNode* node : SIDEDB_NODE_LIST(definition, constraints)) {
    const PgQuery__Constraint& constraint = *node->constraint;
    if (constraint.contype >= PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) {
      SIDEDB_TRY(apply_constraint_attribute(constraint.contype, previous, declaration));
      continue;
    }
    previous = &constraint;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      is_declared_nullable = true;
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      column.is_not_null = true;
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      ++default_count;
      declaration.default_expression = constraint.raw_expr;
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY) {
      ++default_count;
      declaration.has_sequence = column.is_not_null = true;
      declaration.identity = &constraint;
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED) {
      ++default_count;
      declaration.generation_expression = constraint.raw_expr;
    } else {
      declaration.constraints.push_back({&constraint, {definition.colname}, constraint.conname});
    }
  }
  if (default_count > 1)
    return make_error(ErrorCode::kSyntaxError, "multiple default values specified for column \"{}\"", column.name);
  if (!is_declared_nullable || !column.is_not_null) return Ok{};
  return make_error(ErrorCode::kSyntaxError, "conflicting NULL/NOT NULL declarations for column \"{}\"", column.name);
}

}  // namespace

Result<ColumnDeclaration> read_column_declaration(const DdlContext& context, const PgQuery__ColumnDef& definition) {
  SIDEDB_TRY(check_supported_fields(definition.base,
                                    {"colname", "type_name", "is_local", "constraints", "coll_clause", "compression"}));
  ColumnDeclaration declaration{{.name = definition.colname}};
  if (const std::optional<TypeId> serial_type = find_serial_type(*definition.type_name)) {
    declaration.column.type = {*serial_type};
    declaration.has_sequence = declaration.column.is_not_null = true;
  } else {
    SIDEDB_TRY(set_column_type(context, declaration.column, definition));
  }
  SIDEDB_TRY(read_column_constraints(definition, declaration));
  return declaration;
}

Status set_column_type(const DdlContext& context, Column& column, const PgQuery__ColumnDef& definition) {
  SIDEDB_ASSIGN(column.type, resolve_type(*definition.type_name, *context.get_catalog(), context.get_search_path()));
  SIDEDB_TRY(check_type_usage(context.get_session(), column.type));
  SIDEDB_TRY(check_column_type(column.type.id));
  column.hints = {.statistics_target = column.hints.statistics_target};
  if (definition.coll_clause != nullptr) {
    const ParseNodeList collation = SIDEDB_NODE_LIST(*definition.coll_clause, collname);
    SIDEDB_TRY(check_column_collation(collation, column.type.id));
    column.hints.has_c_collation = get_string(*collation.back()) == "C";
  }
  return set_compression(column, definition.compression);
}

Status check_column_name_unused(std::string_view relation_name, std::span<const Column> columns,
                                std::string_view name) {
  if (std::ranges::count(columns, name, &Column::name) > 0) {
    return make_error(ErrorCode::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)", name,
                      relation_name);
  }
  if (!is_system_column_name(name)) return Ok{};
  return make_error(ErrorCode::kDuplicateColumn, "column name \"{}\" conflicts with a system column name", name);
}

Result<ColumnId> append_column(Table& table, Column column) {
  SIDEDB_TRY(check_column_name_unused(table.name, table.columns, column.name));
  if (table.last_column_id.value >= kMaximumColumnCount) {
    return make_error(ErrorCode::kTooManyColumns, "tables can have at most {} columns", kMaximumColumnCount);
  }
  column.id = ColumnId(++table.last_column_id.value);
  return table.columns.emplace_back(std::move(column)).id;
}

Result<ColumnDefault> build_column_default(const DdlContext& context, const Column& column,
                                           const ParseNode& expression) {
  const CatalogPointer catalog = context.get_catalog();
  ColumnDefault result;
  Plan plan;
  BindContext session_binding(*catalog, context.get_bind_options(DefinitionKind::kNew), plan);
  SIDEDB_ASSIGN(const ExpressionPointer value, bind_default_expression(session_binding, expression, column));
  SIDEDB_ASSIGN(const std::string text, format_expression(expression));
  SIDEDB_ASSIGN(result.expression, qualify_sequence_names(context, text));
  SIDEDB_ASSIGN(result.expression, qualify_names_with_oids(context.get_session(), {}, result.expression));
  classify_default(*value, column, result);
  if (result.kind == DefaultKind::kConstant && column.type.modifier >= 0 && session_binding.has_local_time_literal()) {
    // A later change of the precision needs the value in this time zone, before it is rounded.
    const TypeId type = column.type.id;
    SIDEDB_ASSIGN(const ExpressionPointer exact_value,
                  bind_default_expression(session_binding, expression, {.name = column.name, .type = {type}}));
    if (get_scalar_type(type) == TypeId::kTimestampTz && exact_value->kind == ExpressionKind::kConstant) {
      result.expression =
          fmt::format("{}::{}", quote_literal(format_value(type, exact_value->constant)), get_catalog_type_name(type));
    }
  }
  if (result.kind != DefaultKind::kExpression) return result;
  Plan stored_plan;
  BindContext stored_binding(*catalog, {}, stored_plan);
  SIDEDB_ASSIGN(
      const auto stored_value,
      bind_column_default(stored_binding, {.name = column.name, .type = column.type, .default_value = result}));
  if (!plan.calls_routines || session_binding.has_local_time_literal())
    SIDEDB_TRY(check_independent_of_time_zone(*value, *stored_value));
  return result;
}

Status resolve_default_objects(const DdlContext& context, ObjectId table, ColumnId column) {
  SIDEDB_ASSIGN(const auto definition, context.get_table(table));
  const ColumnDefault& default_value = definition->get_column(column).default_value;
  if (default_value.kind != DefaultKind::kExpression) return Ok{};
  SIDEDB_ASSIGN(const std::string text,
                replace_names_by_oids(context.get_session(), *definition, default_value.expression));
  if (text == default_value.expression) return Ok{};
  return context.edit_column(table, column, [&](Column& edited) { edited.default_value.expression = text; });
}

Result<std::string> qualify_sequence_names(const DdlContext& context, std::string_view expression) {
  const CatalogPointer catalog = context.get_catalog();
  const auto qualify_name = [&](std::string_view text) -> Result<std::string> {
    SIDEDB_ASSIGN(const QualifiedName name, parse_qualified_name(text));
    SIDEDB_ASSIGN(const CatalogRelation relation, resolve_relation(*catalog, name, context.get_search_path()));
    SIDEDB_TRY(check_relation_kind(relation, RelationKind::kSequence));
    return format_sequence_name(*relation.sequence);
  };
  return map_sequence_names(expression, qualify_name);
}

Result<ColumnDefault> rebuild_column_default(const DdlContext& context, const Column& column,
                                             const ParseNode& expression) {
  const CatalogPointer catalog = context.get_catalog();
  Plan plan;
  BindContext binding(*catalog, {.definition_kind = DefinitionKind::kStored}, plan);
  SIDEDB_ASSIGN(const ExpressionPointer value, bind_default_expression(binding, expression, column));
  ColumnDefault result;
  SIDEDB_ASSIGN(result.expression, format_expression(expression));
  classify_default(*value, column, result);
  return result;
}

std::vector<SequenceId> list_default_sequences(const Catalog& catalog, const Column& column) {
  if (column.default_value.kind == DefaultKind::kSequence) return {column.default_value.sequence};
  Plan plan;
  BindContext context(catalog, {}, plan);
  if (column.default_value.kind != DefaultKind::kExpression || !bind_column_default(context, column)) return {};
  const auto sequences = std::views::keys(plan.sequences);
  return {sequences.begin(), sequences.end()};
}

bool does_default_use_sequence(const Catalog& catalog, const Column& column, SequenceId sequence) {
  return std::ranges::count(list_default_sequences(catalog, column), sequence) > 0;
}

Status check_independent_of_time_zone(const Expression& in_session_zone, const Expression& in_utc) {
  if (are_expressions_equal(in_session_zone, in_utc)) return Ok{};
  Error error = make_unsupported_error(
      "a timestamptz literal that depends on the session's time zone, inside a CHECK or DEFAULT expression,");
  error.hint = "Write the literal with its UTC offset.";
  return error;
}

}  // namespace sidedb
