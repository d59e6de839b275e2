#include "types/array_format.h"

#include <absl/strings/str_split.h>

#include "common/interruption.h"
#include "types/big_endian.h"
#include "types/binary_format.h"
#include "types/input_error.h"
#include "types/text_cursor.h"

namespace sidedb {
namespace {

bool is_special_character(char character) {
  return character == ',' || character == '{' || character == '}' || character == '"' || character == '\\';
}

class ArrayParser {
 public:
  ArrayParser(TypeId element_type, std::string_view text, TimeZone time_zone)
      : element_type_(element_type), text_(text), cursor_(text), time_zone_(time_zone) {}

  Result<Value> parse_array() {
    SIDEDB_ASSIGN(const ArrayDimensions declared, read_bounds());
    SIDEDB_TRY(read_level(0));
    cursor_.skip_whitespace();
    if (!cursor_.is_at_end()) return make_syntax_error();
    if (declared.empty()) return builder_.build_array(dimensions_);
    if (!std::ranges::equal(declared, dimensions_, {}, &ArrayDimension::length, &ArrayDimension::length))
      return make_syntax_error();
    return builder_.build_array(declared);
  }

 private:
  static constexpr int64_t kUnknownLength = -1;

  Error make_syntax_error() const {
    return make_input_error(ErrorCode::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_);
  }

  bool consume_token(char character) {
    cursor_.skip_whitespace();
    return cursor_.consume_character(character);
  }

  Result<int64_t> read_bound() {
    const int64_t sign = cursor_.consume_sign() ? -1 : 1;
    const TextCursor::Digits digits = cursor_.read_digits();
    if (digits.count == 0) return make_syntax_error();
    if (std::in_range<int32_t>(sign * digits.value)) return sign * digits.value;
    return Error{ErrorCode::kProgramLimitExceeded, "array bound is out of integer range"};
  }

  // The optional "[lower:upper]...=".
  Result<ArrayDimensions> read_bounds() {
    ArrayDimensions dimensions;
    while (consume_token('[')) {
      int64_t lower_bound = 1;
      SIDEDB_ASSIGN(int64_t upper_bound, read_bound());
      if (cursor_.consume_character(':')) {
        lower_bound = upper_bound;
        SIDEDB_ASSIGN(upper_bound, read_bound());
      }
      if (!cursor_.consume_character(']')) return make_syntax_error();
      if (upper_bound < lower_bound)
        return Error{ErrorCode::kArraySubscriptError, "upper bound cannot be less than lower bound"};
      dimensions.push_back({upper_bound - lower_bound + 1, lower_bound});
      SIDEDB_TRY(check_dimension_count(dimensions.size()));
    }
    if (!dimensions.empty() && !consume_token('=')) return make_syntax_error();
    return dimensions;
  }

  Status read_level(size_t depth) {
    if (!consume_token('{')) return make_syntax_error();
    SIDEDB_TRY(check_dimension_count(depth + 1));
    if (depth == dimensions_.size()) {
      if (has_elements_) return make_syntax_error();
      dimensions_.push_back({kUnknownLength});
    }
    int64_t length = 0;
    for (; !consume_token('}'); ++length) {
      if (length > 0 && !cursor_.consume_character(',')) return make_syntax_error();
      cursor_.skip_whitespace();
      const bool is_subarray = cursor_.peek_character() == '{' || depth + 1 < dimensions_.size();
      SIDEDB_TRY(is_subarray ? read_level(depth + 1) : read_element());
    }
    const int64_t previous_length = std::exchange(dimensions_[depth].length, length);
    if (previous_length != kUnknownLength && previous_length != length) return make_syntax_error();
    return Ok{};
  }

  // Appends the character after a backslash, if the text continues with both.
  bool read_escape() {
    if (cursor_.peek_character() != '\\' || cursor_.get_remaining().size() < 2) return false;
    element_text_.push_back(cursor_.peek_character(1));
    cursor_.skip_characters(2);
    return true;
  }

  Status read_element() {
    SIDEDB_TRY(check_interruption());  // a short text can be a number of 100,000 digits
    has_elements_ = true;
    element_text_.clear();
    const bool is_quoted = cursor_.consume_character('"');
    std::string_view last_part;
    do {
      last_part = cursor_.read_while([is_quoted](char character) {
        return is_quoted ? character != '"' && character != '\\' : !is_special_character(character);
      });
      element_text_ += last_part;
    } while (read_escape());
    const bool is_plain = !is_quoted && last_part.size() == element_text_.size();
    if (is_quoted ? !cursor_.consume_character('"') : element_text_.empty()) return make_syntax_error();
    std::string_view text = element_text_;
    if (!is_quoted) text.remove_suffix(last_part.size() - absl::StripTrailingAsciiWhitespace(last_part).size());
    Value element;
    if (!builder_.is_full() && (!is_plain || !absl::EqualsIgnoreCase(text, "NULL"))) {
      SIDEDB_ASSIGN(element, parse_text_value(element_type_, text, time_zone_));
    }
    builder_.append_value(element_type_, element);
    return Ok{};
  }

  const TypeId element_type_;
  const std::string_view text_;
  TextCursor cursor_;
  const TimeZone time_zone_;
  ArrayBuilder builder_;
  ArrayDimensions dimensions_;
  std::string element_text_;
  bool has_elements_ = false;
};

Result<Value> parse_text_vector(TypeId element_type, std::string_view text) {
  ArrayBuilder builder;
  for (const std::string_view word : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    SIDEDB_ASSIGN(const Value element, parse_text_value(element_type, word));
    builder.append_value(element_type, element);
  }
  return builder.build_array(0);
}

// Quotes the element that starts at offset, if it would not read back otherwise.
void quote_last_element(std::string& output, size_t offset) {
  const std::string_view element = std::string_view(output).substr(offset);
  const auto needs_quotes = [](char character) {
    return is_special_character(character) || absl::ascii_isspace(character);
  };
  if (!element.empty() && std::ranges::none_of(element, needs_quotes) && !absl::EqualsIgnoreCase(element, "NULL"))
    return;
  const std::string text(element);
  output.erase(offset).push_back('"');
  for (const char character : text) {
    if (character == '"' || character == '\\') output.push_back('\\');
    output.push_back(character);
  }
  output.push_back('"');
}

Error make_binary_array_error() {
  return {ErrorCode::kInvalidBinaryRepresentation, "incorrect binary data format for an array"};
}

}  // namespace

Result<Value> parse_text_array(TypeId type, std::string_view text, TimeZone time_zone) {
  if (is_vector_type(type)) return parse_text_vector(get_element_type(type), text);
  return ArrayParser(get_element_type(type), text, time_zone).parse_array();
}

std::string format_array_bounds(const ArrayDimensions& dimensions) {
  std::string text;
  for (const ArrayDimension& dimension : dimensions)
    text += fmt::format("[{}:{}]", dimension.lower_bound, dimension.get_upper_bound());
  return text;
}

void append_nested_elements(std::string& output, std::span<const ArrayDimension> dimensions, std::string_view brackets,
                            absl::FunctionRef<void()> append_element) {
  output.push_back(brackets.front());
  for (int64_t i = 0; !dimensions.empty() && i < dimensions.front().length; ++i) {
    if (i > 0) output.push_back(',');
    if (dimensions.size() == 1) {
      append_element();
    } else {
      append_nested_elements(output, dimensions.subspan(1), brackets, append_element);
    }
  }
  output.push_back(brackets.back());
}

void append_text_array(std::string& output, TypeId type, std::string_view array, const TextOptions& options) {
  const TypeId element_type = get_element_type(type);
  ArrayReader reader(array);
  if (is_vector_type(type)) {
    for (std::string_view separator; !reader.is_at_end(); separator = " ")
      fmt::format_to(std::back_inserter(output), "{}{}", separator, reader.read_cell().integer);
    return;
  }
  const ArrayDimensions& dimensions = reader.get_dimensions();
  if (std::ranges::count(dimensions, 1, &ArrayDimension::lower_bound) != std::ssize(dimensions))
    output.append(format_array_bounds(dimensions)).push_back('=');
  append_nested_elements(output, dimensions, "{}", [&] {
    const Value element = reader.read_value(element_type);
    if (element.is_null()) {
      output += "NULL";
      return;
    }
    const size_t offset = output.size();
    append_text_value(output, element_type, element, options);
    quote_last_element(output, offset);
  });
}

Result<Value> parse_binary_array(TypeId type, std::string_view bytes) {
  ByteReader reader(bytes);
  const auto dimension_count = read_big_endian<int32_t>(reader);
  const auto flags = read_big_endian<uint32_t>(reader);
  const auto element_type = static_cast<TypeId>(read_big_endian<uint32_t>(reader));
  if (reader.has_failed() || dimension_count < 0 || flags > 1) return make_binary_array_error();
  SIDEDB_TRY(check_dimension_count(dimension_count));
  if (element_type != get_element_type(type)) {
    return make_error(ErrorCode::kDatatypeMismatch, "binary data has array element type {} instead of expected {}",
                      format_type_name(element_type), format_type_name(get_element_type(type)));
  }
  ArrayDimensions dimensions(dimension_count);
  int64_t element_count = dimensions.empty() ? 0 : 1;
  for (ArrayDimension& dimension : dimensions) {
    dimension.length = read_big_endian<int32_t>(reader);
    dimension.lower_bound = read_big_endian<int32_t>(reader);
    element_count *= dimension.length;
    if (dimension.length < 0 || element_count > std::ssize(bytes)) return make_binary_array_error();
  }
  ArrayBuilder builder;
  for (int64_t i = 0; i < element_count; ++i) {
    SIDEDB_TRY(check_interruption());
    const auto size = read_big_endian<int32_t>(reader);
    const std::string_view element_bytes = reader.read_bytes(size == -1 ? 0 : static_cast<uint32_t>(size));
    if (reader.has_failed() || (size == -1 && is_vector_type(type))) return make_binary_array_error();
    Value element;
    if (size != -1 && !builder.is_full()) {
      SIDEDB_ASSIGN(element, parse_binary_value(element_type, element_bytes));
    }
    builder.append_value(element_type, element);
  }
  if (reader.has_failed() || !reader.is_at_end()) return make_binary_array_error();
  return builder.build_array(dimensions);
}

void append_binary_array(std::string& output, TypeId type, std::string_view array) {
  const TypeId element_type = get_element_type(type);
  ArrayReader reader(array);
  append_big_endian<uint32_t>(output, reader.get_dimensions().size());
  const size_t null_flag_offset = output.size();
  append_big_endian<uint32_t>(output, 0);
  append_big_endian(output, static_cast<uint32_t>(element_type));
  for (const ArrayDimension& dimension : reader.get_dimensions()) {
    append_big_endian<int32_t>(output, dimension.length);
    append_big_endian<int32_t>(output, dimension.lower_bound);
  }
  while (!reader.is_at_end()) {
    const Value element = reader.read_value(element_type);
    if (element.is_null()) store_big_endian<uint32_t>(&output[null_flag_offset], 1);
    append_sized_binary_value(output, element_type, element);
  }
}

void append_sized_binary_value(std::string& output, TypeId element_type, const Value& element) {
  append_big_endian<int32_t>(output, -1);
  if (element.is_null()) return;
  const size_t offset = output.size();
  append_binary_value(output, element_type, element);
  store_big_endian<uint32_t>(&output[offset - sizeof(uint32_t)], output.size() - offset);
}

}  // namespace sidedb
