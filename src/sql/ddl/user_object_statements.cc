// What the statements on all kinds of user objects share.
#include "sql/ddl/user_object_statements.h"

#include <fmt/ranges.h>

#include "sql/access/access_statements.h"
#include "sql/functions/extensions.h"
#include "sql/routines/routine_types.h"
#include "sql/system/user_object_names.h"
#include "types/record.h"

namespace sidedb {
namespace {

std::string format_routine_signature(const QualifiedName& name, std::span<const TypeId> types) {
  std::vector<std::string> names;
  for (const TypeId type : types) names.push_back(format_type_name(type));
  return fmt::format("{}({})", name, fmt::join(names, ", "));
}

// The SQL standard names a procedure by all of its parameters, without their modes.
bool may_list_output_parameters(PgQuery__ObjectType type, const PgQuery__ObjectWithArgs& signature) {
  return type != PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION &&
         std::ranges::all_of(SIDEDB_NODE_LIST(signature, objfuncargs), [](const ParseNode* node) {
           return node->function_parameter->mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_DEFAULT;
         });
}

bool has_object_type(const UserRoutine& routine, PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE ||
         routine.is_procedure == (type == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE);
}

Result<UserObjectPointer> resolve_routine_name(const DdlContext& context, PgQuery__ObjectType object_type,
                                               const PgQuery__ObjectWithArgs& signature) {
  const CatalogPointer catalog = context.get_catalog();
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(signature, objname)));
  std::vector<UserObjectPointer> routines = list_user_routines(*catalog, name, context.get_search_path());
  UserRoutine expected;
  for (const ParseNode* node : SIDEDB_NODE_LIST(signature, objargs)) {
    SIDEDB_ASSIGN(const SqlType type, resolve_routine_type(*node->type_name, *catalog, context.get_search_path()));
    expected.parameters.push_back({.type = is_row_type(type) ? type : SqlType{type.id}});
  }
  std::erase_if(routines, [&](const UserObjectPointer& object) {
    const UserRoutine& routine = *object->get_routine();
    if (signature.args_unspecified != 0) return !has_object_type(routine, object_type);
    if (has_same_input_types(routine, expected)) return false;
    return !has_object_type(routine, object_type) || !may_list_output_parameters(object_type, signature) ||
           !std::ranges::equal(routine.parameters, expected.parameters, {}, &RoutineParameter::type,
                               &RoutineParameter::type);
  });
  if (routines.size() == 1) return routines.front();
  const auto* built_ins = context.get_bind_options().functions->find_overloads(name.name);
  if (routines.empty() && built_ins != nullptr && (name.schema_name.empty() || name.schema_name == "pg_catalog") &&
      std::ranges::count(*built_ins, expected.list_input_types(), &Function::parameter_types) > 0)
    return make_unsupported_error(fmt::format("changing the built-in function {}", name));
  if (routines.empty())
    return make_error(ErrorCode::kUndefinedFunction, "function {} does not exist",
                      format_routine_signature(name, expected.list_input_types()));
  return make_error(ErrorCode::kAmbiguousFunction, "function name \"{}\" is not unique", name);
}

Result<UserObjectPointer> resolve_user_type_name(const DdlContext& context, const ParseNode& node) {
  const CatalogPointer catalog = context.get_catalog();
  const bool is_list = node.node_case == PG_QUERY__NODE__NODE_LIST;
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(is_list ? SIDEDB_NODE_LIST(*node.list, items)
                                                                     : SIDEDB_NODE_LIST(*node.type_name, names)));
  if (UserObjectPointer type = find_user_type(*catalog, name, context.get_search_path())) {
    if (is_list || node.type_name->n_array_bounds == 0) return type;
    return make_error(ErrorCode::kDependentObjectsStillExist, "cannot change type {0}[] apart from type {0}", name);
  }
  if (resolve_type_name(name.name) || find_relation(*catalog, name, context.get_search_path()))
    return make_error(ErrorCode::kWrongObjectType, "\"{}\" is a built-in type or a row type", name);
  return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
}

Status check_object_name_unused(const DdlContext& context, const UserObject& object) {
  const CatalogPointer catalog = context.get_catalog();
  const QualifiedName name{object.schema_name, object.name};
  if (object.is_type()) {
    const RelationKind kind = find_relation(*catalog, name).kind;
    if (!find_user_type(*catalog, name, {}) && kind != RelationKind::kTable && kind != RelationKind::kView) return Ok{};
    return make_error(ErrorCode::kDuplicateObject, "type \"{}\" already exists", object.name);
  }
  for (const UserObjectPointer& other : list_user_routines(*catalog, name, {})) {
    if (object.get_routine() == nullptr || !has_same_input_types(*other->get_routine(), *object.get_routine()))
      continue;
    return make_error(ErrorCode::kDuplicateFunction, "function \"{}\" already exists with same argument types",
                      object.name);
  }
  return Ok{};
}

Status set_user_object_name(const DdlContext& context, UserObject object, const QualifiedName& name) {
  if (context.get_catalog()->find_schema(name.schema_name) == nullptr) return context.make_missing_error(name);
  SIDEDB_TRY(check_may_create_in(context.get_session(), name.schema_name));
  object.schema_name = name.schema_name;
  object.name = name.name;
  SIDEDB_TRY(check_object_name_unused(context, object));
  return context.change_catalog(PutUserObject{std::move(object)});
}

}  // namespace

bool is_user_object_type(PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE || type == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION || type == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE;
}

Result<UserObjectPointer> resolve_user_object(const DdlContext& context, PgQuery__ObjectType type,
                                              const ParseNode& name) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION) {
    if (UserObjectPointer extension = find_extension(*context.get_catalog(), get_string(name))) return extension;
    if (get_string(name) == kPlPgSqlName) return make_unsupported_error("changing the built-in extension plpgsql");
    return make_error(ErrorCode::kUndefinedObject, "extension \"{}\" does not exist", get_string(name));
  }
  SIDEDB_ASSIGN(UserObjectPointer object, type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE
                                              ? resolve_user_type_name(context, name)
                                              : resolve_routine_name(context, type, *name.object_with_args));
  if (object->get_routine() != nullptr && !has_object_type(*object->get_routine(), type))
    return make_error(ErrorCode::kWrongObjectType, "{} is not a {}", object->name,
                      object->get_routine()->is_procedure ? "function" : "procedure");
  SIDEDB_TRY(check_schema_usage(context.get_session(), object->schema_name));
  return object;
}

Result<UserObjectPointer> resolve_owned_object(const DdlContext& context, PgQuery__ObjectType type,
                                               const ParseNode& name) {
  SIDEDB_ASSIGN(UserObjectPointer object, resolve_user_object(context, type, name));
  SIDEDB_TRY(check_owner(context.get_session(), describe_object(*object)));
  return object;
}

Result<ObjectId> add_user_object(const DdlContext& context, UserObject object) {
  SIDEDB_TRY(check_object_name_unused(context, object));
  const CatalogPointer catalog = context.get_catalog();
  if (!object.id) object.id = ObjectId(context.allocate_ids());
  const ObjectId id = object.id;
  const ObjectAccess access =
      define_new_object_access(*catalog->access, {get_authorization(context.get_session()).get_current_roles().role,
                                                  describe_object(object).kind,
                                                  catalog->find_schema(object.schema_name)->id, catalog->database});
  if (object.has_body()) std::get<UserRoutine>(object.definition).owner = access.owner;
  SIDEDB_TRY(context.change_catalog(PutUserObject{std::move(object)}));
  SIDEDB_TRY(context.change_catalog(ChangeAccess{.objects = {{id, access}}}));
  return id;
}

std::string describe_user_object(const DdlContext& context, const UserObject& object) {
  const CatalogPointer catalog = context.get_catalog();
  if (object.get_extension() != nullptr) return "extension " + object.name;
  const std::string name = format_user_object_name(*catalog, context.get_search_path(), object);
  if (object.is_type()) return "type " + name;
  return print_user_object_names(
      *catalog, context.get_search_path(),
      "function " + format_routine_signature({"", name}, object.get_routine()->list_input_types()));
}

Task<Status> rename_user_object(DdlContext& context, const PgQuery__RenameStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const auto object, resolve_owned_object(context, statement.rename_type, *statement.object));
  co_return set_user_object_name(context, *object, {object->schema_name, statement.newname});
}

Task<Status> move_user_object(DdlContext& context, const PgQuery__AlterObjectSchemaStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const auto object, resolve_owned_object(context, statement.object_type, *statement.object));
  for (const CatalogPointer catalog = context.get_catalog(); const auto& [id, moved] : catalog->user_objects) {
    if ((id == object->id || moved->extension == object->id) && moved->schema_name != statement.newschema)
      SIDEDB_CO_TRY(set_user_object_name(context, *moved, {statement.newschema, moved->name}));
  }
  co_return Ok{};
}

Task<Status> change_user_object_owner(DdlContext& context, const PgQuery__AlterOwnerStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const auto object, resolve_owned_object(context, statement.object_type, *statement.object));
  SIDEDB_CO_ASSIGN(const RoleId owner, resolve_role(context, *statement.newowner));
  co_return change_owner_in_schema(context, {object->id}, object->schema_name, owner);
}

Task<Status> set_user_object_comment(DdlContext& context, const PgQuery__CommentStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  // Dumps repeat this comment.
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION && get_string(*statement.object) == kPlPgSqlName &&
      statement.comment == kPlPgSqlComment)
    co_return Ok{};
  SIDEDB_CO_ASSIGN(const auto object, resolve_owned_object(context, statement.objtype, *statement.object));
  UserObject edited = *object;
  edited.comment = statement.comment;
  co_return context.change_catalog(PutUserObject{std::move(edited)});
}

Task<Status> drop_user_objects(DdlContext& context, const PgQuery__DropStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  for (const ParseNode* name : SIDEDB_NODE_LIST(statement, objects)) {
    if (const Result<UserObjectPointer> object = resolve_owned_object(context, statement.remove_type, *name))
      SIDEDB_CO_TRY(
          co_await context.lock_schema(context.choose_lock_mode((*object)->schema_name, SchemaLockMode::kChange)));
  }
  std::set<ObjectId> ids;
  for (const ParseNode* name : SIDEDB_NODE_LIST(statement, objects)) {
    const Result<UserObjectPointer> object = resolve_owned_object(context, statement.remove_type, *name);
    if (!object) {
      const bool is_missing =
          object.has_error(ErrorCode::kUndefinedObject) || object.has_error(ErrorCode::kUndefinedFunction);
      SIDEDB_CO_TRY(context.fail_unless_skipped(object.get_error(), is_missing && statement.missing_ok != 0));
      continue;
    }
    if ((*object)->extension) {
      co_return make_error(
          ErrorCode::kDependentObjectsStillExist, "cannot drop {} because {} requires it",
          describe_user_object(context, **object),
          describe_user_object(context, *context.get_catalog()->user_objects.at((*object)->extension)));
    }
    ids.insert((*object)->id);
  }
  ObjectDropper dropper(context, statement.behavior);
  co_return co_await dropper.drop_user_objects(std::move(ids));
}

}  // namespace sidedb
