#include "catalog/user_object_lookup.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/object_lookup.h"
#include "types/array.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr uint8_t kStable = Function::kStable;

Result<Value> complete_reference(const SystemCatalog& catalog, TypeId type, ObjectReference reference) {
  if (reference.oid == 0 && !reference.name.empty()) {
    SIDEDB_ASSIGN(reference.oid, resolve_object_name(catalog, type, reference.name));
  }
  return make_object_reference({reference.oid, format_object_name(catalog, type, reference.oid)});
}

// A statement evaluates its literals and parameters at its start. A cursor keeps those objects, even if search_path or
// the role changes.
Result<uint32_t> resolve_literal(ExecutionContext& context, TypeId type, std::string_view name) {
  static const char state_owner = 0;
  auto& oids = context.get_node_state<std::map<std::pair<TypeId, std::string>, uint32_t>>(&state_owner);
  uint32_t& oid = oids[{type, std::string(name)}];
  if (oid == 0) {
    SIDEDB_ASSIGN(oid, resolve_object_name(get_system_catalog(context), type, name));
  }
  return oid;
}

Result<Value> complete_references(const FunctionCall& call) {
  const bool is_array = is_array_type(call.get_result_type());
  const TypeId type = is_array ? get_element_type(call.get_result_type()) : call.get_result_type();
  const ExpressionKind kind = call.expression.arguments[0]->kind;
  const bool is_literal = kind == ExpressionKind::kConstant || kind == ExpressionKind::kParameter;
  const auto complete_value = [&](const Value& value) -> Result<Value> {
    ObjectReference reference = get_object_reference(value);
    if (is_literal && reference.oid == 0 && !reference.name.empty()) {
      SIDEDB_ASSIGN(reference.oid, resolve_literal(call.context, type, reference.name));
    }
    return complete_reference(get_system_catalog(call.context), type, reference);
  };
  return is_array ? transform_array(type, type, call.get_string(0), complete_value) : complete_value(call.arguments[0]);
}

Result<Value> find_named_object(const FunctionCall& call) {
  if (call.get_string(0).empty()) return Value();
  SIDEDB_ASSIGN(const Value parsed, parse_text_value(call.get_result_type(), call.get_string(0)));
  Result<Value> reference =
      complete_reference(get_system_catalog(call.context), call.get_result_type(), get_object_reference(parsed));
  if (!reference && has_reason(reference.get_error(), kMissingBuiltinObject)) return Value();
  if (reference || reference.has_error(ErrorCode::kSyntaxError) || reference.has_error(ErrorCode::kFeatureNotSupported))
    return reference;
  return Value();
}

Result<Value> format_type(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Value();
  const auto type = static_cast<TypeId>(call.get_integer(0));
  if (is_supported_type(type) && call.get_integer(0) < kFirstUserOid && !call.arguments[1].is_null())
    return Value::make_string(format_type_with_modifier({type, static_cast<int32_t>(call.get_integer(1))}));
  const std::string name = format_object_name(get_system_catalog(call.context), kRegtype, call.get_integer(0));
  return Value::make_string(type == kUnspecified ? "-" : name.empty() ? "???" : name);
}

// NULL if no object has the OID.
Value test_visibility(const FunctionCall& call, TypeId reference_type, int64_t oid) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  if (const UserObjectPointer object = find_user_object(catalog.get_catalog(), oid))
    return Value::make_boolean(is_user_object_visible(catalog.get_catalog(), *object, catalog.get_search_path()));
  const bool exists = !format_object_name(get_system_catalog(call.context), reference_type, oid).empty();
  return exists ? Value::make_boolean(true) : Value();
}

Result<Value> is_table_visible(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const RelationEntry* relation = catalog.find_relation(call.get_integer(0));
  return relation == nullptr ? Value() : Value::make_boolean(catalog.is_visible(*relation));
}

Result<Value> is_type_visible(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const RelationEntry* relation = catalog.find_row_type(call.get_integer(0));
  return relation == nullptr ? test_visibility(call, kRegtype, call.get_integer(0))
                             : Value::make_boolean(catalog.is_visible(*relation));
}

Result<Value> is_function_visible(const FunctionCall& call) {
  return test_visibility(call, kRegproc, call.get_integer(0));
}

Result<Value> get_own_temporary_schema(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const SchemaEntry* schema = catalog.find_schema(resolve_schema_alias("pg_temp", catalog.get_search_path()));
  return Value::make_integer(schema == nullptr ? 0 : schema->oid);
}

Result<Value> is_other_temporary_schema(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const SchemaEntry* schema = catalog.find_schema(call.get_integer(0));
  return Value::make_boolean(schema != nullptr && is_temporary_schema(schema->name) &&
                             std::ranges::count(catalog.get_search_path(), schema->name) == 0);
}

Result<Value> return_true(const FunctionCall& /*call*/) { return Value::make_boolean(true); }

Result<Value> get_current_schema(const FunctionCall& call) {
  const auto names = get_system_catalog(call.context).list_searched_schemas(/*includes_implicit=*/false);
  return names.empty() ? Value() : Value::make_string(std::string(names.front()));
}

Result<Value> list_current_schemas(const FunctionCall& call) {
  ArrayBuilder builder;
  for (const auto name : get_system_catalog(call.context).list_searched_schemas(call.arguments[0].get_boolean()))
    builder.append_cell({.kind = CellKind::kBytes, .bytes = name});
  return builder.build_array();
}

}  // namespace

void register_lookup_functions(FunctionRegistry& registry) {
  registry.add_function({kResolveObjectFunction, {kAnyType}, kAnyType, complete_references, kStable});
  for (const auto& [name, type] : {std::pair{"to_regclass", kRegclass},
                                   {"to_regtype", kRegtype},
                                   {"to_regproc", kRegproc},
                                   {"to_regprocedure", kRegprocedure},
                                   {"to_regnamespace", kRegnamespace},
                                   {"to_regrole", kRegrole}})
    registry.add_function({name, {kText}, type, find_named_object, kStable});
  registry.add_function({"format_type", {kOid, kInteger}, kText, format_type, kStable | Function::kAcceptsNull});
  registry.add_function({"current_schema", {}, kName, get_current_schema, kStable});
  registry.add_function({"current_schemas", {kBoolean}, get_array_type(kName), list_current_schemas, kStable});
  registry.add_function({"pg_my_temp_schema", {}, kOid, get_own_temporary_schema, kStable});
  registry.add_function({"pg_is_other_temp_schema", {kOid}, kBoolean, is_other_temporary_schema, kStable});
  registry.add_function({"pg_table_is_visible", {kOid}, kBoolean, is_table_visible, kStable});
  registry.add_function({"pg_type_is_visible", {kOid}, kBoolean, is_type_visible, kStable});
  registry.add_function({"pg_function_is_visible", {kOid}, kBoolean, is_function_visible, kStable});
  // All collations and operator classes are in pg_catalog.
  for (const std::string_view name : {"pg_collation_is_visible", "pg_opclass_is_visible"})
    registry.add_function({name, {kOid}, kBoolean, return_true, kStable});
}

}  // namespace sidedb
