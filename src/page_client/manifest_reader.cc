#include "page_client/manifest_reader.h"

#include "protocol/load_confirmation_messages.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kManifestTimeout = 5s;

}  // namespace

Task<Result<LoadManifest>> read_load_manifest(const ClusterConfig& cluster, const OpenLoad& load) {
  RpcChannelPool channels;
  Error error =
      make_error(ErrorCode::kUndefinedFile, "no page server has the files of staged load \"{}\"", load.begin.label);
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) {
    Result<LoadManifest> manifest = co_await channels.get_channel(server->get_bulk_address())
                                        .call(GetLoadManifest{load.id, load.seal.manifest_hash}, kManifestTimeout);
    if (manifest) co_return manifest;
    if (manifest.has_error(ErrorCode::kUndefinedFile)) continue;
    error = make_error(ErrorCode::kUnavailable, "cannot read the manifest of staged load \"{}\" from {}: {}",
                       load.begin.label, server->name, manifest.get_error().message);
  }
  co_return error;
}

}  // namespace sidedb
