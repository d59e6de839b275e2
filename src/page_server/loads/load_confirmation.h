// Serves ConfirmLoad.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/load_confirmation_messages.h"

namespace sidedb {

// Records that SegmentReceiver has just verified segment. Blocks.
Status mark_segment_as_verified(DataDirectory& directory, const SegmentFile& segment);
// Reads the file of segment only if it has changed since its last verification. kUndefinedFile or kDataCorrupted unless
// a restart would find it intact. Blocks.
Status verify_staged_segment(DataDirectory& directory, const SegmentFile& segment);

// Belongs to the apply loop.
class LoadConfirmationService {
 public:
  // A publish waits for pool, so it must not go through the bulk gate.
  LoadConfirmationService(ReplicaStore& store, DataDirectory& directory, const PreparedLoads& prepared_loads,
                          Executor& pool)
      : store_(store), directory_(directory), prepared_loads_(prepared_loads), pool_(pool) {}

  Task<Result<MissingRanges>> confirm_load(ConfirmLoad request);

 private:
  ReplicaStore& store_;
  DataDirectory& directory_;
  const PreparedLoads& prepared_loads_;
  Executor& pool_;
};

}  // namespace sidedb
