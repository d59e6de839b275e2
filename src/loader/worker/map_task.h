// The computation of a map task: from a split's text to one shuffle block per partition.
#pragma once

#include "loader/messages.h"

namespace sidedb {

// Per partition: its block, or an empty string if it has no entries.
using MapBlocks = std::vector<std::string>;

struct MapOutput {
  MapResult result;
  MapBlocks blocks;
};

// Ignores request.text.
Result<MapOutput> run_map_task(const MapSplit& request, SplitText text);
// Blocks. Reads the split in windows that stay in the CPU cache.
Result<MapOutput> run_map_task(const MapSplit& request, File& file);

}  // namespace sidedb
