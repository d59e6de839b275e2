#include "log_client/settings_follower.h"

#include <mutex>

#include "log_client/cluster_identity.h"
#include "protocol/setting_messages.h"

namespace sidedb {
namespace {

constexpr Duration kSettingsPollInterval = 1s;
constexpr Duration kFirstSettingsPollInterval = 50ms;

}  // namespace

void adopt_setting_overrides(const ClusterConfig& cluster, const SettingOverrides& overrides) {
  static std::mutex mutex;
  static Lsn adopted_version;
  const std::scoped_lock lock(mutex);
  if (!overrides.version || overrides.version < adopted_version) return;
  adopted_version = overrides.version;
  for (const NodeConfig* node : cluster.list_nodes()) apply_setting_overrides(overrides, node->role, node->settings);
}

Task<> follow_setting_overrides(const ClusterConfig& cluster) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  while (!co_await learn_cluster_id(state_channels, kSettingsPollInterval))
    co_await sleep_for(kFirstSettingsPollInterval);
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_bulk_address);
  for (;; co_await sleep_for(kSettingsPollInterval)) {
    channels.refresh_configuration();
    ConcurrentCalls<SettingOverrides> calls(channels, ReadSettingOverrides{}, kSettingsPollInterval);
    while (auto response = co_await calls.wait_for_response()) {
      if (response->result) adopt_setting_overrides(cluster, *response->result);
    }
  }
}

}  // namespace sidedb
