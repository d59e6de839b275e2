// The computation of a map task for a file: from a split's text to one shuffle block per partition.
#pragma once

#include "loader/worker/entry_partitioner.h"

namespace sidedb {

// split is the input of request. If plan is null, the task only counts the records. Both functions ignore split.text.
Result<MapOutput> run_map_task(const MapSplit& request, const TablePlan* plan, const FileSplit& split, SplitText text,
                               MapSpillOptions spill_options = {});
// Blocks. Reads the split from text_file, in windows that stay in the CPU cache.
Result<MapOutput> run_map_task(const MapSplit& request, const TablePlan* plan, const FileSplit& split, File& text_file,
                               MapSpillOptions spill_options = {});

}  // namespace sidedb
