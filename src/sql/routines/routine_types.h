// The types of the parameters, results and variables of routines, which include row types and pseudo-types.
#pragma once

#include "sql/parser/parse_nodes.h"

namespace sidedb {

constexpr TypeId kTriggerType{2279};

Result<SqlType> resolve_routine_type(const PgQuery__TypeName& type_name, const Catalog& catalog,
                                     const SearchPath& search_path);
// relation%ROWTYPE, or relation.column%TYPE.
Result<SqlType> resolve_copied_type(std::span<const std::string_view> parts, bool is_row_type, const Catalog& catalog,
                                    const SearchPath& search_path);

}  // namespace sidedb
