#include "sql/binder/bind_context.h"

#include <algorithm>

#include "catalog/materialized_view.h"
#include "catalog/relation_privileges.h"
#include "catalog/user_object_lookup.h"
#include "sql/binder/name_scope.h"
#include "sql/expression/collation.h"
#include "sql/expression/setting_usage.h"
#include "sql/functions/enum_functions.h"
#include "sql/functions/function_records.h"
#include "sql/functions/overload_resolution.h"
#include "sql/system/system_relation.h"
#include "types/array.h"
#include "types/enum_value.h"
#include "types/legacy_input.h"
#include "types/object_reference.h"
#include "types/oid_qualifier.h"
#include "types/record.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// The protocol counts parameters in 16 bits.
constexpr int32_t kMaximumParameterCount = 65'535;
constexpr size_t kMaximumPlannedRelationCount = 1000;
// It only ends the expansion of views that double with each level.
constexpr size_t kMaximumUnplannedRelationCount = 10'000;

// True if every value of source is already a value of target.
bool is_relabeling_cast(TypeId source, SqlType target) {
  if (target.modifier != -1) return false;
  if (is_array_type(source)) return is_relabeling_cast(get_element_type(source), {get_element_type(target.id)});
  if (is_integer_type(source) && is_integer_type(target.id)) return get_type_size(source) <= get_type_size(target.id);
  return source == target.id || (source == TypeId::kVarchar && target.id == TypeId::kText) ||
         (source == TypeId::kText && target.id == TypeId::kVarchar);
}

bool is_regclass_literal(const Expression& literal) {
  return literal.kind == ExpressionKind::kConstant && !literal.constant.is_null() &&
         (literal.type.id == TypeId::kRegclass || get_element_type(literal.type.id) == TypeId::kRegclass);
}

// Replaces each name in literal for which find_oid returns an OID.
Result<Value> replace_regclass_names(const Expression& literal,
                                     absl::FunctionRef<std::optional<uint32_t>(const QualifiedName&)> find_oid) {
  const auto replace_name = [&](const Value& reference) -> Result<Value> {
    const Result<QualifiedName> name = parse_qualified_name(get_object_reference(reference).name);
    const std::optional<uint32_t> oid = name ? find_oid(*name) : std::nullopt;
    return oid ? make_object_reference({*oid}) : reference;
  };
  if (literal.type.id == TypeId::kRegclass) return replace_name(literal.constant);
  return transform_array(TypeId::kRegclass, TypeId::kRegclass, literal.constant.get_string(), replace_name);
}

// operand is text, or an array of it, that a definition casts to target. A stored definition gets the current spelling
// of the constants that operand can yield. So a new definition, whose cast would fail, cannot have such a constant.
Result<ExpressionPointer> respell_legacy_constants(const ExpressionPointer& operand, TypeId target,
                                                   DefinitionKind definition_kind) {
  if (operand->kind == ExpressionKind::kCase || operand->kind == ExpressionKind::kCoalesce) {
    ExpressionList arguments = operand->arguments;
    for (ExpressionPointer& argument : arguments) {
      if (argument->type.id != operand->type.id) continue;  // a condition
      SIDEDB_ASSIGN(argument, respell_legacy_constants(argument, target, definition_kind));
    }
    return replace_arguments(operand, std::move(arguments));
  }
  if (operand->kind != ExpressionKind::kConstant || operand->constant.is_null()) return operand;
  const std::string text = format_value(operand->type.id, operand->constant);
  if (parse_text_value(target, text)) return operand;
  const Result<std::string> spelling = respell_legacy_text(target, text);
  if (!spelling) return operand;
  if (definition_kind == DefinitionKind::kNew) {
    return make_unsupported_error(fmt::format(R"(a cast of the malformed text "{}" to {} in a view, DEFAULT or CHECK)",
                                              text, format_type_name(target)));
  }
  SIDEDB_ASSIGN(Value value, parse_text_value(operand->type.id, *spelling));
  return make_constant({operand->type.id}, std::move(value));
}

}  // namespace

BindContext::BindContext(const Catalog& catalog, const BindOptions& options, Plan& plan)
    : catalog_(catalog), options_(options), plan_(plan) {
  if (!options.parameter_types) return;
  for (const TypeId type : *options.parameter_types) {
    plan.parameter_types.push_back(type == TypeId::kUnspecified ? TypeId::kUnknown : type);
  }
}

size_t BindContext::allocate_slots(size_t slot_count) {
  return std::exchange(plan_.slot_count, plan_.slot_count + slot_count);
}

QueryBindingState& BindContext::get_query_state() {
  if (!query_state_) {
    query_state_ = std::make_shared<QueryBindingState>(
        Planner(plan_, options_.newest_usable_index, options_.estimator),
        options_.is_for_planner ? kMaximumPlannedRelationCount : kMaximumUnplannedRelationCount);
  }
  return *query_state_;
}

Status BindContext::add_explicit_collation(std::string_view name) {
  if (options_.definition_kind == DefinitionKind::kStored) return Ok{};  // its creation has accepted them
  const std::string previous = std::exchange(explicit_collation_, name);
  if (previous.empty() || previous == name || (is_column_collation(previous) && is_column_collation(name))) return Ok{};
  return make_unsupported_error(fmt::format(R"(COLLATE "{}" together with COLLATE "{}")", name, previous));
}

Result<CatalogRelation> BindContext::resolve_relation(const QualifiedName& name) {
  Result<CatalogRelation> relation = sidedb::resolve_relation(catalog_, name, get_search_path());
  if (!relation && (may_name_system_catalog(name) || name.schema_name == "information_schema")) {
    return make_unsupported_error(fmt::format("system catalog \"{}\"", name));
  }
  if (relation) SIDEDB_TRY(check_relation_session(*relation, get_search_path()));
  if (relation && name.schema_name.empty())
    plan_.add_shadowing_names(relation->get_qualified_name(), get_search_path());
  if (!relation) return relation;
  for (PrivilegeRequirement& requirement : list_requirements(catalog_, *relation, 0))
    plan_.add_privilege_requirement(std::move(requirement));
  return relation;
}

Result<SqlType> BindContext::resolve_type_name(const PgQuery__TypeName& type_name) {
  SIDEDB_ASSIGN(const SqlType type, resolve_type(type_name, catalog_, get_search_path()));
  if (const UserObjectPointer object = find_user_type(catalog_, type.id))
    add_named_object(object, *read_relation_name(SIDEDB_NODE_LIST(type_name, names)), type_name.location);
  return type;
}

void BindContext::add_named_object(const UserObjectPointer& object, const QualifiedName& written_name,
                                   int32_t location) {
  if (std::ranges::count(plan_.user_objects, object) == 0) plan_.user_objects.push_back(object);
  if (parse_oid_qualifier(written_name.schema_name) && has_only_oid_names()) return;
  if (const Schema* schema = catalog_.find_schema(object->schema_name))
    plan_.add_privilege_requirement({describe_object(*schema), kUsagePrivilege});
  if (options_.observe_object_name) options_.observe_object_name(location, *object);
}

void BindContext::add_row_type(SqlType type) {
  const CatalogRelation relation = find_row_type_relation(catalog_, type);
  if (relation.table) plan_.row_type_tables.push_back(relation.table);
  if (relation.view) plan_.views.push_back(relation.view);
}

Result<ExpressionPointer> BindContext::bind_enum_definition(TypeId type) const {
  const UserObjectPointer object = find_user_type(catalog_, type);
  if (!object)
    return make_error(ErrorCode::kUndefinedObject, "type with OID {} does not exist", static_cast<uint32_t>(type));
  if (std::ranges::count(plan_.user_objects, object) == 0) plan_.user_objects.push_back(object);
  return make_constant({TypeId::kBytea}, Value::make_string(encode_enum_definition(*object)));
}

Result<ExpressionPointer> BindContext::resolve_enum(ExpressionPointer expression) const {
  SIDEDB_ASSIGN(ExpressionPointer definition, bind_enum_definition(expression->type.id));
  if (expression->kind == ExpressionKind::kConstant) {
    SIDEDB_ASSIGN(Value value,
                  resolve_enum_value(definition->constant.get_string(), expression->type.id, expression->constant));
    return make_constant(expression->type, std::move(value));
  }
  const std::string_view name =
      expression->kind == ExpressionKind::kParameter ? kResolveEnumFunction : kCastToEnumFunction;
  return make_call(FunctionRegistry::get_instance().get_function(name), {std::move(expression), std::move(definition)});
}

Result<TableReference*> BindContext::add_table_reference(const PgQuery__RangeVar& relation) {
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(relation));
  if (find_system_relation(catalog_, name, get_search_path()) != nullptr)
    return make_unsupported_error("INSERT, UPDATE or DELETE on a system catalog");
  SIDEDB_ASSIGN(const CatalogRelation found, resolve_relation(name));
  if (found.view) return make_unsupported_error("INSERT, UPDATE or DELETE on a view");
  if (found.kind != RelationKind::kTable) return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name);
  SIDEDB_TRY(check_is_changeable(*found.table));
  return &add_table_reference(found.table, relation.alias == nullptr ? name.name : relation.alias->aliasname);
}

TableReference& BindContext::add_table_reference(std::shared_ptr<const Table> table, std::string name) {
  // An estimate of the small blocks of the codec, the column slots and the nodes that read the table.
  constexpr size_t kBytesPerColumn = 64;
  constexpr size_t kBytesPerKey = 512;
  Computation::count_allocation(table->columns.size() * kBytesPerColumn + (table->indexes.size() + 1) * kBytesPerKey);
  RowBuilder codec(*table);
  TableReference& reference = plan_.table_references.emplace_back(
      TableReference{std::move(table), std::move(name), plan_.table_references.size(), std::move(codec)});
  add_lock(reference.table->id, &reference);
  return reference;
}

void BindContext::add_view(std::shared_ptr<const View> view) {
  add_lock(view->get_lock_id(), nullptr);
  plan_.views.push_back(std::move(view));
}

void BindContext::add_lock(MapId map, const TableReference* reference) {
  plan_.locks.push_back({map, reference, view_depth_});
}

ExpressionPointer BindContext::bind_column(TableReference& reference, size_t column_index, bool is_row_field) {
  auto position = std::ranges::lower_bound(reference.column_slots, column_index, {}, &ColumnSlot::column_index);
  if (position == reference.column_slots.end() || position->column_index != column_index) {
    position = reference.column_slots.insert(position, {column_index, allocate_slots(), is_row_field});
  }
  position->is_only_row_field &= is_row_field;
  return make_slot_reference(reference.table->columns[column_index].get_collated_type(), position->slot);
}

Result<ExpressionPointer> BindContext::bind_parameter(int32_t number) {
  if (options_.variables != nullptr) {
    const std::string name = fmt::format("${}", number);
    if (auto variable = options_.variables->bind_variable({{std::string_view(name)}}); !variable || *variable)
      return variable;
  }
  if (!options_.parameter_types || number < 1 || number > kMaximumParameterCount) {
    return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", number);
  }
  const size_t index = number - 1;
  if (index >= plan_.parameter_types.size()) plan_.parameter_types.resize(index + 1, TypeId::kUnknown);
  const TypeId type = plan_.parameter_types[index];
  if (!is_supported_type(type)) return make_unsupported_error(fmt::format("parameter type {}", format_type_name(type)));
  if (index < options_.parameter_values.size())
    return resolve_object_reference(make_constant({type}, options_.parameter_values[index]));
  return resolve_object_reference(
      make_expression({.kind = ExpressionKind::kParameter, .type = {type}, .index = index}));
}

Result<ExpressionPointer> BindContext::apply_inferred_type(ExpressionPointer expression) {
  if (expression->kind != ExpressionKind::kParameter || expression->type.id != TypeId::kUnknown ||
      options_.has_extracted_literals)
    return expression;
  return bind_parameter(static_cast<int32_t>(expression->index + 1));
}

Status BindContext::check_parameter_types() const {
  // Only the values of the literals show whether such an index applies.
  for (const TableReference& reference : plan_.table_references) {
    if (options_.has_extracted_literals && !std::ranges::all_of(reference.table->indexes, &Index::is_plain) &&
        !reference.column_slots.empty())
      return make_unsupported_error("a parameter in place of a literal that an index may contain");
  }
  const auto untyped = std::ranges::find(plan_.parameter_types, TypeId::kUnknown);
  if (untyped != plan_.parameter_types.end()) {
    return make_error(ErrorCode::kIndeterminateDatatype, "could not determine data type of parameter ${}",
                      untyped - plan_.parameter_types.begin() + 1);
  }
  return Ok{};
}

ExpressionPointer BindContext::bind_sequence(const Sequence& sequence) {
  const std::pair dependency(sequence.id, QualifiedName{sequence.schema_name, sequence.name});
  if (std::ranges::count(plan_.sequences, dependency) == 0) {
    plan_.sequences.push_back(dependency);
    if (const Schema* schema = catalog_.find_schema(sequence.schema_name))
      plan_.add_privilege_requirement({describe_object(*schema), kUsagePrivilege});
    if (find_relation(catalog_, {"", sequence.name}, get_search_path()).sequence == &sequence)
      plan_.add_shadowing_names(dependency.second, get_search_path());
  }
  return make_constant({TypeId::kBigint}, Value::make_integer(sequence.id.value));
}

void BindContext::add_constant_check(const ExpressionPointer& expression) {
  if (expression && expression->has_constant_operation) plan_.constant_checks.push_back(expression);
}

Result<ExpressionPointer> BindContext::assign_type(const Expression& untyped, TypeId type) {
  if (untyped.kind == ExpressionKind::kConstant) {
    if (untyped.constant.is_null()) return make_constant({type}, Value());
    if (options_.observe_literal) options_.observe_literal(untyped, type);
    Result<Value> parsed = parse_text_value(type, untyped.constant.get_string(), options_.time_zone);
    if (!parsed && options_.definition_kind == DefinitionKind::kStored) {
      SIDEDB_ASSIGN(const std::string spelling, respell_legacy_text(type, untyped.constant.get_string()));
      parsed = parse_text_value(type, spelling);
    }
    SIDEDB_ASSIGN(Value value, std::move(parsed));
    if (type == TypeId::kTimestampTz || get_element_type(type) == TypeId::kTimestampTz) {
      const Result<Value> utc_value = parse_text_value(type, untyped.constant.get_string());
      has_local_time_literal_ |= options_.time_zone != TimeZone() && (!utc_value || *utc_value != value);
    }
    return resolve_object_reference(make_constant({type}, std::move(value)));
  }
  TypeId& parameter_type = plan_.parameter_types[untyped.index];
  if (parameter_type != TypeId::kUnknown && parameter_type != type) {
    return make_error(ErrorCode::kAmbiguousParameter, "inconsistent types deduced for parameter ${}: {} versus {}",
                      untyped.index + 1, format_type_name(parameter_type), format_type_name(type));
  }
  parameter_type = type;
  return bind_parameter(static_cast<int32_t>(untyped.index + 1));
}

Result<ExpressionPointer> BindContext::coerce_expression(ExpressionPointer expression, SqlType target,
                                                         CastContext cast_context) {
  target.collation = expression->type.collation;
  if (expression->type.id == TypeId::kUnknown) {
    if (target.id == TypeId::kInterval && target.modifier >= 0) {  // the fields decide how a literal is read
      if (expression->kind == ExpressionKind::kParameter && options_.has_extracted_literals)
        return make_unsupported_error("a parameter in place of an interval literal with fields");
      if (!expression->constant.is_null()) {
        SIDEDB_ASSIGN(Value interval, parse_interval_with_fields(expression->constant.get_string(), target.modifier));
        return make_constant(target, std::move(interval));
      }
    }
    SIDEDB_ASSIGN(expression, assign_type(*expression, target.id));
    expression = set_collation(std::move(expression), target.collation);
  }
  const TypeId source = expression->type.id;
  const bool keeps_modifier = target.modifier == -1 && cast_context != CastContext::kExplicit;
  if (expression->type == target || (source == target.id && keeps_modifier)) return expression;
  if (!is_cast_allowed(source, target.id, cast_context)) {
    return make_error(ErrorCode::kCannotCoerce, "cannot cast type {} to {}", format_type_name(source),
                      format_type_name(target.id));
  }
  if (options_.definition_kind != DefinitionKind::kNone && is_string_type(get_scalar_type(source)) &&
      has_legacy_syntax(get_scalar_type(target.id))) {
    SIDEDB_ASSIGN(expression, respell_legacy_constants(expression, target.id, options_.definition_kind));
  }
  // A relabeled column is still recognized as a key column.
  const bool is_variable = expression->kind == ExpressionKind::kSlot || expression->kind == ExpressionKind::kParameter;
  if (is_variable && is_relabeling_cast(source, target)) {
    return make_expression({.kind = expression->kind, .type = target, .index = expression->index});
  }
  collect_read_settings(nullptr, target.id, {&expression, 1}, plan_.read_settings);
  return resolve_object_reference(make_expression({.kind = ExpressionKind::kCast,
                                                   .type = target,
                                                   .arguments = {std::move(expression)},
                                                   .cast_context = cast_context}));
}

Result<ExpressionPointer> BindContext::resolve_object_reference(ExpressionPointer expression) const {
  const TypeId type = expression->type.id;
  if (is_enum_type(get_scalar_type(type))) return resolve_enum(std::move(expression));
  if (!is_object_reference_type(type) && !is_object_reference_type(get_element_type(type))) return expression;
  const std::deque<Function>* lookup = options_.functions->find_overloads(kResolveObjectFunction);
  if (lookup == nullptr) return make_unsupported_error(fmt::format("type {} in this context", format_type_name(type)));
  if (view_ != nullptr && is_regclass_literal(*expression)) {
    const auto find_oid = [&](const QualifiedName& name) -> std::optional<uint32_t> {
      for (const ViewRelation& relation : view_->relations) {
        if (name == QualifiedName{relation.written_schema_name, relation.written_name})
          return compute_oid(relation.object_id);
      }
      return std::nullopt;
    };
    SIDEDB_ASSIGN(Value value, replace_regclass_names(*expression, find_oid));
    expression = make_constant({type}, std::move(value));
  }
  ExpressionPointer call = make_call(lookup->front(), {expression});
  if (expression->kind == ExpressionKind::kConstant || expression->kind == ExpressionKind::kParameter)
    plan_.constant_checks.push_back(call);
  return call;
}

Result<ExpressionPointer> BindContext::coerce_for_assignment(ExpressionPointer expression, SqlType target,
                                                             std::string_view description) {
  if (!is_cast_allowed(expression->type.id, target.id, CastContext::kAssignment)) {
    return make_error(ErrorCode::kDatatypeMismatch, "{} must be of type {}, but the expression is of type {}",
                      description, format_type_name(target.id), format_type_name(expression->type.id));
  }
  return coerce_expression(std::move(expression), target, CastContext::kAssignment);
}

Result<ExpressionPointer> BindContext::resolve_unknown_type(ExpressionPointer expression) {
  if (expression->type.id != TypeId::kUnknown) return expression;
  return coerce_expression(std::move(expression), {TypeId::kText});
}

Result<SqlType> BindContext::coerce_to_common_type(std::span<ExpressionPointer> expressions,
                                                   std::string_view construct) {
  SIDEDB_ASSIGN(const TypeId type, select_common_type(list_expression_types(expressions), construct));
  for (ExpressionPointer& expression : expressions) {
    SIDEDB_ASSIGN(expression, coerce_expression(expression, {type}));
  }
  const SqlType first_type = expressions.front()->type;
  const bool have_same_modifier = std::ranges::all_of(
      expressions, [&](const ExpressionPointer& expression) { return expression->type == first_type; });
  return SqlType{type, have_same_modifier ? first_type.modifier : -1, combine_collations(expressions)};
}

Result<SqlType> resolve_type(const PgQuery__TypeName& type_name, const Catalog& catalog,
                             const SearchPath& search_path) {
  Result<SqlType> type = resolve_type(type_name);
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(type_name, names)));
  const bool has_user_schema =
      !name.schema_name.empty() && name.schema_name != "pg_catalog" && name.schema_name != "information_schema";
  if (!type.has_error(ErrorCode::kUndefinedObject) && !has_user_schema) return type;
  if (const UserObjectPointer object = find_user_type(catalog, name, search_path)) {
    SIDEDB_TRY(check_supported_fields(type_name.base, {"names", "typemod", "array_bounds"}));
    return SqlType{type_name.n_array_bounds == 0 ? get_type_id(*object) : get_array_type(get_type_id(*object))};
  }
  if (has_user_schema) type = make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
  if (!find_relation(catalog, name, search_path) && find_system_relation(catalog, name, search_path) == nullptr)
    return type;
  return make_unsupported_error(fmt::format("the row type of \"{}\"", name));
}

std::vector<QualifiedName> list_regclass_names(const Expression& literal) {
  std::vector<QualifiedName> names;
  if (!is_regclass_literal(literal)) return names;
  std::ignore = replace_regclass_names(literal, [&](const QualifiedName& name) -> std::optional<uint32_t> {
    names.push_back(name);
    return std::nullopt;
  });
  return names;
}

Result<size_t> resolve_column_name(const Table& table, std::string_view name) {
  if (const Column* column = table.find_column(name)) return table.get_column_index(column->id);
  return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name, table.name);
}

std::vector<TypeId> list_expression_types(std::span<const ExpressionPointer> expressions) {
  std::vector<TypeId> types;
  for (const ExpressionPointer& expression : expressions) types.push_back(expression->type.id);
  return types;
}

}  // namespace sidedb
