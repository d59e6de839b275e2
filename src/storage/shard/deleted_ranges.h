// Skips the keys that a mass delete has left as tombstones, which a table keeps for 48 hours. It reads no page.
// See journal/mass-deletes.md.
#pragma once

#include "storage/shard/shard_view.h"

namespace sidedb {

// Removes from the start of range, in direction, keys for which the view has at most tombstones, at any LSN. Returns
// nullopt if those are all the keys of range inside the view's range.
Result<std::optional<KeyRange>> skip_deleted_keys(const ShardView& view, KeyRange range, Direction direction,
                                                  PageLoader load_page);

}  // namespace sidedb
