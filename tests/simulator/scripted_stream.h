// A Stream without a network.
#pragma once

#include "runtime/network.h"

namespace sidedb {

// Delivers one chunk per read, then the end of the stream, and collects the writes.
class ScriptedStream final : public Stream {
 public:
  ScriptedStream(std::vector<std::string> chunks, std::vector<std::string>& writes)
      : chunks_(std::move(chunks)), writes_(writes) {}

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    if (chunks_.empty()) co_return Error{ErrorCode::kUnavailable, "end of stream"};
    const size_t size = chunks_.front().copy(buffer.data(), buffer.size());
    if (chunks_.front().erase(0, size).empty()) chunks_.erase(chunks_.begin());
    co_return size;
  }

  Task<Status> write(std::string_view bytes) override {
    writes_.emplace_back(bytes);
    co_return Ok{};
  }

  void close() override { chunks_.clear(); }

 private:
  std::vector<std::string> chunks_;
  std::vector<std::string>& writes_;
};

}  // namespace sidedb
