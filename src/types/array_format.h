// The text and binary forms of arrays. type is an array or vector type.
#pragma once

#include "types/array.h"
#include "types/text_format.h"

namespace sidedb {

Result<Value> parse_text_array(TypeId type, std::string_view text, TimeZone time_zone);
void append_text_array(std::string& output, TypeId type, std::string_view array, const TextOptions& options);
// "[1:2][0:3]".
std::string format_array_bounds(const ArrayDimensions& dimensions);
// Calls append_element for each element, with commas between them and the two brackets around each dimension.
void append_nested_elements(std::string& output, std::span<const ArrayDimension> dimensions, std::string_view brackets,
                            absl::FunctionRef<void()> append_element);

Result<Value> parse_binary_array(TypeId type, std::string_view bytes);
void append_binary_array(std::string& output, TypeId type, std::string_view array);
// The size and the binary form of an element of any type, or -1 for NULL.
void append_sized_binary_value(std::string& output, TypeId element_type, const Value& element);

}  // namespace sidedb
