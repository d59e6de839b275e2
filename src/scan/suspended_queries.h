// Counts the queries that wait for a session's client as session memory: its cursors, and a result that it does not
// read. They then take nothing from the memory of the running queries.
#pragma once

#include "pgwire/scoped_timer.h"
#include "scan/running_query.h"

namespace sidedb {

// Belongs to the session's event loop. A query keeps reading ahead for a while, so a timer measures it. That needs an
// account of its own, because the connection's account may be in use on another thread. When the account is revoked,
// its largest queries are aborted.
class SuspendedQueries {
 public:
  // pool has the capacity memory_bytes, and outlives the object.
  SuspendedQueries(MemoryPool& pool, uint64_t memory_bytes);

  // query counts until remove_query(), also while it runs again. kOutOfMemory if it does not fit; it is then aborted.
  Status add_query(RunningQuery& query);
  // Call it before the destruction of a query that may have been added.
  void remove_query(RunningQuery& query) { charges_.erase(&query); }

 private:
  void measure_query(RunningQuery& query);
  Error abort_query(RunningQuery& query);
  void start_timer();

  const uint64_t maximum_query_bytes_;
  MemoryAccount account_;
  std::map<RunningQuery*, MemoryCharge> charges_;
  ScopedTimer timer_;  // pending unless charges_ is empty
};

}  // namespace sidedb
