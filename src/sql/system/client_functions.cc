#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/object_lookup.h"
#include "sql/system/role_catalogs.h"
#include "sql/system/routine_catalogs.h"
#include "sql/system/system_catalog.h"
#include "types/array.h"
#include "types/object_reference.h"

namespace sidedb {
namespace {

using enum TypeId;

struct Keyword {
  std::string_view word;
  std::string_view category;
  std::string_view label_use;
};

#define PG_KEYWORD(word, token, category, label_use) {word, #category, #label_use},
constexpr Keyword kPostgresKeywords[] = {
#include <server/parser/kwlist.h>
};
#undef PG_KEYWORD

Result<RowGenerator> start_keywords(const FunctionCall& /*call*/) {
  const std::map<char, std::string> descriptions = {{'U', "unreserved"},
                                                    {'C', "unreserved (cannot be function or type name)"},
                                                    {'T', "reserved (can be function or type name)"},
                                                    {'R', "reserved"}};
  std::vector<Value> values;
  for (const auto& [word, category, label_use] : kPostgresKeywords) {
    const bool is_bare = label_use == "BARE_LABEL";
    values.insert(values.end(), {Value::make_string(std::string(word)), Value::make_string({category[0]}),
                                 Value::make_boolean(is_bare), Value::make_string(descriptions.at(category[0])),
                                 Value::make_string(is_bare ? "can be bare label" : "requires AS")});
  }
  return make_list_generator(std::move(values));
}

Result<RowGenerator> start_options(const FunctionCall& call) {
  return RowGenerator([read_option = make_element_generator(kText, call.get_string(0))](
                          std::span<Value> columns) mutable -> Result<bool> {
    SIDEDB_ASSIGN(const bool has_option, read_option(columns.first(1)));
    columns[1] = Value();
    if (!has_option || columns[0].is_null()) return has_option;
    const std::string option = columns[0].get_string();
    const size_t separator = option.find('=');
    columns[0] = Value::make_string(option.substr(0, separator));
    if (separator != std::string::npos) columns[1] = Value::make_string(option.substr(separator + 1));
    return true;
  });
}

Result<RowGenerator> start_sequence_data(const FunctionCall& call) {
  const RelationEntry* relation =
      get_system_catalog(call.context).find_relation(get_object_reference(call.arguments[0]).oid);
  if (relation == nullptr || relation->sequence == nullptr) return make_list_generator({Value(), Value()});
  const NamedObject object{ObjectKind::kSequence, relation->sequence->get_object_id(), relation->sequence->name};
  if (!get_authorization(*call.context.session).has_any_privilege(object.kind, object.id, kSelectPrivilege))
    return make_permission_error(object);
  SIDEDB_ASSIGN(const Sequence state, call.context.get_engine().get_sequence_state(relation->sequence->id));
  const std::optional<int64_t> value = get_last_reserved_value(state);
  return make_list_generator(
      {Value::make_integer(value.value_or(state.start)), Value::make_boolean(value.has_value())});
}

// NULL for the kinds of objects that have no privileges in SideDB.
Result<Value> get_default_access_list(const FunctionCall& call) {
  const std::map<std::string_view, ObjectKind> kinds = {{"r", ObjectKind::kTable},    {"s", ObjectKind::kSequence},
                                                        {"n", ObjectKind::kSchema},   {"T", ObjectKind::kType},
                                                        {"f", ObjectKind::kFunction}, {"d", ObjectKind::kDatabase}};
  const auto kind = kinds.find(call.get_string(0));
  if (kind == kinds.end()) return Value();
  return make_default_access_list(get_system_catalog(call.context), kind->second, RoleId(call.get_integer(1)));
}

Result<Value> get_function_definition(const FunctionCall& call) {
  const SystemCatalog& catalog = get_system_catalog(call.context);
  if (const UserObjectPointer object = find_user_routine(catalog.get_catalog(), call.get_integer(0)))
    return Value::make_string(format_routine_definition(catalog, *object));
  if (find_procedure(call.get_integer(0)) == nullptr) return Value();
  return Error{ErrorCode::kFeatureNotSupported, "the definition of a built-in function is not supported"};
}

}  // namespace

void register_client_functions(FunctionRegistry& registry) {
  add_set_returning_function(registry, {"pg_get_keywords", {}, kRecord},
                             {start_keywords,
                              {{"word", {kText}},
                               {"catcode", {kInternalChar}},
                               {"barelabel", {kBoolean}},
                               {"catdesc", {kText}},
                               {"baredesc", {kText}}}});
  add_set_returning_function(registry, {"pg_options_to_table", {kTextArray}, kRecord},
                             {start_options, {{"option_name", {kText}}, {"option_value", {kText}}}});
  add_set_returning_function(registry, {"pg_get_sequence_data", {kRegclass}, kRecord},
                             {start_sequence_data, {{"last_value", {kBigint}}, {"is_called", {kBoolean}}}});
  registry.add_function(
      {"acldefault", {kInternalChar, kOid}, get_array_type(kAclItem), get_default_access_list, Function::kStable});
  registry.add_function({"pg_get_functiondef", {kOid}, kText, get_function_definition, Function::kStable});
}

}  // namespace sidedb
