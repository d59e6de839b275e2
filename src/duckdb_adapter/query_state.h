// Gives DuckDB's callbacks the request of the query that they serve.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

struct Routine;

class QueryState : public duckdb::ClientContextState {
 public:
  static void attach_state(duckdb::ClientContext& context, duckdb::shared_ptr<QueryState> state) {
    context.registered_state->Insert(kKey, std::move(state));
  }
  static bool has_state(duckdb::ClientContext& context) {
    return context.registered_state->Get<QueryState>(kKey) != nullptr;
  }
  static QueryState& get_state(duckdb::ClientContext& context) {
    return *context.registered_state->Get<QueryState>(kKey);
  }
  static const QueryRequest& get_request(duckdb::ClientContext& context) { return get_state(context).request_; }
  static const std::vector<Routine>& get_routines(duckdb::ClientContext& context) {
    return get_state(context).routines_;
  }

  // request and routines must outlive the queries of the context.
  QueryState(const QueryRequest& request, const std::vector<Routine>& routines)
      : request_(request), routines_(routines) {}

  // If it is set, it is called once: after DuckDB's passes over the next plan, and before the engine's own rules.
  std::function<void(duckdb::Binder&, duckdb::unique_ptr<duckdb::LogicalOperator>&)> rewrite_plan;
  std::shared_ptr<ExchangeInputs> exchange_inputs;                            // null if the plan has no exchange reader
  const ByteCounter batch_bytes = std::make_shared<std::atomic<uint64_t>>();  // of all its table scans

 private:
  static constexpr const char* kKey = "sidedb";

  const QueryRequest& request_;
  const std::vector<Routine>& routines_;
};

}  // namespace sidedb
