// Gives DuckDB's callbacks the request of the query that they serve.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

struct Routine;

class QueryState : public duckdb::ClientContextState {
 public:
  // request and routines must outlive the queries of context.
  static void attach_request(duckdb::ClientContext& context, const QueryRequest& request,
                             const std::vector<Routine>& routines) {
    context.registered_state->Insert(kKey, duckdb::make_shared_ptr<QueryState>(request, routines));
  }
  static const QueryRequest& get_request(duckdb::ClientContext& context) {
    return context.registered_state->Get<QueryState>(kKey)->request_;
  }
  static const std::vector<Routine>& get_routines(duckdb::ClientContext& context) {
    return context.registered_state->Get<QueryState>(kKey)->routines_;
  }

  QueryState(const QueryRequest& request, const std::vector<Routine>& routines)
      : request_(request), routines_(routines) {}

 private:
  static constexpr const char* kKey = "sidedb";

  const QueryRequest& request_;
  const std::vector<Routine>& routines_;
};

}  // namespace sidedb
