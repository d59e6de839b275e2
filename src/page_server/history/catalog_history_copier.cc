#include "page_server/history/catalog_history_copier.h"

namespace sidedb {
namespace {

constexpr Duration kHistoryApplyTimeout = 1s;
constexpr Duration kHistoryRequestTimeout = 3s;
constexpr Duration kHistoryRetryDelay = 500ms;

}  // namespace

CatalogHistoryCopier::CatalogHistoryCopier(const ClusterConfig& cluster, ReplicaStore& store,
                                           Checkpointer& checkpointer)
    : cluster_(cluster), store_(store), checkpointer_(checkpointer) {
  store.add_listener(view_notifier_);
}

Task<> CatalogHistoryCopier::restore_history() {
  for (;; co_await sleep_for(kHistoryRetryDelay)) {
    while (!lacks_history()) co_await view_notifier_.wait_for(kHistoryRetryDelay);
    for (const NodeConfig* peer : cluster_.list_nodes(Role::kPageServer)) {
      if (peer->name == store_.get_config().name || !lacks_history()) continue;
      std::ignore = co_await copy_history(*peer);  // most failures mean that the peer has no more than this server
    }
  }
}

Task<Result<StoredCatalogHistory>> CatalogHistoryCopier::export_history(ExportCatalogHistory request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.end_lsn, kHistoryApplyTimeout));
  const CatalogHistory& history = store_.get_catalog_history();
  if (history.get_begin_lsn() >= request.end_lsn) {
    co_return make_error(ErrorCode::kWrongServer, "page server {} has no catalog before LSN {}",
                         store_.get_config().name, request.end_lsn);
  }
  StoredCatalogHistory stored = history.make_stored_history();
  std::erase_if(stored.changes, [&](const auto& record) { return record.first > request.end_lsn; });
  std::erase_if(stored.gaps, [&](const CatalogHistoryGap& gap) { return gap.positions.begin > request.end_lsn; });
  co_return stored;
}

bool CatalogHistoryCopier::lacks_history() const {
  return store_.get_catalog_history().get_begin_lsn() > store_.get_retention().get_collection_horizon();
}

Task<Status> CatalogHistoryCopier::copy_history(const NodeConfig& peer) {
  const ExportCatalogHistory request{store_.get_catalog_history().get_begin_lsn()};
  SIDEDB_CO_ASSIGN(const StoredCatalogHistory stored,
                   co_await channels_.get_channel(peer.get_rpc_address()).call(request, kHistoryRequestTimeout));
  SIDEDB_CO_ASSIGN(CatalogHistory earlier, CatalogHistory::restore(stored));
  if (store_.get_catalog_history().get_begin_lsn() != request.end_lsn) co_return Ok{};
  store_.get_catalog_history().prepend_history(std::move(earlier));
  checkpointer_.request_checkpoint();
  co_return Ok{};
}

}  // namespace sidedb
