// The functions behind row constructors and whole-row references.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

constexpr std::string_view kRowFunction = "ROW";  // name, value, ...
// (record, has_required_column): NULL for the row of NULLs that an outer join adds.
constexpr std::string_view kJoinedRowFunction = "JOINED ROW";
constexpr std::string_view kRowIsNullFunction = "ROW IS NULL";
constexpr std::string_view kRowIsNotNullFunction = "ROW IS NOT NULL";

void register_record_functions(FunctionRegistry& registry);

}  // namespace sidedb
