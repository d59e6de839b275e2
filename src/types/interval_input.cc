// Parses intervals.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "types/datetime_text.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

// One of its three quantities is not zero.
struct IntervalUnit {
  std::string_view names;  // separated by spaces
  int64_t months = 0;
  int64_t days = 0;
  int64_t microseconds = 0;
};

constexpr auto kUnits = std::to_array<IntervalUnit>({
    {"microsecond microseconds usecond useconds usec usecs us", 0, 0, 1},
    {"millisecond milliseconds msecond mseconds msec msecs ms", 0, 0, 1000},
    {"second seconds sec secs s", 0, 0, kMicrosecondsPerSecond},
    {"minute minutes min mins m", 0, 0, kMicrosecondsPerMinute},
    {"hour hours hr hrs h", 0, 0, kMicrosecondsPerHour},
    {"day days d", 0, 1},
    {"week weeks w", 0, 7},
    {"month months mon mons", 1},
    {"year years yr yrs y", 12},
    {"decade decades dec decs", 120},
    {"century centuries cent c", 1200},
    {"millennium millennia mil mils", 12'000},
});

// A signed number. Its fraction is kept as text, because the rounding depends on the unit that follows.
struct Quantity {
  int64_t sign = 1;
  int64_t whole = 0;
  std::string_view fraction;  // empty, or a dot and digits

  int64_t scale_fraction(int64_t unit) const {
    TextCursor cursor(fraction);
    return sign * read_fraction(cursor, unit);
  }
};

// The methods return false for a syntax error.
class IntervalParser {
 public:
  explicit IntervalParser(std::string_view text) : text_(text), cursor_(absl::StripAsciiWhitespace(text)) {}

  Result<Interval> parse_value() {
    if (absl::EndsWithIgnoreCase(cursor_.get_remaining(), "infinity")) {
      return make_infinite_interval_error();
    }
    const bool is_valid = cursor_.consume_character('P') ? read_iso_fields() : read_fields();
    Result<Interval> interval = make_checked_interval(sign_ * months_, sign_ * days_, sign_ * microseconds_);
    if (has_overflowed_ || !interval)
      return make_input_error(ErrorCode::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", text_);
    if (!is_valid || used_units_ == 0) return make_input_syntax_error(TypeId::kInterval, text_);
    return interval;
  }

 private:
  std::optional<Quantity> read_quantity() {
    Quantity quantity{.sign = cursor_.consume_sign() ? -1 : 1};
    cursor_.skip_whitespace();
    const std::string_view whole = cursor_.read_while(is_decimal_digit);
    if (!whole.empty() && !absl::SimpleAtoi(whole, &quantity.whole)) has_overflowed_ = true;
    const std::string_view remaining = cursor_.get_remaining();
    if (cursor_.consume_character('.')) quantity.fraction = remaining.substr(0, 1 + cursor_.read_digits().count);
    if (whole.empty() && quantity.fraction.size() < 2) return std::nullopt;
    return quantity;
  }

  // A fraction of a year becomes whole months; one of a month, a week or a day becomes days and microseconds.
  bool add_quantity(const Quantity& quantity, std::string_view unit_name) {
    const auto* unit = std::ranges::find_if(kUnits, [&](const IntervalUnit& candidate) {
      const std::vector<std::string_view> names = absl::StrSplit(candidate.names, ' ');
      return std::ranges::any_of(names, [&](std::string_view name) { return absl::EqualsIgnoreCase(name, unit_name); });
    });
    const uint32_t unit_bit = 1U << (unit - kUnits.begin());
    if (unit == kUnits.end() || (used_units_ & unit_bit) != 0) return false;
    used_units_ |= unit_bit;
    const Int128 whole = Int128{quantity.sign} * quantity.whole;
    months_ += whole * unit->months + (unit->months > 1 ? quantity.scale_fraction(unit->months) : 0);
    const int64_t day_fraction = quantity.scale_fraction((unit->months == 1 ? 30 : unit->days) * kMicrosecondsPerDay);
    days_ += whole * unit->days + day_fraction / kMicrosecondsPerDay;
    microseconds_ +=
        whole * unit->microseconds + quantity.scale_fraction(unit->microseconds) + day_fraction % kMicrosecondsPerDay;
    return true;
  }

  // The rest of HH:MM[:SS[.fraction]] or MM:SS.fraction, after the first colon.
  bool read_clock_time(const Quantity& first) {
    const std::optional<Quantity> second = cursor_.is_at_digit() ? read_quantity() : std::nullopt;
    if (!second || !first.fraction.empty()) return false;
    std::array<Quantity, 3> fields = {first, *second, {}};
    if (!second->fraction.empty()) {
      fields = {Quantity{}, first, *second};
    } else if (cursor_.consume_character(':')) {
      if (!cursor_.is_at_digit()) return false;
      fields[2] = *read_quantity();
    }
    for (Quantity& field : fields) field.sign = first.sign;
    has_overflowed_ |= fields[1].whole > 59 || fields[2].whole > 60;
    return add_quantity(fields[0], "hour") && add_quantity(fields[1], "minute") && add_quantity(fields[2], "second");
  }

  // The rest of YEARS-MONTHS, after the dash.
  bool read_year_and_month(const Quantity& years) {
    const TextCursor::Digits months = cursor_.read_digits();
    has_overflowed_ |= months.value > 11;
    return months.count > 0 && years.fraction.empty() && add_quantity(years, "year") &&
           add_quantity({years.sign, months.value}, "month");
  }

  bool read_field() {
    const std::optional<Quantity> quantity = read_quantity();
    if (!quantity) return false;
    if (cursor_.consume_character(':')) return read_clock_time(*quantity);
    if (cursor_.consume_character('-')) return read_year_and_month(*quantity);
    cursor_.skip_whitespace();
    if (cursor_.is_at_letter()) return add_quantity(*quantity, cursor_.read_letters());
    if (cursor_.is_at_end()) return add_quantity(*quantity, "second");
    // A number without a unit counts days if a clock time follows.
    TextCursor next = cursor_;
    next.consume_sign();
    return next.read_digits().count > 0 && next.peek_character() == ':' && add_quantity(*quantity, "day");
  }

  bool read_fields() {
    cursor_.consume_character('@');
    while (!cursor_.is_at_end()) {
      cursor_.read_while([](char character) { return character == ',' || absl::ascii_isspace(character); });
      if (absl::EqualsIgnoreCase(cursor_.get_remaining(), "ago")) {
        sign_ = -1;
        return true;
      }
      if (!read_field()) return false;
    }
    return true;
  }

  bool read_iso_fields() {
    bool is_time_part = false;
    while (!cursor_.is_at_end()) {
      is_time_part |= cursor_.consume_character('T');
      const std::optional<Quantity> quantity = read_quantity();
      const char designator = cursor_.peek_character();
      if (!quantity || !absl::StrContains(is_time_part ? "HMS" : "YMWD", designator)) return false;
      cursor_.skip_characters(1);
      if (!add_quantity(*quantity, designator == 'M' && !is_time_part ? "month" : std::string_view(&designator, 1)))
        return false;
    }
    return true;
  }

  const std::string_view text_;
  TextCursor cursor_;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
  int sign_ = 1;
  uint32_t used_units_ = 0;  // one bit per element of kUnits
  bool has_overflowed_ = false;
};

}  // namespace

Result<Interval> parse_interval(std::string_view text) { return IntervalParser(text).parse_value(); }

}  // namespace sidedb
