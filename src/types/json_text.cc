#include "types/json_text.h"

#include <charconv>

#include "types/utf8.h"

namespace sidedb {
namespace {

// The letters of the short escapes, and the characters that they denote.
constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t";

bool is_plain_character(char character) {
  return character != '"' && character != '\\' && static_cast<uint8_t>(character) >= 0x20;
}

bool is_separator(char character) { return character == ',' || character == ':' || absl::ascii_isspace(character); }
bool is_closing_bracket(char character) { return character == ']' || character == '}'; }

Result<uint32_t> read_code_unit(TextCursor& cursor) {
  const std::string_view digits = cursor.get_remaining().substr(0, 4);
  uint32_t code_unit = 0;
  if (std::from_chars(digits.begin(), digits.end(), code_unit, 16).ptr - digits.begin() != 4)
    return make_json_error(cursor, "four hexadecimal digits");
  cursor.skip_characters(4);
  return code_unit;
}

// The cursor is after "\u".
Result<uint32_t> read_unicode_escape(TextCursor& cursor) {
  SIDEDB_ASSIGN(const uint32_t first, read_code_unit(cursor));
  if (first == 0)
    return Error{ErrorCode::kUntranslatableCharacter, "unsupported Unicode escape sequence",
                 "\\u0000 cannot be converted to text."};
  if ((first & 0xf800) != 0xd800) return first;
  if (first < 0xdc00 && cursor.consume_prefix("\\u")) {
    SIDEDB_ASSIGN(const uint32_t second, read_code_unit(cursor));
    if ((second & 0xfc00) == 0xdc00) return 0x10000 + ((first & 0x3ff) << 10 | (second & 0x3ff));
  }
  return make_json_error(cursor, "a complete surrogate pair");
}

}  // namespace

JsonKind get_json_kind(std::string_view document) {
  constexpr std::string_view kFirstCharacters = "n\"0ft[{";
  const size_t index = kFirstCharacters.find(document[0]);
  return index == std::string_view::npos ? JsonKind::kNumber : static_cast<JsonKind>(index);
}

void JsonPartReader::skip_string() {
  const std::string_view text = cursor_.get_remaining();
  size_t quote_offset = text.find('"', 1);
  // A quote is escaped if an odd number of backslashes precedes it.
  while ((quote_offset - text.find_last_not_of('\\', quote_offset - 1)) % 2 == 0)
    quote_offset = text.find('"', quote_offset + 1);
  cursor_.skip_characters(quote_offset + 1);
}

std::string_view JsonPartReader::read_part() {
  cursor_.read_while([](char character) { return is_separator(character); });
  const std::string_view remaining = cursor_.get_remaining();
  if (remaining[0] != '"' && !is_json_container(remaining))
    return cursor_.read_while(
        [](char character) { return !is_separator(character) && !is_closing_bracket(character); });
  int depth = 0;
  do {
    if (cursor_.peek_character() == '"') {
      skip_string();
      continue;
    }
    if (is_json_container(cursor_.get_remaining())) ++depth;
    if (is_closing_bracket(cursor_.peek_character())) --depth;
    cursor_.skip_characters(1);
  } while (depth > 0);
  return {remaining.data(), cursor_.get_remaining().data()};
}

std::vector<std::string_view> split_json_container(std::string_view container) {
  std::vector<std::string_view> parts;
  JsonPartReader reader(container);
  for (std::string_view part = reader.read_part(); !part.empty(); part = reader.read_part()) parts.push_back(part);
  return parts;
}

std::optional<std::string_view> find_json_field(std::string_view document, std::string_view key) {
  if (!document.starts_with('{')) return std::nullopt;
  std::optional<std::string_view> result;
  JsonPartReader reader(document);
  for (std::string_view name = reader.read_part(); !name.empty(); name = reader.read_part()) {
    const std::string_view value = reader.read_part();
    if (is_json_string_equal(name, key)) result = value;
  }
  return result;
}

std::optional<std::string_view> find_json_element(std::string_view document, int64_t index) {
  if (!document.starts_with('[')) return std::nullopt;
  if (index < 0) index += std::ssize(split_json_container(document));
  JsonPartReader reader(document);
  for (std::string_view element = reader.read_part(); !element.empty(); element = reader.read_part()) {
    if (index-- == 0) return element;
  }
  return std::nullopt;
}

std::optional<int32_t> parse_json_index(std::string_view step) {
  TextCursor cursor(absl::StripLeadingAsciiWhitespace(step));
  const int64_t sign = cursor.consume_sign() ? -1 : 1;
  const TextCursor::Digits digits = cursor.read_digits();
  if (digits.count == 0 || !cursor.is_at_end() || !std::in_range<int32_t>(sign * digits.value)) return std::nullopt;
  return sign * digits.value;
}

Result<std::string> read_json_string(TextCursor& cursor, bool decodes_unicode) {
  if (!cursor.consume_character('"')) return make_json_error(cursor, "a string");
  std::string text;
  while (true) {
    text += cursor.read_while([](char character) { return is_plain_character(character); });
    if (cursor.consume_character('"')) return text;
    if (!cursor.consume_character('\\')) return make_json_error(cursor, "a closing quote");
    if (cursor.consume_character('u')) {
      SIDEDB_ASSIGN(const uint32_t code_point, decodes_unicode ? read_unicode_escape(cursor) : read_code_unit(cursor));
      append_code_point(text, code_point);
    } else if (cursor.consume_character('/')) {
      text.push_back('/');
    } else {
      const size_t index = kEscapeLetters.find(cursor.peek_character());
      if (index == std::string_view::npos) return make_json_error(cursor, "an escape sequence");
      cursor.skip_characters(1);
      text.push_back(kEscapedCharacters[index]);
    }
  }
}

void append_json_string(std::string& output, std::string_view text) {
  output.push_back('"');
  for (TextCursor cursor(text);; cursor.skip_characters(1)) {
    output += cursor.read_while([](char character) { return is_plain_character(character); });
    if (cursor.is_at_end()) break;
    const char character = cursor.peek_character();
    if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
      output += {'\\', kEscapeLetters[index]};
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", character);
    }
  }
  output.push_back('"');
}

Result<std::string> decode_json_string(std::string_view literal) {
  TextCursor cursor(literal);
  return read_json_string(cursor);
}

Status check_unicode_escapes(std::string_view document) {
  if (!absl::StrContains(document, "\\u")) return Ok{};
  for (TextCursor cursor(document);;) {
    cursor.read_while([](char character) { return character != '"'; });
    if (cursor.is_at_end()) return Ok{};
    SIDEDB_TRY(read_json_string(cursor));
  }
}

bool is_json_string_equal(std::string_view document, std::string_view text) {
  if (!document.starts_with('"') || document.size() < text.size() + 2) return false;
  if (!absl::StrContains(document, '\\')) return document.substr(1, document.size() - 2) == text;
  const Result<std::string> decoded = decode_json_string(document);
  return decoded && *decoded == text;
}

Error make_json_error(const TextCursor& cursor, std::string_view expectation) {
  constexpr size_t kContextCharacters = 20;
  const std::string position =
      cursor.is_at_end() ? "the end of the input"
                         : fmt::format("\"{}\"", get_character_prefix(cursor.get_remaining(), kContextCharacters));
  return Error{ErrorCode::kInvalidTextRepresentation, "invalid input syntax for type json",
               fmt::format("Expected {} at {}.", expectation, position)};
}

}  // namespace sidedb
