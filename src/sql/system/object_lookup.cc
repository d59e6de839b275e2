#include "sql/system/object_lookup.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "catalog/privileges.h"
#include "sql/access/access_checks.h"
#include "sql/binder/bind_context.h"
#include "sql/functions/postgres_names.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/quoting.h"
#include "sql/routines/routine_types.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/user_object_names.h"
#include "types/record.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr std::pair<TypeId, std::string_view> kPseudoTypeNames[] = {{kAnyType, "\"any\""},
                                                                    {kAnyArray, "anyarray"},
                                                                    {kAnyElement, "anyelement"},
                                                                    {kAnyEnum, "anyenum"},
                                                                    {kAnyNonArray, "anynonarray"},
                                                                    {kAnyCompatible, "anycompatible"},
                                                                    {kAnyCompatibleArray, "anycompatiblearray"},
                                                                    {kCStringType, "cstring"},
                                                                    {TypeId{2279}, "trigger"},
                                                                    {TypeId{2281}, "internal"},
                                                                    {TypeId{3838}, "event_trigger"},
                                                                    {kVoid, "void"}};

Result<uint32_t> resolve_schema(const SystemCatalog& catalog, std::string_view name) {
  if (const SchemaEntry* schema = catalog.find_schema(name)) return schema->oid;
  return make_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Error make_missing_function_error(const QualifiedName& name, std::string_view text) {
  if (is_postgres_function_or_operator(name.name))
    return add_reason(make_unsupported_error(fmt::format("function \"{}\"", text)), kMissingBuiltinObject);
  return make_error(ErrorCode::kUndefinedFunction, "function \"{}\" does not exist", text);
}

// DROP is the statement whose grammar has a bare type name or function signature. It is only parsed.
Result<std::shared_ptr<const ParseTree>> parse_object_name(std::string_view object_keyword, std::string_view text) {
  // No memory account counts this parse tree.
  constexpr size_t kMaximumNameBytes = 10'000;
  if (text.size() > kMaximumNameBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "object name of {} bytes exceeds the limit of {} bytes",
                      text.size(), kMaximumNameBytes);
  }
  SIDEDB_ASSIGN(auto tree, ParseTree::parse(fmt::format("DROP {} IF EXISTS {}\nCASCADE", object_keyword, text)));
  if (tree->get_statement_count() == 1 && tree->get_statement(0).drop_stmt->n_objects == 1) return tree;
  return make_error(ErrorCode::kSyntaxError, "invalid name \"{}\"", text);
}

Result<uint32_t> resolve_type_text(const SystemCatalog& catalog, std::string_view text) {
  SIDEDB_ASSIGN(const auto tree, parse_object_name("TYPE", text));
  const PgQuery__TypeName& type_name = *tree->get_statement(0).drop_stmt->objects[0]->type_name;
  const Result<SqlType> type = resolve_type(type_name, catalog.get_catalog(), catalog.get_search_path());
  if (type) return static_cast<uint32_t>(type->id);
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(type_name, names)));
  const RelationEntry* relation = catalog.find_relation(name.schema_name, name.name);
  if (relation != nullptr && relation->get_row_type_oid() != 0) {
    if (type_name.n_array_bounds != 0) return make_unsupported_error("an array of a row type");
    return relation->get_row_type_oid();
  }
  if (relation != nullptr && relation->system != nullptr)
    return add_reason(make_unsupported_error(fmt::format("the row type of \"{}\"", name)), kMissingBuiltinObject);
  if (name.schema_name.empty() || name.schema_name == kCatalogSchemaName) {
    for (const auto& [pseudo_type, pseudo_type_name] : kPseudoTypeNames) {
      if (pseudo_type_name == quote_identifier(name.name)) return get_signature_type_oid(pseudo_type);
    }
    if (type.has_error(ErrorCode::kFeatureNotSupported)) return type.get_error();
  }
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", text);
}

std::span<const Function> find_named_procedures(const QualifiedName& name) {
  if (!name.schema_name.empty() && name.schema_name != kCatalogSchemaName) return {};
  return find_procedures(name.name);
}

Result<uint32_t> resolve_signature(const SystemCatalog& catalog, std::string_view text) {
  SIDEDB_ASSIGN(const auto tree, parse_object_name("FUNCTION", text));
  const PgQuery__ObjectWithArgs& signature = *tree->get_statement(0).drop_stmt->objects[0]->object_with_args;
  if (signature.args_unspecified != 0)
    return Error{ErrorCode::kInvalidTextRepresentation, "expected a left parenthesis"};
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(signature, objname)));
  std::vector<TypeId> types;
  for (const ParseNode* node : SIDEDB_NODE_LIST(signature, objargs)) {
    const bool is_cstring = get_string(*SIDEDB_NODE_LIST(*node->type_name, names).back()) == "cstring";
    SIDEDB_ASSIGN(const SqlType type, is_cstring ? SqlType{kCStringType}
                                                 : resolve_routine_type(*node->type_name, catalog.get_catalog(),
                                                                        catalog.get_search_path()));
    types.push_back(type.id);
  }
  for (const Function& procedure : find_named_procedures(name)) {
    if (procedure.parameter_types == types) return get_procedure_oid(procedure);
  }
  for (const UserObjectPointer& object : list_user_routines(catalog.get_catalog(), name, catalog.get_search_path())) {
    if (object->get_routine()->list_input_types() == types) return compute_oid(object->id);
  }
  return make_missing_function_error(name, text);
}

std::string format_type_oid(const SystemCatalog& catalog, int64_t oid) {
  const auto type = static_cast<TypeId>(oid);
  if (const UserObjectPointer object = find_user_type(catalog.get_catalog(), type))
    return format_user_object_name(catalog.get_catalog(), catalog.get_search_path(), *object) +
           (is_array_type(type) ? "[]" : "");
  if ((is_supported_type(type) && oid < kFirstUserOid) || type == kVoid) return format_type_name(type);
  for (const auto& [pseudo_type, name] : kPseudoTypeNames) {
    if (get_signature_type_oid(pseudo_type) == oid) return std::string(name);
  }
  const RelationEntry* relation = catalog.find_row_type(oid);
  return relation != nullptr ? catalog.format_relation_name(*relation) : "";
}

}  // namespace

Result<uint32_t> resolve_object_name(const SystemCatalog& catalog, TypeId reference_type, std::string_view name) {
  if (reference_type == kRegtype) return resolve_type_text(catalog, name);
  if (reference_type == kRegprocedure) return resolve_signature(catalog, name);
  if (reference_type == kRegclass && !parse_qualified_name(name)) {
    const std::string& database = catalog.get_session().connection.get_startup_request().database;
    if (!absl::ConsumePrefix(&name, quote_identifier(database) + "."))
      absl::ConsumePrefix(&name, fmt::format("\"{}\".", database));
  }
  SIDEDB_ASSIGN(const QualifiedName parsed, parse_qualified_name(name));
  if (reference_type == kRegclass) {
    if (const Schema* schema = catalog.get_catalog().find_schema(parsed.schema_name)) {
      const PrivilegeRequirement usage{describe_object(*schema), kUsagePrivilege};
      SIDEDB_TRY(get_authorization(catalog.get_session()).check_requirements({&usage, 1}));
    }
    if (const RelationEntry* relation = catalog.find_relation(parsed.schema_name, parsed.name)) return relation->oid;
    if (may_name_system_catalog(parsed))
      return add_reason(make_unsupported_error(fmt::format("system catalog \"{}\"", parsed)), kMissingBuiltinObject);
    return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" does not exist", parsed);
  }
  if (reference_type == kRegproc) {
    const std::span<const Function> overloads = find_named_procedures(parsed);
    const std::vector<UserObjectPointer> routines =
        list_user_routines(catalog.get_catalog(), parsed, catalog.get_search_path());
    if (overloads.size() + routines.size() == 1)
      return routines.empty() ? get_procedure_oid(overloads.front()) : compute_oid(routines.front()->id);
    if (overloads.empty() && routines.empty()) return make_missing_function_error(parsed, name);
    return make_error(ErrorCode::kAmbiguousFunction, "more than one function named \"{}\"", name);
  }
  if (!parsed.schema_name.empty()) return make_error(ErrorCode::kInvalidName, "invalid name syntax: \"{}\"", name);
  if (reference_type == kRegnamespace) return resolve_schema(catalog, parsed.name);
  SIDEDB_ASSIGN(const RoleId role, resolve_role(*catalog.get_catalog().access, parsed.name));
  return role.value;
}

std::string format_object_name(const SystemCatalog& catalog, TypeId reference_type, int64_t oid) {
  if (reference_type == kRegtype) return format_type_oid(catalog, oid);
  if (reference_type == kRegrole) {
    const AccessControl& access = *catalog.get_catalog().access;
    return access.roles.contains(RoleId(oid)) ? quote_identifier(get_role_name(access, RoleId(oid))) : "";
  }
  if (reference_type == kRegclass) {
    const RelationEntry* relation = catalog.find_relation(oid);
    return relation == nullptr ? "" : catalog.format_relation_name(*relation);
  }
  if (reference_type == kRegnamespace) {
    const SchemaEntry* schema = catalog.find_schema(oid);
    return schema == nullptr ? "" : quote_identifier(schema->name);
  }
  if (const UserObjectPointer object = find_user_routine(catalog.get_catalog(), oid)) {
    std::string name = format_user_object_name(catalog.get_catalog(), catalog.get_search_path(), *object);
    if (reference_type == kRegproc) return name;
    Function signature;
    for (const RoutineParameter& parameter : object->get_routine()->parameters) {
      if (parameter.is_input()) signature.parameter_types.push_back(get_external_type(parameter.type).id);
    }
    return fmt::format("{}({})", name, format_parameter_types(catalog, signature, ","));
  }
  const Function* procedure = find_procedure(oid);
  if (procedure == nullptr) return "";
  const std::string name = quote_identifier(procedure->name);
  if (reference_type == kRegproc) return (find_procedures(procedure->name).size() == 1 ? "" : "pg_catalog.") + name;
  return fmt::format("{}({})", name, format_parameter_types(catalog, *procedure, ","));
}

std::string format_type_with_modifier(SqlType type) {
  const TypeId scalar = is_array_type(type.id) ? get_element_type(type.id) : type.id;
  const bool has_length = scalar == kChar || scalar == kVarchar || scalar == kNumeric;
  if (has_length ? type.modifier > kModifierOffset : is_timestamp_type(scalar) || scalar == kTime)
    return format_type_name(type);
  if (scalar == kChar) return type.id == kChar ? "bpchar" : "bpchar[]";
  return format_type_name(type.id);
}

const Function* find_procedure(int64_t oid) {
  return oid >= 1 && oid <= std::ssize(list_procedures()) ? &list_procedures()[oid - 1] : nullptr;
}

std::string format_parameter_types(const SystemCatalog& catalog, const Function& procedure,
                                   std::string_view separator) {
  std::vector<std::string> names;
  names.reserve(procedure.parameter_types.size());
  for (const TypeId type : procedure.parameter_types)
    names.push_back(format_type_oid(catalog, get_signature_type_oid(type)));
  return fmt::to_string(fmt::join(names, separator));
}

}  // namespace sidedb
