// Little-endian integers, varints and length-prefixed strings in byte strings.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace sidedb {

static_assert(std::endian::native == std::endian::little);

template <typename T>
T load_fixed(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename T>
void store_fixed(void* destination, T value) {
  std::memcpy(destination, &value, sizeof value);
}

template <typename T>
void append_fixed(std::string& output, T value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline void append_length_prefixed(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

constexpr uint64_t encode_zigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t decode_zigzag(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

// Bounds-checked reader of untrusted bytes, which it does not own. A read past the end returns zero or an empty view
// and sets has_failed(), so a decoder checks once, at its end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : remaining_(input) {}

  bool has_failed() const { return failed_; }
  bool is_at_end() const { return remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }

  void set_failed() {
    failed_ = true;
    remaining_ = {};
  }

  std::string_view read_bytes(size_t size) {
    if (size > remaining_.size()) [[unlikely]] {
      set_failed();
      return {};
    }
    const std::string_view bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T read_fixed() {
    const std::string_view bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_fixed<T>(bytes.data());
  }

  // Inlined, so that a local reader stays in registers.
  [[gnu::always_inline]] uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(remaining_.front());
      remaining_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    set_failed();
    return 0;
  }

  std::string_view read_length_prefixed() { return read_bytes(read_varint()); }

 private:
  std::string_view remaining_;
  bool failed_ = false;
};

// XXH3, the checksum of every stored and transmitted format.
uint64_t compute_checksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace sidedb
