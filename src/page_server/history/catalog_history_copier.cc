#include "page_server/history/catalog_history_copier.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kHistoryApplyTimeout = 1s;
constexpr Duration kHistoryRequestTimeout = 3s;
constexpr Duration kHistoryRetryDelay = 500ms;

}  // namespace

CatalogHistoryCopier::CatalogHistoryCopier(const ClusterConfig& cluster, ReplicaStore& store, CatalogFiles& files,
                                           Checkpointer& checkpointer)
    : cluster_(cluster), store_(store), files_(files), checkpointer_(checkpointer) {
  store.add_listener(view_notifier_);
}

Task<> CatalogHistoryCopier::restore_history() {
  for (;; co_await sleep_for(kHistoryRetryDelay)) {
    while (list_missing_positions().ranges.empty()) co_await view_notifier_.wait_for(kHistoryRetryDelay);
    bool are_peers_exhausted = true;
    for (const NodeConfig* peer : cluster_.list_nodes(Role::kPageServer)) {
      if (peer->name == store_.get_config().name) continue;
      const Status status = co_await copy_history(*peer);
      are_peers_exhausted &= status.has_error(ErrorCode::kWrongServer);
    }
    if (are_peers_exhausted) unavailable_positions_ = list_missing_positions();
  }
}

bool CatalogHistoryCopier::is_recovering() const {
  LsnSet positions = list_missing_positions();
  positions.remove_set(unavailable_positions_);
  const auto has_reader = [&](LsnRange range) { return store_.get_retention().has_reader_within(range); };
  return std::ranges::any_of(positions.ranges, has_reader) || !checkpointer_.is_durable(required_checkpoint_);
}

Task<Result<CatalogHistoryPart>> CatalogHistoryCopier::export_history(ExportCatalogHistory request) {
  LsnSet positions;
  positions.add_set(request.positions);
  if (!positions.ranges.empty())
    SIDEDB_CO_TRY(co_await store_.wait_until_applied(positions.ranges.back().end, kHistoryApplyTimeout));
  co_return co_await files_.read_last_part(std::move(positions));
}

LsnSet CatalogHistoryCopier::list_missing_positions() const {
  const CatalogHistory& history = store_.get_catalog_history();
  LsnSet positions;
  positions.add_range({store_.get_retention().get_collection_horizon(), history.get_begin_lsn()});
  for (const CatalogHistoryFile& file : history.get_files()) positions.remove_range(file.positions);
  if (!positions.ranges.empty()) positions.remove_set(store_.get_retention().compute_collection_gaps());
  return positions;
}

Task<Status> CatalogHistoryCopier::copy_history(const NodeConfig& peer) {
  for (ExportCatalogHistory request; !(request.positions = list_missing_positions()).ranges.empty();) {
    SIDEDB_CO_ASSIGN(CatalogHistoryPart part,
                     co_await channels_.get_channel(peer.get_rpc_address()).call(request, kHistoryRequestTimeout));
    // The horizon may have advanced meanwhile.
    part.positions.begin = std::max(part.positions.begin, store_.get_retention().get_collection_horizon());
    if (!list_missing_positions().contains_range(part.positions)) co_return Ok{};
    const LsnRange positions = part.positions;
    SIDEDB_CO_TRY(co_await files_.write_part(std::move(part)));
    unavailable_positions_.remove_range(positions);
    const uint64_t checkpoint_number = checkpointer_.request_checkpoint();
    if (store_.get_retention().has_reader_within(positions)) required_checkpoint_ = checkpoint_number;
    if (list_missing_positions().ranges.empty()) spdlog::info("copied the missing catalogs from {}", peer.name);
  }
  co_return Ok{};
}

}  // namespace sidedb
