// The RPCs that the active controller offers on its RPC address. Any other answers kUnavailable.
#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/result.h"

namespace sidedb {

// Postpones the abort of an open load by load_lease_ms. kLoadAborted if it is not open.
struct RenewLoadLease {
  static constexpr std::string_view kMethod = "controller.renew_load_lease";
  using Response = Ok;
  LoadId load;
};

// Renews the lease, and keeps checkpoint for the load's next driver. A load that has one stays open for
// BeginLoad::resume_window_ms after its lease has lapsed.
struct SaveLoadCheckpoint {
  static constexpr std::string_view kMethod = "controller.save_load_checkpoint";
  using Response = Ok;
  LoadId load;
  std::string checkpoint;
};

// The load's last checkpoint, which may be empty. nullopt unless its lease has lapsed.
struct GetLapsedLoad {
  static constexpr std::string_view kMethod = "controller.get_lapsed_load";
  using Response = std::optional<std::string>;
  LoadId load;
};

// Splits and spreads map's shards for a load of about added_bytes stored bytes, and answers when the shard map is
// stable at the returned LSN. Loads are correct without it, so a driver may go on after a failure.
struct PrepareShards {
  static constexpr std::string_view kMethod = "controller.prepare_shards";
  using Response = Lsn;
  MapId map;
  std::vector<std::string> sample_keys;  // sorted; each stands for an equal share of added_bytes
  uint64_t added_bytes = 0;
};

}  // namespace sidedb
