// The buffer into which the gateway reads one direction of a connection.
#pragma once

#include "runtime/network.h"

namespace sidedb {

// What a buffer of an idle connection may keep.
constexpr size_t kIdleBufferBytes = size_t{4} << 10;

inline void release_excess_capacity(std::string& buffer) {
  if (buffer.empty() && buffer.capacity() > kIdleBufferBytes) buffer.shrink_to_fit();
}

// It is large only after a read has filled it, which shows that more bytes are waiting.
class ProxyBuffer {
 public:
  // The result is valid until the next call.
  Task<Result<std::string_view>> read_bytes(Stream& stream) {
    const size_t capacity_bytes = was_full_ ? kBusyBufferBytes : kIdleBufferBytes;
    if (std::exchange(capacity_bytes_, capacity_bytes) != capacity_bytes)
      bytes_ = std::make_unique_for_overwrite<char[]>(capacity_bytes);
    SIDEDB_CO_ASSIGN(const size_t size, co_await stream.read_some({bytes_.get(), capacity_bytes}));
    was_full_ = size == capacity_bytes;
    co_return std::string_view(bytes_.get(), size);
  }

 private:
  static constexpr size_t kBusyBufferBytes = size_t{64} << 10;

  std::unique_ptr<char[]> bytes_;
  size_t capacity_bytes_ = 0;
  bool was_full_ = false;
};

}  // namespace sidedb
