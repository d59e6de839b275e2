#include "catalog/log_record.h"
#include "log_client/log_reader.h"
#include "runtime/synchronization.h"
#include "simulation/cluster/clients.h"

namespace sidedb {
namespace {

// Counts the events of one change. catalog is the one before its record.
void count_events(const CatalogChange& change, const Catalog& catalog, ProtocolEventCounts& counts) {
  using enum ProtocolEvent;
  counts.add_event(kFailover, std::holds_alternative<StartTerm>(change) && catalog.term);
  counts.add_event(kPublish, std::holds_alternative<PublishLoad>(change));
  counts.add_event(kSplit, std::holds_alternative<SplitShard>(change));
  counts.add_event(kDroppedTable, std::holds_alternative<DropTable>(change));
  if (const auto* seal = std::get_if<SealLoad>(&change)) {
    counts.add_event(kSeal);
    counts.add_event(kRepeatedSeal, catalog.find_open_load(seal->load)->seal.load == seal->load);
  } else if (const auto* put = std::get_if<PutTable>(&change)) {
    for (const auto& [id, load] : catalog.open_loads) {
      counts.add_event(kLoadAbortedByDdl, std::ranges::count(load.begin.tables, put->table.id));
    }
  } else if (const auto* placement = std::get_if<ChangeReplicas>(&change)) {
    const Shard& shard = *catalog.find_map(placement->map)->find_shard(placement->shard);
    counts.add_event(kJoin, placement->joining.size() > shard.joining.size());
    counts.add_event(kPromotion, !shard.has_replica(placement->replicas.back()));
    counts.add_event(kEviction, placement->replicas.size() < shard.replicas.size());
  }
}

void record_catalog_changes(Workload& workload, const LogBatch& batch) {
  const std::vector<CatalogChange> changes = *parse_catalog_changes(batch.catalog_changes);
  for (const CatalogChange& change : changes) {
    count_events(change, *workload.catalog, workload.event_counts);
    if (const auto* publish = std::get_if<PublishLoad>(&change)) {
      const std::string& label = workload.catalog->find_open_load(publish->load)->begin.label;
      workload.history.log.push_back({batch.end_lsn, std::stoul(label), Lsn(publish->load.value)});
    }
  }
  workload.catalog = *workload.catalog->apply(changes, batch.end_lsn);
}

// Its requests also reveal reader's half-open connections. Nothing retains the log for the observer, so after a power
// loss it must reconnect before the next primary truncates.
Task<> watch_truncation(Workload& workload, LogReader& reader) {
  for (;; co_await sleep_for(200ms)) {
    const auto response = start_task(reader.read_checkpoint(1s));
    // A request to a host without power is lost, and only a later one draws the reset.
    while (!co_await response.wait_for(30ms)) start_task(reader.read_checkpoint(1s));
    const auto checkpoint = co_await response;
    if (!checkpoint || checkpoint->first <= workload.log_start_lsn) continue;
    workload.log_start_lsn = checkpoint->first;
    workload.event_counts.add_event(ProtocolEvent::kTruncation);
  }
}

}  // namespace

Task<> run_log_observer(Workload& workload, const ClusterConfig& cluster) {
  History& history = workload.history;
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  spawn(watch_truncation(workload, *reader));
  reader->set_filter({{kEventMap, {}}});
  std::set<int64_t> event_ids;
  for (;;) {
    const Result<LogBatch> batch = co_await reader->read_batch(history.observed_lsn);
    if (!batch) {
      history.violations.push_back(fmt::format("the observer cannot read the log: {}", batch.get_error()));
      co_await sleep_for(24h);
      continue;
    }
    for (const FilteredRecord& record : batch->records) {
      Mutation mutation;
      for (MutationReader mutations(record.mutations); mutations.read_next(mutation);) {
        if (mutation.map != kEventMap) continue;  // a record with catalog changes is not filtered
        const auto [event_id, transaction_index] = decode_row(mutation.row);
        if (!event_ids.insert(event_id).second) {
          history.violations.push_back(fmt::format("sequence value {} repeats", event_id));
        }
        history.log.push_back({record.lsn, static_cast<size_t>(transaction_index)});
      }
    }
    history.observed_lsn = batch->end_lsn;
    if (!batch->catalog_changes.empty()) record_catalog_changes(workload, *batch);
  }
}

}  // namespace sidedb
