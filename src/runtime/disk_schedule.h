// Spaces the bulk requests to one disk, over all processes of the machine, so that a transaction's request finds at
// most about one of them in the disk's queue. Each request reserves the next free interval and sleeps until it begins.
// Nothing is held meanwhile, so a killed or stopped process delays no other. Internal to this library.
#pragma once

#include <sys/types.h>

#include <atomic>

#include "runtime/bulk_messages.h"
#include "runtime/environment.h"

namespace sidedb {

// Thread-safe.
class DiskSchedule {
 public:
  // Larger requests must be split.
  static constexpr size_t kMaximumRequestBytes = size_t{256} << 10;

  // Repair keeps this share of the disk's time, however small the share of all bulk work is.
  static constexpr double kMinimumRepairShare = 0.25;

  // The ends of the reserved intervals, on the monotonic clock. Shared with the other processes that use the disk.
  struct FreeTimes {
    std::atomic<int64_t> bulk_nanoseconds = 0;
    std::array<std::atomic<int64_t>, kBulkClassCount> class_nanoseconds{};
  };

  explicit DiskSchedule(FreeTimes& free_times) : free_times_(free_times) {}

  // The schedule of this user's processes for a device. It is never destroyed.
  static DiskSchedule& get_schedule(dev_t device);

  // Reserves an interval of duration / share, and returns its start. share is the fraction of the time in which the
  // disk may have a bulk request; above 1, requests overlap.
  TimePoint reserve_interval(Duration duration, double share, TimePoint now);
  // The same within one class, before reserve_interval(). So a class with many threads does not fill the common queue.
  TimePoint reserve_class_interval(BulkClass bulk_class, Duration duration, double share, TimePoint now);
  // The same for repair, which waits only for other repair requests. It gets half of share, or kMinimumRepairShare, and
  // takes up to half of the time of the other requests.
  TimePoint reserve_repair_interval(Duration duration, double share, TimePoint now);

  // From this process's recent requests, including their time in the disk's queue. So a slower or busier disk gets
  // fewer bulk requests at the same share.
  Duration estimate_duration(size_t request_bytes) const;
  void record_duration(size_t request_bytes, Duration duration);

 private:
  FreeTimes& free_times_;
  std::atomic<double> nanoseconds_per_byte_ = 1;
};

}  // namespace sidedb
