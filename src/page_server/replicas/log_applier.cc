#include "page_server/replicas/log_applier.h"

#include <spdlog/spdlog.h>

#include "catalog/log_record.h"
#include "page_server/replicas/replica_abandonment.h"
#include "page_server/replicas/replica_placement.h"
#include "page_server/replicas/retired_replicas.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kLogRequestTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kProbeInterval = 500ms;

}  // namespace

Task<> LogApplier::follow_log() {
  spawn(probe_log());
  spawn(detect_catch_up());
  spawn(abandon_removed_replicas(store_, flusher_, *log_reader_));
  log_reader_->list_gained_maps = std::bind_front(&LogApplier::list_gained_maps, this);
  update_filter();
  for (;;) {
    Result<LogBatch> batch = co_await log_reader_->read_batch(store_.get_applied_lsn());
    if (batch) {
      const uint64_t mutation_bytes = apply_batch(*batch);
      batch->records.clear();  // the flush of a large record needs their memory
      co_await flusher_.wait_for_memory(mutation_bytes);
      co_await yield_to_loop();
      continue;
    }
    Status status = batch.get_error();
    // The checkpoint may precede the lost records. If not, the log nodes do not confirm it.
    if (batch.has_error(ErrorCode::kObjectNotInPrerequisiteState))
      get_environment().restart_node(batch.get_error().message);
    if (batch.has_error(ErrorCode::kLogTruncated)) status = co_await skip_truncated_log();
    if (!status) {
      spdlog::debug("cannot read the log after LSN {}: {}", store_.get_applied_lsn(), status.get_error());
      co_await sleep_for(kRetryDelay);
    }
  }
}

Task<> LogApplier::probe_log() {
  for (;; co_await sleep_for(kProbeInterval)) {
    if (co_await binding_.check_log_end(*log_reader_, kLogRequestTimeout)) store_.record_log_contact();
  }
}

Task<> LogApplier::detect_catch_up() {
  const uint64_t catch_up_number = ++catch_up_count_;
  checkpointer_.set_caught_up(false);
  const Result<Lsn> latest_lsn =
      co_await retry_with_backoff({kRetryDelay, kRetryDelay, std::nullopt, is_any_error},
                                  [this] { return log_reader_->read_latest_lsn(kLogRequestTimeout); });
  while (!co_await store_.wait_until_applied(*latest_lsn, 10s)) {
    spdlog::info("applied LSN {} of {}", store_.get_applied_lsn(), *latest_lsn);
  }
  // An earlier disk of this server may have reported a flush up to latest_lsn, so the log before it may go at any time.
  co_await flusher_.flush_until(*latest_lsn);
  if (catch_up_number == catch_up_count_) checkpointer_.set_caught_up(true);
}

uint64_t LogApplier::apply_batch(LogBatch& batch) {
  std::span<const FilteredRecord> records = batch.records;
  uint64_t mutation_bytes = 0;
  for (const FilteredRecord& record : records) mutation_bytes += record.mutations.size();
  // A checkpoint already reflects the catalog changes up to its position.
  if (!batch.catalog_changes.empty() && batch.end_lsn > store_.get_catalog_position()) {
    // The mutations of the record with the changes follow them.
    const size_t earlier_count =
        std::ranges::lower_bound(records, batch.end_lsn, {}, &FilteredRecord::lsn) - records.begin();
    memtable_writer_.insert_records(*store_.get_view(), records.first(earlier_count));
    records = records.subspan(earlier_count);
    apply_catalog_changes(batch.end_lsn, batch.catalog_changes);
  }
  memtable_writer_.insert_records(*store_.get_view(), records);
  if (batch.end_lsn > store_.get_applied_lsn()) store_.record_log_contact();
  binding_.update_position(batch.end_lsn);
  store_.advance_applied_lsn(batch.end_lsn);
  return mutation_bytes;
}

void LogApplier::apply_catalog_changes(Lsn record_lsn, std::string serialized_changes) {
  const ServerViewPointer view = store_.get_view();
  CatalogHistory& history = store_.get_catalog_history();
  const Status status = history.append_changes(record_lsn, serialized_changes);
  SIDEDB_CHECK(status, "the committed record at LSN {} does not apply: {}", record_lsn, status.get_error());

  const CatalogTransition transition{*view->catalog, *history.get_latest_catalog(), store_.get_applied_lsn(),
                                     record_lsn};
  const NodeName& server = store_.get_config().name;
  const std::vector<CatalogChange> changes = *parse_catalog_changes(serialized_changes);
  if (concerns_only_other_servers(server, *view, changes)) return store_.replace_replicas(view->replicas);
  std::vector<ReplicaPointer> replicas = reconcile_replicas(server, *view, transition);
  update_retired_replicas(replicas, *view, transition, /*is_replaying=*/!checkpointer_.is_caught_up());
  for (const CatalogChange& change : changes) {
    if (std::holds_alternative<RestoreCatalog>(change)) labels_.record_publish(*view->catalog, changes, record_lsn);
    if (const auto* publish = std::get_if<PublishLoad>(&change)) {
      labels_.record_publish(*view->catalog, changes, record_lsn);
      adopt_load(replicas, prepared_loads_.publish_load(publish->load, publish->manifest_hash),
                 *view->catalog->find_open_load(publish->load), transition);
    }
  }
  store_.replace_replicas(std::move(replicas));
  update_filter();
}

std::vector<MapId> LogApplier::list_gained_maps(Lsn record_lsn, std::string_view serialized_changes) const {
  std::vector<MapId> maps;
  if (record_lsn <= store_.get_catalog_position()) return maps;
  const CatalogPointer old_catalog = store_.get_catalog_history().get_latest_catalog();
  const auto changes = parse_catalog_changes(serialized_changes);
  const Result<CatalogPointer> catalog = changes ? old_catalog->apply(*changes, record_lsn) : changes.get_error();
  if (!catalog) return maps;  // apply_catalog_changes() reports it
  const NodeName& server = store_.get_config().name;
  const auto is_local = [&](const Shard& shard) {
    return shard.has_replica(server) || shard.has_joining_replica(server);
  };
  for (const auto& [map, shard_map] : (*catalog)->maps) {
    if (shard_map.get() != old_catalog->find_map(map) && std::ranges::any_of(shard_map->shards, is_local))
      maps.push_back(map);
  }
  return maps;
}

Task<Status> LogApplier::skip_truncated_log() {
  SIDEDB_CO_ASSIGN(const auto checkpoint, co_await log_reader_->read_checkpoint(kLogRequestTimeout));
  const auto& [lsn, catalog] = checkpoint;
  if (lsn <= store_.get_applied_lsn()) {
    co_return make_error(ErrorCode::kUnavailable, "the log's checkpoint at LSN {} is not ahead of this server", lsn);
  }
  spdlog::warn("the log between LSN {} and LSN {} was truncated; the replicas that need it are copied from peers",
               store_.get_applied_lsn(), lsn);
  // After a loss of commits, a later term can begin before the position of this server.
  if (catalog->lsn <= store_.get_catalog_position() && catalog->term <= store_.get_view()->catalog->term) {
    store_.replace_replicas(skip_mutations(*store_.get_view(), store_.get_applied_lsn(), lsn));
  } else {
    checkpointer_.orphan_all_files();
    store_.reset_catalog(lsn, catalog);
    labels_.record_skipped_log(lsn);
    store_.replace_replicas(
        skip_catalog_changes(store_.get_config().name, *store_.get_view(), store_.get_applied_lsn(), *catalog, lsn));
  }
  binding_.update_position(lsn);
  store_.advance_applied_lsn(lsn);
  update_filter();
  spawn(detect_catch_up());
  co_return Ok{};
}

void LogApplier::update_filter() {
  std::vector<MapRange> ranges;
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    if (replica->drop_lsn && replica->drop_lsn <= store_.get_applied_lsn()) continue;
    const KeyRange& range = replica->contents.range;
    if (!ranges.empty() && ranges.back().map == replica->map && ranges.back().range.end == range.begin) {
      ranges.back().range.end = range.end;
    } else {
      ranges.push_back({replica->map, range});
    }
  }
  if (filter_ == ranges) return;
  filter_ = ranges;
  log_reader_->set_filter(std::move(ranges));
}

}  // namespace sidedb
