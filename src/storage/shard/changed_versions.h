// Reads what has changed in a shard between two positions.
#pragma once

#include "common/undone_load.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

// As a forward read_range(), but it returns the winning rows and tombstones at lsn that became visible after since_lsn.
// If the changes are in a small part of the view's files, it reads only those and looks their keys up.
Result<RangeRows> read_changed_versions(const ShardView& view, const KeyRange& range, Lsn since_lsn, Lsn lsn,
                                        RangeLimits limits);

// See ExportRows::reverted_lsn.
Result<RangeRows> read_replaced_versions(const ShardView& view, const KeyRange& range, Lsn reverted_lsn,
                                         std::span<const UndoneLoad> undone_loads, Lsn lsn, RangeLimits limits);

}  // namespace sidedb
