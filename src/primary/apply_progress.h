// Derives from the page servers' reports how far reads can rely on them, and how far they are behind. Each shard counts
// with its fastest replica.
#pragma once

#include <set>

#include "primary/page_server_health.h"
#include "runtime/environment.h"

namespace sidedb {

class ApplyProgress {
 public:
  // Call it whenever the shard maps have changed.
  void set_shards(const Catalog& catalog);
  // commit_lsn is that of the log at about the time of the reports.
  void record_states(const PageServerStates& servers, Lsn commit_lsn, TimePoint now);

  // The position after which commits count as the backlog. A shard whose servers are all down has none.
  Lsn get_backlog_start() const { return backlog_start_; }
  // Recent versions up to this position can be dropped without making reads wait. It ignores the shards whose reads
  // wait anyway, because they are behind dropped_lsn, and those that have stopped: they must not block all commits.
  Lsn compute_readable_lsn(Lsn dropped_lsn) const;

 private:
  struct Server {
    Lsn applied_lsn;
    TimePoint response_time;
    TimePoint progress_time;  // when it last advanced, or had nothing to apply
  };

  std::set<std::vector<NodeName>> replica_sets_;
  std::map<NodeName, Server> servers_;
  std::set<Lsn> advancing_shard_lsns_;
  Lsn backlog_start_ = Lsn::get_maximum();
};

}  // namespace sidedb
