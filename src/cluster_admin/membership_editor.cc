#include "cluster_admin/membership_editor.h"

#include <absl/strings/ascii.h>

#include <filesystem>
#include <set>

#include "catalog/placement_summary.h"
#include "cluster_admin/cluster_observer.h"
#include "cluster_admin/log_node_checks.h"
#include "common/connection_url.h"
#include "protocol/primary_messages.h"
#include "runtime/node.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kTotalTimeout = 10s;
// A log node gets its vote once it is at most this far behind the commits.
constexpr Duration kMaximumJoiningLag = 50ms;
constexpr size_t kMaximumNameLength = 63;
constexpr RetryPolicy kConcurrentChangePolicy{
    10ms, 200ms, 60s, [](const Error& error) { return error.code == ErrorCode::kPreconditionFailed; }};
// A node that is paused or overloaded still has its work. One that refuses the connection is down.
constexpr RetryPolicy kStatusPolicy{10ms, 10ms, kTotalTimeout,
                                    [](const Error& error) { return error.code == ErrorCode::kTimeout; }};

// A name becomes part of file names and of systemd unit names.
Status check_name(const NodeName& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_.").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaximumNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return Ok{};
  }
  return make_error(ErrorCode::kInvalidParameterValue,
                    "node name {:?} must start with a letter or digit, and have at most {} letters, digits, \"-\", "
                    "\"_\" and \".\"",
                    name, kMaximumNameLength);
}

size_t count_distinct_values(const std::vector<const NodeConfig*>& nodes, std::string NodeConfig::* field) {
  std::set<std::string_view> values;
  for (const NodeConfig* node : nodes) values.insert(node->*field);
  return values.size();
}

Error make_refusal(std::string message, std::string hint) {
  return {ErrorCode::kObjectNotInPrerequisiteState, std::move(message), "", std::move(hint)};
}

// Ends with a slash. Symbolic links are followed only for a node of this machine.
std::string normalize_data_directory(const NodeConfig& node) {
  std::filesystem::path path = node.data_directory;
  if (is_loopback(node.get_rpc_address())) {
    std::error_code error;
    if (auto resolved_path = std::filesystem::weakly_canonical(path, error); !error) path = std::move(resolved_path);
  }
  return (path / "").lexically_normal();
}

}  // namespace

const NodeConfig* find_node_sharing_directory(const ClusterConfig& cluster, const NodeConfig& node) {
  const std::string directory = normalize_data_directory(node);
  for (const NodeConfig* other : cluster.list_nodes()) {
    if (other->name == node.name || other->host != node.host) continue;
    const std::string other_directory = normalize_data_directory(*other);
    if (directory.starts_with(other_directory) || other_directory.starts_with(directory)) return other;
  }
  return nullptr;
}

Task<Status> MembershipEditor::refresh_catalog() {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader_->read_latest_lsn(kTotalTimeout));
  SIDEDB_CO_ASSIGN(catalog_, co_await log_reader_->read_catalog(lsn, kTotalTimeout));
  co_return Ok{};
}

Task<Status> MembershipEditor::add_node(NodeConfig node) {
  return retry_with_backoff(kConcurrentChangePolicy, [this, node = std::move(node)] { return try_add_node(node); });
}

Task<Status> MembershipEditor::try_add_node(NodeConfig node) {
  SIDEDB_CO_TRY(co_await refresh_catalog());
  const NodeConfig* existing = cluster_.find_node(node.name);
  if (!existing) {
    SIDEDB_CO_TRY(check_name(node.name));
  } else if (existing->role != node.role || existing->get_rpc_address() != node.get_rpc_address()) {
    co_return make_error(ErrorCode::kDuplicateObject, "the name {} belongs to the {} at {}", node.name,
                         format_role(existing->role), existing->get_rpc_address());
  }
  SIDEDB_CO_TRY(check_address_is_unused(node));
  co_return co_await propose_state(node, is_quorum_role(node.role) ? MemberState::kJoining : MemberState::kActive);
}

Task<Result<std::string>> MembershipEditor::activate_node(NodeName name) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, co_await read_node(name));
  if (!is_quorum_role(node->role) || cluster_.get_state(name) == MemberState::kActive) co_return std::string();
  if (node->role == Role::kLogNode && cluster_.get_state(name) != MemberState::kRemoved) {
    SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader_->read_latest_lsn(kTotalTimeout));
    co_await sleep_for(kMaximumJoiningLag);
    if (std::string delay = co_await describe_log_node_delay(cluster_, name, lsn); !delay.empty()) co_return delay;
  }
  const Status status = co_await propose_state(*node, MemberState::kActive);
  if (status.has_error(ErrorCode::kPreconditionFailed))
    co_return std::string("waits for the previous membership change");
  SIDEDB_CO_TRY(status);
  co_return std::string();
}

Task<Status> MembershipEditor::drain_node(NodeName name) {
  return retry_with_backoff(kConcurrentChangePolicy, [this, name = std::move(name)] { return try_drain_node(name); });
}

Task<Status> MembershipEditor::try_drain_node(NodeName name) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, co_await read_node(name));
  SIDEDB_CO_TRY(check_node_is_dispensable(*node));
  if (node->role == Role::kLogNode && cluster_.get_state(name) == MemberState::kActive) {
    SIDEDB_CO_TRY(co_await check_majority_without_node(cluster_, name));
  }
  co_return co_await propose_state(*node, MemberState::kDraining);
}

Task<Result<std::string>> MembershipEditor::describe_remaining_work(NodeName name) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, co_await read_node(name));
  if (std::string replicas = describe_replicas(*node); !replicas.empty()) co_return replicas;
  co_return co_await describe_running_work(*node);
}

Task<Status> MembershipEditor::remove_node(NodeName name, bool interrupts_work) {
  return retry_with_backoff(kConcurrentChangePolicy, [this, name = std::move(name), interrupts_work] {
    return try_remove_node(name, interrupts_work);
  });
}

Task<Status> MembershipEditor::try_remove_node(NodeName name, bool interrupts_work) {
  SIDEDB_CO_ASSIGN(const NodeConfig* node, co_await read_node(name));
  if (cluster_.get_state(name) == MemberState::kRemoved) co_return Ok{};
  if (is_quorum_role(node->role) && cluster_.get_state(name) == MemberState::kActive) {
    SIDEDB_CO_TRY(co_await try_drain_node(name));
    SIDEDB_CO_TRY(co_await refresh_catalog());
  }
  SIDEDB_CO_TRY(check_node_is_dispensable(*node));
  if (const std::string replicas = describe_replicas(*node); !replicas.empty()) {
    co_return make_refusal(fmt::format("{} {}; removing it would lose data or redundancy", name, replicas),
                           "Run \"sidedb node drain\" first; it also works for a node that is down.");
  }
  if (!interrupts_work) {
    if (const std::string work = co_await describe_running_work(*node); !work.empty()) {
      co_return make_refusal(fmt::format("{} {}", name, work),
                             "Run \"sidedb node drain\" first, or pass --force to interrupt that work.");
    }
  }
  co_return co_await propose_state(*node, MemberState::kRemoved);
}

Task<Result<const NodeConfig*>> MembershipEditor::read_node(NodeName name) {
  SIDEDB_CO_TRY(co_await refresh_catalog());
  SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster_.get_node(name));
  co_return node;
}

Status MembershipEditor::check_address_is_unused(const NodeConfig& node) const {
  for (const NodeConfig* other : cluster_.list_nodes()) {
    if (other->name == node.name || other->host != node.host) continue;
    if (std::abs(other->port - node.port) < NodeConfig::kPortsPerNode) {
      return make_error(ErrorCode::kDuplicateObject, "{} uses the {} ports from {}", other->name,
                        NodeConfig::kPortsPerNode, other->get_rpc_address());
    }
  }
  if (const NodeConfig* other = find_node_sharing_directory(cluster_, node)) {
    return make_error(ErrorCode::kDuplicateObject, "{} uses data directory {} on {}", other->name,
                      other->data_directory, other->host);
  }
  return Ok{};
}

Status MembershipEditor::check_node_is_dispensable(const NodeConfig& node) const {
  if (is_quorum_role(node.role)) return Ok{};  // the primary checks these
  std::vector<const NodeConfig*> others = cluster_.list_active_nodes(node.role);
  std::erase(others, &node);
  const std::string hint = fmt::format("Add another {} first, with \"sidedb node add\".", format_role(node.role));
  if (others.empty()) {
    return make_refusal(fmt::format("{} is the last active {}", node.name, format_role(node.role)), hint);
  }
  if (node.role != Role::kPageServer || describe_replicas(node).empty()) return Ok{};

  size_t replica_count = 0;
  for (const auto& [id, map] : catalog_->maps) replica_count = std::max<size_t>(replica_count, map->replica_count);
  std::vector<const NodeConfig*> servers = others;
  servers.push_back(&node);
  for (const auto& [field, unit] : {std::pair(&NodeConfig::name, "page servers"), std::pair(&NodeConfig::host, "hosts"),
                                    std::pair(&NodeConfig::zone, "zones")}) {
    const size_t remaining_count = count_distinct_values(others, field);
    if (remaining_count >= std::min(replica_count, count_distinct_values(servers, field))) continue;
    return make_refusal(fmt::format("without {}, the number of {} would be {}, but each shard has {} replicas",
                                    node.name, unit, remaining_count, replica_count),
                        hint);
  }
  return Ok{};
}

std::string MembershipEditor::describe_replicas(const NodeConfig& node) const {
  const uint64_t replica_count = count_replicas_by_server(*catalog_)[node.name];
  if (replica_count == 0) return "";
  std::string description = fmt::format("holds replicas of {} shards", replica_count);
  // Each move would invalidate the seal, so the controller starts none.
  for (const auto& [id, load] : catalog_->open_loads) {
    if (load.seal.load != id) continue;
    description +=
        fmt::format("; the tables of load \"{}\" are not moved until it is published or aborted", load.begin.label);
  }
  return description;
}

Task<std::string> MembershipEditor::describe_running_work(const NodeConfig& node) {
  if (is_quorum_role(node.role)) co_return "";
  if (node.role == Role::kLoader) {
    const bool is_draining = cluster_.get_state(node.name) == MemberState::kDraining;
    const auto member = catalog_->members->find(node.name);
    for (const auto& [id, load] : catalog_->open_loads) {
      if (is_draining && member != catalog_->members->end() && id.value > member->second->version.value) continue;
      co_return fmt::format("may run tasks of the open load \"{}\"", load.begin.label);
    }
  }
  // A node that is down runs nothing.
  const Result<NodeStatus> status = co_await read_node_status(node);
  if (!status) co_return "";
  if (const uint64_t connection_count = status->get_metric("connections") + status->get_metric("scan_connections") +
                                        status->get_metric("primary_connections")) {
    co_return fmt::format("has {} open sessions", connection_count);
  }
  if (const uint64_t replica_count = status->get_metric("replica_count")) {
    const size_t redundant_count = co_await count_redundant_replicas(node);
    if (replica_count > redundant_count) co_return "holds rows that open snapshots may read";
  }
  if (node.role == Role::kPageServer && !catalog_->holds.empty()) {
    const NodeName server = co_await find_server_copying_catalogs(node);
    if (!server.empty()) co_return fmt::format("holds schema changes that {} is still copying", server);
  }
  // Objects may still reach a page server after its last replica has left, but a load needs only those of replicas.
  const uint64_t load_bytes = status->get_metric("shuffle_memory_bytes") + status->get_metric("spill_file_bytes");
  co_return load_bytes == 0 ? "" : fmt::format("holds {} bytes of an open load", load_bytes);
}

Task<Result<NodeStatus>> MembershipEditor::read_node_status(const NodeConfig& node) {
  RpcChannel& channel = channels_.get_channel(node.get_rpc_address());
  co_return co_await retry_with_backoff(kStatusPolicy, [&] { return channel.call(GetNodeStatus{}, kAttemptTimeout); });
}

Task<NodeName> MembershipEditor::find_server_copying_catalogs(const NodeConfig& node) {
  for (const NodeConfig* other : cluster_.list_active_nodes(Role::kPageServer)) {
    if (other == &node) continue;
    const Result<NodeStatus> status = co_await read_node_status(*other);
    if (status && status->get_metric("copying_catalogs") > 0) co_return other->name;
  }
  co_return NodeName();
}

Task<size_t> MembershipEditor::count_redundant_replicas(const NodeConfig& node) {
  std::vector<NodeConfig> servers = {node};
  for (const NodeConfig* other : cluster_.list_active_nodes(Role::kPageServer)) {
    if (other != &node) servers.push_back(*other);
  }
  DroppedReplicasByServer replicas = co_await poll_dropped_replicas(servers, catalog_->lsn);
  const std::vector<DroppedReplica> own_replicas = std::exchange(replicas[node.name], {});
  co_return count_redundant_dropped_replicas(own_replicas, replicas);
}

Task<Status> MembershipEditor::propose_state(const NodeConfig& node, MemberState state) {
  const auto logged = catalog_->members->find(node.name);
  PutMember change{logged == catalog_->members->end() ? make_member(node) : *logged->second};
  change.member.state = state;
  const ProposeChange request{.change = std::move(change), .checked_members_lsn = catalog_->lsn};
  SIDEDB_CO_TRY(co_await primary_.call(request, kAttemptTimeout, kTotalTimeout));
  co_return Ok{};
}

}  // namespace sidedb
