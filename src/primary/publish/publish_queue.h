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
    std::set<MapId> tables;  // those that the load writes or checks
  };
  // A position in the queue, until it is destroyed.
  class Ticket {
   public:
    Ticket(PublishQueue& queue, Request request)
        : requests_(queue.requests_), position_(requests_.insert(requests_.end(), std::move(request))) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() { requests_.erase(position_); }

    // Waits until no earlier request has a common table. kLockNotAvailable at deadline.
    Task<Status> wait_for_turn(TimePoint deadline) const;

   private:
    std::list<Request>& requests_;
    const std::list<Request>::iterator position_;
  };

  // Reserves the checked tables of the sealed loads in catalog that must repeat their whole check because of
  // published_load. Publishes that would cause that again wait for them, unless they have an older reservation.
  void reserve_for_outdated_loads(const Catalog& catalog, const OpenLoad& published_load);
  void cancel_reservation(LoadId load) { reservations_.erase(load); }
  // kLockNotAvailable if such a publish of load must wait.
  Status check_reservations(const Catalog& catalog, const OpenLoad& load);

 private:
  struct Reservation {
    std::set<MapId> tables;
    TimePoint expiration_time;
  };

  std::list<Request> requests_;
  std::map<LoadId, Reservation> reservations_;
};

}  // namespace sidedb
