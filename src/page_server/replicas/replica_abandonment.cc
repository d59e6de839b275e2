#include "page_server/replicas/replica_abandonment.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLogRequestTimeout = 10s;

Task<Result<CatalogPointer>> read_latest_catalog(LogReader& log_reader) {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader.read_latest_lsn(kLogRequestTimeout));
  co_return co_await log_reader.read_catalog(lsn, kLogRequestTimeout);
}

bool has_moved_away(const Catalog& catalog, const NodeName& server, const Replica& replica) {
  const ShardMap* map = catalog.find_map(replica.map);
  return map != nullptr &&
         std::ranges::none_of(map->find_overlapping_shards(replica.contents.range), [&](const Shard& shard) {
           return shard.has_replica(server) || shard.has_joining_replica(server);
         });
}

void abandon_replicas(ReplicaStore& store, Lsn catalog_lsn, absl::FunctionRef<bool(const Replica&)> is_removed) {
  if (catalog_lsn < store.get_view()->catalog->lsn) return;
  const ServerViewPointer view = store.get_view();
  std::vector<ReplicaPointer> replicas = view->replicas;
  for (ReplicaPointer& replica : replicas) {
    if ((replica->is_abandoned && replica->contents.runs.empty()) || !is_removed(*replica)) continue;
    spdlog::warn("the disk is full; discarding shard {}, which the log removes by LSN {}", replica->shard, catalog_lsn);
    Replica abandoned = make_replica(*replica, replica->contents.range);
    abandoned.state = ReplicaState::kIncomplete;
    abandoned.first_missing_publish_lsn = {};
    abandoned.is_abandoned = true;
    replica = std::make_shared<Replica>(std::move(abandoned));
  }
  if (replicas != view->replicas) store.replace_replicas(std::move(replicas));
}

}  // namespace

Task<> abandon_removed_replicas(ReplicaStore& store, const Flusher& flusher, LogReader& log_reader) {
  const NodeConfig& config = store.get_config();
  // Within this time, a snapshot from before a drop may still take or renew its lease.
  const Duration history_duration = std::max(config.settings.minimum_history_ms, config.settings.read_lease_ms) * 1ms;
  CatalogPointer earlier_catalog;  // the maps that it lacks are the next to go
  for (TimePoint earlier_time;; co_await sleep_for(kPollInterval)) {
    if (!flusher.is_blocked_by_full_disk()) continue;
    const Result<CatalogPointer> catalog = co_await read_latest_catalog(log_reader);
    if (!catalog) continue;
    abandon_replicas(store, (*catalog)->lsn,
                     [&](const Replica& replica) { return has_moved_away(**catalog, config.name, replica); });
    if (!earlier_catalog) {
      earlier_catalog = *catalog;
      earlier_time = get_monotonic_time();
    } else if (get_monotonic_time() > earlier_time + history_duration &&
               !store.get_retention().has_reader_within({Lsn(), earlier_catalog->lsn})) {
      abandon_replicas(store, earlier_catalog->lsn,
                       [&](const Replica& replica) { return earlier_catalog->find_map(replica.map) == nullptr; });
      earlier_catalog.reset();
    }
  }
}

Task<> abandon_aborted_loads(ReplicaStore& store, const Flusher& flusher, std::unique_ptr<LogReader> log_reader,
                             std::function<void(LoadId)> discard_load) {
  for (;; co_await sleep_for(kPollInterval)) {
    const CatalogPointer applied_catalog = store.get_view()->catalog;
    if (applied_catalog->open_loads.empty() || !flusher.is_blocked_by_full_disk()) continue;
    const Result<CatalogPointer> catalog = co_await read_latest_catalog(*log_reader);
    if (!catalog || (*catalog)->lsn < applied_catalog->lsn) continue;
    for (const auto& [id, load] : applied_catalog->open_loads) {
      if ((*catalog)->find_open_load(id)) continue;
      const std::string& label = load.begin.label;
      const Result<LabelPage> labels = co_await log_reader->read_labels((*catalog)->lsn, label, 1, kLogRequestTimeout);
      // An expired label may have been published.
      if (!labels || (is_generated_label(label) && label <= labels->last_expired_label)) continue;
      const PublishedLoad* published = labels->find_load(label);
      if (published == nullptr || published->id != id) discard_load(id);
    }
  }
}

}  // namespace sidedb
