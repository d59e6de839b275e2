#include "records/copy_text.h"

#include <charconv>

#include "records/character_mask.h"

namespace sidedb {
namespace {

constexpr std::string_view kEscapeLetters = "bfnrtv\\";
constexpr std::string_view kEscapedCharacters = "\b\f\n\r\t\v\\";

// Consumes what follows a backslash, which is at least one character.
char read_escape(std::string_view& text) {
  const bool is_hexadecimal = text.front() == 'x';
  const std::string_view digits = is_hexadecimal ? text.substr(1, 2) : text.substr(0, 3);
  unsigned code = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), code, is_hexadecimal ? 16 : 8);
  if (error == std::errc()) {
    text = {end, text.end()};
    return static_cast<char>(code);
  }
  const char letter = text.front();
  text.remove_prefix(1);
  const size_t index = kEscapeLetters.find(letter);
  return index == std::string_view::npos ? letter : kEscapedCharacters[index];
}

std::string_view remove_escapes(std::span<char> field) {
  size_t size = 0;
  for (std::string_view rest(field.data(), field.size()); !rest.empty();) {
    const char character = rest.front();
    rest.remove_prefix(1);
    field[size++] = character == '\\' ? read_escape(rest) : character;
  }
  return {field.data(), size};
}

class CopyTextTokenizer final : public Tokenizer {
 public:
  using Tokenizer::Tokenizer;

  Result<std::span<const TextField>> read_record() override {
    const std::span<char> characters = read_line();
    const std::string_view line(characters.data(), characters.size());
    if (line == "\\.") return make_error(ErrorCode::kBadCopyFileFormat, "data follows the end-of-data marker \\.");
    fields_.clear();
    preserves_validity_ = true;
    for (size_t begin = 0, end = 0; begin <= line.size(); begin = ++end) {
      bool has_escape = false;
      for (; (end = find_character(line, end, syntax_.delimiter, '\\')) < line.size() && line[end] == '\\'; end += 2) {
        if (end + 1 == line.size()) {
          return make_error(ErrorCode::kBadCopyFileFormat, "the line ends with a backslash; write a newline as \\n");
        }
        has_escape = true;
      }
      if (fields_.size() == kMaximumFieldCount) return make_field_count_error();
      TextField& field = fields_.emplace_back(line.substr(begin, end - begin));
      field.is_null = field.text == syntax_.null_text;
      if (!has_escape || field.is_null) continue;
      field.text = remove_escapes(characters.subspan(begin, end - begin));
      preserves_validity_ = false;
    }
    return std::span<const TextField>(fields_);
  }
};

}  // namespace

std::unique_ptr<Tokenizer> create_copy_text_tokenizer(const TextSyntax& syntax) {
  return std::make_unique<CopyTextTokenizer>(syntax);
}

size_t find_copy_text_escape(std::string_view value, char delimiter) {
  const auto needs_escape = [delimiter](char character) {
    return (character >= '\b' && character <= '\r') || character == '\\' || character == delimiter;
  };
  if (value.size() < kCharacterMaskBytes) return std::ranges::find_if(value, needs_escape) - value.begin();
  return find_character(value, 0, delimiter, '\\', '\b', '\t', '\n', '\v', '\f', '\r');
}

void append_copy_text_field(std::string& output, std::string_view value, char delimiter) {
  while (true) {
    const size_t size = find_copy_text_escape(value, delimiter);
    output += value.substr(0, size);
    if (size == value.size()) return;
    output += '\\';
    const size_t index = kEscapedCharacters.find(value[size]);
    output += index == std::string_view::npos ? value[size] : kEscapeLetters[index];
    value.remove_prefix(size + 1);
  }
}

}  // namespace sidedb
