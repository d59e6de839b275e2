// The base of the files through which a load reads its input.
#pragma once

#include "runtime/file_system.h"

namespace sidedb {

class ReadOnlyFile : public File {
 public:
  Task<Result<size_t>> read_async(uint64_t /*offset*/, std::span<char> /*buffer*/) final {
    co_return make_usage_error();
  }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) final { return make_usage_error(); }
  Status sync() final { return make_usage_error(); }
  Status truncate(uint64_t /*size*/) final { return make_usage_error(); }

 private:
  static Error make_usage_error() { return {ErrorCode::kInternalError, "an input file supports only blocking reads"}; }
};

}  // namespace sidedb
