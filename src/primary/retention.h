// Decides what the cluster must keep: history on page servers, recent versions in the primary, and the log.
#pragma once

#include "primary/apply_progress.h"
#include "primary/publish/conflict_checker.h"

namespace sidedb {

// Belongs to the maintenance loop and lives as long as its node.
class Retention {
 public:
  // Starts the background tasks.
  Retention(SharedState& shared, LoopState& loop, ConflictCheckers& checkers);

  // See ListLaggingServers.
  std::set<NodeName> list_lagging_servers() const;

 private:
  Task<> watch_page_servers();
  Task<> drop_recent_versions();
  Task<> measure_backlog();
  Task<> resize_row_cache();
  Task<> drop_relocations();
  Task<> sample_clock();
  Task<> renew_read_lease();
  // Those that have not been responsive at any call within page_server_timeout_ms.
  std::set<NodeName> list_dead_servers(const PageServerStates& servers);
  Lsn compute_oldest_snapshot() const;
  Task<> evict_lagging_servers(const Catalog& catalog);

  SharedState& shared_;
  LoopState& loop_;
  ConflictCheckers& checkers_;
  const uint64_t lease_holder_;
  std::map<NodeName, TimePoint> response_times_;
  TimePoint next_eviction_time_;
  Lsn applied_lsn_;  // by every responsive server with a replica
  ApplyProgress apply_progress_;
};

}  // namespace sidedb
