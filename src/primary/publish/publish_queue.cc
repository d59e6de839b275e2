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

std::list<PublishQueue::Request>::iterator PublishQueue::insert_request(Request request) {
  request.sequence_number = sequence_numbers_.try_emplace(request.load.id, ++last_sequence_number_).first->second;
  const auto position = std::ranges::upper_bound(requests_, request.sequence_number, {}, &Request::sequence_number);
  return requests_.insert(position, std::move(request));
}

bool PublishQueue::Ticket::has_waiters() const {
  return std::ranges::any_of(queue_.requests_, [&](const Request& other) {
    return &other != &*position_ && has_common_table(other.tables, position_->tables);
  });
}

Task<Status> PublishQueue::Ticket::wait_for_turn(TimePoint deadline) const {
  for (;; co_await sleep_for(kPollInterval)) {
    bool is_earlier = true;
    const auto blocker = std::ranges::find_if(queue_.requests_, [&](const Request& other) {
      is_earlier &= &other != &*position_;
      return (is_earlier || other.has_turn) && has_common_table(other.tables, position_->tables);
    });
    if (blocker == queue_.requests_.end()) {
      position_->has_turn = true;
      queue_.sequence_numbers_.erase(position_->load.id);
      co_return Ok{};
    }
    if (get_monotonic_time() < deadline) continue;
    co_return make_error(ErrorCode::kLockNotAvailable,
                         R"(the publish of load "{}" into a table of load "{}" is in progress)",
                         blocker->load.begin.label, position_->load.begin.label);
  }
}

void PublishQueue::reserve_for_outdated_loads(const Catalog& catalog, const OpenLoad& published_load) {
  for (const auto& [id, load] : catalog.open_loads) {
    if (!load.seal_lsn || id == published_load.id) continue;
    if (load.begin.statement && !requested_loads_.contains(id)) continue;
    // A load whose driver has died keeps its seal, and must not renew its reservation.
    if (reservations_.contains(id) && reservations_.at(id).seal_lsn == load.seal_lsn) continue;
    std::set<MapId> tables;
    if (load.begin.policy == ConflictPolicy::kFail) tables.insert(load.begin.tables.begin(), load.begin.tables.end());
    for (const LoadConstraints constraints(catalog, load.begin, {}); const auto& entry : constraints.get_tables()) {
      tables.insert(entry.first);
    }
    if (has_common_table(tables, published_load.begin.tables)) {
      reservations_[id] = {std::move(tables), get_monotonic_time() + kReservationTimeout, load.seal_lsn};
    }
  }
}

void PublishQueue::remove_closed_loads(const Catalog& catalog) {
  const auto is_closed = [&](const auto& entry) { return catalog.find_open_load(entry.first) == nullptr; };
  std::erase_if(reservations_, is_closed);
  std::erase_if(sequence_numbers_, is_closed);
  std::erase_if(requested_loads_, [&](LoadId load) { return catalog.find_open_load(load) == nullptr; });
}

Status PublishQueue::check_reservations(const Catalog& catalog, const OpenLoad& load) const {
  for (const auto& [id, reservation] : reservations_) {
    if (catalog.find_open_load(id) == nullptr || reservation.expiration_time <= get_monotonic_time()) continue;
    if (id == load.id) break;
    if (!has_common_table(reservation.tables, load.begin.tables)) continue;
    return make_error(ErrorCode::kLockNotAvailable, R"(load "{}" waits for load "{}", which is repeating its check)",
                      load.begin.label, catalog.find_open_load(id)->begin.label);
  }
  return Ok{};
}

}  // namespace sidedb
