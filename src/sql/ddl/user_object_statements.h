// The statements on types, functions and extensions. Those with an object type take any for which
// is_user_object_type() is true.
#pragma once

#include "sql/ddl/object_dropper.h"

namespace sidedb {

bool is_user_object_type(PgQuery__ObjectType type);

Task<Status> create_enum(DdlContext& context, const PgQuery__CreateEnumStmt& statement);
Task<Status> alter_enum(DdlContext& context, const PgQuery__AlterEnumStmt& statement);
Task<Status> create_extension(DdlContext& context, const PgQuery__CreateExtensionStmt& statement);

Task<Status> rename_user_object(DdlContext& context, const PgQuery__RenameStmt& statement);
Task<Status> move_user_object(DdlContext& context, const PgQuery__AlterObjectSchemaStmt& statement);
Task<Status> change_user_object_owner(DdlContext& context, const PgQuery__AlterOwnerStmt& statement);
Task<Status> set_user_object_comment(DdlContext& context, const PgQuery__CommentStmt& statement);
Task<Status> drop_user_objects(DdlContext& context, const PgQuery__DropStmt& statement);

// ---- The schema is locked. ----

// name is the node by which a statement on an object of type names it.
Result<UserObjectPointer> resolve_user_object(const DdlContext& context, PgQuery__ObjectType type,
                                              const ParseNode& name);
// The same, and the current user must own it.
Result<UserObjectPointer> resolve_owned_object(const DdlContext& context, PgQuery__ObjectType type,
                                               const ParseNode& name);
// Assigns the id, checks that the name is unused, and makes the current user the owner.
Result<ObjectId> add_user_object(const DdlContext& context, UserObject object);
// Such as "function add(integer, integer)".
std::string describe_user_object(const DdlContext& context, const UserObject& object);

}  // namespace sidedb
