// UTF-8, the only encoding of strings.
#pragma once

#include <string_view>

#include "common/result.h"

namespace sidedb {

// kCharacterNotInRepertoire for a malformed sequence or a NUL byte.
Status validate_utf8(std::string_view bytes);

// These take valid UTF-8.
size_t count_characters(std::string_view text);
// The first character_count characters, or all of text if it has fewer.
std::string_view get_character_prefix(std::string_view text, size_t character_count);

inline std::string_view strip_trailing_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace sidedb
