#include "page_client/read_lease.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr int kRenewalsPerPeriod = 5;

}  // namespace

RenewReadLease make_lease_request(uint64_t holder, std::vector<Lsn> positions, Lsn range_begin) {
  std::erase_if(positions, [&](Lsn lsn) { return !lsn || lsn >= range_begin; });
  if (positions.empty() && range_begin == Lsn::get_maximum()) return {holder};
  positions.push_back(range_begin);
  std::ranges::sort(positions);
  LsnSet gaps;
  for (size_t i = 1; i < positions.size(); ++i) gaps.add_range({Lsn(positions[i - 1].value + 1), positions[i]});
  if (gaps.ranges.size() > kMaximumLeaseGaps) {
    std::ranges::stable_sort(gaps.ranges, std::greater(), [](LsnRange gap) { return gap.end.value - gap.begin.value; });
    gaps.ranges.resize(kMaximumLeaseGaps);
    std::ranges::sort(gaps.ranges, {}, &LsnRange::begin);
  }
  return {holder, positions.front(), std::move(gaps)};
}

ReadLease::Pin ReadLease::add_pin(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  pins_.insert(lsn);
  return {this, Releaser{lsn}};
}

void ReadLease::remove_pin(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  pins_.erase(pins_.find(lsn));
}

std::vector<Lsn> ReadLease::list_pins() {
  std::vector<Lsn> pins;
  const std::scoped_lock lock(mutex_);
  std::ranges::unique_copy(pins_, std::back_inserter(pins));
  return pins;
}

Task<> ReadLease::renew_periodically(PageClient& page_client, const Settings& settings) {
  const uint64_t period_ms = std::min(settings.read_lease_ms, settings.minimum_history_ms);
  const Duration interval = std::max<Duration>(period_ms * 1ms / kRenewalsPerPeriod, 10ms);
  const uint64_t holder = get_environment().draw_random();
  bool is_held = false;
  while (true) {
    co_await renewal_request_.wait_for(interval);
    std::vector<Lsn> pins = list_pins();
    const bool was_held = std::exchange(is_held, !pins.empty());
    if (!was_held && !is_held) continue;
    // Not awaited: a dead server must not delay the next renewal on the others.
    start_task(page_client.renew_read_lease(make_lease_request(holder, std::move(pins)), interval));
  }
}

}  // namespace sidedb
