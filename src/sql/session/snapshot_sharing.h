// pg_export_snapshot() and SET TRANSACTION SNAPSHOT, with which the sessions of a parallel pg_dump see the same rows.
#pragma once

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Part of an EngineSession with an open transaction. last_object_id is TransactionProperties::snapshot_object_id.
class SnapshotSharing {
 public:
  // Returns the identifier by which other transactions import the statement's snapshot until this one ends.
  virtual Result<std::string> export_snapshot(uint32_t last_object_id) = 0;
  // The transaction has no snapshot yet. Returns the exporter's last_object_id.
  virtual Result<uint32_t> import_snapshot(std::string_view identifier) = 0;

 protected:
  ~SnapshotSharing() = default;
};

Status set_transaction_snapshot(SessionState& session, std::string_view identifier);
void register_snapshot_functions(FunctionRegistry& registry);

}  // namespace sidedb
