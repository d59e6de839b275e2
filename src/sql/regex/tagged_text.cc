#include "sql/regex/tagged_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "types/characters.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr size_t kAddedBytesPerCharacter = 3;

size_t compute_original_size(std::string_view part) {
  return part.size() - kAddedBytesPerCharacter * std::ranges::count(part, '\0');
}

char choose_tag(uint32_t code_point) {
  if (code_point == '\n') return '\n';
  return code_point == '_' || is_class_member(code_point, CharacterClass::kAlnum) ? 'w' : ' ';
}

}  // namespace

std::string TaggedText::format_character_pattern(std::string_view character_set) {
  return fmt::format(R"((?:[w \n]\x00{}[w \n]))", character_set);
}

size_t TaggedText::compute_tagged_size(std::string_view original) {
  return original.size() + kAddedBytesPerCharacter * count_characters(original);
}

TaggedText::TaggedText(std::string_view original) : original_(original) {
  text_.reserve(compute_tagged_size(original));
  while (!original.empty()) {
    const std::string_view character = consume_first_character(original);
    const char tag = choose_tag(get_first_code_point(character));
    text_.append({tag, '\0'}).append(character).push_back(tag);
  }
}

size_t TaggedText::find_boundary_from(size_t offset) const {
  const size_t separator_offset = text_.find('\0', offset + 1);
  return separator_offset == std::string::npos ? text_.size() : separator_offset - 1;
}

std::string_view TaggedText::get_original_part(std::string_view part) {
  const size_t offset = part.data() - text_.data();
  const auto [lower, upper] = std::minmax(offset, offset_);
  const size_t distance = compute_original_size(get_text().substr(lower, upper - lower));
  original_offset_ = offset < offset_ ? original_offset_ - distance : original_offset_ + distance;
  offset_ = offset;
  return original_.substr(original_offset_, compute_original_size(part));
}

}  // namespace sidedb
