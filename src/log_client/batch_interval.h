// How often a reader that has caught up gets a batch. Transactions never wait for a page server to apply the log, and
// each batch costs both sides several wake-ups and two packets.
#pragma once

#include <algorithm>

#include "runtime/environment.h"

namespace sidedb {

constexpr Duration kMinimumBatchInterval = 5ms;

// reader_count counts the readers of rows. Up to 75 of them get 2,500 batches per second together.
inline Duration compute_batch_interval(int64_t reader_count) {
  constexpr Duration kIntervalPerReader = 400us;
  // TCP acknowledges a request in a packet of its own if the response takes 40 ms.
  constexpr Duration kMaximumInterval = 30ms;
  return std::clamp(reader_count * kIntervalPerReader, kMinimumBatchInterval, kMaximumInterval);
}

}  // namespace sidedb
