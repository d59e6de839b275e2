// quote_ident, quote_literal, quote_nullable and format.
#include "common/interruption.h"
#include "sql/functions/function.h"
#include "sql/parser/quoting.h"
#include "types/input_error.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> quote_as_identifier(const FunctionCall& call) {
  return make_checked_string(quote_identifier(call.get_string(0)));
}

Result<Value> quote_as_literal(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Value text, cast_value(call.get_argument_type(0), {kText}, call.arguments[0],
                                             CastContext::kExplicit, call.context.get_text_options()));
  return make_checked_string(text.is_null() ? "NULL" : quote_literal(text.get_string()));
}

// A specifier is %[position$][-][width]type, where width may be * or *position$.
class Formatter {
 public:
  explicit Formatter(const FunctionCall& call) : call_(call), cursor_(call.get_string(0)) {}

  Result<std::string> format_all() {
    while (true) {
      output_ += cursor_.read_while([](char character) { return character != '%'; });
      if (!cursor_.consume_character('%')) return std::move(output_);
      if (cursor_.consume_character('%')) {
        output_ += '%';
      } else {
        SIDEDB_TRY(check_interruption());  // each specifier may read a long argument and print nothing
        SIDEDB_TRY(format_specifier());
      }
    }
  }

 private:
  Result<int64_t> read_number() {
    const int64_t number = cursor_.read_digits().value;
    SIDEDB_TRY(check_integer_range(kInteger, number));
    return number;
  }

  // Consumes "position$"; 0 if there is none.
  Result<size_t> read_position() {
    const TextCursor start = cursor_;
    SIDEDB_ASSIGN(const size_t position, read_number());
    if (!start.is_at_digit() || !cursor_.consume_character('$')) {
      cursor_ = start;
      return 0;
    }
    if (position == 0) return Error{ErrorCode::kInvalidParameterValue, "the arguments of format() are numbered from 1"};
    return position;
  }

  // Makes the argument at position the current one, or the next if position is 0.
  Status select_argument(size_t position) {
    argument_index_ = position == 0 ? argument_index_ + 1 : position;
    if (argument_index_ < call_.arguments.size()) return Ok{};
    return Error{ErrorCode::kInvalidParameterValue, "too few arguments for format()"};
  }

  bool is_argument_null() const { return call_.arguments[argument_index_].is_null(); }

  std::string format_argument() const {
    if (is_argument_null()) return "";
    return format_value(call_.get_argument_type(argument_index_), call_.arguments[argument_index_],
                        call_.context.get_text_options());
  }

  Result<int64_t> read_width() {
    if (!cursor_.consume_character('*')) return read_number();
    SIDEDB_ASSIGN(const size_t position, read_position());
    SIDEDB_TRY(select_argument(position));
    if (is_argument_null()) return 0;
    SIDEDB_ASSIGN(const Value width, parse_text_value(kInteger, format_argument()));
    return width.get_integer();
  }

  Status format_specifier() {
    SIDEDB_ASSIGN(const size_t position, read_position());
    const bool has_minus = !cursor_.read_while([](char character) { return character == '-'; }).empty();
    SIDEDB_ASSIGN(const int64_t width, read_width());
    SIDEDB_TRY(select_argument(position));
    std::string text = format_argument();
    if (cursor_.consume_character('L')) {
      text = is_argument_null() ? "NULL" : quote_literal(text);
    } else if (cursor_.consume_character('I')) {
      if (is_argument_null())
        return Error{ErrorCode::kNullValueNotAllowed, "null values cannot be formatted as an SQL identifier"};
      text = quote_identifier(text);
    } else if (!cursor_.consume_character('s')) {
      return Error{ErrorCode::kInvalidParameterValue, "a format() specifier must end with s, I or L"};
    }
    SIDEDB_TRY(check_integer_range(kInteger, -width));
    const int64_t padding_size = std::max<int64_t>(std::abs(width) - static_cast<int64_t>(count_characters(text)), 0);
    SIDEDB_TRY(check_value_size(output_.size() + text.size() + padding_size));
    output_ += text.insert(has_minus || width < 0 ? text.size() : 0, padding_size, ' ');
    return Ok{};
  }

  const FunctionCall& call_;
  TextCursor cursor_;
  size_t argument_index_ = 0;
  std::string output_;
};

Result<Value> format_arguments(const FunctionCall& call) {
  return call.arguments[0].is_null() ? Value() : make_checked_string(Formatter(call).format_all());
}

}  // namespace

void register_quoting_functions(FunctionRegistry& registry) {
  constexpr uint8_t kFlags = Function::kStable | Function::kAcceptsNull;
  registry.add_function({"quote_ident", {kText}, kText, quote_as_identifier});
  registry.add_function({"quote_literal", {kText}, kText, quote_as_literal});
  registry.add_function({"quote_literal", {kAnyElement}, kText, quote_as_literal, Function::kStable});
  registry.add_function({"quote_nullable", {kText}, kText, quote_as_literal, Function::kAcceptsNull});
  registry.add_function({"quote_nullable", {kAnyElement}, kText, quote_as_literal, kFlags});
  registry.add_function({"format", {kText}, kText, format_arguments, kFlags});
  registry.add_function({"format", {kText, kAnyType}, kText, format_arguments, kFlags | Function::kVariadic});
}

}  // namespace sidedb
