// Interprets the fields of a date, a time or a timestamp in any of PostgreSQL's spellings.
#pragma once

#include "types/datetime.h"
#include "types/datetime_fields.h"

namespace sidedb {

// The second part of DateStyle.
enum class DateOrder : uint8_t { kMonthDayYear, kDayMonthYear, kYearMonthDay };

struct DecodedDatetime {
  // An error of class 22 other than kInvalidParameterValue has no message.
  Result<int64_t> value;
  bool has_used_date_order = false;  // if false, value is the same for every DateOrder
};

// type is date, time, timestamp or timestamptz.
DecodedDatetime decode_datetime(TypeId type, const DatetimeFields& fields, DateOrder order, TimeZone session_time_zone);

}  // namespace sidedb
