// The RPCs of a shared merge: one replica of a shard, the sender, merges all its runs, and the others, the receivers,
// store the same files instead of merging their own. All are on the bulk address. See journal/shared-merges.md.
//
// A receiver names a cutoff, such that each of its runs lies wholly on one side of it. The sender's output holds
// everything that is visible at the cutoff, and replaces the receiver's runs before it. The receiver keeps the rest of
// the log and all later loads, which may repeat versions of the output. Each replica installs the output by itself, as
// it installs a merge of its own, so a failure at any step only leaves unreferenced files and a merge that is still
// due.
#pragma once

#include "protocol/load_manifest.h"
#include "storage/shard/compaction.h"

namespace sidedb {

// A receiver forgets a merge after this time without a request.
constexpr Duration kSharedMergeTimeout = 15s;

// Returns the cutoff. kLockNotAvailable if other merges keep the receiver busy. After any other error, it needs no
// output.
struct BeginSharedMerge {
  static constexpr std::string_view kMethod = "page_server.begin_shared_merge";
  using Response = Lsn;
  uint64_t merge_id = 0;
  ShardId shard;
  KeyRange range;
  uint64_t row_count = 0;      // the sender's upper bound from estimate_existing_row_bounds()
  RetentionHorizons horizons;  // of the merge; the receiver refuses if it needs more history
};

struct MergeOutputPart {
  uint32_t part_index = 0;
  std::string bytes;
  std::optional<LoadObject> segment;  // describes the file if this is its last part; the name and map are unused
};

// The next parts of the output's files, or none. One request is in flight at a time, and an error ends the merge.
struct WriteMergeOutput {
  static constexpr std::string_view kMethod = "page_server.write_merge_output";
  using Response = Ok;
  uint64_t merge_id = 0;
  std::vector<MergeOutputPart> parts;
};

struct FinishSharedMerge {
  static constexpr std::string_view kMethod = "page_server.finish_shared_merge";
  using Response = Ok;
  uint64_t merge_id = 0;
  uint64_t segment_count = 0;
  Lsn lsn;                      // the output has no version after it
  RetentionHorizons collected;  // the history that the output may lack
};

struct CancelSharedMerge {
  static constexpr std::string_view kMethod = "page_server.cancel_shared_merge";
  using Response = Ok;
  uint64_t merge_id = 0;
};

}  // namespace sidedb
