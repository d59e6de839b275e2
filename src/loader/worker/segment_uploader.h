// Uploads a finished segment to the page servers whose shards it overlaps.
#pragma once

#include "catalog/shard_map.h"
#include "protocol/load_manifest.h"
#include "runtime/rpc.h"

namespace sidedb {

struct BuiltSegment {
  LoadObject object;
  std::vector<std::string> parts;
};

// Sets segment.object.holders to the servers that stored it durably. Fails if there is none, or with kLoadAborted or
// kDiskFull if any server does. The other replicas copy the segment when the load is prepared.
Task<Status> upload_segment(const ClusterConfig& cluster, RpcChannelPool& channels, LoadId load,
                            std::span<const Shard> shards, BuiltSegment& segment);

}  // namespace sidedb
