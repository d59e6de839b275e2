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
// Removes the first character from text and returns it.
inline std::string_view consume_first_character(std::string_view& text) {
  const std::string_view character =
      text.empty() || (text[0] & 0x80) == 0 ? text.substr(0, 1) : get_character_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}
// The code point of the first character; 0 if text is empty.
uint32_t get_first_code_point(std::string_view text);
void append_code_point(std::string& output, uint32_t code_point);

inline std::string_view strip_trailing_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace sidedb
