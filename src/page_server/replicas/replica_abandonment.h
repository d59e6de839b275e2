// A server with a full disk stops applying the log once its memtables are full, so it would never reach the record that
// drops a table, moves a shard away or aborts a load. It reads their effect from the log nodes' catalog instead.
#pragma once

#include "log_client/log_reader.h"
#include "page_server/persistence/flusher.h"

namespace sidedb {

// While flusher is blocked, discards the contents of the replicas that a committed record has removed, and that no
// snapshot can read. On the apply loop. Never returns.
Task<> abandon_removed_replicas(ReplicaStore& store, const Flusher& flusher, LogReader& log_reader);

// While flusher is blocked, repeatedly calls discard_load for each open load that a committed record has aborted. On
// the apply loop. Never returns.
Task<> abandon_aborted_loads(ReplicaStore& store, const Flusher& flusher, std::unique_ptr<LogReader> log_reader,
                             std::function<void(LoadId)> discard_load);

}  // namespace sidedb
