#include <spdlog/spdlog.h>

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
  } else if (const auto* publish = std::get_if<PublishLoad>(&change)) {
    const LoadMode mode = catalog.find_open_load(publish->load)->begin.mode;
    counts.add_event(kPublishedUpdate, mode == LoadMode::kUpdate);
    counts.add_event(kPublishedDelete, mode == LoadMode::kDelete);
    counts.add_event(kPublishedReplacement, mode == LoadMode::kReplaceTable);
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
      const BeginLoad& begin = workload.catalog->find_open_load(publish->load)->begin;
      workload.history.log.push_back(
          {batch.end_lsn, std::stoul(begin.label), Lsn(publish->load.value), begin.since_lsn});
    }
  }
  workload.catalog = *workload.catalog->apply(changes, batch.end_lsn);
}

void record_batch(Workload& workload, const LogBatch& batch, std::set<int64_t>& event_ids) {
  History& history = workload.history;
  for (const FilteredRecord& record : batch.records) {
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
  history.observed_lsn = batch.end_lsn;
  if (!batch.catalog_changes.empty()) record_catalog_changes(workload, batch);
}

// A host that has restarted after a power loss resets a connection only when something is sent on it.
Task<> detect_half_open_connection(LogReader& reader) {
  for (;; co_await sleep_for(250ms)) start_task(reader.read_checkpoint(1s));
}

// Nothing retains the log for the observer. It has a reader for each log node, so that a slow node delays no other one
// until the log is truncated. If all of them miss a record, the checker reports it as absent from the log.
Task<> follow_log_node(Workload& workload, NodeConfig node, std::set<int64_t>& event_ids) {
  const ClusterConfig cluster{.nodes = {node}};
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  reader->set_filter({{kEventMap, {}}});
  spawn(detect_half_open_connection(*reader));
  for (;;) {
    const Lsn from_lsn = workload.history.observed_lsn;
    const Result<LogBatch> batch = co_await reader->read_batch(from_lsn);
    if (workload.history.observed_lsn != from_lsn) continue;
    if (batch) {
      record_batch(workload, *batch, event_ids);
    } else {
      spdlog::info("the observer cannot read the log of {}: {}", node.name, batch.get_error());
      co_await sleep_for(200ms);
    }
  }
}

}  // namespace

Task<> run_log_observer(Workload& workload, const ClusterConfig& cluster) {
  std::set<int64_t> event_ids;
  std::set<NodeName> followed_names;
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  for (;; co_await sleep_for(200ms)) {
    cluster.members.update_quorum_members(*workload.catalog->members);
    cluster.members.update_members(*workload.catalog->members);
    for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) {
      if (followed_names.insert(node->name).second) spawn(follow_log_node(workload, *node, event_ids));
    }
    const auto checkpoint = co_await reader->read_checkpoint(1s);
    if (!checkpoint || checkpoint->first <= workload.log_start_lsn) continue;
    workload.log_start_lsn = checkpoint->first;
    workload.event_counts.add_event(ProtocolEvent::kTruncation);
  }
}

}  // namespace sidedb
