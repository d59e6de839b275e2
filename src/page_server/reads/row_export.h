// Answers the requests of row_export_messages.h from one replica. The calls block.
#pragma once

#include "protocol/row_export_messages.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

Result<RangeReadResult> answer_request(const ShardView& view, const ExportRows& request);
Result<MapSample> answer_request(const ShardView& view, const SampleMap& request);
Result<DuplicateSearch> answer_request(const ShardView& view, const FindDuplicateEntry& request);

}  // namespace sidedb
