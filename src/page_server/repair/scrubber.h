// Finds corrupt, missing and replaced files that no read touches.
#pragma once

#include "page_server/persistence/checkpointer.h"

namespace sidedb {

// Verifies segment on pool. If it is corrupt, marks the replicas that use it as damaged and returns false.
Task<bool> scrub_segment(ReplicaStore& store, DataDirectory& directory, Executor& pool, const SegmentFile& segment);

// Since the start of the process.
struct ScrubProgress {
  std::atomic<uint64_t> scrubbed_bytes = 0;
  std::atomic<uint64_t> finished_pass_count = 0;
  std::atomic<uint64_t> remaining_segment_count = 0;  // of the current pass
};

using StagedSegmentLister = std::function<Task<std::vector<SegmentPointer>>()>;

// Verifies the checkpoint and all segments, staged ones too, on pool, slowly, with a pause of scrub_interval_ms before
// each pass. After a restart it continues the interrupted pass, which may take a day. Never returns.
Task<> scrub_segments(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool,
                      ScrubProgress& progress, StagedSegmentLister list_staged_segments);

}  // namespace sidedb
