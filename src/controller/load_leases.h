// The leases of open loads, and the checkpoints of their drivers. Both exist only in memory: losing a lease renews it,
// and losing a checkpoint repeats work.
#pragma once

#include "catalog/catalog.h"
#include "protocol/controller_messages.h"
#include "runtime/environment.h"

namespace sidedb {

// Belongs to the controller's loop. A load that is newer than catalog counts as open.
class LoadLeases {
 public:
  explicit LoadLeases(Duration lease_duration) : lease_duration_(lease_duration) {}

  Status renew_lease(const Catalog& catalog, LoadId load);
  Status save_checkpoint(const Catalog& catalog, SaveLoadCheckpoint request);
  GetLapsedLoad::Response find_lapsed_load(LoadId load) const;

  // For a controller that may have missed renewals.
  void renew_all_leases();
  // The aborts of the loads whose lease has lapsed and that cannot be resumed any longer.
  std::vector<CatalogChange> plan_aborts(const Catalog& catalog);

 private:
  struct Lease {
    TimePoint renewal_time = get_monotonic_time();
    std::string checkpoint;
  };

  const Duration lease_duration_;
  std::map<LoadId, Lease> leases_;
};

}  // namespace sidedb
