// The state of a started query on each executor. Only QueryExecution uses them.
#pragma once

#include "pgwire/frontend_messages.h"
#include "scan/duckdb_calls.h"
#include "scan/suspended_queries.h"
#include "sql/session/plan_execution.h"
#include "sql/system/catalog_engine.h"

namespace sidedb {

// All that a statement on the row executor refers to. So it can continue after later statements and transactions.
struct RowExecutorPortal : PortalState {
  RowExecutorPortal(const ScanServices& services, CursorContext session_context, const SnapshotPointer& snapshot,
                    CatalogPointer catalog)
      : context(std::move(session_context)),
        pacer(services.bulk_budget, context.get_computation_control()),
        reader(services.snapshots.create_row_reader(snapshot, pacer)),
        engine(create_catalog_engine(std::move(catalog), snapshot->get_lsn(), &reader)),
        settings(services.settings),
        transaction(context.get_transaction()),
        session{*engine, context, settings, transaction} {
    settings.statement_row_budget = UINT64_MAX;
    session.yield_statement = [this] { return pacer.yield_statement(); };
  }

  Task<Status> prepare_for_commit() override {
    if (must_complete_at_commit) {
      pacer.end_wait();
      co_return co_await plan_portal.state->prepare_for_commit();
    }
    context.detach_settings();
    co_return Ok{};
  }

  ReadSettings list_read_settings() const override { return plan_portal.state->list_read_settings(); }

  CursorContext context;
  bool must_complete_at_commit = false;  // it is a cursor WITH HOLD that may change the session's settings
  StatementPacer pacer;
  SnapshotRowReader reader;
  const std::unique_ptr<EngineSession> engine;
  Settings settings;
  TransactionProperties transaction;
  SessionState session;
  Portal plan_portal;  // for execute_plan()
  Error memory_error =
      make_error(ErrorCode::kOutOfMemory,
                 "the statement runs on the row executor, which does not spill, and exceeds memory_bytes ({})",
                 settings.memory_bytes);
};

// A multiset of DataRow messages.
struct RowChecksum {
  void add_rows(std::string_view messages) {
    for (; const std::optional<FrontendMessage> row = split_message(messages); ++row_count)
      sum += compute_checksum(row->body);
  }
  bool operator==(const RowChecksum&) const = default;

  uint64_t row_count = 0;
  uint64_t sum = 0;
};

// DuckDB computes rows before they are fetched, and with the settings of its start. Where that would show, a cursor
// continues on the row executor, provided that this begins with the rows that the client has received.
struct CursorFallback {
  explicit CursorFallback(const CursorContext& session_context)
      : initial_context(session_context), context(session_context) {
    initial_context.detach_settings();
  }

  CursorContext initial_context;
  CursorContext context;                            // that of the next row
  std::unique_ptr<RowExecutorPortal> row_executor;  // before its first row; null if it cannot run the query
};

struct ScanPortal : PortalState {
  explicit ScanPortal(SuspendedQueries& session_queries) : suspended_queries(session_queries) {}
  ~ScanPortal() override { end_query(); }

  void end_query() {
    if (query) suspended_queries.remove_query(*query);
    query.reset();
    snapshot.reset();
    fallback.reset();
  }

  Task<Status> prepare_for_commit() override {
    if (fallback) fallback->context.detach_settings();
    co_return Ok{};
  }

  ReadSettings list_read_settings() const override {
    ReadSettings settings;
    for (const std::string& name : *setting_names) settings.names.emplace(name == kTimeZoneRules ? "TimeZone" : name);
    return settings;
  }

  void add_sent_rows(std::string_view messages, const DataRowEncoder& encoder) {
    if (sent_rows.row_count == 0) {
      sent_formats.assign(encoder.formats.begin(), encoder.formats.end());
      sent_text_options = encoder.text_options;
    }
    sent_rows.add_rows(messages);
  }

  // kFeatureNotSupported if the query depends on a parameter that has changed since it started.
  Status check_settings() const {
    if (!fallback) return Ok{};
    for (std::string_view name : *setting_names) {
      if (name == kTimeZoneRules) {
        if (are_time_zones_equivalent(fallback->initial_context.get_settings().get_time_zone(),
                                      fallback->context.get_settings().get_time_zone()))
          continue;
        name = "TimeZone";
      }
      const Result<std::string> initial_value = fallback->initial_context.get_setting_value(name);
      const Result<std::string> value = fallback->context.get_setting_value(name);
      if (initial_value.is_ok() == value.is_ok() && (!value || *initial_value == *value)) continue;
      Error error =
          make_error(ErrorCode::kFeatureNotSupported,
                     "the cursor cannot continue, because parameter \"{}\" has changed since it started", name);
      error.hint =
          "The scan endpoint computes rows before they are fetched. Set the parameter before opening the cursor.";
      return error;
    }
    return Ok{};
  }

  SuspendedQueries& suspended_queries;
  const std::shared_ptr<SettingNames> setting_names = std::make_shared<SettingNames>();
  // These three are null once the query has ended.
  std::unique_ptr<RunningQuery> query;
  SnapshotPointer snapshot;
  std::unique_ptr<CursorFallback> fallback;  // also null during the portal's first execution
  bool has_sent_rows = false;
  uint64_t execution_row_count = 0;  // written by the latest execution
  bool is_cursor = false;            // its first execution had a row limit
  // Only for a cursor. The encoding is that of its first row.
  RowChecksum sent_rows;
  std::vector<WireFormat> sent_formats;
  TextOptions sent_text_options;
};

}  // namespace sidedb
