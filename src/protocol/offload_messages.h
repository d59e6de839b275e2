// The RPCs with which the primary offloads a large statement. Scan workers offer them on their bulk address, and stop
// the work of a request when its connection closes.
#pragma once

#include <optional>

#include "catalog/catalog_change.h"

namespace sidedb {

struct UncommittedWrite {
  std::string key;
  std::optional<std::string> row;  // nullopt deletes it
};

// See TransactionView::keyed_table.
constexpr std::string_view kRowKeyColumnName = "sidedb row key";

// What a statement of an open transaction sees. Both positions are durable, and the primary has a lease for them.
struct TransactionView {
  Lsn snapshot_lsn;
  Lsn catalog_lsn;
  std::vector<CatalogChange> catalog_changes;
  // For each table that the statement names, in key order.
  std::map<MapId, std::vector<UncommittedWrite>> writes;
  MapId keyed_table;  // unless it is zero, this table has its hidden keys in the bytea column kRowKeyColumnName
};

// What SQL can observe of the statement's session.
struct SessionDescription {
  RoleId session_role;
  std::string session_user_name;
  std::string database;
  uint32_t process_id = 0;
  std::vector<std::pair<std::string, std::string>> settings;  // in the order of their assignment
  uint32_t isolation_level = 0;                               // an IsolationLevel
  bool is_read_only = false;
  bool is_deferrable = false;
  int64_t transaction_timestamp = 0;
  int64_t statement_timestamp = 0;
  std::string temporary_schema;
  RoleId definer_role;  // as in SessionAuthorization
};

struct OffloadedQuery {
  // The arguments of parse_source_query().
  std::string statement_text;
  std::vector<std::string> select_list;
  std::vector<TypeId> parameter_types;
  std::vector<std::optional<std::string>> parameters;  // in the binary format
  std::string literal_time_zone_name;
  std::vector<TypeId> result_types;
  SessionDescription session;
  TransactionView view;
  // The primary evaluates the query again on the rows of the result, so it must not choose rows arbitrarily.
  bool must_be_repeatable = false;
};

struct OffloadedRows {
  std::string messages;     // DataRow messages with values in the binary format
  bool is_complete = true;  // otherwise the result exceeds a limit of the request, and messages is empty

  static constexpr auto kBulkField = &OffloadedRows::messages;
};

struct RunOffloadedQuery {
  static constexpr std::string_view kMethod = "scan_worker.run_offloaded_query";
  using Response = OffloadedRows;
  OffloadedQuery query;
  uint64_t maximum_row_count = 0;
  uint64_t maximum_bytes = 0;
  uint64_t statement_id = 0;
};

// Returns the next rows of a query's result, and none after the last. The query ends with its statement.
struct FetchOffloadedRows {
  static constexpr std::string_view kMethod = "scan_worker.fetch_offloaded_rows";
  using Response = OffloadedRows;
  uint64_t statement_id = 0;
  std::optional<OffloadedQuery> query;  // only in the first request of statement_id
};

// Runs a load of the query's result up to its publish, and returns the number of rows. The load then waits for
// PublishQueryLoad, and aborts if its statement ends first.
struct PrepareQueryLoad {
  static constexpr std::string_view kMethod = "scan_worker.prepare_query_load";
  using Response = uint64_t;
  OffloadedQuery query;
  Table table;  // a committed definition; the load fails if it changes
  std::vector<std::string> column_names;
  LoadMode mode = LoadMode::kUpsert;  // which only inserts; the others fail if a row changes after the snapshot
  std::string label;
  bool is_corrected = false;  // see BeginLoad
  Term term;                  // of the primary
  uint64_t statement_id = 0;
};

// A statement also ends when the connection of its first request closes.
struct EndOffloadedStatement {
  static constexpr std::string_view kMethod = "scan_worker.end_offloaded_statement";
  using Response = Ok;
  uint64_t statement_id = 0;
};

struct PublishQueryLoad {
  static constexpr std::string_view kMethod = "scan_worker.publish_query_load";
  using Response = Ok;
  std::string label;
};

}  // namespace sidedb
