// Parses dates and timestamps: a date, then optionally a time, a time zone and an era.
#include <charconv>
#include <cmath>

#include "types/datetime_text.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

using Digits = TextCursor::Digits;

// Hours east of Greenwich. An abbreviation is a fixed offset even where an IANA zone has the same name.
constexpr auto kZoneAbbreviations = std::to_array<std::pair<std::string_view, int64_t>>(
    {{"z", 0},    {"utc", 0},  {"gmt", 0},  {"ut", 0},   {"zulu", 0}, {"wet", 0},  {"bst", 1},  {"cet", 1},
     {"cest", 2}, {"met", 1},  {"eet", 2},  {"eest", 3}, {"jst", 9},  {"est", -5}, {"edt", -4}, {"cst", -6},
     {"cdt", -5}, {"mst", -7}, {"mdt", -6}, {"pst", -8}, {"pdt", -7}, {"hst", -10}});

// The position, from 1, of the name that word equals or abbreviates to three letters; 0 if there is none.
int64_t find_name(std::span<const std::string_view> names, std::string_view word) {
  for (size_t i = 0; i < names.size(); ++i) {
    if (absl::EqualsIgnoreCase(word, names[i]) || absl::EqualsIgnoreCase(word, names[i].substr(0, 3))) return i + 1;
  }
  return 0;
}

class DatetimeParser {
 public:
  DatetimeParser(TypeId type, std::string_view text) : type_(type), text_(text), cursor_(text) {}

  Result<int64_t> parse_value(TimeZone session_time_zone) {
    cursor_.skip_whitespace();
    if (!read_year_first_date()) {
      if (std::optional<Result<int64_t>> special_value = parse_special_value()) return *std::move(special_value);
      SIDEDB_TRY(read_date_with_month_name());
    }
    if (cursor_.peek_character() == '-') return make_syntax_error();  // a fourth date field, not a UTC offset
    while (!cursor_.is_at_end()) SIDEDB_TRY(read_trailing_field());
    return build_value(session_time_zone);
  }

  Result<int64_t> parse_time_of_day() {
    cursor_.skip_whitespace();
    if (!read_year_first_date()) set_date(2000, 1, 1);
    while (!cursor_.is_at_end()) SIDEDB_TRY(read_trailing_field());
    if (!time_of_day_) return make_syntax_error();
    SIDEDB_TRY(build_value({}));
    set_date(2000, 1, 1);
    is_before_common_era_.reset();
    return build_value({});
  }

 private:
  Error make_syntax_error() const { return make_input_syntax_error(type_, text_); }
  Error make_field_error() const {
    return make_input_error(ErrorCode::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", text_);
  }
  Error make_range_error() const {
    return make_input_error(ErrorCode::kDatetimeFieldOverflow,
                            type_ == TypeId::kDate ? "date out of range: \"{}\"" : "timestamp out of range: \"{}\"",
                            text_);
  }

  std::optional<Result<int64_t>> parse_special_value() const {
    const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text_));
    const bool is_date = type_ == TypeId::kDate;
    if (word == "infinity" || word == "+infinity") return is_date ? kDateInfinity : kTimestampInfinity;
    if (word == "-infinity") return is_date ? kDateNegativeInfinity : kTimestampNegativeInfinity;
    if (word == "epoch") return is_date ? -kUnixEpochOffsetDays : -kUnixEpochOffsetMicroseconds;
    if (word != "now" && word != "today" && word != "tomorrow" && word != "yesterday") return std::nullopt;
    return Error{ErrorCode::kFeatureNotSupported, fmt::format("the date/time input \"{}\" is not supported", word), "",
                 "Use now() or current_date."};
  }

  // YYYY-MM-DD, also with slashes or dots, or YYYYMMDD. Advances only if it succeeds.
  bool read_year_first_date() {
    TextCursor cursor = cursor_;
    const Digits year = cursor.read_digits();
    const char separator = cursor.peek_character();
    if (year.count == 8 && separator != '-') {
      set_date(year.value / 10'000, year.value / 100 % 100, year.value % 100);
    } else {
      if (year.count < 3 || (separator != '-' && separator != '/' && separator != '.')) return false;
      cursor.skip_characters(1);
      const Digits month = cursor.read_digits();
      if (month.count == 0 || month.count > 2 || !cursor.consume_character(separator) || !cursor.is_at_digit())
        return false;
      set_date(year.value, month.value, cursor.read_digits().value);
    }
    cursor_ = cursor;
    return true;
  }

  // An optional weekday, then a month name, a day and a year of at least three digits, in any order.
  Status read_date_with_month_name() {
    std::optional<int64_t> year;
    std::optional<int64_t> day;
    int64_t month = 0;
    while (!year || !day || month == 0) {
      cursor_.read_while([](char character) { return absl::StrContains(" \t,-/.", character); });
      if (cursor_.is_at_digit()) {
        const Digits number = cursor_.read_digits();
        std::optional<int64_t>& field = number.count >= 3 ? year : day;
        if (field) return make_ambiguity_error();
        if (cursor_.is_at_letter()) return make_syntax_error();
        field = number.value;
        continue;
      }
      const std::string_view word = cursor_.read_letters();
      if (find_name(kWeekdayNames, word) != 0) continue;
      if (month != 0) return make_syntax_error();
      month = find_name(kMonthNames, word);
      if (month == 0 || cursor_.is_at_digit()) return make_syntax_error();
    }
    set_date(*year, month, *day);
    return Ok{};
  }

  Error make_ambiguity_error() const {
    Error error = make_input_error(ErrorCode::kInvalidDatetimeFormat,
                                   "the order of year, month and day in \"{}\" is ambiguous", text_);
    error.hint = "Write the date as YYYY-MM-DD.";
    return error;
  }

  void set_date(int64_t year, int64_t month, int64_t day) {
    year_ = year;
    month_ = month;
    day_ = day;
  }

  Status read_trailing_field() {
    cursor_.skip_whitespace();
    const char first = cursor_.peek_character();
    if (cursor_.is_at_end() || cursor_.consume_character(',')) return Ok{};
    if (is_decimal_digit(first)) return read_time();
    if (first == '+' || first == '-') return read_utc_offset();
    if ((first == 'T' || first == 't') && is_decimal_digit(cursor_.peek_character(1))) {
      cursor_.skip_characters(1);
      return read_time();
    }
    return read_word();
  }

  // HH:MM[:SS[.fraction]], HHMM or HHMMSS[.fraction].
  Status read_time() {
    if (time_of_day_) return make_syntax_error();
    const Digits first = cursor_.read_digits();
    int64_t hour = first.value;
    int64_t minute = 0;
    std::optional<int64_t> second;
    if (cursor_.consume_character(':')) {
      minute = cursor_.read_digits().value;
      if (cursor_.consume_character(':')) second = cursor_.read_digits().value;
    } else if (first.count == 4 || first.count == 6) {
      if (first.count == 6) second = first.value % 100;
      const int64_t hour_and_minute = second ? first.value / 100 : first.value;
      hour = hour_and_minute / 100;
      minute = hour_and_minute % 100;
    } else {
      return make_syntax_error();
    }
    const int64_t fraction = second ? read_fraction(cursor_, kMicrosecondsPerSecond) : 0;
    if (hour > 24 || minute > 59 || second > 60) return make_field_error();
    time_of_day_ = hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute +
                   second.value_or(0) * kMicrosecondsPerSecond + fraction;
    if (*time_of_day_ > kMicrosecondsPerDay) return make_field_error();
    return Ok{};
  }

  // A sign, then HH[:MM[:SS]] or HHMM.
  Status read_utc_offset() {
    const bool is_west = cursor_.consume_sign();
    cursor_.skip_whitespace();
    const Digits first = cursor_.read_digits();
    if (first.count == 0 || has_time_zone()) return make_syntax_error();
    int64_t hours = first.value;
    int64_t minutes = 0;
    int64_t seconds = 0;
    if (cursor_.consume_character(':')) {
      minutes = cursor_.read_digits().value;
      if (cursor_.consume_character(':')) seconds = cursor_.read_digits().value;
    } else if (first.count > 2) {
      hours = first.value / 100;
      minutes = first.value % 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      return make_input_error(ErrorCode::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
                              text_);
    }
    utc_offset_ =
        (hours * 3600 + minutes * 60 + seconds) * (is_west ? -kMicrosecondsPerSecond : kMicrosecondsPerSecond);
    return Ok{};
  }

  // An era, AM or PM, or a time zone.
  Status read_word() {
    if (!cursor_.is_at_letter()) return make_syntax_error();
    const std::string_view word = cursor_.read_while([](char character) { return !absl::ascii_isspace(character); });
    const auto is_word = [word](std::string_view expected) { return absl::EqualsIgnoreCase(word, expected); };
    if (is_word("bc") || is_word("ad")) return set_once(is_before_common_era_, is_word("bc"));
    if (is_word("am") || is_word("pm")) return set_once(is_afternoon_, is_word("pm"));
    if (has_time_zone()) return make_syntax_error();
    for (const auto& [abbreviation, hours] : kZoneAbbreviations) {
      if (is_word(abbreviation)) return set_once(utc_offset_, hours * kMicrosecondsPerHour);
    }
    const Result<TimeZone> time_zone = load_time_zone(word);
    if (time_zone) return set_once(time_zone_, *time_zone);
    return absl::StrContains(word, '/') ? time_zone.get_error() : make_syntax_error();
  }

  template <typename T>
  Status set_once(std::optional<T>& field, T value) const {
    if (field) return make_syntax_error();
    field = value;
    return Ok{};
  }

  bool has_time_zone() const { return utc_offset_ || time_zone_; }

  Result<int64_t> build_value(TimeZone session_time_zone) const {
    constexpr int64_t kHalfDay = kMicrosecondsPerDay / 2;
    if (year_ == 0 || year_ > std::numeric_limits<int32_t>::max() || month_ < 1 || month_ > 12 || day_ < 1 || day_ > 31)
      return make_field_error();
    const absl::CivilDay day(is_before_common_era_ == true ? 1 - year_ : year_, month_, day_);
    if (day.day() != day_) return make_field_error();
    int64_t time_of_day = time_of_day_.value_or(0);
    if (is_afternoon_.has_value()) {
      if (time_of_day >= kHalfDay + kMicrosecondsPerHour) return make_field_error();
      time_of_day = time_of_day % kHalfDay + (*is_afternoon_ ? kHalfDay : 0);
    }
    const int64_t date = convert_civil_day_to_date(day);
    if (type_ == TypeId::kDate) {
      if (!is_date_in_range(date)) return make_range_error();
      return date;
    }
    const bool is_utc = type_ == TypeId::kTimestampTz;
    const Int128 timestamp = Int128{date} * kMicrosecondsPerDay + time_of_day - (is_utc ? utc_offset_.value_or(0) : 0);
    if (!is_timestamp_in_range(timestamp)) return make_range_error();
    if (!is_utc || utc_offset_) return static_cast<int64_t>(timestamp);
    return convert_local_to_utc(static_cast<int64_t>(timestamp), time_zone_.value_or(session_time_zone));
  }

  const TypeId type_;
  const std::string_view text_;
  TextCursor cursor_;
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  std::optional<int64_t> time_of_day_;  // microseconds
  std::optional<int64_t> utc_offset_;   // microseconds east of Greenwich
  std::optional<TimeZone> time_zone_;
  std::optional<bool> is_before_common_era_;
  std::optional<bool> is_afternoon_;
};

}  // namespace

int64_t read_fraction(TextCursor& cursor, int64_t unit) {
  const char* const begin = cursor.get_remaining().data();
  if (!cursor.consume_character('.')) return 0;
  const Digits digits = cursor.read_digits();
  if (unit == kMicrosecondsPerSecond && digits.count <= 6)
    return digits.value * static_cast<int64_t>(get_power_of_ten(6 - digits.count));
  double fraction = 0;
  std::from_chars(begin, cursor.get_remaining().data(), fraction);
  return std::llrint(fraction * unit);
}

[[gnu::flatten]] Result<int64_t> parse_datetime(TypeId type, std::string_view text, TimeZone time_zone) {
  return DatetimeParser(type, text).parse_value(time_zone);
}

Result<TimeZone> resolve_time_zone(std::string_view name) {
  // Abseil's own cache has one mutex for all threads.
  thread_local std::pair<std::string, TimeZone> latest{"UTC", {}};
  if (latest.first == name) return latest.second;
  const auto* abbreviation =
      std::ranges::find(kZoneAbbreviations, absl::AsciiStrToLower(name), &std::pair<std::string_view, int64_t>::first);
  SIDEDB_ASSIGN(latest.second, abbreviation == kZoneAbbreviations.end()
                                   ? load_time_zone(name)
                                   : absl::FixedTimeZone(abbreviation->second * 3600));
  latest.first = name;
  return latest.second;
}

Result<int64_t> parse_time(std::string_view text) {
  if (absl::EqualsIgnoreCase(text, "allballs")) return 0;
  if (absl::EqualsIgnoreCase(text, "now")) return parse_datetime(TypeId::kTimestamp, text, {});
  return DatetimeParser(TypeId::kTime, text).parse_time_of_day();
}

}  // namespace sidedb
