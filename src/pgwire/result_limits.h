// The limits of a query's result, which keep the counts and lengths of its messages inside their fields.
#pragma once

#include <span>

#include "types/value.h"

namespace sidedb {

constexpr size_t kMaximumResultColumnCount = 1664;  // as in PostgreSQL
// The text form of bytea is twice as long.
constexpr size_t kMaximumResultRowBytes = size_t{512} << 20;

inline Status check_result_column_count(size_t column_count) {
  if (column_count <= kMaximumResultColumnCount) return Ok{};
  return make_error(ErrorCode::kTooManyColumns, "target lists can have at most {} entries", kMaximumResultColumnCount);
}

inline Status check_result_row_size(std::span<const Value> values) {
  size_t row_bytes = 0;
  for (const Value& value : values) row_bytes += value.get_memory_bytes();
  if (row_bytes <= kMaximumResultRowBytes) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "a result row of {} bytes exceeds the limit of {}", row_bytes,
                    kMaximumResultRowBytes);
}

}  // namespace sidedb
