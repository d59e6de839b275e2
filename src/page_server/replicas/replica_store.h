// The in-memory state of a page server. Only the apply loop changes it; other threads read immutable views.
#pragma once

#include <set>

#include "common/cluster_config.h"
#include "page_server/history/catalog_history.h"
#include "page_server/history/history_retention.h"
#include "page_server/replicas/replica.h"
#include "runtime/synchronization.h"

namespace sidedb {

struct RecoveredState {
  Lsn catalog_position;
  Lsn history_horizon;
  CatalogHistory catalog_history{Lsn(), std::make_shared<Catalog>()};
  std::vector<ReplicaPointer> replicas;
  LsnSet history_gaps;
  ClusterId cluster_id;
};

class ReplicaStore {
 public:
  ReplicaStore(const NodeConfig& config, EventLoop& apply_loop, RecoveredState state);

  // ---- Any thread ----

  const NodeConfig& get_config() const { return config_; }
  // The view holds every mutation up to a get_applied_lsn() that was read before it.
  ServerViewPointer get_view() const;
  Lsn get_applied_lsn() const { return applied_.get_lsn(); }
  // A recent value of HistoryRetention::get_horizon().
  Lsn get_history_horizon() const { return history_horizon_; }
  // kReplicaBehind if lsn is not applied within timeout.
  Task<Status> wait_until_applied(Lsn lsn, Duration timeout);
  Error make_behind_error(Lsn lsn) const;
  // Marks the complete replicas that use the file as damaged. For the file of an open load, that happens at its
  // publish.
  void report_damaged_file(std::string file_name, std::string reason);
  // Reports the damage that error describes, if any, and returns the error for a client, which can try another replica.
  Error report_read_error(const Error& error);

  // ---- Apply loop only ----

  // The replicas reflect the catalog changes up to this position, which exceeds get_applied_lsn() only while the
  // mutations that were not flushed before a restart are replayed.
  Lsn get_catalog_position() const { return std::max(recovered_position_, get_applied_lsn()); }
  CatalogHistory& get_catalog_history() { return catalog_history_; }
  HistoryRetention& get_retention() { return retention_; }
  // The files of open loads that were reported as damaged. Whoever replaces one erases it.
  std::set<std::string>& get_damaged_staged_files() { return damaged_staged_files_; }
  // The position after which a restart must replay the log, if the current state were durable.
  Lsn compute_flushed_lsn() const;

  // notifier is notified after every change of the view. It must live as long as the node.
  void add_listener(Notifier& notifier) { listeners_.push_back(&notifier); }
  // Publishes replicas together with the latest catalog of the history.
  void replace_replicas(std::vector<ReplicaPointer> replicas);
  // Replaces the existing replica of the same shard.
  void replace_replica(Replica replica);
  void advance_applied_lsn(Lsn lsn) { applied_.advance_to(lsn); }
  // Moves the flushed position of each replica with empty memtables up to the applied position.
  void advance_idle_replicas();
  // Forgets the catalogs before lsn. The caller then replaces the replicas and advances the applied position. The
  // history horizon stays, because the copies bring the peers' history, which leases may still need.
  void reset_catalog(Lsn lsn, CatalogPointer catalog);
  // Records that the log has delivered records, or that a majority of its nodes has responded.
  void record_log_contact() { log_contact_time_ = get_monotonic_time(); }
  // True for a few seconds after record_log_contact().
  bool has_log_contact() const;
  // Whether neither a read nor a rewind can need the catalogs at positions.
  bool are_catalogs_collected(LsnRange positions) const;
  // Advances the history horizon forever, and discards the catalogs and dropped maps that it passes.
  Task<> collect_history();

 private:
  const NodeConfig& config_;
  EventLoop& apply_loop_;
  Lsn recovered_position_;
  CatalogHistory catalog_history_;
  HistoryRetention retention_;
  std::atomic<Lsn> history_horizon_ = retention_.get_horizon();
  LsnWatermark applied_;
  TimePoint log_contact_time_ = get_monotonic_time();
  std::vector<Notifier*> listeners_;
  mutable std::mutex view_mutex_;  // for changing view_, and for reading it outside the apply loop
  ServerViewPointer view_;
  std::set<std::string> damaged_staged_files_;
};

}  // namespace sidedb
