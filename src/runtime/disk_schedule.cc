#include "runtime/disk_schedule.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "common/result.h"
#include "runtime/file_descriptor.h"

namespace sidedb {
namespace {

// The fixed cost of a request, in the bytes that take as long.
constexpr size_t kRequestOverheadBytes = size_t{64} << 10;
constexpr double kSmoothingSampleCount = 8;
// Leaves bulk work at least 16 MiB/s, so that it meets its timeouts.
constexpr Duration kMaximumInterval = 16ms;
// A later free time was written by a process with another monotonic clock, as in another time namespace.
constexpr Duration kMaximumWait = 10s;

using FreeTimes = DiskSchedule::FreeTimes;

Duration compute_interval(Duration duration, double share) {
  return Duration(static_cast<int64_t>(std::min<double>(duration.count() / share, kMaximumInterval.count())));
}

TimePoint append_interval(std::atomic<int64_t>& free_nanoseconds, Duration interval, TimePoint now) {
  const int64_t now_nanoseconds = now.time_since_epoch().count();
  for (int64_t next_free = free_nanoseconds;;) {
    const bool is_busy = next_free > now_nanoseconds && next_free - now_nanoseconds < kMaximumWait.count();
    const int64_t start = is_busy ? next_free : now_nanoseconds;
    if (free_nanoseconds.compare_exchange_weak(next_free, start + interval.count())) return TimePoint(Duration(start));
  }
}

Result<FreeTimes*> map_shared_free_times(const std::string& name) {
  const auto make_system_error = [](int number) {
    return Error{ErrorCode::kIoError, std::generic_category().message(number)};
  };
  const FileDescriptor descriptor(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat attributes{};
  if (!descriptor.is_open() || fstat(descriptor.get_number(), &attributes) != 0) return make_system_error(errno);
  if (attributes.st_uid != geteuid()) return make_system_error(EACCES);
  // On a full file system, the first access to a page that is not allocated would raise SIGBUS.
  if (const int number = posix_fallocate(descriptor.get_number(), 0, sizeof(FreeTimes)))
    return make_system_error(number);
  void* const memory = mmap(nullptr, sizeof(FreeTimes), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get_number(), 0);
  if (memory == MAP_FAILED) return make_system_error(errno);
  return static_cast<FreeTimes*>(memory);
}

// The schedule affects only latency, so a node that cannot share it keeps one of its own.
FreeTimes& create_free_times(dev_t device) {
  const std::string name = fmt::format("/sidedb-disk-{}-{}", geteuid(), device);
  const Result<FreeTimes*> shared = map_shared_free_times(name);
  if (shared) return **shared;
  spdlog::warn("cannot map /dev/shm{}: {}; this node paces its bulk disk requests without the other nodes of the disk",
               name, shared.get_error().message);
  return *new FreeTimes();
}

}  // namespace

DiskSchedule& DiskSchedule::get_schedule(dev_t device) {
  static std::mutex mutex;
  static auto* const schedules = new std::map<dev_t, DiskSchedule>();
  const std::scoped_lock lock(mutex);
  const auto found = schedules->find(device);
  return (found != schedules->end() ? found : schedules->emplace(device, create_free_times(device)).first)->second;
}

TimePoint DiskSchedule::reserve_interval(Duration duration, double share, TimePoint now) {
  return append_interval(free_times_.bulk_nanoseconds, compute_interval(duration, share), now);
}

TimePoint DiskSchedule::reserve_class_interval(BulkClass bulk_class, Duration duration, double share, TimePoint now) {
  return append_interval(free_times_.class_nanoseconds[static_cast<size_t>(bulk_class)],
                         compute_interval(duration, share), now);
}

TimePoint DiskSchedule::reserve_repair_interval(Duration duration, double share, TimePoint now) {
  const Duration interval = compute_interval(duration, std::max(share / 2, kMinimumRepairShare));
  append_interval(free_times_.bulk_nanoseconds, interval / 2, now);
  return append_interval(free_times_.class_nanoseconds[static_cast<size_t>(BulkClass::kRepair)], interval, now);
}

Duration DiskSchedule::estimate_duration(size_t request_bytes) const {
  return Duration(static_cast<int64_t>(nanoseconds_per_byte_ * (request_bytes + kRequestOverheadBytes)));
}

void DiskSchedule::record_duration(size_t request_bytes, Duration duration) {
  const double sample = 1.0 * std::min(duration, kMaximumInterval).count() / (request_bytes + kRequestOverheadBytes);
  // A concurrent sample may be lost.
  const double mean = nanoseconds_per_byte_;
  nanoseconds_per_byte_ = mean + (sample - mean) / kSmoothingSampleCount;
}

}  // namespace sidedb
