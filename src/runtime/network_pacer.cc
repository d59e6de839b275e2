#include "runtime/network_pacer.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr size_t kPieceBytes = size_t{56} << 10;
// Requests and acknowledgments up to this size are neither delayed nor counted.
constexpr size_t kSmallMessageBytes = size_t{4} << 10;
// A paced reader slows its peer through TCP's flow control, once this much is buffered.
constexpr size_t kReceiveBufferBytes = size_t{128} << 10;
// Unused time within this period can still be reserved, so that late timers do not lower the rate.
constexpr Duration kMaximumBurst = 1ms;
constexpr Duration kSuspensionPollInterval = 20ms;
constexpr double kRepairShare = 0.5;
// Repair may send this much however small the limit is, except zero: until it ends, a failure may lose data.
constexpr double kMinimumRepairBytesPerSecond = 60e6;

}  // namespace

class NetworkPacer::PacedStream final : public Stream {
 public:
  PacedStream(NetworkPacer& pacer, std::unique_ptr<Stream> stream, Schedule& sends)
      : pacer_(pacer), stream_(std::move(stream)), sends_(sends) {}

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    SIDEDB_CO_ASSIGN(const size_t size, co_await stream_->read_some(buffer.first(limit_size(buffer.size()))));
    if (size <= kSmallMessageBytes) co_return size;
    if (is_limited() && !std::exchange(has_small_buffer_, true)) stream_->limit_receive_buffer(kReceiveBufferBytes);
    co_await pacer_.wait_for_turn(pacer_.receives_, size);
    co_return size;
  }

  Task<Status> write(std::string_view bytes) override {
    while (!bytes.empty()) {
      const size_t size = limit_size(bytes.size());
      if (size > kSmallMessageBytes) co_await pacer_.wait_for_turn(sends_, size);
      SIDEDB_CO_TRY(co_await stream_->write(bytes.substr(0, size)));
      bytes.remove_prefix(size);
    }
    co_return Ok{};
  }

  void close() override { stream_->close(); }

 private:
  bool is_limited() const { return std::isfinite(pacer_.bytes_per_second_.load()); }
  size_t limit_size(size_t size) const { return is_limited() ? std::min(size, kPieceBytes) : size; }

  NetworkPacer& pacer_;
  std::unique_ptr<Stream> stream_;
  Schedule& sends_;
  bool has_small_buffer_ = false;
};

TimePoint NetworkPacer::Schedule::reserve_interval(size_t size_bytes, double bytes_per_second) {
  byte_count += size_bytes;
  const TimePoint earliest_time = get_monotonic_time() - kMaximumBurst;
  if (std::isinf(bytes_per_second)) return earliest_time;
  const Duration interval(static_cast<int64_t>(size_bytes * 1e9 / bytes_per_second));
  for (TimePoint free_time = next_free_time;;) {
    const TimePoint start_time = std::max(free_time, earliest_time);
    if (next_free_time.compare_exchange_weak(free_time, start_time + interval)) return start_time;
  }
}

Task<> NetworkPacer::wait_for_turn(Schedule& schedule, size_t size_bytes) {
  if (is_idle_.exchange(false)) report_surge_();
  ++waiting_count_;
  double rate = bytes_per_second_;
  for (; rate == 0; rate = bytes_per_second_) co_await sleep_for(kSuspensionPollInterval);
  if (&schedule == &repair_sends_) {
    rate = std::max(kRepairShare * rate, kMinimumRepairBytesPerSecond);
    sends_.reserve_interval(size_bytes, rate / kRepairShare);
  }
  const Duration delay = schedule.reserve_interval(size_bytes, rate) - get_monotonic_time();
  if (delay > 0s) co_await sleep_for(delay);
  --waiting_count_;
}

NetworkUsage NetworkPacer::take_usage(Duration interval) {
  const uint64_t byte_count = std::max(sends_.byte_count.exchange(0), receives_.byte_count.exchange(0));
  const NetworkUsage usage{byte_count * 1e9 / std::max<Duration>(interval, 1ms).count(), waiting_count_};
  is_idle_ = !usage.has_demand();
  return usage;
}

std::unique_ptr<Stream> NetworkPacer::pace_stream(std::unique_ptr<Stream> stream, bool is_repair) {
  if (stream->is_local()) return stream;
  return std::make_unique<PacedStream>(*this, std::move(stream), is_repair ? repair_sends_ : sends_);
}

}  // namespace sidedb
