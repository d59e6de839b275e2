// Runs a prepared SELECT, INSERT, UPDATE or DELETE in the session's open transaction.
#pragma once

#include "sql/session/sql_statement.h"

namespace sidedb {

// The state of a portal that is fetched in parts.
struct PendingResult : PortalState {
  // Writes as many rows as the client asked for.
  virtual Task<Result<ExecutionResult>> write_rows(ResultWriter& writer) = 0;
  // Null unless a query is suspended. Its plan may differ from that of the portal's statement.
  virtual const Plan* find_running_plan() const { return nullptr; }
};

// Its rows are all computed by the portal's first execution.
struct BufferedResult final : PendingResult {
  std::string_view command_tag;
  bool has_row_count = true;  // in the command tag
  std::deque<std::vector<Value>> rows;
  MemoryCharge memory;

  ~BufferedResult() override {
    const DetachableSection section(memory.get_size_bytes());
    rows.clear();
  }
  Task<Result<ExecutionResult>> write_rows(ResultWriter& writer) override;
};

// Takes the table locks and the snapshot, planning the statement again if the schema has changed. If the client limits
// the rows, portal gets a PendingResult.
Task<Result<ExecutionResult>> execute_plan(SessionState& session, Portal& portal, ResultWriter& writer,
                                           bool is_in_block = true);

// An index that was created or rebuilt after the snapshot has no entries in it. Unless the transaction has only one,
// there is none after the table's lock, apart from a statement that keeps_snapshot.
MapId get_newest_usable_index(const SessionState& session, const Plan& plan, bool keeps_snapshot = false);

// A read-only transaction may write and lock only the rows of temporary tables.
Status check_plan_may_write(const SessionState& session, const Plan& plan);

// Takes Plan::locks.
Task<Status> lock_relations(EngineSession& engine, const Plan& plan);

// Fails if a schema change has changed the result columns of statement. It takes no lock, so the execution checks
// again.
Status revalidate_plan(SessionState& session, SqlStatement& statement);

// Takes the locks and the snapshot of a query, and gives portal a PendingResult. It ignores other statements.
Task<Status> start_plan(SessionState& session, Portal& portal);

}  // namespace sidedb
