// The transaction engine of one term. It has no durable state, and lives as long as its node.
#pragma once

#include <functional>

#include "common/settings.h"
#include "log_client/log_writer.h"
#include "page_client/page_client.h"
#include "primary/metrics.h"
#include "protocol/placement_messages.h"
#include "protocol/restore_messages.h"
#include "runtime/rpc.h"
#include "sql/engine.h"

namespace sidedb {

struct SharedState;

class BulkDdlClient;

using PageClientFactory = std::function<std::unique_ptr<PageClient>(RoutingCatalogSource)>;

// The loop that constructs it is its maintenance loop, which runs publishes and garbage collection.
class TransactionEngine {
 public:
  // log has won its election and outlives the engine. create_page_client is called once on each loop that uses the
  // engine.
  TransactionEngine(const Settings& settings, LogWriter& log, const ClusterConfig& cluster,
                    PageClientFactory create_page_client);
  ~TransactionEngine();

  SharedState& get_shared_state() const;

  // Before the first session. Without a client, DDL does all its work on the primary.
  void set_bulk_ddl_client(BulkDdlClient& client);
  // For any event loop. The session belongs to that loop and must not outlive the engine.
  std::unique_ptr<EngineSession> create_session();
  // For the maintenance loop.
  Task<Result<ProposalResult>> propose_change(
      ProposeChange request, DisconnectCheck is_disconnected = [] { return false; });
  Task<Result<ProposalResult>> propose_change(ProposePlacement request);
  Task<Result<ProposalResult>> propose_change(ProposeRestoreStep request);
  std::set<NodeName> list_lagging_servers() const;
  // Thread-safe.
  CatalogPointer get_catalog() const;
  // On the maintenance loop. The position is durable.
  MetricValues get_metrics() const;
  ForegroundLatencies get_latencies() const;
  // For any event loop. The current roles and grants, once they are durable.
  Task<Result<AccessPointer>> read_access();

 private:
  struct Components;
  const std::unique_ptr<Components> components_;
};

}  // namespace sidedb
