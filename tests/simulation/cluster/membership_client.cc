#include "cluster_admin/membership_editor.h"
#include "cluster_admin/switchover.h"
#include "simulation/cluster/clients.h"

namespace sidedb {
namespace {

constexpr Duration kRetryInterval = 200ms;

// Every step may be repeated after a crash of this client.
Task<Status> replace_node(Workload& workload, const ClusterConfig& cluster, MembershipEditor& editor,
                          NodeReplacement replacement) {
  SIDEDB_CO_TRY(co_await editor.add_node(replacement.new_node));
  SIDEDB_CO_ASSIGN(const std::string delay, co_await editor.activate_node(replacement.new_node.name));
  if (!delay.empty()) co_return make_error(ErrorCode::kUnavailable, "{} {}", replacement.new_node.name, delay);
  if (cluster.get_state(replacement.old_node) == MemberState::kRemoved) co_return Ok{};
  if (workload.catalog->primary == replacement.old_node) {
    SIDEDB_CO_TRY(co_await switch_primary(cluster, replacement.new_node.name, 1s));
  }
  // A premature removal must be refused or harmless.
  if (co_await editor.remove_node(replacement.old_node, workload.events.draw_chance(0.3))) co_return Ok{};
  SIDEDB_CO_TRY(co_await editor.drain_node(replacement.old_node));
  if (workload.events.draw_chance(0.2)) {
    co_await sleep_for(workload.events.draw_duration(0ms, 1s));
    SIDEDB_CO_TRY(co_await editor.add_node(*cluster.find_node(replacement.old_node)));
    co_return make_error(ErrorCode::kQueryCanceled, "the drain was canceled");
  }
  while (!co_await editor.remove_node(replacement.old_node, workload.events.draw_chance(0.3))) {
    co_await sleep_for(kRetryInterval);
  }
  co_return Ok{};
}

}  // namespace

Task<> run_membership_client(Workload& workload, const ClusterConfig& cluster,
                             std::deque<NodeReplacement>& replacements) {
  MembershipEditor editor(cluster);
  for (;;) {
    co_await sleep_for(workload.events.draw_duration(kRetryInterval, 3s));
    if (replacements.empty()) continue;
    if (co_await replace_node(workload, cluster, editor, replacements.front())) replacements.pop_front();
  }
}

}  // namespace sidedb
