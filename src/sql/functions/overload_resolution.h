// PostgreSQL's type resolution rules (chapter "Type Conversion" of its manual).
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

enum class CallSyntax : uint8_t { kFunction, kOperator };

// kFeatureNotSupported for an unknown name, because PostgreSQL may define it.
Result<const Function*> resolve_overload(const FunctionRegistry& registry, std::string_view name,
                                         std::span<const TypeId> argument_types, CallSyntax syntax);

// The type of a CASE, COALESCE or similar construct whose branches have the given types.
Result<TypeId> select_common_type(std::span<const TypeId> types, std::string_view construct);

// kUndefinedFunction if values of type cannot be sorted or grouped.
Status check_comparable_type(TypeId type);

}  // namespace sidedb
