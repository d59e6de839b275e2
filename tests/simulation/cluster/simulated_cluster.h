// A whole cluster of production nodes with its clients, in one simulation. The seed also chooses the number of nodes
// and settings small enough that flushes, compactions, splits, moves and truncations happen within seconds.
#pragma once

#include <list>

#include "cluster_admin/cluster_observer.h"
#include "simulation/cluster/clients.h"
#include "simulator/simulation.h"

namespace sidedb {

struct ClusterShape {
  std::map<Role, size_t> node_counts;
  Settings settings;
  size_t zone_count = 0;
  size_t replacement_count = 0;  // of nodes with replaced_roles, one after the other
  std::set<Role> replaced_roles = {Role::kPageServer, Role::kLoader};
};

// Each node has a host of its own, and both are named as "log_node-1".
ClusterConfig make_cluster_config(const ClusterShape& shape);

class SimulatedCluster {
 public:
  // adjust_shape may override what the seed has chosen.
  explicit SimulatedCluster(uint64_t seed, const std::function<void(ClusterShape&)>& adjust_shape = {});
  ~SimulatedCluster();

  Simulation& get_simulation() { return *simulation_; }
  const ClusterConfig& get_config() const { return config_; }
  const Settings& get_settings() const { return config_.nodes.front().settings; }
  Workload& get_workload() { return workload_; }
  // The nodes and the load and scan clients: all machines except the observer, which no fault may hit.
  const std::vector<std::string>& list_machines() const { return machine_names_; }

  // Ends a machine for good.
  void lose_machine(const std::string& name);
  // Ends a machine's pause, disk faults and downtime, unless it is lost.
  void restore_machine(const std::string& name);
  // Runs the simulation until event occurs next. Returns false after timeout.
  bool wait_for_event(ProtocolEvent event, Duration timeout);
  // Runs the simulation until the retained log reaches limit_fraction of log_retention_limit_bytes. Returns false after
  // timeout.
  bool wait_for_retained_log(double limit_fraction, Duration timeout);

  // Runs the simulation while it asks the nodes.
  ClusterSummary summarize();
  // Why the cluster is not at full redundancy apart from its lost machines, or nothing if it is.
  std::string find_degradation();

  // Checks that the cluster, whose faults have ended, recovers and works; then stops the clients and checks each
  // replica, the disks and the whole history. Returns the violations.
  std::vector<std::string> finish_and_check();

 private:
  Task<Result<std::unique_ptr<Node>>> boot_node(NodeName name);
  // For a starting process: the original cluster file, and the log nodes that have replaced one of it.
  const ClusterConfig& read_cluster_file();
  void add_node_machine(const NodeName& name);
  void plan_replacements(const ClusterShape& shape);
  void add_client(const std::string& name, std::function<std::unique_ptr<Node>()> start_client);
  // A shard with two replicas in one zone although another zone has none, or nothing.
  std::string find_colocated_replicas() const;
  // What the nodes keep on disk although an idle cluster does not need it, or nothing.
  std::string find_garbage();
  // Runs the simulation for a few seconds. Names a page server that writes or has pending merges then, or nothing.
  std::string find_disk_activity();
  // False if the primary and the standbys have all been running since the last commit, which needed a majority of the
  // log nodes. A restarted log node must then recover without an operator.
  bool has_candidate_started_since_last_commit() const;
  // A restarted log node may lack its last writes, and only the lost one could tell. This is the operator.
  void accept_uncertain_tail_beside_lost_node();
  // Adds a violation if find_obstacle still returns text after the recovery timeout.
  bool wait_for_recovery(const std::function<std::string()>& find_obstacle);

  ClusterConfig config_;  // its members are those that the observer has seen
  std::list<ClusterConfig> process_configs_;
  std::deque<NodeReplacement> replacements_;
  std::optional<size_t> unfinished_loads_[2];
  std::vector<std::string> machine_names_;
  Duration last_candidate_start_time_{};
  LogReader* log_reader_ = nullptr;  // owned by a coroutine on the observer
  std::unique_ptr<Simulation> simulation_;
  Workload workload_;
};

}  // namespace sidedb
