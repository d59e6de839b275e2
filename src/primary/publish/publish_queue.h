// The order in which publishes that write or check a common table run.
#pragma once

#include <list>
#include <set>

#include "catalog/catalog.h"
#include "runtime/task.h"

namespace sidedb {

// Belongs to the maintenance loop.
class PublishQueue {
 public:
  struct Request {
    const OpenLoad& load;
    std::set<MapId> tables;        // those that the load writes or checks
    uint64_t sequence_number = 0;  // set by the queue, like has_turn
    bool has_turn = false;
  };
  // A position in the queue, until it is destroyed.
  class Ticket {
   public:
    Ticket(PublishQueue& queue, Request request) : queue_(queue), position_(queue.insert_request(std::move(request))) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() { queue_.requests_.erase(position_); }

    // Waits until no earlier request, and none that has its turn, has a common table. kLockNotAvailable at deadline;
    // the load's next ticket then gets the same position.
    Task<Status> wait_for_turn(TimePoint deadline) const;
    // Whether another request has a common table.
    bool has_waiters() const;

   private:
    PublishQueue& queue_;
    const std::list<Request>::iterator position_;
  };

  void record_request(LoadId load) { requested_loads_.insert(load); }
  // Reserves the checked tables of the sealed loads in catalog that must repeat their whole check because of
  // published_load. Publishes that would cause that again wait for them, unless they have an older reservation. A
  // large write gets none before its first request, because its transaction may stay idle.
  void reserve_for_outdated_loads(const Catalog& catalog, const OpenLoad& published_load);
  void cancel_reservation(LoadId load) { reservations_.erase(load); }
  // kLockNotAvailable if such a publish of load must wait.
  Status check_reservations(const Catalog& catalog, const OpenLoad& load) const;
  void remove_closed_loads(const Catalog& catalog);

 private:
  struct Reservation {
    std::set<MapId> tables;
    TimePoint expiration_time;
    Lsn seal_lsn;  // the seal that was outdated
  };

  std::list<Request>::iterator insert_request(Request request);

  uint64_t last_sequence_number_ = 0;
  std::map<LoadId, uint64_t> sequence_numbers_;  // of the loads that have not got the turn that they asked for
  std::list<Request> requests_;
  std::set<LoadId> requested_loads_;
  std::map<LoadId, Reservation> reservations_;
};

}  // namespace sidedb
