#include "runtime/token_bucket.h"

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

// Indexed by BulkClass. Repair also has a rate of its own. A load holds memory and disk space until its publish, and
// makes an earlier merge useless. Scrubbing gets about 1% beside the others.
constexpr std::array<double, kBulkClassCount> kClassWeights = {6, 4, 9, 3, 0.1};
// Scrubbing never ends, so it would otherwise take all tokens that are left, and the latency that they cost.
constexpr double kMaximumScrubFraction = 0.125;
// The tokens of a shorter time would be lost in rounding.
constexpr Duration kMinimumRefillInterval = 50us;
// A refill time further ahead is from another monotonic clock, as in another time namespace.
constexpr Duration kMaximumClockLead = 10s;
constexpr std::chrono::duration<double> kMaximumEstimatedWait = 1h;

BulkClass get_queue_class(size_t index) { return static_cast<BulkClass>(index / 2); }
double get_queue_weight(size_t index) { return kClassWeights[index / 2]; }

Result<TokenBucketTable*> map_shared_table(const std::string& name) {
  const auto make_system_error = [](int number) {
    return Error{ErrorCode::kIoError, std::generic_category().message(number)};
  };
  constexpr size_t kSize = sizeof(TokenBucketTable);
  const FileDescriptor descriptor(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat attributes{};
  if (!descriptor.is_open() || fstat(descriptor.get_number(), &attributes) != 0) return make_system_error(errno);
  if (attributes.st_uid != geteuid()) return make_system_error(EACCES);
  // On a full file system, the first access to a page that is not allocated would raise SIGBUS.
  if (const int number = posix_fallocate(descriptor.get_number(), 0, kSize)) return make_system_error(number);
  void* const memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get_number(), 0);
  if (memory == MAP_FAILED) return make_system_error(errno);
  return static_cast<TokenBucketTable*>(memory);
}

// The buckets affect only latency, so a node that cannot share them keeps its own.
TokenBucketTable* create_bucket_table(const std::string& resource_name) {
  // The size tells the layouts of different releases apart.
  const std::string name = fmt::format("/sidedb-tokens-{}-{}-{}", geteuid(), sizeof(TokenBucket), resource_name);
  const Result<TokenBucketTable*> shared = map_shared_table(name);
  if (shared) return *shared;
  spdlog::warn("cannot map /dev/shm{}: {}; this node paces its bulk work without the machine's other nodes", name,
               shared.get_error().message);
  return new TokenBucketTable();
}

}  // namespace

int64_t TokenBucket::take_ticket(TokenQueue queue, int64_t cost, const TokenRate& rate, TimePoint now) {
  // First, so that the time before the request does not pay for it.
  refill_queues(rate, now);
  return queues_[queue.get_index()].requested_tokens += cost;
}

Duration TokenBucket::estimate_wait(TokenQueue queue, int64_t ticket, const TokenRate& rate, TimePoint now) {
  refill_queues(rate, now);
  const size_t index = queue.get_index();
  const int64_t missing_tokens = ticket - queues_[index].granted_tokens;
  if (missing_tokens <= 0) return 0s;
  // Meanwhile each other queue gets its weight's part, or what it is waiting for if that is less.
  double total_tokens = 0;
  for (size_t i = 0; i < kQueueCount; ++i) {
    total_tokens += std::clamp<double>(queues_[i].requested_tokens - queues_[i].granted_tokens, 0,
                                       missing_tokens * get_queue_weight(i) / get_queue_weight(index));
  }
  if (queue.bulk_class == BulkClass::kScrub)
    total_tokens = std::max(total_tokens, missing_tokens / kMaximumScrubFraction);
  double seconds = rate.tokens_per_second > 0 ? total_tokens / rate.tokens_per_second : INFINITY;
  if (queue.bulk_class == BulkClass::kRepair && rate.repair_tokens_per_second > 0)
    seconds = std::min(seconds, missing_tokens / rate.repair_tokens_per_second);
  const std::chrono::duration<double> wait(seconds);
  return std::max(std::chrono::ceil<Duration>(std::min(wait, kMaximumEstimatedWait)), kMinimumRefillInterval);
}

void TokenBucket::refill_queues(const TokenRate& rate, TimePoint now) {
  int64_t previous_nanoseconds = refill_nanoseconds_;
  const Duration elapsed = now.time_since_epoch() - Duration(previous_nanoseconds);
  if (elapsed < kMinimumRefillInterval && elapsed > -kMaximumClockLead) return;
  if (!refill_nanoseconds_.compare_exchange_strong(previous_nanoseconds, now.time_since_epoch().count())) return;

  const double seconds = std::max<double>(elapsed / 1.0s, 0);
  const double new_tokens = rate.tokens_per_second * seconds;
  double remaining_tokens = new_tokens;
  // Each queue's need over its weight, and its index. The queues that need the least are served first.
  std::array<std::pair<double, size_t>, kQueueCount> needs;
  double remaining_weight = 0;
  for (size_t i = 0; i < kQueueCount; ++i) {
    double needed_tokens =
        std::max<int64_t>(queues_[i].requested_tokens + rate.burst_tokens - queues_[i].granted_tokens, 0);
    if (get_queue_class(i) == BulkClass::kScrub)
      needed_tokens = std::min(needed_tokens, kMaximumScrubFraction * new_tokens);
    if (get_queue_class(i) == BulkClass::kRepair) {
      const double tokens = std::min(needed_tokens, rate.repair_tokens_per_second * seconds);
      queues_[i].granted_tokens += std::llround(tokens);
      needed_tokens -= tokens;
      remaining_tokens = std::max(remaining_tokens - tokens, new_tokens / 2);
    }
    needs[i] = {needed_tokens / get_queue_weight(i), i};
    remaining_weight += get_queue_weight(i);
  }
  std::ranges::sort(needs);
  for (const auto& [need, index] : needs) {
    const double tokens = std::min(need, remaining_tokens / remaining_weight) * get_queue_weight(index);
    if (tokens > 0) queues_[index].granted_tokens += std::llround(tokens);
    remaining_tokens -= tokens;
    remaining_weight -= get_queue_weight(index);
  }
}

TokenBucketTable& TokenBucketTable::open_table(const std::string& resource_name) {
  static std::mutex mutex;
  static auto* const tables = new std::map<std::string, TokenBucketTable*>();
  const std::scoped_lock lock(mutex);
  TokenBucketTable*& table = (*tables)[resource_name];
  if (table == nullptr) table = create_bucket_table(resource_name);
  return *table;
}

TokenBucketTable& TokenBucketTable::open_disk_table(uint64_t device) {
  return open_table(fmt::format("disk-{}", device));
}

}  // namespace sidedb
