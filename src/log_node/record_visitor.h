// Reads committed records from a LogStore, and reassembles those that span several entries.
#pragma once

#include "catalog/log_record.h"
#include "log_node/log_store.h"

namespace sidedb {

// Calls visit_record(lsn, record) for the next committed records after from_lsn, which is a record boundary, until it
// returns false or about a megabyte is read. Returns the LSN of the last visited record, or from_lsn if there is none.
Task<Result<Lsn>> visit_committed_records(LogStore& store, Lsn from_lsn,
                                          absl::FunctionRef<bool(Lsn, const LogRecord&)> visit_record);

}  // namespace sidedb
