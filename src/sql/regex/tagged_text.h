// A text in which RE2 finds the word boundaries of Unicode.
//
// RE2's assertions examine only the two adjacent bytes, and take only ASCII for word characters. So each character
// becomes a tag, a NUL, the character and the tag again. The tag is an ASCII character of the same class. No text has a
// NUL, so only an empty match can begin inside a character.
#pragma once

#include <string>
#include <string_view>

namespace sidedb {

class TaggedText {
 public:
  // RE2's pattern for one tagged character that character_set matches.
  static std::string format_character_pattern(std::string_view character_set);
  static size_t compute_tagged_size(std::string_view original);

  // original outlives this.
  explicit TaggedText(std::string_view original);

  std::string_view get_text() const { return text_; }
  // These take and return offsets in get_text().
  bool is_character_boundary(size_t offset) const { return offset == find_boundary_from(offset); }
  size_t find_boundary_from(size_t offset) const;
  // The original characters of part, which views whole characters of get_text(). The time is proportional to the size
  // of part and to its distance from the previous one.
  std::string_view get_original_part(std::string_view part);

 private:
  std::string_view original_;
  std::string text_;
  // Of the previous part's beginning.
  size_t offset_ = 0;
  size_t original_offset_ = 0;
};

}  // namespace sidedb
