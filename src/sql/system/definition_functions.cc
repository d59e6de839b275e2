#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/binder/bind_context.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/parser/quoting.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/object_definitions.h"
#include "sql/system/object_lookup.h"
#include "sql/system/relation_sizes.h"
#include "sql/system/routine_catalogs.h"
#include "sql/system/view_printer.h"
#include "types/object_reference.h"
#include "types/scalar_text.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr uint8_t kStable = Function::kStable;

bool is_pretty(const FunctionCall& call) {
  return call.get_argument_type(call.arguments.size() - 1) == kBoolean && call.arguments.back().get_boolean();
}

Value make_string_or_null(std::string_view text) {
  return text.empty() ? Value() : Value::make_string(std::string(text));
}

// The relation that the first argument, an oid, a regclass or a name, denotes. Null for an unknown OID.
Result<const RelationEntry*> find_relation_argument(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const TypeId type = call.get_argument_type(0);
  if (type == kOid) return catalog.find_relation(call.get_integer(0));
  if (type == kRegclass) return catalog.find_relation(get_object_reference(call.arguments[0]).oid);
  SIDEDB_ASSIGN(const uint32_t oid, resolve_object_name(catalog, kRegclass, call.get_string(0)));
  return catalog.find_relation(oid);
}

Result<Value> get_index_definition(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* index, find_relation_argument(call));
  if (index == nullptr || index->kind != ClassKind::kIndex) return Value();
  const int64_t number = call.arguments.size() > 1 ? call.get_integer(1) : 0;
  if (number == 0)
    return Value::make_string(format_index_definition(get_system_catalog(call.context), *index, is_pretty(call)));
  return Value::make_string(format_index_column(get_system_catalog(call.context), *index, number - 1, is_pretty(call)));
}

Result<Value> get_constraint_definition(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const ConstraintEntry* constraint = catalog.find_constraint(call.get_integer(0));
  if (constraint == nullptr) return Value();
  return Value::make_string(format_constraint_definition(catalog, *constraint, is_pretty(call)));
}

Result<Value> get_expression_text(const FunctionCall& call) {
  return make_string_or_null(
      format_referenced_expression(get_system_catalog(call.context), call.get_string(0), is_pretty(call)).value_or(""));
}

Result<Value> get_view_definition(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* relation, find_relation_argument(call));
  if (relation == nullptr || (relation->kind != ClassKind::kView && relation->view == nullptr)) return Value();
  return make_checked_string(print_view_query(get_system_catalog(call.context), *relation));
}

Result<Value> get_rule_definition(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* relation, find_relation_argument(call));
  SIDEDB_ASSIGN(const Value query, get_view_definition(call));
  if (query.is_null()) return Value();
  return Value::make_string(fmt::format("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {} DO INSTEAD {}",
                                        relation->format_qualified_name(), query.get_string()));
}

Result<Value> get_serial_sequence(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* relation, find_relation_argument(call));
  if (!relation->is_user_table()) return Value();
  const Table& table = *relation->table;
  SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, call.get_string(1)));
  const SystemCatalog& catalog = get_system_catalog(call.context);
  for (const auto& [id, sequence] : catalog.get_catalog().sequences) {
    if (sequence.owner_table == table.id && sequence.owner_column == table.columns[column_index].id)
      return Value::make_string(catalog.find_relation(compute_oid(sequence.get_object_id()))->format_qualified_name());
  }
  return Value();
}

Result<Value> get_last_sequence_value(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* relation, find_relation_argument(call));
  if (relation == nullptr || relation->sequence == nullptr)
    return Error{ErrorCode::kWrongObjectType, "the argument of pg_sequence_last_value is not a sequence"};
  const Sequence& sequence = *relation->sequence;
  const NamedObject object{ObjectKind::kSequence, sequence.get_object_id(), sequence.name};
  if (!get_authorization(*call.context.session)
           .has_any_privilege(object.kind, object.id, kSelectPrivilege | kUsagePrivilege))
    return make_permission_error(object);
  const Result<Sequence> state = call.context.get_engine().get_sequence_state(sequence.id);
  if (state.has_error(ErrorCode::kUndefinedTable)) return Value();  // it was dropped after a cursor took its catalog
  // The catalog alone shows that a sequence has not been used.
  if (!state && sequence.reserved_count != 0) return state.get_error();
  const std::optional<int64_t> value = get_last_reserved_value(state ? *state : sequence);
  return value ? Value::make_integer(*value) : Value();
}

Result<Value> get_trigger_definition(const FunctionCall& call) {
  return make_string_or_null(format_trigger_definition(get_system_catalog(call.context), call.get_integer(0),
                                                       call.arguments.size() == 2 && call.arguments[1].get_boolean()));
}

Result<Value> get_function_arguments(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  if (const UserObjectPointer object = find_user_routine(catalog.get_catalog(), call.get_integer(0)))
    return Value::make_string(format_routine_arguments(catalog, *object->get_routine(),
                                                       call.expression.function->name == "pg_get_function_arguments"));
  const Function* procedure = find_procedure(call.get_integer(0));
  if (procedure == nullptr) return Value();
  return Value::make_string(format_parameter_types(get_system_catalog(call.context), *procedure, ", "));
}

Result<Value> get_function_result(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  if (const UserObjectPointer object = find_user_routine(catalog.get_catalog(), call.get_integer(0)))
    return make_string_or_null(format_routine_result(catalog, *object->get_routine()));
  const Function* procedure = find_procedure(call.get_integer(0));
  if (procedure == nullptr) return Value();
  const uint32_t type_oid = get_signature_type_oid(procedure->result_type);
  return Value::make_string((procedure->set_returning ? "SETOF " : "") +
                            format_object_name(get_system_catalog(call.context), kRegtype, type_oid));
}

Result<Value> get_object_comment(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  const auto get_comment = [&](const auto* object, std::string_view catalog_name) {
    const bool is_match = object != nullptr && (call.arguments.size() == 1 || call.get_string(1) == catalog_name);
    return is_match ? make_string_or_null(object->comment) : Value();
  };
  const int64_t oid = call.get_integer(0);
  if (const RelationEntry* relation = catalog.find_relation(oid)) return get_comment(relation, "pg_class");
  if (const SchemaEntry* schema = catalog.find_schema(oid)) return get_comment(schema, "pg_namespace");
  if (const UserObjectPointer object = find_user_object(catalog.get_catalog(), oid);
      object && compute_oid(object->id) == oid)
    return get_comment(object.get(), object->is_type()                  ? "pg_type"
                                     : object->get_routine() != nullptr ? "pg_proc"
                                                                        : "pg_extension");
  return get_comment(catalog.find_constraint(oid), "pg_constraint");
}

Result<Value> get_column_comment(const FunctionCall& call) {
  const Column* column = get_system_catalog(call.context).find_user_column(call.get_integer(0), call.get_integer(1));
  return column == nullptr ? Value() : make_string_or_null(column->comment);
}

Result<Value> is_publishable(const FunctionCall& call) {
  SIDEDB_ASSIGN(const RelationEntry* relation, find_relation_argument(call));
  return relation == nullptr ? Value() : Value::make_boolean(relation->is_user_table());
}

Result<Value> get_encoding_name(const FunctionCall& call) {
  constexpr int64_t kUtf8Encoding = 6;
  if (call.arguments.empty() || call.get_integer(0) == kUtf8Encoding) return Value::make_string("UTF8");
  return make_unsupported_error(fmt::format("encoding {}", call.get_integer(0)));
}

// Uses the smallest unit in which the rounded size is below 10240.
Result<Value> format_byte_count(const FunctionCall& call) {
  constexpr std::string_view kUnits[] = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  const TypeId type = call.get_argument_type(0);
  const Result<int64_t> integer = parse_integer(kBigint, format_value(type, call.arguments[0]));
  if (!integer) return make_unsupported_error("pg_size_pretty of a numeric that is not a bigint");
  const Int128 size = *integer;
  for (size_t i = 0;; ++i) {
    const Int128 unit_bytes = Int128{1} << (10 * i);
    const auto count = static_cast<int64_t>((size + (size < 0 ? -unit_bytes : unit_bytes) / 2) / unit_bytes);
    if ((count > -10240 && count < 10240) || i + 1 == std::size(kUnits))
      return Value::make_string(fmt::format("{} {}", count, kUnits[i]));
  }
}

Result<Value> return_null(const FunctionCall& /*call*/) { return Value(); }

Result<Value> return_zero(const FunctionCall& /*call*/) { return Value::make_integer(0); }
Result<Value> return_empty_text(const FunctionCall& /*call*/) { return Value::make_string(""); }

Result<RowGenerator> start_empty_set(const FunctionCall& /*call*/) { return make_list_generator({}); }

// SideDB has no objects of these kinds, so each function has PostgreSQL's result for that case.
void register_absent_object_functions(FunctionRegistry& registry) {
  registry.add_with_optional_parameters({"pg_get_triggerdef", {kOid, kBoolean}, kText, get_trigger_definition, kStable},
                                        1);
  for (const std::string_view name : {"pg_get_partkeydef", "pg_get_partition_constraintdef", "pg_get_statisticsobjdef",
                                      "pg_get_statisticsobjdef_columns", "pg_get_function_sqlbody"})
    registry.add_function({name, {kOid}, kText, return_null, kStable});
  registry.add_function({"shobj_description", {kOid, kName}, kText, return_null, kStable});
  registry.add_function({"pg_statistics_obj_is_visible", {kOid}, kBoolean, return_null, kStable});
  registry.add_function({"pg_my_temp_schema", {}, kOid, return_zero, kStable});
  registry.add_function({"pg_is_other_temp_schema", {kOid}, kBoolean, return_zero, kStable});
  registry.add_function({"pg_tablespace_location", {kOid}, kText, return_empty_text, kStable});
  add_set_returning_function(registry, {"pg_partition_ancestors", {kRegclass}, kRegclass},
                             {start_empty_set, {{"relid", {kRegclass}}}});
}

}  // namespace

void register_definition_functions(FunctionRegistry& registry) {
  const auto add_text_function = [&](std::string_view name, std::vector<TypeId> types,
                                     decltype(Function::compute) compute, size_t optional_count = 0) {
    registry.add_with_optional_parameters({name, std::move(types), kText, compute, kStable}, optional_count);
  };
  add_text_function("pg_get_indexdef", {kOid}, get_index_definition);
  add_text_function("pg_get_indexdef", {kOid, kInteger, kBoolean}, get_index_definition);
  add_text_function("pg_get_constraintdef", {kOid, kBoolean}, get_constraint_definition, 1);
  add_text_function("pg_get_expr", {kNodeTree, kOid, kBoolean}, get_expression_text, 1);
  add_text_function("pg_get_viewdef", {kOid, kBoolean}, get_view_definition, 1);
  add_text_function("pg_get_viewdef", {kText, kBoolean}, get_view_definition, 1);
  add_text_function("pg_get_viewdef", {kOid, kInteger}, get_view_definition);
  add_text_function("pg_get_ruledef", {kOid, kBoolean}, get_rule_definition, 1);
  add_text_function("pg_get_serial_sequence", {kText, kText}, get_serial_sequence);
  add_text_function("pg_get_function_arguments", {kOid}, get_function_arguments);
  add_text_function("pg_get_function_identity_arguments", {kOid}, get_function_arguments);
  add_text_function("pg_get_function_result", {kOid}, get_function_result);
  add_text_function("obj_description", {kOid, kName}, get_object_comment, 1);
  add_text_function("col_description", {kOid, kInteger}, get_column_comment);
  for (const TypeId type : {kBigint, kNumeric}) add_text_function("pg_size_pretty", {type}, format_byte_count);
  registry.add_function({"pg_sequence_last_value", {kRegclass}, kBigint, get_last_sequence_value, kStable});
  registry.add_function({"pg_relation_is_publishable", {kRegclass}, kBoolean, is_publishable, kStable});
  registry.add_function({"pg_encoding_to_char", {kInteger}, kName, get_encoding_name, kStable});
  registry.add_function({"getdatabaseencoding", {}, kName, get_encoding_name, kStable});
  register_size_functions(registry);
  register_absent_object_functions(registry);
}

}  // namespace sidedb
