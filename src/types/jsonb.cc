#include "types/jsonb.h"

#include <vector>

#include "common/interruption.h"
#include "types/input_error.h"
#include "types/json_text.h"
#include "types/numeric.h"
#include "types/sort_key.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

void skip_json_whitespace(TextCursor& cursor) {
  cursor.read_while(
      [](char character) { return character == ' ' || character == '\t' || character == '\n' || character == '\r'; });
}

class Canonicalizer {
 public:
  // For type json, only the syntax is checked and output is meaningless.
  Canonicalizer(TypeId type, std::string_view text, std::string& output)
      : is_jsonb_(type == TypeId::kJsonb), cursor_(text), output_(output) {}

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
      return make_error(ErrorCode::kStatementTooComplex, "JSON nesting exceeds {} levels", kMaximumJsonDepth);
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
      SIDEDB_ASSIGN(const std::string text, read_json_string(cursor_, is_jsonb_));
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
    const std::string_view integer_part(start.get_remaining().data(), cursor_.get_remaining().data());
    if (cursor_.consume_character('.')) is_valid &= cursor_.read_digits().count > 0;
    if (cursor_.consume_character('e') || cursor_.consume_character('E')) {
      cursor_.consume_sign();
      is_valid &= cursor_.read_digits().count > 0;
    }
    if (!is_valid) return make_json_error(start, "a JSON value");
    if (!is_jsonb_ || (integer_part.end() == cursor_.get_remaining().begin() && integer_part != "-0" &&
                       integer_part.size() <= std::numeric_limits<int64_t>::digits10)) {
      output_ += integer_part;
      return Ok{};
    }
    SIDEDB_TRY(check_interruption());  // a short text can be a number of 100,000 digits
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
      SIDEDB_ASSIGN(std::string key, read_json_string(cursor_, is_jsonb_));
      skip_json_whitespace(cursor_);
      if (!cursor_.consume_character(':')) return make_json_error(cursor_, "a colon");
      append_json_string(output_, key);
      output_ += ": ";
      SIDEDB_TRY(convert_value(depth + 1));
      members.push_back({std::move(key), offset, output_.size() - offset});
      return Ok{};
    }));
    if (is_jsonb_ && members.size() > 1) sort_members(members);
    return Ok{};
  }

  // Rewrites the object at the end of the output. The last of several equal keys wins.
  void sort_members(std::vector<Member>& members) {
    const auto get_order = [](const Member& member) {
      return std::pair(member.key.size(), std::string_view(member.key));
    };
    if (std::ranges::adjacent_find(members, std::greater_equal(), get_order) == members.end()) return;
    const size_t object_offset = members.front().offset;
    const std::string unsorted_text = output_.substr(object_offset);
    output_.resize(object_offset);
    std::ranges::stable_sort(members, {}, get_order);
    for (size_t i = 0; i < members.size(); ++i) {
      const bool is_last = i + 1 == members.size();
      if (!is_last && members[i].key == members[i + 1].key) continue;
      output_.append(unsorted_text, members[i].offset - object_offset, members[i].size).append(is_last ? "}" : ", ");
    }
  }

  const bool is_jsonb_;
  TextCursor cursor_;
  std::string& output_;
};

std::weak_ordering compare_json_values(std::string_view left, std::string_view right) {
  const JsonKind kind = get_json_kind(left);
  if (kind != get_json_kind(right) || left == right) return kind <=> get_json_kind(right);
  if (kind == JsonKind::kNumber) return compare_numeric_texts(left, right);
  if (kind == JsonKind::kString) return *decode_json_string(left) <=> *decode_json_string(right);
  const std::vector<std::string_view> left_elements = split_json_container(left);
  const std::vector<std::string_view> right_elements = split_json_container(right);
  if (left_elements.size() != right_elements.size()) return left_elements.size() <=> right_elements.size();
  return std::lexicographical_compare_three_way(left_elements.begin(), left_elements.end(), right_elements.begin(),
                                                right_elements.end(), compare_json_values);
}

}  // namespace

Status canonicalize_jsonb(std::string_view text, std::string& canonical_text) {
  SIDEDB_TRY(validate_utf8(text));
  canonical_text.clear();
  return Canonicalizer(TypeId::kJsonb, text, canonical_text).convert_document();
}

Status validate_json(std::string_view text) {
  SIDEDB_TRY(validate_utf8(text));
  std::string discarded_output;
  return Canonicalizer(TypeId::kJson, text, discarded_output).convert_document();
}

std::weak_ordering compare_jsonb(std::string_view left, std::string_view right) {
  // PostgreSQL sorts an empty top-level array before every scalar.
  if (left == "[]" || right == "[]") return (left != "[]") <=> (right != "[]");
  return compare_json_values(left, right);
}

}  // namespace sidedb
