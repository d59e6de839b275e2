// Samples the keys of a split, from which the driver chooses shard and partition boundaries.
#pragma once

#include "bulk_load/loader_messages.h"

namespace sidedb {

// Blocks. file is the text of split.file.
Result<SplitSample> sample_split(File& file, const FileSplit& split, SampleSize size);

}  // namespace sidedb
