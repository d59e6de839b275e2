#include "sql/system/routine_catalogs.h"

#include "catalog/user_object_lookup.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/role_catalogs.h"
#include "sql/system/user_object_catalogs.h"
#include "types/record.h"

namespace sidedb {
namespace {

// By RoutineLanguage.
constexpr std::array<uint32_t, 3> kLanguageOids = {12, 14, 13'567};

constexpr std::string_view kProcedureColumns = R"(
    oid oid, proname name, pronamespace oid, proowner oid, prolang oid, procost float4, prorows float4,
    provariadic oid, prosupport regproc -, prokind char, prosecdef bool, proleakproof bool, proisstrict bool,
    proretset bool, provolatile char, proparallel char, pronargs int2, pronargdefaults int2, prorettype oid,
    proargtypes oidvector, proallargtypes _oid, proargmodes _char, proargnames _text,
    proargdefaults pg_node_tree NULL, protrftypes _oid NULL, prosrc text, probin text NULL,
    prosqlbody pg_node_tree NULL, proconfig _text, proacl _aclitem)";

void add_builtin_procedure(const Function& function, SystemRowSink add_row) {
  std::vector<int64_t> types;
  types.reserve(function.parameter_types.size());
  for (const TypeId type : function.parameter_types) types.push_back(get_signature_type_oid(type));
  const char kind = !function.aggregate ? 'f' : function.aggregate->compute_in_window != nullptr ? 'w' : 'a';
  add_row({get_procedure_oid(function),
           function.name,
           kCatalogSchemaOid,
           kAdministratorRole.value,
           kLanguageOids[0],
           Value::make_float(1),
           Value::make_float(0),
           (function.flags & Function::kVariadic) != 0 ? types.back() : 0,
           kind,
           false,
           false,
           function.is_strict(),
           function.set_returning != nullptr,
           "isv"[static_cast<size_t>(function.get_volatility())],
           's',
           types.size(),
           0,
           get_signature_type_oid(function.result_type),
           make_integer_array(TypeId::kOidVector, types),
           nullptr,
           nullptr,
           nullptr,
           function.name,
           nullptr,
           nullptr});
}

void add_user_procedure(const SystemCatalog& catalog, const UserObject& object, SystemRowSink add_row) {
  const UserRoutine& routine = *object.get_routine();
  std::vector<int64_t> input_types;
  std::vector<int64_t> all_types;
  ArrayBuilder modes;
  ArrayBuilder names;
  ArrayBuilder settings;
  bool has_modes = false;
  bool has_names = false;
  size_t default_count = 0;
  TypeId variadic_type = TypeId::kUnspecified;
  for (const RoutineParameter& parameter : routine.parameters) {
    all_types.push_back(static_cast<uint32_t>(get_external_type(parameter.type).id));
    if (parameter.is_input()) input_types.push_back(all_types.back());
    if (parameter.mode == ParameterMode::kVariadic)
      variadic_type =
          parameter.type.id == TypeId::kAnyArray ? TypeId::kAnyElement : get_element_type(parameter.type.id);
    modes.append_value(TypeId::kInternalChar, Value::make_string(std::string(1, static_cast<char>(parameter.mode))));
    names.append_cell(Cell::make_bytes(parameter.name));
    has_modes |= parameter.mode != ParameterMode::kIn;
    has_names |= !parameter.name.empty();
    default_count += parameter.default_expression.empty() ? 0 : 1;
  }
  for (const auto& [name, value] : routine.settings)
    settings.append_value(TypeId::kText, Value::make_string(fmt::format("{}={}", name, value)));
  const NamedObject secured_object = describe_object(object);
  add_row({compute_oid(object.id),
           object.name,
           catalog.find_schema(object.schema_name)->oid,
           get_owner_oid(catalog, secured_object),
           kLanguageOids.at(static_cast<size_t>(routine.language)),
           Value::make_float(static_cast<float>(routine.cost)),
           Value::make_float(routine.returns_set ? static_cast<float>(routine.row_estimate) : 0),
           variadic_type,
           routine.is_procedure ? 'p' : 'f',
           routine.is_security_definer,
           routine.is_leakproof,
           routine.is_strict,
           routine.returns_set,
           routine.volatility,
           routine.parallel_safety,
           input_types.size(),
           default_count,
           get_external_type(routine.result_type).id,
           make_integer_array(TypeId::kOidVector, input_types),
           has_modes ? make_integer_array(TypeId::kOidArray, all_types) : Value(),
           has_modes ? *modes.build_array() : Value(),
           has_names ? *names.build_array() : Value(),
           routine.body,
           routine.settings.empty() ? Value() : *settings.build_array(),
           make_access_list(catalog, secured_object)});
}

void generate_procedures(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const Function& function : list_procedures()) add_builtin_procedure(function, add_row);
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    if (object->get_routine() != nullptr) add_user_procedure(catalog, *object, add_row);
  }
}

constexpr std::string_view kLanguageColumns = R"(
    oid oid, lanname name, lanowner oid 10, lanispl bool, lanpltrusted bool, lanplcallfoid oid 0,
    laninline oid 0, lanvalidator oid 0, lanacl _aclitem NULL)";

void generate_languages(const SystemCatalog& /*catalog*/, SystemRowSink add_row) {
  add_row({kLanguageOids[0], "internal", false, false});
  add_row({kLanguageOids[1], "sql", false, true});
  add_row({kLanguageOids[2], "plpgsql", true, true});
}

constexpr std::string_view kTriggerCatalogColumns = R"(
    oid oid, tgrelid oid, tgparentid oid 0, tgname name, tgfoid oid, tgtype int2, tgenabled char, tgisinternal bool f,
    tgconstrrelid oid 0, tgconstrindid oid 0, tgconstraint oid 0, tgdeferrable bool f, tginitdeferred bool f,
    tgnargs int2, tgattr int2vector, tgargs bytea, tgqual pg_node_tree, tgoldtable name NULL, tgnewtable name NULL)";

void generate_triggers(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  if (!relation.is_user_table()) return;
  for (const Trigger& trigger : relation.table->triggers) {
    std::vector<int64_t> columns;
    columns.reserve(trigger.columns.size());
    for (const ColumnId column : trigger.columns) columns.push_back(column.value);
    std::string arguments;
    for (const std::string& argument : trigger.arguments) arguments.append(argument).push_back('\0');
    add_row({compute_oid(trigger.id), relation.oid, trigger.name, compute_oid(trigger.function), trigger.flags,
             trigger.is_enabled ? 'O' : 'D', trigger.arguments.size(), make_integer_array(TypeId::kInt2Vector, columns),
             arguments, trigger.condition.empty() ? Value() : Value::make_string(trigger.condition)});
  }
}

constexpr std::string_view kTriggersQuery = R"sql(
SELECT current_database() AS trigger_catalog, nspname AS trigger_schema, tgname AS trigger_name,
       event::varchar AS event_manipulation, current_database() AS event_object_catalog, nspname AS event_object_schema,
       relname AS event_object_table,
       (rank() OVER (PARTITION BY tgrelid, event, tgtype & 3 ORDER BY tgname))::int AS action_order,
       substring(pg_get_triggerdef(pg_trigger.oid) FROM ' WHEN \((.+)\) EXECUTE FUNCTION')::varchar AS action_condition,
       substring(pg_get_triggerdef(pg_trigger.oid) FROM 'EXECUTE FUNCTION .*')::varchar AS action_statement,
       CASE tgtype & 1 WHEN 1 THEN 'ROW' ELSE 'STATEMENT' END::varchar AS action_orientation,
       CASE tgtype & 2 WHEN 2 THEN 'BEFORE' ELSE 'AFTER' END::varchar AS action_timing,
       NULL::name AS action_reference_old_table, NULL::name AS action_reference_new_table,
       NULL::name AS action_reference_old_row, NULL::name AS action_reference_new_row, NULL::timestamptz AS created
FROM pg_trigger, pg_class, pg_namespace, (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) AS events (flag, event)
WHERE pg_class.oid = tgrelid AND pg_namespace.oid = relnamespace AND tgtype & flag <> 0
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))sql";

constexpr std::string_view kRoutinesQuery = R"sql(
SELECT current_database() AS specific_catalog, nspname AS specific_schema,
       (proname || '_' || pg_proc.oid)::name AS specific_name, current_database() AS routine_catalog,
       nspname AS routine_schema, proname AS routine_name,
       CASE prokind WHEN 'f' THEN 'FUNCTION' WHEN 'p' THEN 'PROCEDURE' END::varchar AS routine_type,
       NULL::name AS module_catalog, NULL::name AS module_schema, NULL::name AS module_name, NULL::name AS udt_catalog,
       NULL::name AS udt_schema, NULL::name AS udt_name,
       CASE WHEN prokind = 'p' THEN NULL WHEN typcategory = 'A' THEN 'ARRAY'
            WHEN typnamespace = 11 THEN format_type(prorettype, NULL) ELSE 'USER-DEFINED' END::varchar AS data_type,
       NULL::int AS character_maximum_length, NULL::int AS character_octet_length, NULL::name AS character_set_catalog,
       NULL::name AS character_set_schema, NULL::name AS character_set_name, NULL::name AS collation_catalog,
       NULL::name AS collation_schema, NULL::name AS collation_name, NULL::int AS numeric_precision,
       NULL::int AS numeric_precision_radix, NULL::int AS numeric_scale, NULL::int AS datetime_precision,
       NULL::varchar AS interval_type, NULL::int AS interval_precision,
       CASE WHEN prokind <> 'p' THEN current_database() END AS type_udt_catalog,
       (SELECT nspname FROM pg_namespace WHERE oid = typnamespace AND prokind <> 'p') AS type_udt_schema,
       CASE WHEN prokind <> 'p' THEN typname END AS type_udt_name,
       NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name,
       NULL::int AS maximum_cardinality,
       CASE WHEN prokind <> 'p' THEN '0' END::name AS dtd_identifier,
       CASE lanname WHEN 'sql' THEN 'SQL' ELSE 'EXTERNAL' END::varchar AS routine_body,
       CASE WHEN pg_has_role(proowner, 'USAGE') THEN prosrc END::varchar AS routine_definition,
       NULL::varchar AS external_name, upper(lanname)::varchar AS external_language,
       'GENERAL'::varchar AS parameter_style,
       CASE provolatile WHEN 'i' THEN 'YES' ELSE 'NO' END::varchar(3) AS is_deterministic,
       'MODIFIES'::varchar AS sql_data_access,
       CASE WHEN prokind = 'p' THEN NULL WHEN proisstrict THEN 'YES' ELSE 'NO' END::varchar(3) AS is_null_call,
       NULL::varchar AS sql_path, 'YES'::varchar(3) AS schema_level_routine, 0 AS max_dynamic_result_sets,
       NULL::varchar AS is_user_defined_cast, NULL::varchar AS is_implicitly_invocable,
       CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END::varchar AS security_type,
       NULL::name AS to_sql_specific_catalog, NULL::name AS to_sql_specific_schema, NULL::name AS to_sql_specific_name,
       'NO'::varchar(3) AS as_locator,
       NULL::timestamptz AS created, NULL::timestamptz AS last_altered, NULL::varchar AS new_savepoint_level,
       'NO'::varchar(3) AS is_udt_dependent,
       NULL::varchar AS result_cast_from_data_type, NULL::varchar AS result_cast_as_locator,
       NULL::int AS result_cast_char_max_length, NULL::int AS result_cast_char_octet_length,
       NULL::name AS result_cast_char_set_catalog, NULL::name AS result_cast_char_set_schema,
       NULL::name AS result_cast_char_set_name, NULL::name AS result_cast_collation_catalog,
       NULL::name AS result_cast_collation_schema, NULL::name AS result_cast_collation_name,
       NULL::int AS result_cast_numeric_precision, NULL::int AS result_cast_numeric_precision_radix,
       NULL::int AS result_cast_numeric_scale, NULL::int AS result_cast_datetime_precision,
       NULL::varchar AS result_cast_interval_type, NULL::int AS result_cast_interval_precision,
       NULL::name AS result_cast_type_udt_catalog, NULL::name AS result_cast_type_udt_schema,
       NULL::name AS result_cast_type_udt_name, NULL::name AS result_cast_scope_catalog,
       NULL::name AS result_cast_scope_schema, NULL::name AS result_cast_scope_name,
       NULL::int AS result_cast_maximum_cardinality, NULL::name AS result_cast_dtd_identifier
FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace JOIN pg_language ON pg_language.oid = prolang
     LEFT JOIN pg_type ON pg_type.oid = prorettype)sql";

}  // namespace

std::vector<SystemRelation> define_routine_catalogs() {
  return {
      {kPgProcOid, "pg_proc", kProcedureColumns, generate_procedures},
      {2612, "pg_language", kLanguageColumns, generate_languages},
      {kPgTriggerOid, "pg_trigger", kTriggerCatalogColumns, nullptr, generate_triggers, "tgrelid"},
      {.name = "triggers", .view_query = kTriggersQuery, .schema_name = kInformationSchemaName},
      {.name = "routines", .view_query = kRoutinesQuery, .schema_name = kInformationSchemaName},
  };
}

}  // namespace sidedb
