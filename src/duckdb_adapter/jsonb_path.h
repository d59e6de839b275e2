// The -> and ->> operators, on the canonical text of jsonb. They copy parts of it, so numbers keep every digit.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace sidedb {

// These return a part of document, or nullopt if it has another structure. A negative index counts from the end.
std::optional<std::string_view> find_jsonb_field(std::string_view document, std::string_view key);
std::optional<std::string_view> find_jsonb_element(std::string_view document, int64_t index);

// A string without its quotes and escapes, nullopt for null, and any other document as it is.
std::optional<std::string> convert_jsonb_to_text(std::string_view document);

// Removes the trailing zeros of fractions, so that equal documents have equal texts.
std::string normalize_jsonb_numbers(std::string_view document);

}  // namespace sidedb
