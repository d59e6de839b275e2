// ISO 8601 weeks, eras and centuries. A year that is a parameter counts 1 BC as 0.
#pragma once

#include <absl/time/civil_time.h>

#include <cstdint>

namespace sidedb {

// Of 2000-01-01.
constexpr int64_t kEpochJulianDay = 2'451'545;

// 1 for Monday to 7 for Sunday.
inline int64_t get_iso_weekday(absl::CivilDay day) { return static_cast<int64_t>(absl::GetWeekday(day)) + 1; }
// A week belongs to the year of its Thursday.
inline absl::CivilDay get_thursday_of_week(absl::CivilDay day) { return day + (4 - get_iso_weekday(day)); }
inline int64_t get_iso_year(absl::CivilDay day) { return get_thursday_of_week(day).year(); }
inline int64_t get_iso_week(absl::CivilDay day) { return (absl::GetYearDay(get_thursday_of_week(day)) + 6) / 7; }

// 1 BC becomes -1.
constexpr int64_t skip_year_zero(int64_t year) { return year > 0 ? year : year - 1; }
// The century or millennium. The first starts with the year 1, and the one before it is -1.
constexpr int64_t get_period_number(int64_t year, int64_t period_years) {
  return year > 0 ? (year + period_years - 1) / period_years : -((period_years - year) / period_years);
}

}  // namespace sidedb
