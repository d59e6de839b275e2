// Framing and fields of protocol messages: a type byte, a length that counts itself, and big-endian fields.
#pragma once

#include "types/big_endian.h"

namespace sidedb {

constexpr size_t kMessageHeaderBytes = 5;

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

// Reads a NUL-terminated string, or sets reader.has_failed().
inline std::string_view read_terminated_string(ByteReader& reader) {
  const std::string_view text = reader.read_bytes(reader.get_remaining().find('\0'));
  reader.read_bytes(1);
  return text;
}

}  // namespace sidedb
