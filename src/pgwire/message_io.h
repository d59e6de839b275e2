// Framing and fields of protocol messages: a type byte, a length that counts itself, and big-endian fields.
#pragma once

#include <optional>

#include "types/big_endian.h"

namespace sidedb {

constexpr size_t kMessageHeaderBytes = 5;
// The length field of a NULL value.
constexpr int32_t kNullLength = -1;

// The size, with the header, that the header at the start of input declares.
inline size_t get_message_size(std::string_view input) { return size_t{1} + load_big_endian<uint32_t>(&input[1]); }

// Appends one message to output. The destructor fills in its length.
class MessageBuilder {
 public:
  MessageBuilder(std::string& output, char type) : output_(output), length_offset_(output.size() + 1) {
    const char header[kMessageHeaderBytes] = {type};
    output.append(header, sizeof header);
  }
  MessageBuilder(const MessageBuilder&) = delete;
  ~MessageBuilder() { store_big_endian<uint32_t>(&output_[length_offset_], output_.size() - length_offset_); }

  template <typename T>
  MessageBuilder& add_integer(T value) {
    append_big_endian(output_, value);
    return *this;
  }
  // Ends text at its first NUL byte, if it has one.
  MessageBuilder& add_string(std::string_view text) {
    output_.append(text.substr(0, text.find('\0'))).push_back('\0');
    return *this;
  }

 private:
  std::string& output_;
  size_t length_offset_;
};

inline void append_empty_message(std::string& output, char type) { const MessageBuilder message(output, type); }

// Reads a NUL-terminated string, or sets reader.has_failed().
inline std::string_view read_terminated_string(ByteReader& reader) {
  const std::string_view text = reader.read_bytes(reader.get_remaining().find('\0'));
  reader.read_bytes(1);
  return text;
}

// Reads a length and as many bytes; nullopt for kNullLength.
inline std::optional<std::string_view> read_nullable_field(ByteReader& reader) {
  const auto size = read_big_endian<int32_t>(reader);
  if (size == kNullLength) return std::nullopt;
  return reader.read_bytes(static_cast<uint32_t>(size));
}

}  // namespace sidedb
