// A scanner for the text forms of values.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace sidedb {

constexpr bool is_decimal_digit(char character) { return character >= '0' && character <= '9'; }

// The value of a hexadecimal digit; 16 for any other character.
inline uint32_t get_digit_value(char character) {
  static constexpr auto kValues = [] {
    std::array<uint8_t, 256> values{};
    values.fill(16);
    for (uint8_t value = 0; value < 16; ++value)
      values["0123456789abcdef"[value]] = values["0123456789ABCDEF"[value]] = value;
    return values;
  }();
  return kValues[static_cast<uint8_t>(character)];
}

// It views the text.
class TextCursor {
 public:
  explicit TextCursor(std::string_view text) : position_(text.data()), end_(text.data() + text.size()) {}

  bool is_at_end() const { return position_ == end_; }
  std::string_view get_remaining() const { return {position_, end_}; }
  // NUL beyond the end.
  char peek_character(size_t offset = 0) const { return offset < get_remaining().size() ? position_[offset] : '\0'; }
  bool is_at_digit() const { return is_decimal_digit(peek_character()); }
  bool is_at_letter() const { return absl::ascii_isalpha(peek_character()); }
  // count characters remain.
  void skip_characters(size_t count) { position_ += count; }
  void skip_whitespace() { read_while(absl::ascii_isspace); }

  // The consume methods advance and return true only if the text continues with their argument.
  bool consume_character(char character) {
    if (is_at_end() || *position_ != character) return false;
    ++position_;
    return true;
  }
  bool consume_prefix(std::string_view prefix) {
    if (!get_remaining().starts_with(prefix)) return false;
    position_ += prefix.size();
    return true;
  }
  // Consumes an optional sign, and returns true if it is a minus.
  bool consume_sign() { return !consume_character('+') && consume_character('-'); }

  std::string_view read_while(auto predicate) {
    const char* const begin = position_;
    while (position_ != end_ && predicate(*position_)) ++position_;
    return {begin, position_};
  }
  std::string_view read_letters() { return read_while(absl::ascii_isalpha); }

  struct Digits {
    int64_t value = 0;  // exact up to 17 digits, and at least 10^17 beyond
    size_t count = 0;
  };
  Digits read_digits() {
    constexpr int64_t kSaturationValue = 100'000'000'000'000'000;
    Digits digits;
    for (; is_at_digit(); ++position_, ++digits.count)
      digits.value = std::min(digits.value, kSaturationValue) * 10 + (*position_ - '0');
    return digits;
  }

  // Consumes "0x", "0o" or "0b", with one underscore after it, and returns the base that it denotes; otherwise 10.
  uint32_t read_base_prefix() {
    if (peek_character() != '0') return 10;
    const char letter = absl::ascii_tolower(peek_character(1));
    if (letter != 'x' && letter != 'o' && letter != 'b') return 10;
    position_ += 2;
    consume_character('_');
    return letter == 'x' ? 16 : letter == 'o' ? 8 : 2;
  }

  // Reads digits of base with single underscores between them, passes each value to add_digit and returns their count.
  size_t read_separated_digits(uint32_t base, auto add_digit) {
    for (size_t count = 0;; ++count) {
      if (count > 0 && peek_character() == '_' && get_digit_value(peek_character(1)) < base) ++position_;
      const uint32_t digit = get_digit_value(peek_character());
      if (digit >= base) return count;
      add_digit(digit);
      ++position_;
    }
  }

 private:
  const char* position_;
  const char* end_;
};

}  // namespace sidedb
