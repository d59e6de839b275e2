#include "page_client/read_lease.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr int kRenewalsPerPeriod = 5;

// Renews at the oldest of pins. A server that has lost that history refuses, but must still keep it for the later
// pins, so those get leases of their own, which are left to expire.
Task<> renew_at_pins(PageClient& page_client, uint64_t holder, std::vector<Lsn> pins, Duration timeout) {
  for (const Lsn lsn : pins) {
    const auto results = co_await page_client.renew_read_lease({holder++, lsn}, timeout);
    const auto is_refused = [](const auto& result) { return result.second.has_error(ErrorCode::kSnapshotTooOld); };
    if (std::ranges::none_of(results, is_refused)) break;
  }
}

}  // namespace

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
    if (was_held && !is_held) pins.emplace_back();  // a zero LSN releases the lease
    // Not awaited: a dead server must not delay the next renewal on the others.
    spawn(renew_at_pins(page_client, holder, std::move(pins), interval));
  }
}

}  // namespace sidedb
