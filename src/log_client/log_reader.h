// Reads committed state from the log nodes, without the primary.
#pragma once

#include "catalog/placement_summary.h"
#include "common/cluster_config.h"
#include "log_client/follower_state.h"
#include "protocol/log_read_results.h"
#include "runtime/task.h"

namespace sidedb {

// Belongs to the event loop that created it and lives as long as its node. It fails over between log nodes by itself.
class LogReader {
 public:
  virtual ~LogReader() = default;
  // cluster must outlive the reader.
  static std::unique_ptr<LogReader> create(const ClusterConfig& cluster);

  // A committed position at or after every commit acknowledged before this call. Needs a majority of log nodes.
  virtual Task<Result<Lsn>> read_latest_lsn(Duration timeout) = 0;

  // A committed catalog that includes every change up to minimum_lsn. Only the changes since the previous call are
  // transferred. It also updates the cluster's membership. The catalog omits the labels of published loads.
  virtual Task<Result<CatalogPointer>> read_catalog(Lsn minimum_lsn, Duration timeout) = 0;
  // These four evaluate such a catalog on a log node, without transferring it.
  virtual Task<Status> refresh_members(Lsn minimum_lsn, Duration timeout) = 0;
  virtual Task<Result<PlacementSummary>> summarize_placement(Lsn minimum_lsn,
                                                             std::map<NodeName, IncompleteReplicas> servers,
                                                             Duration timeout) = 0;
  virtual Task<Result<LabelPage>> read_labels(Lsn minimum_lsn, std::string first_label, uint32_t limit,
                                              Duration timeout) = 0;
  virtual Task<Result<LsnBounds>> find_lsn_at_time(Lsn minimum_lsn, int64_t unix_microseconds, Duration timeout) = 0;

  // A position from which read_batch() can start, as early as the log nodes still have, and the catalog there.
  virtual Task<Result<std::pair<Lsn, CatalogPointer>>> read_checkpoint(Duration timeout) = 0;

  // Succeeds if the log is the one from which follower was built, and returns its cluster id. Later batches continue
  // that history. kObjectNotInPrerequisiteState if the log is of another cluster, or lacks the follower's position.
  virtual Task<Result<ClusterId>> confirm_follower(FollowerState follower, Duration timeout) = 0;

  // Selects the mutations of later read_batch() calls. ranges are disjoint and sorted by map and key.
  virtual void set_filter(std::vector<MapRange> ranges) = 0;

  // The next committed records after from_lsn, which is a record boundary. Returns an empty batch if nothing commits
  // for a while, and kLogTruncated if no log node has from_lsn any more. kObjectNotInPrerequisiteState if the log has
  // lost records that this reader has returned or confirmed. One call at a time.
  virtual Task<Result<LogBatch>> read_batch(Lsn from_lsn) = 0;

  // A transaction of several records is filtered even if it has catalog changes. read_batch() first calls this for the
  // maps that the changes of the record at lsn add to the reader's ranges, and returns all their mutations too.
  std::function<std::vector<MapId>(Lsn lsn, std::string_view catalog_changes)> list_gained_maps;
};

}  // namespace sidedb
