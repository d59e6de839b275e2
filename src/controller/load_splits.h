// Splits a map's shards in advance for the keys of a load.
#pragma once

#include "placement/placement_input.h"
#include "protocol/controller_messages.h"

namespace sidedb {

// Bounds the size of a log record.
constexpr size_t kMaximumKeysPerSplit = 64;

// Spreading costs up to two records per replica, which every page server applies. So a very large load is first cut
// into a few parts per server, and these are cut to the target size only after they have been spread.
enum class SplitStage : uint8_t { kBeforeSpreading, kFinal };

// The next splits of stage. Once it returns none for kFinal, request's load fills shards of about the target size.
std::vector<CatalogChange> plan_load_splits(const PlacementInput& input, const PrepareShards& request,
                                            SplitStage stage);

// True while a nearly empty shard that request's load will fill is being moved. The load does not wait for other moves,
// which copy at the pace of bulk work.
bool is_spreading_shards(const PlacementInput& input, const PrepareShards& request);

}  // namespace sidedb
