// A node's read lease: page servers keep the history at the pinned positions.
#pragma once

#include <mutex>
#include <set>

#include "page_client/page_client.h"
#include "runtime/synchronization.h"

namespace sidedb {

// A lease on each of positions, and on everything from range_begin on. With neither, it is a release. To stay within
// kMaximumLeaseGaps, it also covers the shortest intervals between positions.
RenewReadLease make_lease_request(uint64_t holder, std::vector<Lsn> positions, Lsn range_begin = Lsn::get_maximum());

// It lives as long as its node.
class ReadLease {
 public:
  struct Releaser {
    Lsn lsn;
    void operator()(ReadLease* lease) const { lease->remove_pin(lsn); }
  };
  // May be destroyed on any thread.
  using Pin = std::unique_ptr<ReadLease, Releaser>;

  // Thread-safe, and does not wait: the page servers' minimum history covers a recent lsn until the next renewal.
  Pin add_pin(Lsn lsn);
  // Thread-safe. For a pin that is not recent.
  void request_renewal() { renewal_request_.notify(); }

  // Renews the lease while there are pins. It runs on page_client's loop, a foreground one, so that
  // a node that is short of CPU keeps its lease.
  Task<> renew_periodically(PageClient& page_client, const Settings& settings);

 private:
  void remove_pin(Lsn lsn);
  // Ascending and distinct.
  std::vector<Lsn> list_pins();

  std::mutex mutex_;
  std::multiset<Lsn> pins_;
  Notifier renewal_request_;
};

}  // namespace sidedb
