// What a window function sees of its partition.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "sql/functions/function.h"

namespace sidedb {

// Positions in a partition. It is empty if end is not after begin.
struct PositionRange {
  int64_t begin = 0;
  int64_t end = 0;

  int64_t get_size() const { return std::max<int64_t>(end - begin, 0); }
};

struct WindowRow {
  int64_t position = 0;
  int64_t partition_size = 0;
  int64_t peer_group_index = 0;
  PositionRange peers;                 // the rows with the same ORDER BY values
  std::array<PositionRange, 3> frame;  // ascending; only an EXCLUDE clause needs more than the first
  size_t argument_count = 0;
  absl::FunctionRef<const Value&(int64_t position, size_t argument_index)> get_argument;
};

}  // namespace sidedb
