// Whether the disk of this process's node has Settings::reserved_disk_bytes free.
#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

struct DiskReserve {
  uint64_t free_bytes = 0;  // of the file system of the node's data directory
  uint64_t reserved_bytes = 0;
};

// Every RpcServer answers it.
struct GetDiskReserve {
  static constexpr std::string_view kMethod = "node.get_disk_reserve";
  using Response = DiskReserve;
};

// Before the first RpcServer. config lives until the process exits.
void set_disk_reserve_node(const NodeConfig& config);
Task<Result<DiskReserve>> read_disk_reserve();

}  // namespace sidedb
