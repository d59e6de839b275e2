#include "types/input_error.h"

#include "types/utf8.h"

namespace sidedb {

Error make_input_error(ErrorCode code, std::string_view message_format, std::string_view text) {
  constexpr size_t kMaximumQuotedCharacters = 200;
  SIDEDB_TRY(validate_utf8(text));
  std::string quoted_text(get_character_prefix(text, kMaximumQuotedCharacters));
  if (quoted_text.size() < text.size()) quoted_text += "...";
  return Error{code, fmt::format(fmt::runtime(message_format), quoted_text)};
}

Error make_input_syntax_error(TypeId type, std::string_view text) {
  const bool is_temporal = is_datetime_type(type) || type == TypeId::kTime || type == TypeId::kInterval;
  return make_input_error(is_temporal ? ErrorCode::kInvalidDatetimeFormat : ErrorCode::kInvalidTextRepresentation,
                          "invalid input syntax for type " + format_type_name(type) + ": \"{}\"", text);
}

}  // namespace sidedb
