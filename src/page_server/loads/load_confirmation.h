// Serves ConfirmLoad.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/load_confirmation_messages.h"

namespace sidedb {

// Blocks, but reads nothing. kUndefinedFile or kDataCorrupted unless a restart would find a file of segment's size.
Status check_staged_segment(DataDirectory& directory, const SegmentFile& segment);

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
