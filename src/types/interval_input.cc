// Parses intervals.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <cmath>
#include <ranges>

#include "types/datetime_fields.h"
#include "types/datetime_text.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

enum class Unit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
};

struct UnitDefinition {
  int64_t size;            // in microseconds, days, months or years
  std::string_view names;  // separated by spaces, and cut to kSignificantNameLength
};

constexpr size_t kSignificantNameLength = 10;
// By Unit.
constexpr auto kUnits = std::to_array<UnitDefinition>({
    {1, "microsecon usecond useconds usec usecs us"},
    {1000, "millisecon msecond mseconds msec msecs ms"},
    {kMicrosecondsPerSecond, "second seconds sec secs s"},
    {kMicrosecondsPerMinute, "minute minutes min mins m mm"},
    {kMicrosecondsPerHour, "hour hours hr hrs h"},
    {1, "day days d"},
    {7, "week weeks w"},
    {1, "month months mon mons"},
    {1, "year years yr yrs y"},
    {10, "decade decades dec decs"},
    {100, "century centuries cent c"},
    {1000, "millennium millennia mil mils"},
});

std::optional<Unit> find_unit(std::string_view word) {
  static const auto kUnitsByName = [] {
    absl::flat_hash_map<std::string_view, Unit> units;
    for (size_t i = 0; i < kUnits.size(); ++i) {
      for (const std::string_view name : absl::StrSplit(kUnits[i].names, ' ')) units[name] = static_cast<Unit>(i);
    }
    return units;
  }();
  const auto found = kUnitsByName.find(absl::AsciiStrToLower(word.substr(0, kSignificantNameLength)));
  return found == kUnitsByName.end() ? std::nullopt : std::optional(found->second);
}

// Both parts have the sign of the number.
struct Quantity {
  int64_t whole = 0;
  double fraction = 0;
};

template <typename T>
Status add_product(T& total, int64_t count, int64_t size = 1) {
  T product = 0;
  if (__builtin_mul_overflow(count, size, &product) || __builtin_add_overflow(total, product, &total))
    return make_field_overflow_error();
  return Ok{};
}

struct IntervalSum {
  int32_t years = 0;
  int32_t months = 0;
  int32_t days = 0;
  int64_t microseconds = 0;

  // A fraction of a year becomes whole months; one of a month, a week or a day becomes days and microseconds.
  Status add_quantity(Quantity quantity, Unit unit) {
    const int64_t size = kUnits[static_cast<size_t>(unit)].size;
    if (unit >= Unit::kYear) {
      SIDEDB_TRY(add_product(years, quantity.whole, size));
      return add_product(months, std::llrint(quantity.fraction * size * 12));
    }
    if (unit <= Unit::kHour) {
      SIDEDB_TRY(add_product(microseconds, quantity.whole, size));
      return add_microseconds(quantity.fraction * size);
    }
    SIDEDB_TRY(add_product(unit == Unit::kMonth ? months : days, quantity.whole, size));
    double whole_days = 0;
    const double day_fraction = std::modf(quantity.fraction * (unit == Unit::kMonth ? 30 : size), &whole_days);
    SIDEDB_TRY(add_product(days, static_cast<int64_t>(whole_days)));
    return add_microseconds(day_fraction * kMicrosecondsPerDay);
  }

  // Rounds half toward zero.
  Status add_microseconds(double count) {
    return add_product(microseconds, static_cast<int64_t>(std::copysign(std::ceil(std::abs(count) - 0.5), count)));
  }
};

// PostgreSQL's own format. The fields are read from right to left, because a unit follows its number.
class FieldDecoder {
 public:
  Result<IntervalSum> decode_fields(std::span<const DatetimeField> fields) {
    const bool is_past =
        !fields.empty() && fields.back().sign == 0 && absl::EqualsIgnoreCase(fields.back().text, "ago");
    if (is_past) {
      fields = fields.first(fields.size() - 1);
      unit_.reset();
    }
    for (const DatetimeField& field : std::views::reverse(fields)) SIDEDB_TRY(read_field(field));
    if (used_units_ == 0 || expects_number_) return make_field_syntax_error();
    if (!is_past) return sum_;
    IntervalSum negated;
    SIDEDB_TRY(add_product(negated.years, sum_.years, -1));
    SIDEDB_TRY(add_product(negated.months, sum_.months, -1));
    SIDEDB_TRY(add_product(negated.days, sum_.days, -1));
    SIDEDB_TRY(add_product(negated.microseconds, sum_.microseconds, -1));
    return negated;
  }

 private:
  // Each unit can be given once.
  Status use_units(Unit smallest, Unit largest) {
    const uint32_t units = (2U << static_cast<uint32_t>(largest)) - (1U << static_cast<uint32_t>(smallest));
    if ((used_units_ & units) != 0) return make_field_syntax_error();
    used_units_ |= units;
    expects_number_ = false;
    if (largest == Unit::kHour) unit_ = Unit::kDay;
    return Ok{};
  }

  Status read_field(const DatetimeField& field) {
    if (field.kind == DatetimeField::Kind::kWord) return read_word(field);
    if (!absl::StrContains(field.text, ':')) return read_number(field);
    const Result<int64_t> microseconds = parse_clock_field(field.text);
    if (!microseconds) return field.sign == 0 ? microseconds.get_error() : read_number(field);
    // As in PostgreSQL, this discards the fraction of a day or a month to the right of the clock time.
    sum_.microseconds = field.sign == '-' ? -*microseconds : *microseconds;
    return use_units(Unit::kMicrosecond, Unit::kHour);
  }

  Status read_word(const DatetimeField& field) {
    if (expects_number_) return make_field_syntax_error();
    const DatetimeKeyword::Kind keyword = find_datetime_keyword(field.text).kind;
    if (keyword == DatetimeKeyword::Kind::kInfinity) return make_infinite_interval_error();
    expects_number_ = keyword != DatetimeKeyword::Kind::kNoise;
    unit_ = expects_number_ ? find_unit(field.text) : Unit::kSecond;
    return unit_ && field.sign == 0 ? Status(Ok{}) : make_field_syntax_error();
  }

  // A decimal number or YEARS-MONTHS.
  Status read_number(const DatetimeField& field) {
    const int64_t sign = field.sign == '-' ? -1 : 1;
    TextCursor cursor(field.text);
    const std::string_view digits = cursor.read_while(is_decimal_digit);
    uint64_t magnitude = 0;
    Quantity quantity;
    if (std::from_chars(digits.begin(), digits.end(), magnitude).ec == std::errc::result_out_of_range ||
        __builtin_mul_overflow(magnitude, sign, &quantity.whole))
      return make_field_overflow_error();
    if (cursor.consume_character('-')) {
      const std::optional<int32_t> months = read_field_integer(cursor);
      if (months < 0 || months > 11) return make_field_overflow_error();
      if (!cursor.is_at_end()) return make_field_syntax_error();
      const int64_t years = std::exchange(quantity.whole, sign * *months);
      SIDEDB_TRY(add_product(quantity.whole, years, 12));
      unit_ = Unit::kMonth;
    }
    const std::optional<double> fraction = read_field_fraction(cursor);
    if (!fraction || !unit_) return make_field_syntax_error();
    quantity.fraction = sign * *fraction;
    SIDEDB_TRY(sum_.add_quantity(quantity, *unit_));
    return use_units(unit_ == Unit::kSecond && *fraction != 0 ? Unit::kMicrosecond : *unit_, *unit_);
  }

  IntervalSum sum_;
  std::optional<Unit> unit_ = Unit::kSecond;  // of the next number to the left
  bool expects_number_ = false;
  uint32_t used_units_ = 0;  // one bit for each Unit
};

// The date or the time part of an ISO 8601 duration.
struct IsoPart {
  std::string_view designators;
  std::array<Unit, 4> units;  // by designator; the first three are the fields of the alternative format
  char separator;
  size_t basic_format_width;
  Unit basic_format_fraction_unit;
};
constexpr IsoPart kIsoDatePart{"YMDW", {Unit::kYear, Unit::kMonth, Unit::kDay, Unit::kWeek}, '-', 8, Unit::kDay};
constexpr IsoPart kIsoTimePart{"HMS", {Unit::kHour, Unit::kMinute, Unit::kSecond}, ':', 6, Unit::kMicrosecond};

Result<Quantity> read_iso_number(TextCursor& cursor) {
  const std::string_view text = cursor.get_remaining();
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (cursor.is_at_letter() || error != std::errc()) return make_field_syntax_error();
  if (!(std::abs(number) <= 1e15)) return make_field_overflow_error();
  cursor.skip_characters(end - text.begin());
  return Quantity{static_cast<int64_t>(number), number - std::trunc(number)};
}

// 00010203 or 0001-02-03 for the date, 040506 or 04:05:06 for the time. first has been read from text.
Status read_alternative_format(const IsoPart& part, std::string_view text, Quantity first, TextCursor& cursor,
                               IntervalSum& sum) {
  TextCursor start(text);
  start.consume_character('-');
  if (cursor.is_at_end() && start.read_digits().count == part.basic_format_width) {
    const std::array fields = {first.whole / 10'000, first.whole / 100 % 100, first.whole % 100};
    for (size_t i = 0; i < fields.size(); ++i) SIDEDB_TRY(sum.add_quantity({fields[i]}, part.units[i]));
    return sum.add_quantity({0, first.fraction}, part.basic_format_fraction_unit);
  }
  SIDEDB_TRY(sum.add_quantity(first, part.units[0]));
  for (size_t i = 1; i < 3 && cursor.consume_character(part.separator); ++i) {
    SIDEDB_ASSIGN(const Quantity quantity, read_iso_number(cursor));
    SIDEDB_TRY(sum.add_quantity(quantity, part.units[i]));
  }
  return cursor.is_at_end() ? Status(Ok{}) : make_field_syntax_error();
}

Status read_iso_part(const IsoPart& part, std::string_view text, IntervalSum& sum) {
  TextCursor cursor(text);
  for (bool is_first = true; !cursor.is_at_end(); is_first = false) {
    SIDEDB_ASSIGN(const Quantity quantity, read_iso_number(cursor));
    if (is_first && (cursor.is_at_end() || cursor.peek_character() == part.separator))
      return read_alternative_format(part, text, quantity, cursor, sum);
    const size_t index = part.designators.find(cursor.peek_character());
    if (index == std::string_view::npos) return make_field_syntax_error();
    cursor.skip_characters(1);
    SIDEDB_TRY(sum.add_quantity(quantity, part.units[index]));
  }
  return Ok{};
}

// text follows the P.
Result<IntervalSum> decode_iso_duration(std::string_view text) {
  IntervalSum sum;
  const std::vector<std::string_view> parts = absl::StrSplit(text, 'T');
  for (size_t i = 0; i < parts.size(); ++i) {
    // A further T can follow a designator, but not a time in the alternative format.
    if (i > 0 && i + 1 < parts.size() && !parts[i].empty() && !absl::ascii_isalpha(parts[i].back()))
      return make_field_syntax_error();
    SIDEDB_TRY(read_iso_part(i == 0 ? kIsoDatePart : kIsoTimePart, parts[i], sum));
  }
  return sum;
}

}  // namespace

Result<Interval> parse_interval(std::string_view text) {
  const std::optional<DatetimeFields> fields = split_datetime_fields(TypeId::kInterval, text);
  Result<IntervalSum> sum = fields ? FieldDecoder().decode_fields(*fields) : make_field_syntax_error();
  if (sum.has_error(ErrorCode::kInvalidDatetimeFormat) && text.size() > 1 && text[0] == 'P')
    sum = decode_iso_duration(text.substr(1));
  if (sum.has_error(ErrorCode::kInvalidDatetimeFormat)) return make_input_syntax_error(TypeId::kInterval, text);
  if (sum.has_error(ErrorCode::kDatetimeFieldOverflow))
    return make_input_error(ErrorCode::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", text);
  if (!sum) return sum.get_error();
  const int64_t months = int64_t{sum->years} * 12 + sum->months;
  if (is_infinite_interval(months, sum->days, sum->microseconds)) return make_infinite_interval_error();
  return make_checked_interval(months, sum->days, sum->microseconds);
}

}  // namespace sidedb
