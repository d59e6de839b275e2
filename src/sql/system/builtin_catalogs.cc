// The tables of pg_catalog that describe schemas, types, functions and the session.
#include <charconv>

#include "catalog/databases.h"
#include "catalog/user_object_lookup.h"
#include "sql/functions/overload_resolution.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/role_catalogs.h"
#include "sql/system/system_catalog.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

void generate_schemas(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const SchemaEntry& schema : catalog.list_schemas()) {
    const std::optional<NamedObject> object = find_secured_object(catalog, schema);
    add_row({schema.oid, schema.name, get_owner_oid(catalog, object), make_access_list(catalog, object)});
  }
}

constexpr std::string_view kTypeColumns = R"(
    oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, typtype char,
    typcategory char, typispreferred bool, typisdefined bool t, typdelim char \054, typrelid oid,
    typsubscript regproc -, typelem oid, typarray oid, typinput regproc, typoutput regproc, typreceive regproc,
    typsend regproc, typmodin regproc -, typmodout regproc -, typanalyze regproc -, typalign char, typstorage char,
    typnotnull bool f, typbasetype oid 0, typtypmod int4 -1, typndims int4 0, typcollation oid,
    typdefaultbin pg_node_tree NULL, typdefault text NULL, typacl _aclitem NULL)";

struct TypeIdentity {
  uint32_t oid = 0;
  std::string_view name;
  uint32_t schema_oid = 0;
  char kind = 'b';
  char category = 'U';
  uint32_t relation_oid = 0;
  uint32_t owner_oid = kAdministratorRole.value;
};

// The other properties are those of type.
void add_type_row(const TypeIdentity& identity, TypeId type, SystemRowSink add_row) {
  const auto refer_to_function = [&](std::string_view suffix) {
    const Function& function = find_procedures(get_conversion_function_name(type, suffix)).front();
    return make_object_reference({get_procedure_oid(function), function.name});
  };
  const TypeProperties properties = get_type_properties(type);
  add_row({identity.oid, identity.name, identity.schema_oid, identity.owner_oid, get_type_size(type),
           properties.is_by_value, identity.kind, identity.category, is_preferred_type(type), identity.relation_oid,
           type == TypeId::kName ? TypeId::kInternalChar : get_element_type(type),
           identity.relation_oid == 0 ? get_array_type(type) : TypeId::kUnspecified, refer_to_function("in"),
           refer_to_function("out"), refer_to_function("recv"), refer_to_function("send"), properties.alignment,
           properties.storage, properties.collation});
}

void add_user_types(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [id, object] : catalog.get_catalog().user_objects) {
    if (!object->is_type()) continue;
    const TypeId type = get_type_id(*object);
    const uint32_t schema_oid = catalog.find_schema(object->schema_name)->oid;
    const uint32_t owner_oid = get_owner_oid(catalog, describe_object(*object));
    add_type_row({compute_oid(id), object->name, schema_oid, 'e', 'E', 0, owner_oid}, type, add_row);
    add_type_row({compute_oid(id) + 1, "_" + object->name, schema_oid, 'b', 'A', 0, owner_oid}, get_array_type(type),
                 add_row);
  }
}

void generate_types(const SystemCatalog& catalog, SystemRowSink add_row) {
  add_user_types(catalog, add_row);
  for (const TypeId type : list_types()) {
    const bool has_records = type == TypeId::kRecord || get_element_type(type) == TypeId::kRecord;
    const TypeCategory category = has_records ? TypeCategory::kPseudo : get_type_category(type);
    const char kind = category == TypeCategory::kPseudo || type == TypeId::kUnknown ? 'p' : 'b';
    add_type_row({static_cast<uint32_t>(type), get_catalog_type_name(type), kCatalogSchemaOid, kind,
                  static_cast<char>(category)},
                 type, add_row);
  }
}

void generate_row_type(const SystemCatalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  if (relation.get_row_type_oid() == 0) return;
  const uint32_t schema_oid = catalog.find_schema(relation.schema_name)->oid;
  add_type_row({relation.get_row_type_oid(), relation.name, schema_oid, 'c', 'C', relation.oid}, TypeId::kRecord,
               add_row);
}

constexpr std::string_view kOperatorClassColumns = R"(
    oid oid, opcmethod oid 403, opcname name, opcnamespace oid 11, opcowner oid 10, opcfamily oid 0, opcintype oid,
    opcdefault bool, opckeytype oid 0)";

void generate_operator_classes(const SystemCatalog& /*catalog*/, SystemRowSink add_row) {
  for (const OperatorClass& entry : list_operator_classes())
    add_row({entry.oid, entry.get_name(), entry.type, entry.special_name.empty()});
}

constexpr std::string_view kCollationColumns = R"(
    oid oid, collname name, collnamespace oid 11, collowner oid 10, collprovider char, collisdeterministic bool t,
    collencoding int4, collcollate text, collctype text, colllocale text, collicurules text NULL,
    collversion text NULL)";

void generate_collations(const SystemCatalog& /*catalog*/, SystemRowSink add_row) {
  add_row({kDefaultCollationOid, "default", 'd', -1, nullptr, nullptr, nullptr});
  add_row({kCCollationOid, "C", 'c', -1, "C", "C", nullptr});
  add_row({951, "POSIX", 'c', -1, "POSIX", "POSIX", nullptr});
  add_row({811, "pg_c_utf8", 'b', 6, nullptr, nullptr, "C.UTF-8"});
}

void generate_access_methods(const SystemCatalog& /*catalog*/, SystemRowSink add_row) {
  add_row({kHeapMethodOid, "heap", 't'});
  add_row({kBtreeMethodOid, "btree", 'i'});
}

void generate_constant_row(const SystemCatalog& /*catalog*/, SystemRowSink add_row) { add_row({}); }

constexpr std::string_view kTablespaceColumns =
    "oid oid 1663, spcname name pg_default, spcowner oid 10, spcacl _aclitem NULL, spcoptions _text NULL";

constexpr std::string_view kDatabaseColumns = R"(
    oid oid, datname name, datdba oid 10, encoding int4 6, datlocprovider char, datistemplate bool f,
    datallowconn bool t, dathasloginevt bool f, datconnlimit int4, datfrozenxid xid 0, datminmxid xid 0,
    dattablespace oid 1663, datcollate text C, datctype text C, datlocale text, daticurules text NULL,
    datcollversion text NULL, datacl _aclitem NULL)";

void generate_database(const SystemCatalog& catalog, SystemRowSink add_row) {
  const std::string& name = catalog.get_session().connection.get_startup_request().database;
  const AccessControl& access = *catalog.get_catalog().access;
  const auto add_database = [&](std::string_view database_name, ObjectId id) {
    const auto connection_limit = get_database_connection_limit(access, id);
    if (catalog.get_catalog().character_rules == CharacterRules::kAscii)
      return add_row({compute_database_oid(id), database_name, 'c', connection_limit, nullptr});
    add_row({compute_database_oid(id), database_name, 'b', connection_limit, "C.UTF-8"});
  };
  add_database(find_database_id(access, name) ? kAdministratorName : name, ObjectId());
  for (const auto& [database_name, database] : access.databases) {
    if (!database.is_dropped) add_database(database_name, database.id);
  }
}

constexpr std::string_view kSettingColumns = R"(
    name text, setting text, unit text, category text NULL, short_desc text, extra_desc text NULL,
    context text NULL, vartype text NULL, source text NULL, min_val text NULL, max_val text NULL, enumvals _text NULL,
    boot_val text NULL, reset_val text NULL, sourcefile text NULL, sourceline int4 NULL, pending_restart bool f)";

struct SettingUnit {
  std::string_view name;
  int64_t size = 0;  // in milliseconds or kilobytes
};

constexpr SettingUnit kDisplayedUnits[] = {{"ms", 1},        {"s", 1000},       {"min", 60'000},
                                           {"h", 3'600'000}, {"d", 86'400'000}, {"kB", 1},
                                           {"MB", 1 << 10},  {"GB", 1 << 20},   {"TB", 1 << 30}};
// By the end of a parameter's name.
constexpr std::pair<std::string_view, SettingUnit> kBaseUnits[] = {
    {"_timeout", {"ms", 1}}, {"_mem", {"kB", 1}}, {"_size", {"8kB", 8}}, {"_buffers", {"8kB", 8}}};

// Unlike SHOW, pg_settings has quantities in their base units.
void add_setting_row(const SessionSettings::Setting& setting, SystemRowSink add_row) {
  const auto* base =
      std::ranges::find_if(kBaseUnits, [&](const auto& entry) { return setting.name.ends_with(entry.first); });
  if (base == std::end(kBaseUnits)) return add_row({setting.name, setting.value, nullptr, setting.description});
  int32_t count = 0;
  const std::string_view unit_name =
      std::from_chars(setting.value.data(), setting.value.data() + setting.value.size(), count).ptr;
  const auto* unit = std::ranges::find(kDisplayedUnits, unit_name, &SettingUnit::name);
  add_row({setting.name,
           unit == std::end(kDisplayedUnits) ? setting.value : std::to_string(count * unit->size / base->second.size),
           base->second.name, setting.description});
}

void generate_settings(const SystemCatalog& catalog, SystemRowSink add_row) {
  const SessionState& session = catalog.get_session();
  std::vector<SessionSettings::Setting> settings = session.connection.get_settings().list_settings();
  for (const std::string_view name : {"transaction_isolation", "transaction_read_only", "transaction_deferrable"})
    settings.push_back(*session.get_setting(name));
  for (const SessionSettings::Setting& setting : settings) add_setting_row(setting, add_row);
}

}  // namespace

std::vector<SystemRelation> define_builtin_catalogs() {
  return {
      {kPgNamespaceOid, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _aclitem", generate_schemas},
      {1247, "pg_type", kTypeColumns, generate_types, generate_row_type},

      {2616, "pg_opclass", kOperatorClassColumns, generate_operator_classes},
      {3456, "pg_collation", kCollationColumns, generate_collations},
      {2601, "pg_am", "oid oid, amname name, amhandler regproc -, amtype char", generate_access_methods},
      {1213, "pg_tablespace", kTablespaceColumns, generate_constant_row},

      {1262, "pg_database", kDatabaseColumns, generate_database},
      {0, "pg_settings", kSettingColumns, generate_settings},
  };
}

}  // namespace sidedb
