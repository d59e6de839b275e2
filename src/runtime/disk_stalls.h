// Notices system calls that a disk does not finish. Such a disk returns no error, so nothing else shows that it has
// failed.
#pragma once

#include "runtime/node.h"

namespace sidedb {

// Marks the calling thread as waiting for a disk. It takes no lock after the thread's first use. Do not nest it.
class PendingDiskCall {
 public:
  PendingDiskCall();
  PendingDiskCall(const PendingDiskCall&) = delete;
  ~PendingDiskCall();
};

// Makes status recovering and blocked if a PendingDiskCall of this process has existed for several seconds.
void add_disk_stall(NodeStatus& status);

}  // namespace sidedb
