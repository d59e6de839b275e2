// Reads committed records from a LogStore, and reassembles those that span several entries. Thread-safe.
#pragma once

#include "catalog/log_record.h"
#include "log_node/log_store.h"

namespace sidedb {

class RecordScanner {
 public:
  explicit RecordScanner(LogStore& store) : store_(store) {}

  // Calls visit_record(lsn, record) for the next committed records after from_lsn, which is a record boundary, until it
  // returns false or about a megabyte is read. Returns the LSN of the last visited record, or from_lsn if there is
  // none. With end_lsn, a record boundary, it reads up to there instead, whether or not that is committed.
  Task<Result<Lsn>> scan_records(Lsn from_lsn, absl::FunctionRef<bool(Lsn, const LogRecord&)> visit_record,
                                 std::optional<Lsn> end_lsn = std::nullopt);

 private:
  using AssembledRecord = std::shared_ptr<const std::string>;

  Task<Result<AssembledRecord>> get_assembled_record(const LogEntry& first_entry);

  LogStore& store_;
  // Readers reach a large record together. They wait for one assembly and share it, which bounds the memory.
  Semaphore assembly_mutex_{1};
  Lsn shared_start_lsn_;
  AssembledRecord shared_record_;  // kept while readers wait for assembly_mutex_
};

}  // namespace sidedb
