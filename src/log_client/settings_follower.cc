#include "log_client/settings_follower.h"

#include "log_client/cluster_identity.h"
#include "protocol/setting_messages.h"

namespace sidedb {
namespace {

constexpr Duration kSettingsPollInterval = 1s;
constexpr Duration kFirstSettingsPollInterval = 50ms;

}  // namespace

Task<> follow_setting_overrides(const ClusterConfig& cluster) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  while (!co_await learn_cluster_id(state_channels, kSettingsPollInterval))
    co_await sleep_for(kFirstSettingsPollInterval);
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_bulk_address);
  for (SettingOverrides overrides;; co_await sleep_for(kSettingsPollInterval)) {
    channels.refresh_configuration();
    ConcurrentCalls<SettingOverrides> calls(channels, ReadSettingOverrides{}, kSettingsPollInterval);
    while (auto response = co_await calls.wait_for_response()) {
      if (!response->result || !response->result->version || response->result->version < overrides.version) continue;
      overrides = *std::move(response->result);
      for (const NodeConfig* node : cluster.list_nodes())
        apply_setting_overrides(overrides, node->role, node->settings);
    }
  }
}

}  // namespace sidedb
