// Uploads a segment to the page servers whose shards it overlaps, while it is being built.
#pragma once

#include <deque>

#include "catalog/shard_map.h"
#include "protocol/load_manifest.h"
#include "runtime/rpc.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Belongs to the loader's bulk loop. Each server takes the parts at its own pace. finish() or cancel() must have ended
// before the object is destroyed.
class SegmentUpload {
 public:
  SegmentUpload(const ClusterConfig& cluster, RpcChannelPool& channels, LoadId load, ObjectName name)
      : cluster_(cluster), channels_(channels), load_(load), name_(name) {}

  void add_part(std::string part);
  // Starts the upload to the replicas of shard, unless they have it already.
  void add_replicas(const Shard& shard);
  // Returns object with its name, and as holders the servers that stored it durably. Fails if there is none, or with
  // kLoadAborted or kDiskFull if any server does. The other replicas copy the segment when the load is prepared.
  Task<Result<LoadObject>> finish(LoadObject object);
  Task<> cancel();

 private:
  struct Receiver {
    Notifier has_work;
    Future<Status> result;
  };

  void notify_receivers();
  Task<Status> upload_to_server(NodeName server, Notifier& has_work);

  const ClusterConfig& cluster_;
  RpcChannelPool& channels_;
  const LoadId load_;
  const ObjectName name_;
  std::deque<std::string> parts_;
  std::optional<LoadObject> object_;  // set once parts_ is complete
  bool is_canceled_ = false;
  std::map<NodeName, Receiver> receivers_;
};

}  // namespace sidedb
