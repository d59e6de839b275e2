// The extensions that CREATE EXTENSION can install. Their functions are built in, under names that SQL cannot call.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// It is always installed.
constexpr std::string_view kPlPgSqlName = "plpgsql";
constexpr std::string_view kPlPgSqlComment = "PL/pgSQL procedural language";

struct ExtensionDefinition {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
};

std::span<const ExtensionDefinition> list_extensions();
// The members that installing extension creates, without their ids and schemas.
std::vector<UserObject> list_extension_members(std::string_view extension);

void register_extension_functions(FunctionRegistry& registry);

}  // namespace sidedb
