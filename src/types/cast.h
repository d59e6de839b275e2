// Conversions between types, and type modifiers. NULL passes through all of them.
#pragma once

#include "types/text_format.h"

namespace sidedb {

// Each context permits the casts of those before it.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

// As pg_cast, plus the conversions through the text form. kUnknown casts implicitly to every type.
bool is_cast_allowed(TypeId source, TypeId target, CastContext context);

// Rounds, pads or truncates value to type.modifier. Only kExplicit truncates characters other than trailing spaces.
Result<Value> apply_modifier(SqlType type, Value value, CastContext context);

// The part of text that a varchar(n) or char(n) keeps, and the number of spaces to append to it.
struct FittedString {
  std::string_view text;
  size_t padding_size = 0;
};
Result<FittedString> fit_string_to_length(SqlType type, std::string_view text, CastContext context);

// Converts value and applies target.modifier. kCannotCoerce if not even an explicit cast exists.
Result<Value> cast_value(TypeId source, SqlType target, Value value, CastContext context,
                         const TextOptions& options = {});

// The modifier of an interval type, from the grammar's bit mask of its fields, such as HOUR TO MINUTE.
constexpr int32_t make_interval_modifier(int32_t field_mask) { return field_mask << 16 | 0xffff; }
// A final number without a unit counts the last field of modifier, and smaller fields are dropped.
Result<Value> parse_interval_with_fields(std::string_view text, int32_t modifier);

}  // namespace sidedb
