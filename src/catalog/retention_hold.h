// Retention holds, each of which keeps one log position readable. These types are stored in the log: see
// common/serialization.h before changing them.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"

namespace sidedb {

// Keeps the position of this record readable. kDuplicateObject if a hold has the name.
struct CreateHold {
  std::string name;
  std::string owner;                     // only shown
  std::vector<MapId> tables;             // empty means all
  int64_t expiry_unix_microseconds = 0;  // zero means never
  uint64_t budget_bytes = 0;             // over all replicas; zero means no limit
  uint64_t request_token = 0;            // random; lets a client whose response was lost recognize its own hold
};

enum class HoldReleaseReason : uint8_t { kRequested, kExpired, kOverBudget, kLowDiskSpace };

// kUndefinedObject unless a hold has both name and lsn.
struct ReleaseHold {
  std::string name;
  Lsn lsn;
  HoldReleaseReason reason = HoldReleaseReason::kRequested;
};

struct RetentionHold {
  CreateHold definition;
  Lsn lsn;
  std::vector<MapId> maps;  // ascending; those of the tables and their indexes at lsn
};

}  // namespace sidedb
