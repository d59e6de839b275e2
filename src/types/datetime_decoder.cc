#include "types/datetime_decoder.h"

#include <cmath>

#include "types/calendar.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

using FieldKind = DatetimeField::Kind;
using KeywordKind = DatetimeKeyword::Kind;

// The parts of a value, each of which can be given once.
using PartSet = uint32_t;
constexpr PartSet kYear = 1 << 0;
constexpr PartSet kMonth = 1 << 1;
constexpr PartSet kDay = 1 << 2;
constexpr PartSet kDate = kYear | kMonth | kDay;
constexpr PartSet kTime = 1 << 3;
constexpr PartSet kZone = 1 << 4;
constexpr PartSet kDaylightSaving = 1 << 5;  // the word DST, or an abbreviation such as CEST
constexpr PartSet kMeridiem = 1 << 6;
constexpr PartSet kEra = 1 << 7;
constexpr PartSet kWeekday = 1 << 8;
constexpr PartSet kVaryingAbbreviation = 1 << 9;  // unlike another zone, it cannot precede the date

// The seconds east of Greenwich of HH[:MM[:SS]] or HHMM.
Result<int64_t> parse_utc_offset(char sign, std::string_view text) {
  TextCursor cursor(text);
  std::optional<int32_t> hours = read_field_integer(cursor);
  std::optional<int32_t> minutes = 0;
  std::optional<int32_t> seconds = 0;
  if (cursor.consume_character(':')) {
    minutes = read_field_integer(cursor);
    if (cursor.consume_character(':')) seconds = read_field_integer(cursor);
  } else if (hours && cursor.is_at_end() && text.size() > 2) {
    minutes = *hours % 100;
    *hours /= 100;
  }
  if (hours < 0 || hours > 15 || minutes < 0 || minutes > 59 || seconds < 0 || seconds > 59)
    return Error{ErrorCode::kInvalidTimeZoneDisplacement};
  if (!cursor.is_at_end()) return make_field_syntax_error();
  return (sign == '-' ? -1 : 1) * ((*hours * 60 + *minutes) * 60 + *seconds);
}

int64_t parse_digits(std::string_view text) { return TextCursor(text).read_digits().value; }

// The meaning of a number depends on the parts before it, so the fields are read from left to right.
class DatetimeDecoder {
 public:
  DatetimeDecoder(TypeId type, const DatetimeFields& fields, DateOrder order)
      : type_(type), fields_(fields), order_(order) {}

  bool has_used_date_order() const { return has_used_date_order_; }

  Result<int64_t> decode_value(TimeZone session_time_zone) {
    for (const DatetimeField& field : fields_) SIDEDB_TRY(read_field(field));
    if (prefix_ != KeywordKind::kNone) return make_field_syntax_error();
    if (special_value_) return *special_value_;
    SIDEDB_TRY(normalize_date());
    SIDEDB_TRY(apply_meridiem());
    if (is_time_only() && (time_of_day_ > kMicrosecondsPerDay || has_excess_minutes_or_seconds_))
      return make_field_overflow_error();
    if (!has_parts(is_time_only() ? kTime : kDate)) return make_field_syntax_error();
    if (has_parts(kDaylightSaving) && (zone_ || !has_parts(kZone))) return make_field_syntax_error();
    return is_time_only() ? build_time() : build_date_or_timestamp(session_time_zone);
  }

 private:
  bool is_time_only() const { return type_ == TypeId::kTime; }
  bool has_parts(PartSet parts) const { return (parts_ & parts) == parts; }

  Status add_parts(PartSet parts) {
    if ((parts_ & parts) != 0) return make_field_syntax_error();
    parts_ |= parts;
    return Ok{};
  }

  Status set_part(PartSet part, int64_t& member, int64_t value) {
    member = value;
    return add_parts(part);
  }

  Status read_field(const DatetimeField& field) {
    if (field.kind == FieldKind::kWord) return read_word(field);
    if (field.kind == FieldKind::kSignedNumber) return read_utc_offset(field.sign, field.text);
    const KeywordKind prefix = std::exchange(prefix_, KeywordKind::kNone);
    if (prefix == KeywordKind::kJulianPrefix && field.kind != FieldKind::kClock) return read_julian_day(field);
    if (prefix != KeywordKind::kNone && prefix != KeywordKind::kTimePrefix) return make_field_syntax_error();
    if (field.kind == FieldKind::kClock) return read_clock(field.text);
    if (prefix == KeywordKind::kTimePrefix) {
      if (field.kind == FieldKind::kCompound) return read_time_with_offset(field.text);
      TextCursor cursor(field.text);
      return read_field_integer(cursor) ? read_concatenated_time(field.text) : make_field_overflow_error();
    }
    if (field.kind == FieldKind::kCompound) return read_compound(field);
    return is_time_only() ? read_number_of_time(field) : read_number_of_timestamp(field.text);
  }

  Status read_utc_offset(char sign, std::string_view text) {
    SIDEDB_ASSIGN(utc_offset_seconds_, parse_utc_offset(sign, text));
    return add_parts(kZone);
  }

  Status read_clock(std::string_view text) {
    SIDEDB_ASSIGN(time_of_day_, parse_clock_field(text));
    if (!is_time_only() && time_of_day_ > kMicrosecondsPerDay) return make_field_overflow_error();
    // A leap second does not change the hour that AM or PM applies to.
    hour_ = std::min(parse_digits(text), time_of_day_ / kMicrosecondsPerHour);
    return add_parts(kTime);
  }

  // A day number, with a fraction of the day or a negative UTC offset.
  Status read_julian_day(const DatetimeField& field) {
    TextCursor cursor(field.text);
    const std::optional<int32_t> day_number = read_field_integer(cursor);
    if (!day_number) return make_field_overflow_error();
    set_date(convert_date_to_civil_day(*day_number - kEpochJulianDay));
    is_julian_ = true;
    if (field.kind == FieldKind::kCompound) {
      if (is_time_only() || !cursor.consume_character('-')) return make_field_syntax_error();
      SIDEDB_TRY(read_utc_offset('-', cursor.get_remaining()));
      return add_parts(kDate | kTime);
    }
    if (cursor.is_at_end()) return add_parts(kDate);
    time_of_day_ = static_cast<int64_t>(read_field_fraction(cursor).value_or(0) * kMicrosecondsPerDay);
    hour_ = time_of_day_ / kMicrosecondsPerHour;
    return add_parts(kDate | kTime);
  }

  bool may_be_date_of_time(const DatetimeField& field) const {
    return &field == fields_.data() && fields_.size() >= 2 &&
           (fields_.back().kind == FieldKind::kCompound ||
            (field.kind == FieldKind::kCompound && fields_[1].kind == FieldKind::kClock));
  }

  Status read_compound(const DatetimeField& field) {
    if (is_time_only() ? may_be_date_of_time(field) : !has_parts(kMonth | kDay)) return read_date(field.text);
    if (is_decimal_digit(field.text[0])) return read_time_with_offset(field.text);
    SIDEDB_ASSIGN(zone_, resolve_time_zone(field.text));
    return add_parts(kZone);
  }

  // HHMM[SS]-offset.
  Status read_time_with_offset(std::string_view text) {
    const size_t sign_index = text.find('-');
    if (has_parts(kTime) || sign_index == std::string_view::npos) return make_field_syntax_error();
    SIDEDB_TRY(read_utc_offset('-', text.substr(sign_index + 1)));
    return read_concatenated_digits(text.substr(0, sign_index));
  }

  Status read_number_of_timestamp(std::string_view text) {
    const size_t dot_index = text.find('.');
    const bool has_dot = dot_index != std::string_view::npos;
    const bool has_no_date = (parts_ & kDate) == 0;
    if (has_dot && has_no_date) return read_date(text);
    if ((has_dot && dot_index > 2) || (text.size() >= 6 && (has_no_date || !has_parts(kTime))))
      return read_concatenated_digits(text);
    return read_date_number(text, has_month_name_ ? MonthForm::kName : MonthForm::kNumber);
  }

  Status read_number_of_time(const DatetimeField& field) {
    if (absl::StrContains(field.text, '.') && may_be_date_of_time(field)) return read_date(field.text);
    return read_concatenated_time(field.text);
  }

  // YYMMDD, with any number of digits in the year, or else a time.
  Status read_concatenated_digits(std::string_view text) {
    if (is_time_only() || has_parts(kDate) || text.size() < 6 || absl::StrContains(text, '.'))
      return read_concatenated_time(text);
    const size_t year_size = text.size() - 4;
    year_ = parse_digits(text.substr(0, year_size));
    month_ = parse_digits(text.substr(year_size, 2));
    day_ = parse_digits(text.substr(year_size + 2));
    has_two_digit_year_ |= year_size == 2;
    return add_parts(kDate);
  }

  // HHMM or HHMMSS, with an optional fraction of a second.
  Status read_concatenated_time(std::string_view text) {
    TextCursor cursor(text);
    const TextCursor::Digits digits = cursor.read_digits();
    const std::optional<double> fraction = read_field_fraction(cursor);
    if (!fraction || (digits.count != 4 && digits.count != 6)) return make_field_syntax_error();
    const int64_t number = digits.count == 4 ? digits.value * 100 : digits.value;
    const int64_t minute = number / 100 % 100;
    const int64_t second = number % 100;
    hour_ = number / 10'000;
    has_excess_minutes_or_seconds_ = minute > 59 || second > 60;
    time_of_day_ = ((hour_ * 60 + minute) * 60 + second) * kMicrosecondsPerSecond +
                   std::llrint(*fraction * kMicrosecondsPerSecond);
    return add_parts(kTime);
  }

  // Numbers and at most one month name, which complete the date.
  Status read_date(std::string_view text) {
    absl::InlinedVector<std::string_view, 3> numbers;
    MonthForm month_form = MonthForm::kNumber;
    for (TextCursor cursor(text); !cursor.is_at_end();) {
      cursor.read_while([](char character) { return !absl::ascii_isalnum(character); });
      if (cursor.is_at_digit()) {
        numbers.push_back(cursor.read_while(is_decimal_digit));
      } else {
        const DatetimeKeyword keyword = find_datetime_keyword(cursor.read_letters());
        if (keyword.kind != KeywordKind::kMonth) return make_field_syntax_error();
        SIDEDB_TRY(set_part(kMonth, month_, keyword.value));
        month_form = MonthForm::kName;
      }
      if (!cursor.is_at_end()) cursor.skip_characters(1);
    }
    for (const std::string_view number : numbers) SIDEDB_TRY(read_date_number(number, month_form));
    return (parts_ & ~kZone) == kDate ? Status(Ok{}) : make_field_syntax_error();
  }

  enum class MonthForm : uint8_t { kNumber, kName };

  Status read_date_number(std::string_view text, MonthForm month_form) {
    TextCursor cursor(text);
    const std::optional<int32_t> number = read_field_integer(cursor);
    if (!number) return make_field_overflow_error();
    if (text.starts_with('.')) return make_field_syntax_error();
    const PartSet date_parts = parts_ & kDate;
    if (date_parts == kDate) return read_concatenated_time(text);
    // PostgreSQL takes the fraction of a year, month or day as that of the second.
    if (!cursor.is_at_end()) return Error{ErrorCode::kFeatureNotSupported, "a fraction in a date is not supported"};
    const bool is_long = text.size() >= 3;
    if (date_parts == kYear && text.size() == 3 && *number >= 1 && *number <= 366) {
      day_of_year_ = *number;
      return add_parts(kMonth | kDay);
    }
    if (date_parts == (kYear | kMonth) && month_form == MonthForm::kName && is_long && has_two_digit_year_) {
      has_two_digit_year_ = false;  // that number was the day
      return set_part(kDay, day_, std::exchange(year_, *number));
    }
    const bool may_be_first = date_parts == 0 || (date_parts == kMonth && month_form == MonthForm::kName);
    has_used_date_order_ |= may_be_first && !is_long;
    if (may_be_first ? is_long || order_ == DateOrder::kYearMonthDay : date_parts == (kMonth | kDay)) {
      has_two_digit_year_ = !is_long;
      return set_part(kYear, year_, *number);
    }
    const bool is_day = date_parts == 0 ? order_ == DateOrder::kDayMonthYear : has_parts(kMonth);
    if (is_day) return set_part(kDay, day_, *number);
    return date_parts == (kYear | kDay) ? make_field_syntax_error() : set_part(kMonth, month_, *number);
  }

  Status read_month_name(int64_t month) {
    // A number that was taken for the month is the day.
    const bool follows_day = (parts_ & (kMonth | kDay)) == kMonth && !has_month_name_ && month_ >= 1 && month_ <= 31;
    has_month_name_ = true;
    return follows_day ? set_part(kDay, day_, std::exchange(month_, month)) : set_part(kMonth, month_, month);
  }

  Status read_zone_name(std::string_view name) {
    const std::optional<NamedTimeZone> abbreviation = find_time_zone_abbreviation(name);
    if (abbreviation && abbreviation->varying_abbreviation.empty()) {
      utc_offset_seconds_ = get_utc_offset(0, abbreviation->time_zone);
      return add_parts(abbreviation->is_daylight_saving ? kZone | kDaylightSaving : kZone);
    }
    const Result<NamedTimeZone> zone = resolve_time_zone(name);
    if (!zone) return make_field_syntax_error();
    zone_ = *zone;
    return add_parts(abbreviation ? kZone | kVaryingAbbreviation : kZone);
  }

  Status set_special_value(int64_t date, int64_t timestamp) {
    special_value_ = type_ == TypeId::kDate ? date : timestamp;
    return is_time_only() ? make_field_syntax_error() : add_parts(kDate | kTime | kZone);
  }

  Status read_word(const DatetimeField& field) {
    const DatetimeKeyword keyword = find_datetime_keyword(field.text);
    if (field.sign != 0 && keyword.kind != KeywordKind::kInfinity) return make_field_syntax_error();
    switch (keyword.kind) {
      case KeywordKind::kNone:
        return read_zone_name(field.text);
      case KeywordKind::kMonth:
        return is_time_only() ? make_field_syntax_error() : read_month_name(keyword.value);
      case KeywordKind::kWeekday:
        return is_time_only() ? make_field_syntax_error() : add_parts(kWeekday);
      case KeywordKind::kMeridiem:
        is_afternoon_ = keyword.value != 0;
        return add_parts(kMeridiem);
      case KeywordKind::kEra:
        is_before_common_era_ = keyword.value != 0;
        return add_parts(kEra);
      case KeywordKind::kNoise:
        return Ok{};
      case KeywordKind::kDaylightSaving:
        utc_offset_seconds_ += 3600;
        return add_parts(kDaylightSaving);
      case KeywordKind::kMidnightUtc:
        return add_parts(kTime | kZone);
      case KeywordKind::kEpoch:
        return set_special_value(-kUnixEpochOffsetDays, -kUnixEpochOffsetMicroseconds);
      case KeywordKind::kInfinity:
        return field.sign == '-' ? set_special_value(kDateNegativeInfinity, kTimestampNegativeInfinity)
                                 : set_special_value(kDateInfinity, kTimestampInfinity);
      case KeywordKind::kCurrentTime:
        return Error{ErrorCode::kFeatureNotSupported,
                     fmt::format("the date/time input \"{}\" is not supported", field.text), "",
                     "Use now() or current_date."};
      default:
        const bool lacks_date = keyword.kind == KeywordKind::kTimePrefix && !is_time_only() && !has_parts(kDate);
        if (lacks_date || std::exchange(prefix_, keyword.kind) != KeywordKind::kNone) return make_field_syntax_error();
        return Ok{};
    }
  }

  void set_date(absl::CivilDay day) {
    year_ = day.year();
    month_ = day.month();
    day_ = day.day();
  }

  Status normalize_date() {
    if (has_parts(kYear) && !is_julian_) {
      const bool lacks_century = has_two_digit_year_ && !is_before_common_era_;
      if (lacks_century) year_ += year_ < 70 ? 2000 : 1900;
      if (year_ == 0 || !std::in_range<int32_t>(year_)) return make_field_overflow_error();
      if (is_before_common_era_) year_ = 1 - year_;
    }
    if (day_of_year_ != 0) set_date(absl::CivilDay(year_, 1, day_of_year_));
    const bool is_valid = (!has_parts(kMonth) || (month_ >= 1 && month_ <= 12)) &&
                          (!has_parts(kDay) || (day_ >= 1 && day_ <= 31)) &&
                          (!has_parts(kDate) || absl::CivilDay(year_, month_, day_).day() == day_);
    return is_valid ? Status(Ok{}) : make_field_overflow_error();
  }

  Status apply_meridiem() {
    if (!has_parts(kMeridiem)) return Ok{};
    if (hour_ > 12) return make_field_overflow_error();
    time_of_day_ += ((is_afternoon_ ? 12 : 0) - (hour_ == 12 ? 12 : 0)) * kMicrosecondsPerHour;
    return Ok{};
  }

  // The zone is ignored, but its offset must be determinable.
  Result<int64_t> build_time() const {
    TimeZone::CivilTransition transition;
    const bool needs_date = zone_ && zone_->varying_abbreviation.empty() &&
                            zone_->time_zone.NextTransition(absl::InfinitePast(), &transition);
    if (needs_date && !has_parts(kDate)) return make_field_syntax_error();
    return time_of_day_;
  }

  Result<int64_t> build_date_or_timestamp(TimeZone session_time_zone) const {
    const int64_t date = convert_civil_day_to_date(absl::CivilDay(year_, month_, day_));
    if (type_ == TypeId::kDate) return is_date_in_range(date) ? Result<int64_t>(date) : make_field_overflow_error();
    const Int128 local = Int128{date} * kMicrosecondsPerDay + time_of_day_;
    if (type_ == TypeId::kTimestamp) return check_timestamp_range(local);
    if (has_parts(kZone) && !zone_)
      return check_timestamp_range(local - Int128{utc_offset_seconds_} * kMicrosecondsPerSecond);
    // The local time of the first or last valid instant may be outside the range.
    if (!is_timestamp_in_range(local - kMicrosecondsPerDay) && !is_timestamp_in_range(local + kMicrosecondsPerDay))
      return make_field_overflow_error();
    return zone_.value_or(NamedTimeZone{session_time_zone}).convert_local_to_utc(static_cast<int64_t>(local));
  }

  const TypeId type_;
  const DatetimeFields& fields_;
  const DateOrder order_;
  PartSet parts_ = 0;
  KeywordKind prefix_ = KeywordKind::kNone;  // applies to the next number
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  int64_t day_of_year_ = 0;
  int64_t hour_ = 0;
  int64_t time_of_day_ = 0;            // microseconds
  int64_t utc_offset_seconds_ = 0;     // east of Greenwich
  std::optional<NamedTimeZone> zone_;  // in place of the offset
  std::optional<int64_t> special_value_;
  bool has_used_date_order_ = false;
  bool has_month_name_ = false;
  bool has_two_digit_year_ = false;
  bool has_excess_minutes_or_seconds_ = false;  // which a timestamp carries over, and a time refuses
  bool is_julian_ = false;
  bool is_before_common_era_ = false;
  bool is_afternoon_ = false;
};

}  // namespace

DecodedDatetime decode_datetime(TypeId type, const DatetimeFields& fields, DateOrder order,
                                TimeZone session_time_zone) {
  DatetimeDecoder decoder(type, fields, order);
  Result<int64_t> value = decoder.decode_value(session_time_zone);
  return {std::move(value), decoder.has_used_date_order()};
}

}  // namespace sidedb
