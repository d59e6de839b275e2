// Samples the keys of a split, from which the driver chooses shard and partition boundaries.
#pragma once

#include "loader/messages.h"

namespace sidedb {

// Blocks. file is request.split.file, opened.
Result<SplitSample> sample_split(File& file, const SampleSplit& request);

}  // namespace sidedb
