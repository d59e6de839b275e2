// A simulated cluster with only the log: log nodes, a primary and a standby that append random records, readers that
// follow the log, and a client that pins positions. All report to one LogChecker.
#pragma once

#include <deque>

#include "protocol/log_messages.h"
#include "runtime/rpc.h"
#include "simulation/log_checker.h"
#include "simulator/simulation.h"

namespace sidedb {

struct LogClusterOptions {
  size_t log_node_count = 3;
  bool has_standby = true;
  size_t reader_count = 2;  // the first selects everything; the others select one key range each
  uint64_t log_file_bytes = uint64_t{128} << 10;
  bool can_disks_roll_back = false;
  uint64_t scrub_interval_ms = Settings().scrub_interval_ms;
  size_t spare_node_count = 0;  // log nodes that no cluster file has; they start once the log has added them
};

// The workload's parameters, which a test may change at any time.
struct LogWorkload {
  bool is_appending = true;
  bool is_reading = true;
  bool is_pinning = true;
  bool is_truncating = true;  // behind the slowest reader
  Duration maximum_append_interval = 20ms;
  double large_record_probability = 0;  // of a record of several entries
  bool is_changing_members = false;     // at random, as fast as the primary accepts the changes
};

class LogCluster {
 public:
  explicit LogCluster(uint64_t seed, const LogClusterOptions& options = {});

  SimulatedMachine& get_log_node(size_t index) { return simulation.get_machine(log_nodes_.at(index)->name); }
  size_t get_log_node_count() const { return log_nodes_.size(); }
  // False for a spare or removed log node, by the latest configuration that a writer has learned.
  bool is_member(size_t log_node_index) const;
  // The machine of the writer with the highest term.
  SimulatedMachine& get_primary() { return simulation.get_machine(primary_name_); }
  // Every machine but the observer, from which the test itself calls.
  const std::vector<SimulatedMachine*>& list_machines() const { return machines_; }
  Lsn get_reader_lsn(size_t index) const { return reader_lsns_.at(index); }
  // Blocks both directions.
  void block_links(const SimulatedMachine& left, const SimulatedMachine& right);

  // These check the leases after every event. run_until() returns false after timeout.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 30s);
  void run_for(Duration duration);
  // Returns false unless a record is appended and acknowledged within timeout.
  bool wait_for_commit(Duration timeout = 30s);
  bool wait_until_active(size_t log_node_index, Duration timeout = 30s);

  // Returns nullopt if the node does not respond.
  std::optional<LogNodeState> get_state(size_t log_node_index);
  uint64_t get_metric(size_t log_node_index, const std::string& name);
  // Calls use_reader with a new reader on the observer.
  template <typename Function, typename T = typename std::invoke_result_t<Function, LogReader&>::ValueType>
  T run_reader(Function use_reader) {
    return simulation.run_task(*observer_, [&]() -> Task<T> {
      const std::unique_ptr<LogReader> reader = LogReader::create(config);
      co_return co_await use_reader(*reader);
    });
  }
  template <typename Request>
  Result<typename Request::Response> call_log_node(size_t index, const Request& request) {
    return simulation.run_task(*observer_, [&]() -> Task<Result<typename Request::Response>> {
      RpcChannel channel(log_nodes_.at(index)->get_rpc_address());
      co_return co_await channel.call(request, 200ms);
    });
  }

  // A node without peers cannot tell a write that a power loss has torn from a damaged one. This is its operator.
  void accept_uncertain_tail_of_single_node();

  // Ends every fault, and then checks that the cluster commits, that all nodes and readers converge, that every log
  // node's retained records are the committed ones, and that the history is correct.
  void heal_and_verify();

  ClusterConfig config;
  LogWorkload workload;
  LogChecker checker;
  FollowerState page_server_state;  // what the machine "page-server" reports
  size_t confirmed_read_count = 0;

 private:
  class WriterNode;
  class ReaderNode;
  class PinningNode;
  class PageServerNode;

  template <typename NodeType, typename... Arguments>
  void add_client(const std::string& name, Arguments... arguments);
  void verify_retained_records(size_t log_node_index);

  // A process knows only the cluster file when it starts.
  const ClusterConfig& copy_cluster_file() { return process_configs_.emplace_back(config.nodes); }
  Task<Result<std::unique_ptr<Node>>> start_log_process(const NodeConfig& node);

  std::deque<ClusterConfig> process_configs_;
  std::deque<NodeConfig> spare_nodes_;
  std::vector<const NodeConfig*> log_nodes_;
  std::vector<SimulatedMachine*> machines_;
  SimulatedMachine* observer_ = nullptr;
  std::vector<Lsn> reader_lsns_;
  NodeName primary_name_ = "primary";
  Duration acknowledged_append_time_{};  // when the last acknowledged record was appended
  bool is_healed_ = false;

 public:
  Simulation simulation;  // last, because its nodes refer to the other members
};

}  // namespace sidedb
