// has_table_privilege() and the like. Their arguments are an optional role, an object, and a list of privileges of
// which one suffices. A role or an object is given by its name or by its OID.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "catalog/databases.h"
#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/parser/quoting.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/object_lookup.h"
#include "sql/system/role_catalogs.h"

namespace sidedb {
namespace {

using enum TypeId;

struct PrivilegeTest {
  const SystemCatalog& catalog;
  EffectiveRoles roles;
  int64_t object_oid = 0;                       // of a database, its ObjectId
  std::vector<std::string> privilege_names;     // in lower case
  std::vector<std::string> grant_option_names;  // those that were followed by WITH GRANT OPTION or WITH ADMIN OPTION

  const AccessControl& get_access() const { return *catalog.get_catalog().access; }
};

Error make_unknown_privilege_error(std::string_view name) {
  return make_error(ErrorCode::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", name);
}

Result<EffectiveRoles> read_role_argument(const FunctionCall& call, const AccessControl& access) {
  if (call.get_argument_type(0) == kOid) return get_effective_roles(access, RoleId(call.get_integer(0)));
  SIDEDB_ASSIGN(const RoleId role,
                call.get_string(0) == "public" ? kPublicRole : resolve_role(access, call.get_string(0)));
  return get_effective_roles(access, role);
}

// Returns false if the relation has no column with the number in the argument, or has dropped the named one. An unknown
// name is an error.
Result<bool> has_column(const RelationEntry& relation, const FunctionCall& call, size_t argument_index) {
  const std::vector<Column> columns = relation.list_columns();
  if (call.get_argument_type(argument_index) == kSmallint) {
    return std::ranges::count(columns, ColumnId(call.get_integer(argument_index)), &Column::id) > 0;
  }
  if (std::ranges::count(columns, call.get_string(argument_index), &Column::name) > 0) return true;
  for (ColumnId id(1); relation.is_user_table() && id <= relation.table->last_column_id; ++id.value) {
    if (std::ranges::count(columns, id, &Column::id) == 0 &&
        format_dropped_column_name(id.value) == call.get_string(argument_index))
      return false;
  }
  return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                    call.get_string(argument_index), relation.name);
}

// The object precedes kTrailingArgumentCount other arguments. The result is NULL if no object has its OID.
template <TypeId kReferenceType, Result<bool> (*kEvaluate)(const PrivilegeTest&), size_t kTrailingArgumentCount = 1>
Result<Value> test_privileges(const FunctionCall& call) {
  PrivilegeTest test{get_system_catalog(call.context), get_authorization(*call.context.session).get_current_roles()};
  const size_t object_index = call.arguments.size() - kTrailingArgumentCount - 1;
  if (object_index > 0) {
    SIDEDB_ASSIGN(test.roles, read_role_argument(call, test.get_access()));
  }
  if constexpr (kReferenceType != kUnspecified) {
    if (call.get_argument_type(object_index) == kOid) {
      test.object_oid = call.get_integer(object_index);
      if (format_object_name(test.catalog, kReferenceType, test.object_oid).empty()) return Value();
    } else {
      const std::string_view name = call.get_string(object_index);
      const bool is_identifier = kReferenceType == kRegnamespace || kReferenceType == kRegrole;
      SIDEDB_ASSIGN(test.object_oid, resolve_object_name(test.catalog, kReferenceType,
                                                         is_identifier ? quote_identifier(name) : std::string(name)));
    }
  } else if (call.get_argument_type(object_index) == kOid) {
    const std::optional<ObjectId> database = find_database_by_oid(test.get_access(), call.get_integer(object_index));
    if (!database) return Value();
    test.object_oid = database->value;
  } else {
    SIDEDB_ASSIGN(const ObjectId database, resolve_database(test.get_access(), call.get_string(object_index)));
    test.object_oid = database.value;
  }
  if constexpr (kTrailingArgumentCount == 2) {
    SIDEDB_ASSIGN(const bool exists, has_column(*test.catalog.find_relation(test.object_oid), call, object_index + 1));
    if (!exists) return Value();
  }
  const std::string names = absl::AsciiStrToLower(call.get_string(call.arguments.size() - 1));
  for (std::string_view name : absl::StrSplit(names, ',')) {
    name = absl::StripAsciiWhitespace(name);
    const bool has_option =
        absl::ConsumeSuffix(&name, " with grant option") || absl::ConsumeSuffix(&name, " with admin option");
    (has_option ? test.grant_option_names : test.privilege_names).emplace_back(name);
  }
  SIDEDB_ASSIGN(const bool is_held, kEvaluate(test));
  return Value::make_boolean(is_held);
}

Result<PrivilegeSet> parse_privileges(const std::vector<std::string>& names, PrivilegeSet valid_privileges) {
  PrivilegeSet privileges = 0;
  for (const std::string& name : names) {
    if ((parse_privilege(name) & valid_privileges) == 0) return make_unknown_privilege_error(name);
    privileges |= parse_privilege(name);
  }
  return privileges;
}

// object is nullopt for a built-in one. Only its owner has grant options.
Result<bool> test_object(const PrivilegeTest& test, const std::optional<NamedObject>& object, ObjectKind tested_kind) {
  SIDEDB_ASSIGN(const PrivilegeSet privileges, parse_privileges(test.privilege_names, get_all_privileges(tested_kind)));
  SIDEDB_TRY(parse_privileges(test.grant_option_names, get_all_privileges(tested_kind)));
  if (test.roles.is_superuser) return true;
  if (!object) return (privileges & (kSelectPrivilege | kUsagePrivilege)) != 0;
  return (get_privileges(test.get_access(), test.roles, object->kind, object->id) & privileges) != 0 ||
         (!test.grant_option_names.empty() && check_ownership(test.get_access(), test.roles, *object).is_ok());
}

Result<bool> test_table(const PrivilegeTest& test) {
  return test_object(test, find_secured_object(*test.catalog.find_relation(test.object_oid)), ObjectKind::kTable);
}

Result<bool> test_sequence(const PrivilegeTest& test) {
  const RelationEntry& relation = *test.catalog.find_relation(test.object_oid);
  if (relation.sequence != nullptr) return test_object(test, find_secured_object(relation), ObjectKind::kSequence);
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a sequence", relation.name);
}

Result<bool> test_schema(const PrivilegeTest& test) {
  return test_object(test, find_secured_object(test.catalog, *test.catalog.find_schema(test.object_oid)),
                     ObjectKind::kSchema);
}

Result<bool> test_database(const PrivilegeTest& test) {
  return test_object(test, describe_database(ObjectId(test.object_oid), ""), ObjectKind::kDatabase);
}

// Every role may use the built-in ones.
Result<bool> test_type_or_function(const PrivilegeTest& test) {
  if (const UserObjectPointer object = find_user_object(test.catalog.get_catalog(), test.object_oid))
    return test_object(test, describe_object(*object), describe_object(*object).kind);
  return !test.privilege_names.empty() || test.roles.is_superuser;
}

Result<bool> test_role(const PrivilegeTest& test) {
  const RoleId role(test.object_oid);
  bool is_held = test.roles.is_superuser;
  for (const std::string& name : test.privilege_names) {
    if (name != "usage" && name != "member" && name != "set") return make_unknown_privilege_error(name);
    is_held |=
        name == "usage" ? test.roles.has_privileges_of(role) : is_member_of(test.get_access(), test.roles.role, role);
  }
  return is_held;
}

void add_privilege_function(FunctionRegistry& registry, std::string_view name, decltype(Function::compute) compute,
                            const std::vector<TypeId>& trailing_types = {kText}) {
  for (std::vector<TypeId> types :
       {std::vector{kText}, {kOid}, {kName, kText}, {kName, kOid}, {kOid, kText}, {kOid, kOid}}) {
    types.insert(types.end(), trailing_types.begin(), trailing_types.end());
    registry.add_function({name, std::move(types), kBoolean, compute, Function::kStable});
  }
}

Result<Value> get_user_by_id(const FunctionCall& call) {
  return Value::make_string(
      get_role_name(*call.context.get_engine().get_catalog()->access, RoleId(call.get_integer(0))));
}

}  // namespace

void register_privilege_functions(FunctionRegistry& registry) {
  registry.add_function({"pg_get_userbyid", {kOid}, kName, get_user_by_id, Function::kStable});
  // Columns have the privileges of their table.
  for (const std::string_view name : {"has_table_privilege", "has_any_column_privilege"})
    add_privilege_function(registry, name, test_privileges<kRegclass, test_table>);
  for (const TypeId column_type : {kText, kSmallint}) {
    add_privilege_function(registry, "has_column_privilege", test_privileges<kRegclass, test_table, 2>,
                           {column_type, kText});
  }
  add_privilege_function(registry, "has_sequence_privilege", test_privileges<kRegclass, test_sequence>);
  add_privilege_function(registry, "has_schema_privilege", test_privileges<kRegnamespace, test_schema>);
  add_privilege_function(registry, "has_database_privilege", test_privileges<kUnspecified, test_database>);
  add_privilege_function(registry, "has_type_privilege", test_privileges<kRegtype, test_type_or_function>);
  add_privilege_function(registry, "has_function_privilege", test_privileges<kRegprocedure, test_type_or_function>);
  add_privilege_function(registry, "pg_has_role", test_privileges<kRegrole, test_role>);
}

}  // namespace sidedb
