#include "controller/staged_load_repair.h"

#include <spdlog/spdlog.h>

#include "page_client/manifest_reader.h"
#include "protocol/load_confirmation_messages.h"
#include "protocol/page_server_messages.h"

namespace sidedb {
namespace {

constexpr Duration kRepairInterval = 3s;
constexpr Duration kConfirmationTimeout = 2s;
// A server continues to fetch files after this timeout.
constexpr Duration kPrepareTimeout = 10s;

Task<Status> repair_server(const ClusterConfig& cluster, const NodeConfig& server, const OpenLoad& load,
                           Lsn catalog_lsn) {
  RpcChannelPool channels;
  const ConfirmLoad confirmation{load.id, load.seal.manifest_hash, catalog_lsn};
  SIDEDB_CO_ASSIGN(const MissingRanges missing_ranges,
                   co_await channels.get_channel(server.get_rpc_address()).call(confirmation, kConfirmationTimeout));
  if (missing_ranges.empty()) co_return Ok{};
  SIDEDB_CO_ASSIGN(LoadManifest manifest, co_await read_load_manifest(cluster, load));
  const PrepareLoad request{std::move(manifest), catalog_lsn};
  SIDEDB_CO_TRY(co_await channels.get_channel(server.get_bulk_address()).call(request, kPrepareTimeout));
  spdlog::info("{} has verified or fetched its files of staged load {:?}", server.name, load.begin.label);
  co_return Ok{};
}

}  // namespace

Task<> repair_staged_loads(const ClusterConfig& cluster, std::function<CatalogPointer()> get_active_catalog) {
  for (;; co_await sleep_for(kRepairInterval)) {
    const CatalogPointer catalog = get_active_catalog();
    if (!catalog) continue;
    for (const auto& [id, load] : catalog->open_loads) {
      if (load.has_driver()) continue;
      std::vector<Task<Status>> repairs;
      for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer))
        repairs.push_back(repair_server(cluster, *server, load, catalog->lsn));
      // The next round repeats a failed repair.
      co_await wait_for_all(std::move(repairs));
    }
  }
}

}  // namespace sidedb
