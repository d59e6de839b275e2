// The lexical structure that the text forms of dates, times and intervals share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "types/sql_type.h"
#include "types/text_cursor.h"

namespace sidedb {

struct DatetimeField {
  enum class Kind : uint8_t {
    kNumber,        // 20240131, 1.5
    kClock,         // 10:30:00.5
    kCompound,      // 2024-01-31, Jan/31/2024, 103000-08, Europe/Oslo
    kSignedNumber,  // +05:30, -1.5
    kWord,          // pm, -infinity
  };
  Kind kind = Kind::kNumber;
  std::string_view text;  // a view of the input, without the sign
  char sign = 0;          // '+', '-' or none
};

constexpr size_t kMaximumDatetimeFieldCount = 25;
using DatetimeFields = absl::InlinedVector<DatetimeField, kMaximumDatetimeFieldCount>;

// Splits the text of a value of type. nullopt for an invalid character, or beyond PostgreSQL's limits on the length.
std::optional<DatetimeFields> split_datetime_fields(TypeId type, std::string_view text);

struct DatetimeKeyword {
  enum class Kind : uint8_t {
    kNone,
    kMonth,  // value: from 1
    kWeekday,
    kMeridiem,  // value: 1 for PM
    kEra,       // value: 1 for BC
    kNoise,     // at, on
    kDaylightSaving,
    kJulianPrefix,
    kTimePrefix,
    kUnit,  // reserved, and invalid in a date or time
    kMidnightUtc,
    kEpoch,
    kInfinity,
    kCurrentTime,  // now, today, tomorrow, yesterday
  };
  Kind kind = Kind::kNone;
  int32_t value = 0;
};

// Ignores case. Time zones are not keywords.
DatetimeKeyword find_datetime_keyword(std::string_view word);

// An integer with an optional minus, or 0 if there are no digits. nullopt if it does not fit in 32 bits.
std::optional<int32_t> read_field_integer(TextCursor& cursor);
// The rest of the text, which must be empty or a dot with any number of digits.
std::optional<double> read_field_fraction(TextCursor& cursor);

// A failure of these functions has only a code, kInvalidDatetimeFormat or kDatetimeFieldOverflow.
inline Error make_field_syntax_error() { return {ErrorCode::kInvalidDatetimeFormat}; }
inline Error make_field_overflow_error() { return {ErrorCode::kDatetimeFieldOverflow}; }
// The microseconds of HH:MM, HH:MM:SS[.fraction] or MM:SS.fraction, with any number of hours.
Result<int64_t> parse_clock_field(std::string_view text);

}  // namespace sidedb
