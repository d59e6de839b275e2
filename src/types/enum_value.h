// The values of enums: a sort key, a space and the label. They compare bytewise and are printed without a catalog.
// Input knows only the label and leaves the key empty, so its result must pass through resolve_enum_value().
#pragma once

#include "types/value.h"

namespace sidedb {

inline std::string make_unresolved_enum(std::string_view label) { return std::string(" ").append(label); }
inline std::string_view get_enum_label(std::string_view value) { return value.substr(value.find(' ') + 1); }

// A key between those of two neighboring labels. Either is empty at that end of the enum.
std::string make_enum_sort_key(std::string_view lower_key, std::string_view upper_key);

// A definition is the type's name, to which this adds each label.
void append_enum_label(std::string& definition, std::string_view label, std::string_view sort_key);
// They view definition, and ascend.
std::vector<std::string_view> list_enum_values(std::string_view definition);
// Completes value by its label, or gives it the current label of its key. The result views definition.
Result<std::string_view> resolve_enum_bytes(std::string_view definition, std::string_view value);
// The same for a value of an enum or of an array of it.
Result<Value> resolve_enum_value(std::string_view definition, TypeId type, const Value& value);

}  // namespace sidedb
