// CREATE EXTENSION.
#include "catalog/user_object_lookup.h"
#include "sql/access/access_statements.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/functions/extensions.h"

namespace sidedb {

Task<Status> create_extension(DdlContext& context, const PgQuery__CreateExtensionStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  const std::string name = statement.extname;
  if (name == kPlPgSqlName || find_extension(*context.get_catalog(), name)) {
    co_return context.fail_unless_skipped(
        make_error(ErrorCode::kDuplicateObject, "extension \"{}\" already exists", name), statement.if_not_exists != 0);
  }
  const auto definition = std::ranges::find(list_extensions(), name, &ExtensionDefinition::name);
  if (definition == list_extensions().end()) co_return make_unsupported_error(fmt::format("extension \"{}\"", name));
  std::string schema_name;
  for (const ParseNode* option : SIDEDB_NODE_LIST(statement, options)) {
    const std::string_view option_name = option->def_elem->defname;
    SIDEDB_CO_ASSIGN(const std::string value, get_constant_text(*option->def_elem->arg));
    if (option_name == "schema") schema_name = value;
    if (option_name == "new_version" && value != definition->version)
      co_return make_unsupported_error(fmt::format("version {} of extension \"{}\"", value, name));
  }
  // As for PostgreSQL's trusted extensions, CREATE on the database suffices.
  SIDEDB_CO_TRY(check_may_create_schema(context, get_authorization(context.get_session()).get_current_roles().role));
  const CatalogPointer catalog = context.get_catalog();
  const Schema* schema = schema_name.empty() ? find_current_schema(*catalog, context.get_search_path())
                                             : catalog->find_schema(schema_name);
  if (schema == nullptr)
    co_return context.make_missing_error({schema_name.empty() ? std::string(kDefaultSchemaName) : schema_name});
  SIDEDB_CO_ASSIGN(
      const ObjectId id,
      add_user_object(
          context,
          {{}, schema->name, name, Extension{std::string(definition->version)}, std::string(definition->comment)}));
  for (UserObject& member : list_extension_members(name)) {
    member.schema_name = schema->name;
    member.extension = id;
    SIDEDB_CO_TRY(add_user_object(context, std::move(member)));
  }
  co_return Ok{};
}

}  // namespace sidedb
