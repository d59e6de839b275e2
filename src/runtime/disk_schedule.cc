#include "runtime/disk_schedule.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "common/check.h"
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

std::atomic<int64_t>& map_shared_counter(dev_t device) {
  const std::string name = fmt::format("/sidedb-disk-{}-{}", geteuid(), device);
  const FileDescriptor descriptor(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat attributes{};
  const bool is_own = fstat(descriptor.get_number(), &attributes) == 0 && attributes.st_uid == geteuid();
  void* const counter =
      is_own && ftruncate(descriptor.get_number(), sizeof(int64_t)) == 0
          ? mmap(nullptr, sizeof(int64_t), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get_number(), 0)
          : MAP_FAILED;
  SIDEDB_CHECK(counter != MAP_FAILED, "cannot map /dev/shm{}: it must be writable and belong to this user", name);
  return *static_cast<std::atomic<int64_t>*>(counter);
}

}  // namespace

DiskSchedule& DiskSchedule::get_schedule(dev_t device) {
  static std::mutex mutex;
  static auto* const schedules = new std::map<dev_t, DiskSchedule>();
  const std::scoped_lock lock(mutex);
  const auto found = schedules->find(device);
  return (found != schedules->end() ? found : schedules->emplace(device, map_shared_counter(device)).first)->second;
}

TimePoint DiskSchedule::reserve_interval(Duration duration, double share, TimePoint now) {
  const auto interval = static_cast<int64_t>(std::min<double>(duration.count() / share, kMaximumInterval.count()));
  const int64_t now_nanoseconds = now.time_since_epoch().count();
  for (int64_t next_free = next_free_nanoseconds_;;) {
    const bool is_busy = next_free > now_nanoseconds && next_free - now_nanoseconds < kMaximumWait.count();
    const int64_t start = is_busy ? next_free : now_nanoseconds;
    if (next_free_nanoseconds_.compare_exchange_weak(next_free, start + interval)) return TimePoint(Duration(start));
  }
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
