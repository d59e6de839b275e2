// Tells whether loaders are waiting for this page server. See journal/build-pipeline.md.
#pragma once

#include "runtime/task.h"

namespace sidedb {

// Belongs to the bulk loop.
class UploadBacklog {
 public:
  // A part of a segment whose first part came at start_time has arrived. open_count segments of its load are
  // incomplete.
  void record_part(TimePoint start_time, size_t open_count) {
    const TimePoint now = get_monotonic_time();
    if (open_count >= kMinimumOpenCount && now - start_time >= kMinimumAge) end_time_ = now + kLifetime;
  }
  bool is_active() const { return get_monotonic_time() < end_time_; }

 private:
  // A few old segments may be large, or have a slow loader.
  static constexpr size_t kMinimumOpenCount = 8;
  static constexpr Duration kMinimumAge = 2s;
  static constexpr Duration kLifetime = 500ms;

  TimePoint end_time_ = TimePoint::min();
};

}  // namespace sidedb
