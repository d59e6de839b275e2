// Hashes, and conversions between text, bytes and code points.
#include <absl/strings/escaping.h>

#include <boost/hash2/md5.hpp>
#include <boost/hash2/sha2.hpp>

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"
#include "types/input_error.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TypeId;

template <typename Algorithm>
Result<Value> compute_digest(const FunctionCall& call) {
  Algorithm algorithm;
  algorithm.update(call.get_string(0).data(), call.get_string(0).size());
  const auto digest = algorithm.result();
  const std::string bytes(digest.begin(), digest.end());
  return Value::make_string(call.get_result_type() == kText ? absl::BytesToHexString(bytes) : bytes);
}

Error make_format_name_error(const FunctionCall& call) {
  return make_input_error(ErrorCode::kInvalidParameterValue, "unrecognized encoding: \"{}\"", call.get_string(1));
}

Result<Value> encode_bytes(const FunctionCall& call) {
  constexpr size_t kBytesPerBase64Line = 57;
  const std::string_view bytes = call.get_string(0);
  const std::string format = absl::AsciiStrToLower(call.get_string(1));
  if (format == "hex") return make_checked_string(absl::BytesToHexString(bytes));
  std::string text;
  if (format == "base64") {
    for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerBase64Line) {
      text += absl::Base64Escape(bytes.substr(offset, kBytesPerBase64Line));
      if (offset + kBytesPerBase64Line <= bytes.size()) text += '\n';
    }
    return make_checked_string(std::move(text));
  }
  if (format != "escape") return make_format_name_error(call);
  for (const char byte : bytes) {
    if (byte == '\0' || !absl::ascii_isascii(byte)) {
      text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
    } else {
      text.append(byte == '\\' ? 2 : 1, byte);
    }
  }
  return make_checked_string(std::move(text));
}

Result<Value> decode_bytes(const FunctionCall& call) {
  std::string text(call.get_string(0));
  const std::string format = absl::AsciiStrToLower(call.get_string(1));
  if (format == "hex") return parse_text_value(kBytea, "\\x" + text);
  if (format == "escape")
    return text.starts_with("\\x") ? make_input_syntax_error(kBytea, text) : parse_text_value(kBytea, text);
  if (format != "base64") return make_format_name_error(call);
  std::erase_if(text, absl::ascii_isspace);
  std::string bytes;
  // Abseil also accepts missing padding, and dots as padding.
  if (text.size() % 4 != 0 || absl::StrContains(text, '.') || !absl::Base64Unescape(text, &bytes))
    return make_input_error(ErrorCode::kInvalidParameterValue, "invalid base64 sequence: \"{}\"", text);
  return Value::make_string(std::move(bytes));
}

Result<Value> convert_encoding(const FunctionCall& call) {
  std::string encoding = absl::AsciiStrToLower(call.get_string(1));
  std::erase(encoding, '-');
  if (encoding != "utf8") return make_unsupported_error(fmt::format("encoding \"{}\"", call.get_string(1)));
  return parse_text_value(kText, call.get_string(0));
}

Result<Value> get_code_point(const FunctionCall& call) {
  return Value::make_integer(get_first_code_point(call.get_string(0)));
}

Result<Value> make_character(const FunctionCall& call) {
  const int64_t code_point = call.get_integer(0);
  if (code_point <= 0 || code_point > 0x10ffff || (code_point >= 0xd800 && code_point <= 0xdfff)) {
    return make_error(code_point < 0 ? ErrorCode::kInvalidParameterValue : ErrorCode::kProgramLimitExceeded,
                      "{} is not the code point of a valid character", code_point);
  }
  std::string character;
  append_code_point(character, code_point);
  return Value::make_string(std::move(character));
}

// get_byte and set_byte.
Result<Value> access_byte(const FunctionCall& call) {
  const int64_t index = call.get_integer(1);
  const int64_t size = std::ssize(call.get_string(0));
  if (index < 0 || index >= size)
    return make_error(ErrorCode::kArraySubscriptError, "index {} out of valid range, 0..{}", index, size - 1);
  if (call.arguments.size() == 2) return Value::make_integer(static_cast<uint8_t>(call.get_string(0)[index]));
  return Value::make_string(
      std::string(call.get_string(0)).replace(index, 1, 1, static_cast<char>(call.get_integer(2))));
}

// A negative integer is written in two's complement.
template <int kBase>
Result<Value> format_in_base(const FunctionCall& call) {
  const auto bits = static_cast<uint64_t>(call.get_integer(0));
  const uint64_t number = call.get_argument_type(0) == kInteger ? static_cast<uint32_t>(bits) : bits;
  std::array<char, 64> digits{};
  return Value::make_string({digits.data(), std::to_chars(digits.begin(), digits.end(), number, kBase).ptr});
}

}  // namespace

void register_encoding_functions(FunctionRegistry& registry) {
  namespace hash2 = boost::hash2;
  for (const TypeId type : {kText, kBytea})
    registry.add_function({"md5", {type}, kText, compute_digest<hash2::md5_128>});
  registry.add_function({"sha224", {kBytea}, kBytea, compute_digest<hash2::sha2_224>});
  registry.add_function({"sha256", {kBytea}, kBytea, compute_digest<hash2::sha2_256>});
  registry.add_function({"sha384", {kBytea}, kBytea, compute_digest<hash2::sha2_384>});
  registry.add_function({"sha512", {kBytea}, kBytea, compute_digest<hash2::sha2_512>});
  registry.add_function({"encode", {kBytea, kText}, kText, encode_bytes});
  registry.add_function({"decode", {kText, kText}, kBytea, decode_bytes});
  registry.add_function({"convert_from", {kBytea, kName}, kText, convert_encoding, Function::kStable});
  registry.add_function({"convert_to", {kText, kName}, kBytea, convert_encoding, Function::kStable});
  registry.add_function({"length", {kBytea, kName}, kInteger});
  registry.add_function({"ascii", {kText}, kInteger, get_code_point});
  registry.add_function({"chr", {kInteger}, kText, make_character});
  registry.add_function({"get_byte", {kBytea, kInteger}, kInteger, access_byte});
  registry.add_function({"set_byte", {kBytea, kInteger, kInteger}, kBytea, access_byte});
  for (const TypeId type : {kInteger, kBigint}) {
    registry.add_function({"to_bin", {type}, kText, format_in_base<2>});
    registry.add_function({"to_oct", {type}, kText, format_in_base<8>});
    registry.add_function({"to_hex", {type}, kText, format_in_base<16>});
  }
}

}  // namespace sidedb
