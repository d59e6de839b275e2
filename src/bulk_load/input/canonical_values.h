// Parses the spellings that databases export, several characters at a time. Each function returns false for any other
// text, valid or not, which parse_cell() then decides. Where one returns true, parse_cell() gives the same value.
#pragma once

#include <tmmintrin.h>

#include <chrono>

#include "common/bytes.h"
#include "types/datetime.h"
#include "types/numeric.h"

namespace sidedb {
namespace canonical_detail {

constexpr uint64_t kEveryByte = 0x0101'0101'0101'0101;

// Whether every byte is at most 9.
inline bool has_only_digits(uint64_t word) { return (((word + 0x76 * kEveryByte) | word) & 0x80 * kEveryByte) == 0; }

// Byte i of the result is the number that the digits in bytes i and i + 1 form.
inline uint64_t combine_digit_pairs(uint64_t digits) { return digits * 10 + (digits >> 8); }

// size is 1 to 8.
inline bool parse_digit_word(const char* text, size_t size, uint64_t& value) {
  const auto load_byte = [&](size_t index) { return uint64_t{static_cast<uint8_t>(text[index])} << 8 * index; };
  uint64_t word = size >= 4
                      ? load_fixed<uint32_t>(text) | uint64_t{load_fixed<uint32_t>(text + size - 4)} << 8 * (size - 4)
                      : load_byte(0) | load_byte(size / 2) | load_byte(size - 1);
  word = (word ^ '0' * kEveryByte) << (64 - 8 * size);
  const uint64_t pairs = combine_digit_pairs(word) & 0x00ff'00ff'00ff'00ff;
  const uint64_t quads = (pairs * 100 + (pairs >> 16)) & 0x0000'ffff'0000'ffff;
  value = static_cast<uint32_t>(quads * 10'000 + (quads >> 32));
  return has_only_digits(word);
}

// 1 to 19 digits.
inline bool parse_digits(std::string_view text, uint64_t& value) {
  if (text.size() - 1 >= 19) return false;
  size_t offset = (text.size() - 1) % 8 + 1;
  bool is_valid = parse_digit_word(text.data(), offset, value);
  for (uint64_t word = 0; offset < text.size(); offset += 8) {
    is_valid &= parse_digit_word(text.data() + offset, 8, word);
    value = value * 100'000'000 + word;
  }
  return is_valid;
}

// "00s00s00", where s is separator.
inline bool parse_three_pairs(const char* text, char separator, std::array<uint32_t, 3>& numbers) {
  constexpr uint64_t kSeparatorBytes = 0x0000'0100'0001'0000;
  const uint64_t word =
      load_fixed<uint64_t>(text) ^ ('0' * (kEveryByte - kSeparatorBytes) + separator * kSeparatorBytes);
  const uint64_t pairs = combine_digit_pairs(word);
  numbers = {static_cast<uint8_t>(pairs), static_cast<uint8_t>(pairs >> 24), static_cast<uint8_t>(pairs >> 48)};
  return has_only_digits(word) && (word & 0xff * kSeparatorBytes) == 0;
}

inline bool consume_minus(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative);
  return is_negative;
}

}  // namespace canonical_detail

constexpr size_t kCanonicalDateBytes = 10;
constexpr size_t kCanonicalUuidBytes = 36;

// [-]digits, of a magnitude up to maximum.
inline bool parse_canonical_integer(std::string_view text, uint64_t maximum, int64_t& value) {
  const bool is_negative = canonical_detail::consume_minus(text);
  uint64_t magnitude = 0;
  if (!canonical_detail::parse_digits(text, magnitude) || magnitude > maximum) return false;
  value = static_cast<int64_t>(is_negative ? -magnitude : magnitude);
  return true;
}

// [-]digits[.digits], with at most scale digits after the point, times 10^scale. That has a magnitude up to maximum.
// scale is at most 18.
inline bool parse_canonical_decimal(std::string_view text, uint32_t scale, uint64_t maximum, int64_t& value) {
  const bool is_negative = canonical_detail::consume_minus(text);
  size_t fraction_size = std::min<size_t>(scale, text.size() - !text.empty());
  while (fraction_size > 0 && text[text.size() - 1 - fraction_size] != '.') --fraction_size;
  uint64_t whole = 0;
  uint64_t fraction = 0;
  if (fraction_size > 0) {
    if (!canonical_detail::parse_digits(text.substr(text.size() - fraction_size), fraction)) return false;
    text.remove_suffix(fraction_size + 1);
  }
  if (text.size() + scale > 18 || !canonical_detail::parse_digits(text, whole)) return false;
  const auto get_factor = [](size_t exponent) {
    return static_cast<uint64_t>(get_power_of_ten(static_cast<int32_t>(exponent)));
  };
  const uint64_t magnitude = whole * get_factor(scale) + fraction * get_factor(scale - fraction_size);
  value = static_cast<int64_t>(is_negative ? -magnitude : magnitude);
  return magnitude <= maximum;
}

// t, f, true or false.
inline bool parse_canonical_boolean(std::string_view text, int64_t& value) {
  value = text == "t" || text == "true";
  return value != 0 || text == "f" || text == "false";
}

// YYYY-MM-DD.
inline bool parse_canonical_date(std::string_view text, int64_t& date) {
  uint64_t century = 0;
  std::array<uint32_t, 3> numbers;
  if (text.size() != kCanonicalDateBytes || !canonical_detail::parse_digit_word(text.data(), 2, century) ||
      !canonical_detail::parse_three_pairs(text.data() + 2, '-', numbers)) {
    return false;
  }
  const auto year = static_cast<int>(century * 100 + numbers[0]);
  const auto day = std::chrono::year(year) / std::chrono::month(numbers[1]) / std::chrono::day(numbers[2]);
  if (year == 0 || !day.ok()) return false;
  date = std::chrono::sys_days(day).time_since_epoch().count() - kUnixEpochOffsetDays;
  return true;
}

// The date, a space or T, HH:MM:SS and up to 6 fractional digits; then nothing, Z, or a sign and HH or HH:MM. Sets
// utc_offset, in microseconds, unless nothing follows.
inline bool parse_canonical_timestamp(std::string_view text, int64_t& local_time, std::optional<int64_t>& utc_offset) {
  constexpr size_t kWholeSecondBytes = 19;
  int64_t date = 0;
  std::array<uint32_t, 3> time;
  if (text.size() < kWholeSecondBytes || !parse_canonical_date(text.substr(0, kCanonicalDateBytes), date) ||
      (text[kCanonicalDateBytes] != ' ' && text[kCanonicalDateBytes] != 'T') ||
      !canonical_detail::parse_three_pairs(&text[kCanonicalDateBytes + 1], ':', time) || time[0] > 23 || time[1] > 59 ||
      time[2] > 59) {
    return false;
  }
  local_time = date * kMicrosecondsPerDay + ((time[0] * 60 + time[1]) * 60 + time[2]) * kMicrosecondsPerSecond;
  text.remove_prefix(kWholeSecondBytes);

  const auto has_sign_at = [&](size_t distance) {
    return text.size() >= distance && (text.end()[-distance] == '+' || text.end()[-distance] == '-');
  };
  if (const size_t offset_size = has_sign_at(3) ? 3 : has_sign_at(6) ? 6 : 0) {
    const char* const offset = text.data() + text.size() - offset_size;
    uint64_t hours = 0;
    uint64_t minutes = 0;
    if (!canonical_detail::parse_digit_word(offset + 1, 2, hours) || hours > 15 ||
        (offset_size == 6 && (offset[3] != ':' || !canonical_detail::parse_digit_word(offset + 4, 2, minutes))) ||
        minutes > 59) {
      return false;
    }
    utc_offset = static_cast<int64_t>(hours * 60 + minutes) * (*offset == '-' ? -1 : 1) * kMicrosecondsPerMinute;
    text.remove_suffix(offset_size);
  } else if (text.ends_with('Z')) {
    utc_offset = 0;
    text.remove_suffix(1);
  }
  if (text.empty()) return true;
  uint64_t fraction = 0;
  if (text[0] != '.' || text.size() > 7 || !canonical_detail::parse_digits(text.substr(1), fraction)) return false;
  local_time += static_cast<int64_t>(fraction * get_power_of_ten(static_cast<int32_t>(7 - text.size())));
  return true;
}

// Groups of 8, 4, 4, 4 and 12 hexadecimal digits, with hyphens between them.
inline bool parse_canonical_uuid(std::string_view text, std::array<char, 16>& bytes) {
  if (text.size() != kCanonicalUuidBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-')
    return false;
  const auto load_group = [&](size_t offset) { return load_fixed<int32_t>(&text[offset]); };
  const auto is_at_most = [](__m128i values, char maximum) {
    return _mm_cmpeq_epi8(_mm_min_epu8(values, _mm_set1_epi8(maximum)), values);
  };
  bool is_valid = true;
  const auto decode_pairs = [&](__m128i characters) {
    const __m128i digits = _mm_sub_epi8(characters, _mm_set1_epi8('0'));
    const __m128i letters = _mm_sub_epi8(_mm_or_si128(characters, _mm_set1_epi8(0x20)), _mm_set1_epi8('a'));
    is_valid &= _mm_movemask_epi8(_mm_or_si128(is_at_most(digits, 9), is_at_most(letters, 5))) == 0xffff;
    return _mm_maddubs_epi16(_mm_min_epu8(digits, _mm_add_epi8(letters, _mm_set1_epi8(10))), _mm_set1_epi16(0x0110));
  };
  const __m128i first_half = decode_pairs(_mm_setr_epi32(load_group(0), load_group(4), load_group(9), load_group(14)));
  const __m128i second_half =
      decode_pairs(_mm_setr_epi32(load_group(19), load_group(24), load_group(28), load_group(32)));
  bytes = std::bit_cast<std::array<char, 16>>(_mm_packus_epi16(first_half, second_half));
  return is_valid;
}

}  // namespace sidedb
