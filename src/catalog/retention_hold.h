// Retention holds, each of which keeps one log position readable. These types are stored in the log: see
// common/serialization.h before changing them.
#pragma once

#include <map>
#include <optional>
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
  uint64_t window_seconds = 0;           // if set, it keeps all later positions too, each for this long
};

enum class HoldReleaseReason : uint8_t {
  kRequested,
  kExpired,
  kOverBudget,
  kLowDiskSpace,
  kTooManyLoads,
  kTableReplaced
};

// kUndefinedObject unless a hold has both name and lsn.
struct ReleaseHold {
  std::string name;
  Lsn lsn;
  HoldReleaseReason reason = HoldReleaseReason::kRequested;
  Lsn first_kept_lsn;  // if set, a hold with a window releases only the positions before it
};

// What a revert needs to know of a published load.
struct HeldLoad {
  Lsn precedence;
  uint64_t row_count = 0;
};

struct RetentionHold {
  CreateHold definition;
  Lsn lsn;
  std::vector<MapId> maps;       // ascending; those of the tables and their indexes at lsn
  Lsn last_lsn;                  // if set, it keeps all positions from lsn up to it
  std::optional<HeldLoad> load;  // the one published at last_lsn
  // With a window, maps also gets the later maps of these tables, and loses each once lsn has passed its drop.
  std::vector<ObjectId> followed_tables;
  std::map<MapId, Lsn> drop_lsns;
};

}  // namespace sidedb
