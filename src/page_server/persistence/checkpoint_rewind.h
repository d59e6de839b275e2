// Returns a page server's files to an earlier log position, after the log has lost the commits that follow it.
#pragma once

#include "page_server/persistence/server_checkpoint.h"
#include "protocol/recovery_messages.h"

namespace sidedb {

std::vector<ReplicaSummary> summarize_replicas(const ServerView& view);

// Blocks. Returns checkpoint, which describes view, as request asks for it. Runs with later versions are written anew
// without them. No file is removed.
Result<ServerCheckpoint> rewind_checkpoint(DataDirectory& directory, const ServerView& view,
                                           ServerCheckpoint checkpoint, const DiscardLostCommits& request);

}  // namespace sidedb
