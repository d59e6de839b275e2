// Gives DuckDB's callbacks the request of the query that they serve.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

class QueryState : public duckdb::ClientContextState {
 public:
  // request must outlive the queries of context.
  static void attach_request(duckdb::ClientContext& context, const QueryRequest& request) {
    context.registered_state->Insert(kKey, duckdb::make_shared_ptr<QueryState>(request));
  }
  static const QueryRequest& get_request(duckdb::ClientContext& context) {
    return context.registered_state->Get<QueryState>(kKey)->request_;
  }

  explicit QueryState(const QueryRequest& request) : request_(request) {}

 private:
  static constexpr const char* kKey = "sidedb";

  const QueryRequest& request_;
};

}  // namespace sidedb
