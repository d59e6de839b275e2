// The types of the parameters, results and variables of routines, which include row types and pseudo-types.
#pragma once

#include "sql/parser/parse_nodes.h"

namespace sidedb {

struct SessionState;

constexpr TypeId kTriggerType{2279};

Result<SqlType> resolve_routine_type(const PgQuery__TypeName& type_name, const Catalog& catalog,
                                     const SearchPath& search_path);
// relation%ROWTYPE, or relation.column%TYPE.
Result<SqlType> resolve_copied_type(std::span<const std::string_view> parts, bool is_row_type, const Catalog& catalog,
                                    const SearchPath& search_path);
// The same two with the session's catalog and search path. The current user needs USAGE on the schema of the named type
// or relation.
Result<SqlType> resolve_permitted_type(const SessionState& session, const PgQuery__TypeName& type_name);
Result<SqlType> resolve_permitted_type(const SessionState& session, std::span<const std::string_view> parts,
                                       bool is_row_type);

}  // namespace sidedb
