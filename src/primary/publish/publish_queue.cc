#include "primary/publish/publish_queue.h"

#include "bulk_load/constraints/load_constraints.h"
#include "runtime/environment.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 2ms;
// Bounds the delay by a load whose driver is alive, but whose check makes no progress.
constexpr Duration kReservationTimeout = 10min;

bool has_common_table(const std::set<MapId>& tables, const auto& other_tables) {
  return std::ranges::any_of(other_tables, [&](MapId table) { return tables.contains(table); });
}

}  // namespace

Task<Status> PublishQueue::Ticket::wait_for_turn(TimePoint deadline) const {
  const auto is_blocking = [&](const Request& earlier) { return has_common_table(earlier.tables, position_->tables); };
  for (;; co_await sleep_for(kPollInterval)) {
    const auto blocker = std::find_if(requests_.begin(), position_, is_blocking);
    if (blocker == position_) co_return Ok{};
    if (get_monotonic_time() < deadline) continue;
    co_return make_error(ErrorCode::kLockNotAvailable,
                         R"(the publish of load "{}" into a table of load "{}" is in progress)",
                         blocker->load.begin.label, position_->load.begin.label);
  }
}

void PublishQueue::reserve_for_outdated_loads(const Catalog& catalog, const OpenLoad& published_load) {
  for (const auto& [id, load] : catalog.open_loads) {
    if (!load.seal_lsn || id == published_load.id) continue;
    std::set<MapId> tables;
    if (load.begin.policy == ConflictPolicy::kFail) tables.insert(load.begin.tables.begin(), load.begin.tables.end());
    for (const LoadConstraints constraints(catalog, load.begin, {}); const auto& entry : constraints.get_tables()) {
      tables.insert(entry.first);
    }
    if (has_common_table(tables, published_load.begin.tables)) {
      reservations_[id] = {std::move(tables), get_monotonic_time() + kReservationTimeout};
    }
  }
}

Status PublishQueue::check_reservations(const Catalog& catalog, const OpenLoad& load) {
  std::erase_if(reservations_, [&](const auto& entry) {
    return catalog.find_open_load(entry.first) == nullptr || entry.second.expiration_time <= get_monotonic_time();
  });
  for (const auto& [id, reservation] : reservations_) {
    if (id == load.id) break;
    if (!has_common_table(reservation.tables, load.begin.tables)) continue;
    return make_error(ErrorCode::kLockNotAvailable, R"(load "{}" waits for load "{}", which is repeating its check)",
                      load.begin.label, catalog.find_open_load(id)->begin.label);
  }
  return Ok{};
}

}  // namespace sidedb
