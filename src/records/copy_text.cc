#include "records/copy_text.h"

#include <absl/strings/ascii.h>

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

Error make_line_terminator_error(char character) {
  Error error =
      make_error(ErrorCode::kBadCopyFileFormat, "literal {} found in data; all lines must end as the first one does",
                 character == '\n' ? "newline" : "carriage return");
  error.hint = R"(Inside a value, write a carriage return as \r and a newline as \n.)";
  return error;
}

class CopyTextTokenizer final : public Tokenizer {
 public:
  using Tokenizer::Tokenizer;

  Result<std::span<const TextField>> read_record() override {
    const size_t line_begin = record_begin_;
    const std::span<char> characters = read_continued_line();
    const std::string_view line(characters.data(), characters.size());
    // No quotes tell a CR at the end of the last value from that of a CRLF, so the terminators cannot be mixed.
    const size_t terminator_size = record_begin_ - line_begin - line.size();
    if (terminator_size == (syntax_.has_crlf_terminator ? 1 : 2)) {
      return make_line_terminator_error(syntax_.has_crlf_terminator ? '\n' : '\r');
    }
    if (line == "\\.") return make_error(ErrorCode::kBadCopyFileFormat, "data follows the end-of-data marker \\.");
    fields_.clear();
    preserves_validity_ = true;
    size_t field_begin = 0;
    size_t escape_end = 0;  // after the last backslash and the character that follows it
    const auto add_field = [&](size_t field_end) {
      const std::string_view text(line.data() + field_begin, field_end - field_begin);
      TextField& field = fields_.emplace_back(text, text == syntax_.null_text);
      field.is_null |= syntax_.trims_null_text && absl::StripAsciiWhitespace(text) == syntax_.null_text;
      if (escape_end > field_begin && !field.is_null) {
        field.text = remove_escapes(characters.subspan(field_begin, text.size()));
        field.is_quoted = true;
        preserves_validity_ = false;
      }
      field_begin = field_end + 1;
    };
    for (size_t offset = 0; offset < line.size(); offset += kCharacterMaskBytes) {
      for (uint64_t mask = match_characters(line, offset, syntax_.delimiter, '\\', '\n', '\r'); mask != 0;
           mask &= mask - 1) {
        const size_t position = offset + std::countr_zero(mask);
        if (position < escape_end) continue;
        if (line[position] == syntax_.delimiter) {
          add_field(position);
          if (fields_.size() == kMaximumFieldCount) return make_field_count_error();
        } else if (line[position] != '\\') {
          return make_line_terminator_error(line[position]);
        } else if (escape_end = position + 2; escape_end > line.size()) {
          return make_error(ErrorCode::kBadCopyFileFormat, "the line ends with a backslash; write a newline as \\n");
        }
      }
    }
    add_field(line.size());
    return std::span<const TextField>(fields_);
  }

 private:
  // As read_line(), but a terminator after an unescaped backslash is data, unless it ends the text.
  std::span<char> read_continued_line() {
    char* const begin = text_.data() + record_begin_;
    while (true) {
      const std::span<char> line = read_line();
      char* const end = line.data() + line.size();
      const size_t backslash_count =
          line.size() - (std::string_view(line.data(), line.size()).find_last_not_of('\\') + 1);
      if (backslash_count % 2 == 0 || is_at_end() || *end != syntax_.line_terminator) return {begin, end};
    }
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

size_t count_copy_text_escapes(std::string_view text) {
  static_assert(kCopyTextDelimiter == '\t');
  size_t count = 0;
  for (size_t offset = 0; offset < text.size(); offset += kCharacterMaskBytes) {
    count += std::popcount(match_characters(text, offset, '\\', '\b', '\t', '\n', '\v', '\f', '\r'));
  }
  return count;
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
