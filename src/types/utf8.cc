#include "types/utf8.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <span>

#include "common/bytes.h"

namespace sidedb {
namespace {

bool is_continuation_byte(char byte) { return (byte & 0xc0) == 0x80; }

// True if every byte is between 1 and 127.
bool is_ascii_without_nul(std::string_view bytes) {
  constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;
  if (bytes.size() < sizeof(uint64_t))
    return std::ranges::all_of(bytes, [](char byte) { return static_cast<int8_t>(byte) > 0; });
  const auto get_flags = [&](size_t offset) {
    const auto word = load_fixed<uint64_t>(bytes.data() + offset);
    return word | (word - kLowBits);  // subtracting 1 from a NUL byte sets its high bit
  };
  const size_t last_offset = bytes.size() - sizeof(uint64_t);
  uint64_t flags = get_flags(last_offset);
  for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) flags |= get_flags(offset);
  return (flags & kLowBits << 7) == 0;
}

// The size that a lead byte announces; 1 for any other byte.
size_t get_sequence_size(char lead_byte) {
  const int size = std::countl_one(static_cast<uint8_t>(lead_byte));
  return size >= 2 && size <= 4 ? size : 1;
}

bool is_valid_sequence(std::string_view sequence) {
  const size_t size = get_sequence_size(sequence[0]);
  if (size == 1) return static_cast<int8_t>(sequence[0]) > 0;
  if (sequence.size() != size) return false;
  uint32_t code_point = sequence[0] & (0x7f >> size);
  for (const char byte : sequence.substr(1)) {
    if (!is_continuation_byte(byte)) return false;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr uint32_t kMinimumCodePoints[] = {0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point >= kMinimumCodePoints[size - 2] && code_point <= 0x10ffff && !is_surrogate;
}

}  // namespace

Status validate_utf8(std::string_view bytes) {
  constexpr size_t kBlockBytes = 16;
  while (!bytes.empty()) {
    while (bytes.size() > kBlockBytes && is_ascii_without_nul({bytes.data(), kBlockBytes}))
      bytes.remove_prefix(kBlockBytes);
    if (bytes.size() <= kBlockBytes && is_ascii_without_nul(bytes)) break;
    while (static_cast<int8_t>(bytes[0]) > 0 && bytes.size() > 1) bytes.remove_prefix(1);
    const std::string_view sequence = bytes.substr(0, get_sequence_size(bytes[0]));
    if (!is_valid_sequence(sequence)) {
      return make_error(ErrorCode::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\": {:#04x}",
                        fmt::join(std::as_bytes(std::span(sequence)), " "));
    }
    bytes.remove_prefix(sequence.size());
  }
  return Ok{};
}

size_t count_characters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, is_continuation_byte);
}

std::string_view get_character_prefix(std::string_view text, size_t character_count) {
  if (text.size() <= character_count) return text;
  size_t size = 0;
  // ASCII first, since each step of the next loop waits for the previous one.
  for (; character_count > 0 && static_cast<uint8_t>(text[size]) < 0x80; --character_count) ++size;
  for (; character_count > 0 && size < text.size(); --character_count) size += get_sequence_size(text[size]);
  return text.substr(0, size);
}

uint32_t get_first_code_point(std::string_view text) {
  const std::string_view character = get_character_prefix(text, 1);
  if (character.size() <= 1) return character.empty() ? 0 : character[0];
  uint32_t code_point = character[0] & (0x7f >> character.size());
  for (const char byte : character.substr(1)) code_point = code_point << 6 | (byte & 0x3f);
  return code_point;
}

void append_code_point(std::string& output, uint32_t code_point) {
  constexpr uint8_t kLeadBits[] = {0x00, 0xc0, 0xe0, 0xf0};
  const int continuation_count = code_point < 0x80 ? 0 : code_point < 0x800 ? 1 : code_point < 0x10000 ? 2 : 3;
  output.push_back(static_cast<char>(kLeadBits[continuation_count] | code_point >> 6 * continuation_count));
  for (int i = continuation_count - 1; i >= 0; --i)
    output.push_back(static_cast<char>(0x80 | (code_point >> 6 * i & 0x3f)));
}

}  // namespace sidedb
