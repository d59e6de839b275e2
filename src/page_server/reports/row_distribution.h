// Estimates where a shard's rows are, from stripe metadata alone.
#pragma once

#include "protocol/row_export_messages.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

// Returns one point per stripe that begins in range, in key order. A stripe that begins among the keys of a larger run
// is assumed to replace that run's rows and has no point, so a refresh and its compaction hardly change the result.
Result<std::vector<MapSamplePoint>> list_row_points(const ShardView& view, const KeyRange& range);

}  // namespace sidedb
