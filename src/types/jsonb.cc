#include "types/jsonb.h"

#include <charconv>
#include <vector>

#include "types/input_error.h"
#include "types/numeric.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// The letters of the short escapes, and the characters that they denote.
constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t";

Error make_json_error(const TextCursor& cursor, std::string_view expectation) {
  constexpr size_t kContextCharacters = 20;
  const std::string position =
      cursor.is_at_end() ? "the end of the input"
                         : fmt::format("\"{}\"", get_character_prefix(cursor.get_remaining(), kContextCharacters));
  return Error{ErrorCode::kInvalidTextRepresentation, "invalid input syntax for type json",
               fmt::format("Expected {} at {}.", expectation, position)};
}

void skip_json_whitespace(TextCursor& cursor) {
  cursor.read_while(
      [](char character) { return character == ' ' || character == '\t' || character == '\n' || character == '\r'; });
}

bool is_plain_character(char character) {
  return character != '"' && character != '\\' && static_cast<uint8_t>(character) >= 0x20;
}

void append_code_point(std::string& output, uint32_t code_point) {
  constexpr uint8_t kLeadBits[] = {0x00, 0xc0, 0xe0, 0xf0};
  const int continuation_count = code_point < 0x80 ? 0 : code_point < 0x800 ? 1 : code_point < 0x10000 ? 2 : 3;
  output.push_back(static_cast<char>(kLeadBits[continuation_count] | code_point >> 6 * continuation_count));
  for (int i = continuation_count - 1; i >= 0; --i)
    output.push_back(static_cast<char>(0x80 | (code_point >> 6 * i & 0x3f)));
}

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

Result<std::string> read_json_string(TextCursor& cursor) {
  if (!cursor.consume_character('"')) return make_json_error(cursor, "a string");
  std::string text;
  while (true) {
    text += cursor.read_while(is_plain_character);
    if (cursor.consume_character('"')) return text;
    if (!cursor.consume_character('\\')) return make_json_error(cursor, "a closing quote");
    if (cursor.consume_character('u')) {
      SIDEDB_ASSIGN(const uint32_t code_point, read_unicode_escape(cursor));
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
  for (const char character : text) {
    if (is_plain_character(character)) {
      output.push_back(character);
    } else if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
      output += {'\\', kEscapeLetters[index]};
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", character);
    }
  }
  output.push_back('"');
}

class Canonicalizer {
 public:
  Canonicalizer(std::string_view text, std::string& output) : cursor_(text), output_(output) {}

  Status convert_document() {
    SIDEDB_TRY(convert_value(0));
    if (!cursor_.is_at_end()) return make_json_error(cursor_, "the end of the input");
    return Ok{};
  }

 private:
  // A "key": value pair in the output.
  struct Member {
    std::string key;
    size_t offset = 0;
    size_t size = 0;
  };

  Status convert_value(int depth) {
    if (depth > kMaximumJsonDepth)
      return make_error(ErrorCode::kStatementTooComplex, "jsonb nesting exceeds {} levels", kMaximumJsonDepth);
    skip_json_whitespace(cursor_);
    const char first = cursor_.peek_character();
    SIDEDB_TRY(first == '{'   ? convert_object(depth)
               : first == '[' ? convert_elements(']', [&] { return convert_value(depth + 1); })
                              : convert_scalar());
    skip_json_whitespace(cursor_);
    return check_value_size(output_.size());
  }

  Status convert_scalar() {
    if (cursor_.peek_character() == '"') {
      SIDEDB_ASSIGN(const std::string text, read_json_string(cursor_));
      append_json_string(output_, text);
      return Ok{};
    }
    for (const std::string_view keyword : {"true", "false", "null"}) {
      if (!cursor_.consume_prefix(keyword)) continue;
      output_ += keyword;
      return Ok{};
    }
    return convert_number();
  }

  Status convert_number() {
    const TextCursor start = cursor_;
    cursor_.consume_character('-');
    bool is_valid = cursor_.consume_character('0') || cursor_.read_digits().count > 0;
    if (cursor_.consume_character('.')) is_valid &= cursor_.read_digits().count > 0;
    if (cursor_.consume_character('e') || cursor_.consume_character('E')) {
      cursor_.consume_sign();
      is_valid &= cursor_.read_digits().count > 0;
    }
    if (!is_valid) return make_json_error(start, "a JSON value");
    SIDEDB_ASSIGN(const Numeric number,
                  Numeric::parse_text({start.get_remaining().data(), cursor_.get_remaining().data()}));
    number.append_text(output_);
    return Ok{};
  }

  // The cursor is at the opening bracket.
  template <typename Function>
  Status convert_elements(char closing_bracket, Function convert_element) {
    output_.push_back(cursor_.peek_character());
    cursor_.skip_characters(1);
    skip_json_whitespace(cursor_);
    for (bool is_first = true; !cursor_.consume_character(closing_bracket); is_first = false) {
      if (!is_first && !cursor_.consume_character(',')) return make_json_error(cursor_, "a comma or a closing bracket");
      if (!is_first) output_ += ", ";
      SIDEDB_TRY(convert_element());
    }
    output_.push_back(closing_bracket);
    return Ok{};
  }

  Status convert_object(int depth) {
    std::vector<Member> members;
    SIDEDB_TRY(convert_elements('}', [&]() -> Status {
      const size_t offset = output_.size();
      skip_json_whitespace(cursor_);
      SIDEDB_ASSIGN(std::string key, read_json_string(cursor_));
      skip_json_whitespace(cursor_);
      if (!cursor_.consume_character(':')) return make_json_error(cursor_, "a colon");
      append_json_string(output_, key);
      output_ += ": ";
      SIDEDB_TRY(convert_value(depth + 1));
      members.push_back({std::move(key), offset, output_.size() - offset});
      return Ok{};
    }));
    if (members.size() > 1) sort_members(members);
    return Ok{};
  }

  // Rewrites the object at the end of the output. The last of several equal keys wins.
  void sort_members(std::vector<Member>& members) {
    const size_t object_offset = members.front().offset;
    const std::string unsorted_text = output_.substr(object_offset);
    output_.resize(object_offset);
    std::ranges::stable_sort(
        members, {}, [](const Member& member) { return std::pair(member.key.size(), std::string_view(member.key)); });
    for (size_t i = 0; i < members.size(); ++i) {
      const bool is_last = i + 1 == members.size();
      if (!is_last && members[i].key == members[i + 1].key) continue;
      output_.append(unsorted_text, members[i].offset - object_offset, members[i].size).append(is_last ? "}" : ", ");
    }
  }

  TextCursor cursor_;
  std::string& output_;
};

// In ascending order.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kFalse, kTrue, kArray, kObject };

JsonKind get_json_kind(std::string_view value) {
  constexpr std::string_view kFirstCharacters = "n\"0ft[{";
  const size_t index = kFirstCharacters.find(value[0]);
  return index == std::string_view::npos ? JsonKind::kNumber : static_cast<JsonKind>(index);
}

// The elements of a canonical array, or the alternating keys and values of a canonical object.
std::vector<std::string_view> split_container(std::string_view container) {
  std::vector<std::string_view> elements;
  size_t element_offset = 1;
  int depth = 0;
  bool is_in_string = false;
  for (size_t i = 0; i < container.size(); ++i) {
    const char character = container[i];
    if (character == '\\') ++i;
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (character == '[' || character == '{') ++depth;
    if (character == ']' || character == '}') --depth;
    if (i > element_offset && (depth == 0 || (depth == 1 && (character == ',' || character == ':')))) {
      elements.push_back(container.substr(element_offset, i - element_offset));
      element_offset = i + 2;
    }
  }
  return elements;
}

std::weak_ordering compare_json_values(std::string_view left, std::string_view right) {
  const JsonKind kind = get_json_kind(left);
  if (kind != get_json_kind(right) || left == right) return kind <=> get_json_kind(right);
  if (kind == JsonKind::kNumber) return *Numeric::parse_text(left) <=> *Numeric::parse_text(right);
  if (kind == JsonKind::kString) {
    TextCursor left_cursor(left);
    TextCursor right_cursor(right);
    return *read_json_string(left_cursor) <=> *read_json_string(right_cursor);
  }
  const std::vector<std::string_view> left_elements = split_container(left);
  const std::vector<std::string_view> right_elements = split_container(right);
  if (left_elements.size() != right_elements.size()) return left_elements.size() <=> right_elements.size();
  return std::lexicographical_compare_three_way(left_elements.begin(), left_elements.end(), right_elements.begin(),
                                                right_elements.end(), compare_json_values);
}

}  // namespace

Status canonicalize_jsonb(std::string_view text, std::string& canonical_text) {
  SIDEDB_TRY(validate_utf8(text));
  canonical_text.clear();
  return Canonicalizer(text, canonical_text).convert_document();
}

std::weak_ordering compare_jsonb(std::string_view left, std::string_view right) {
  // PostgreSQL sorts an empty top-level array before every scalar.
  if (left == "[]" || right == "[]") return (left != "[]") <=> (right != "[]");
  return compare_json_values(left, right);
}

}  // namespace sidedb
