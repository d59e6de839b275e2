// PostgreSQL's type resolution rules (chapter "Type Conversion" of its manual).
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

enum class CallSyntax : uint8_t { kFunction, kOperator };

// pg_type.typcategory.
enum class TypeCategory : char {
  kArray = 'A',
  kBoolean = 'B',
  kDatetime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumber = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kUnknown = 'X',
  kInternal = 'Z',
};
TypeCategory get_type_category(TypeId type);
bool is_preferred_type(TypeId type);

// Polymorphic types form two families, each of which has its own element type in a call: that of anycompatible, and
// that of anyelement. polymorphic_type is of one of them.
bool is_in_polymorphic_family(TypeId type, TypeId polymorphic_type);

// kFeatureNotSupported for an unknown name, because PostgreSQL may define it.
Result<const Function*> resolve_overload(const FunctionRegistry& registry, std::string_view name,
                                         std::span<const TypeId> argument_types, CallSyntax syntax);

// The type to which the argument at index is coerced, in a call for which resolve_overload() chose function.
Result<TypeId> resolve_parameter_type(const Function& function, std::span<const TypeId> argument_types, size_t index);
// get_array_type(), or kUndefinedObject.
Result<TypeId> resolve_array_type(TypeId element_type);

// The type of a CASE, COALESCE or similar construct whose branches have the given types.
Result<TypeId> select_common_type(std::span<const TypeId> types, std::string_view construct);

// kUndefinedFunction if values of type cannot be sorted or grouped.
Status check_comparable_type(TypeId type);

}  // namespace sidedb
