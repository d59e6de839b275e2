#include "cli/serve_command.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "allocator/heap_trimming.h"
#include "allocator/huge_page_heap.h"
#include "backup/archiver_election.h"
#include "bench/loader_tasks.h"
#include "cli/node_process.h"
#include "cluster_admin/peer_versions.h"
#include "controller/controller.h"
#include "gateway/gateway.h"
#include "loader/loader.h"
#include "log_client/history_guard.h"
#include "log_client/known_log_nodes.h"
#include "log_client/log_reader.h"
#include "log_client/membership_follower.h"
#include "log_client/settings_follower.h"
#include "log_node/log_node.h"
#include "monitoring/metrics_server.h"
#include "page_server/page_server.h"
#include "primary/primary.h"
#include "runtime/bulk_gate.h"
#include "runtime/core_affinity.h"
#include "runtime/disk_reserve.h"
#include "runtime/node.h"
#include "runtime/rpc.h"
#include "runtime/running_settings.h"
#include "runtime/thread_priority.h"
#include "runtime/version_marker.h"
#include "scan/scan_worker.h"

namespace sidedb {
namespace {

constexpr Duration kMembershipTimeout = 1s;
constexpr Duration kRemovalCheckInterval = 1s;

bool has_interactive_threads(Role role) {
  return role == Role::kPrimary || role == Role::kStandby || role == Role::kLogNode || role == Role::kPageServer;
}

Task<Result<std::unique_ptr<Node>>> start_node(const ClusterConfig& cluster, const NodeConfig& config,
                                               const std::string& cluster_path) {
  // These have no bulk work, but the gate also reports the delays of transactions.
  if (has_interactive_threads(config.role) && config.role != Role::kPageServer) BulkGate::start_gate(cluster, config);
  switch (config.role) {
    case Role::kPrimary:
    case Role::kStandby:
      return start_primary(cluster, config);
    case Role::kLogNode:
      return start_log_node(cluster, config);
    case Role::kPageServer:
      return start_page_server(cluster, config);
    case Role::kLoader:
      return start_extended_loader(cluster, config, cluster_path, add_benchmark_handlers);
    case Role::kGateway:
      return start_gateway(cluster, config);
    case Role::kScanWorker:
      return start_scan_worker(cluster, config);
    case Role::kController:
      return start_controller(cluster, config);
  }
  abort_process("unknown role");
}

// A killed process releases its data directory's lock before its sockets.
Task<Status> wait_for_free_ports(const NodeConfig& config) {
  const TimePoint deadline = get_monotonic_time() + 10s;
  for (;; co_await sleep_for(20ms)) {
    const Status status = check_ports_free(config.host, config.port, NodeConfig::kPortsPerNode);
    if (!status.has_error(ErrorCode::kUnavailable) || get_monotonic_time() > deadline) co_return status;
  }
}

uint64_t get_heap_limit(const NodeConfig& config) {
  // A loader uses all of memory_bytes in bursts. Without this margin it would fault the same pages in again and again.
  constexpr uint64_t kRetainedFreeBytes = uint64_t{48} << 20;
  const bool has_cache =
      config.role == Role::kPrimary || config.role == Role::kStandby || config.role == Role::kPageServer;
  const uint64_t chunk_cache_bytes = config.role == Role::kScanWorker ? config.settings.chunk_cache_bytes : 0;
  return config.settings.memory_bytes + chunk_cache_bytes +
         (has_cache ? config.settings.cache_bytes : kRetainedFreeBytes);
}

// A node that was added after the cluster file was copied finds its definition in the log. Like the nodes of the file,
// it waits for the log without a timeout.
Task<Status> read_added_nodes(const ClusterConfig& cluster, NodeName name) {
  static const std::unique_ptr<LogReader> log_reader = LogReader::create(cluster);
  for (size_t attempt = 0;; ++attempt) {
    const Result<Lsn> lsn = co_await log_reader->read_latest_lsn(kMembershipTimeout);
    if (lsn) {
      if (co_await log_reader->refresh_members(*lsn, kMembershipTimeout)) co_return Ok{};
    } else if (co_await read_stored_definition(cluster, name)) {
      co_return Ok{};
    }
    if (attempt == 0)
      spdlog::warn("the cluster file has no node \"{}\"; waiting for the log, which may define it", name);
  }
}

Task<> exit_after_removal(const ClusterConfig& cluster, NodeName name) {
  while (cluster.get_state(name) != MemberState::kRemoved) co_await sleep_for(kRemovalCheckInterval);
  spdlog::info("{} was removed from the cluster", name);
  std::_Exit(EXIT_SUCCESS);
}

Status serve_node(const ClusterConfig& cluster, const std::string& cluster_path, const std::string& name) {
  const bool is_in_file = cluster.find_node(name) != nullptr;
  if (!is_in_file) SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return read_added_nodes(cluster, name); }));
  SIDEDB_ASSIGN(const NodeConfig* config, cluster.get_node(name));
  SIDEDB_TRY(lock_data_directory(*config));
  SIDEDB_TRY(open_version_marker(config->data_directory));
  set_own_node_name(name);
  const Settings& settings = config->settings;
  set_running_settings(settings);
  set_disk_reserve_node(*config);
  if (settings.core_count > 0) {
    const auto restrict_thread = [&] { return restrict_current_thread(settings.first_core, settings.core_count); };
    SIDEDB_TRY(restrict_thread());
    // The main loop, from which all later threads inherit their cores, then exists already.
    if (!is_in_file)
      SIDEDB_TRY(run_synchronously(get_main_loop(), [&]() -> Task<Status> { co_return restrict_thread(); }));
  }
  // A row cache grows to its limit, and would otherwise fault all the time until then.
  if (has_interactive_threads(config->role))
    start_heap_prefaulting(config->role == Role::kPrimary ? settings.cache_bytes : 0);
  if (config->role == Role::kLoader || config->role == Role::kScanWorker) disable_huge_pages();
  if (config->role == Role::kLoader) delay_heap_purging();
  // No token bucket divides the cores of such a host, and scans have several times as many threads.
  if (config->role == Role::kLoader && is_on_worker_host(cluster, *config)) raise_bulk_priority();
  start_heap_trimming(get_heap_limit(*config));
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return wait_for_free_ports(*config); }));
  SIDEDB_TRY(run_synchronously(
      get_main_loop(), [&] { return check_peers_support_version(cluster, name, kOldestWrittenClusterVersion); }));
  get_main_loop().post([&cluster, name, role = config->role] {
    start_following_membership(cluster);
    spawn(follow_setting_overrides(cluster));
    if (role != Role::kLogNode && role != Role::kPageServer) start_guarding_history(cluster);
    spawn(exit_after_removal(cluster, name));
  });
  if (config->role != Role::kLogNode) {
    spawn_on(get_main_loop(), [&cluster, config, stored = read_known_log_nodes(cluster, *config)] {
      return maintain_known_log_nodes(cluster, *config, stored);
    });
  }
  SIDEDB_ASSIGN(const auto node,
                run_synchronously(get_main_loop(), [&] { return start_node(cluster, *config, cluster_path); }));
  spawn_on(get_main_loop(), [config] { return serve_metrics(*config); });
  SIDEDB_TRY(run_synchronously(
      get_main_loop(), [&] { return check_peers_support_version(cluster, name, kOldestWrittenClusterVersion); }));
  get_main_loop().post([&cluster, config] { start_archiver_election(cluster, *config); });
  SIDEDB_TRY(mark_node_listening(*config));
  spdlog::info("{} {} listens on {}", format_role(config->role), name, config->get_rpc_address());
  for (;;) pause();
}

}  // namespace

void add_serve_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("serve", "Run one node in the foreground");
  const CLI::Option* name = command->add_option("--node", "The node's name")->type_name("NAME")->required();
  set_cluster_file_action(*command, [command, name](const ClusterConfig& cluster) {
    return serve_node(cluster, command->get_option("--cluster")->as<std::string>(), name->as<std::string>());
  });
}

}  // namespace sidedb
