#include "page_server/replicas/replica_placement.h"

#include <spdlog/spdlog.h>

#include "catalog/load_holds.h"
#include "page_server/loads/load_preview.h"

namespace sidedb {
namespace {

// Calls visit(metadata, shard) for each shard of server, in map and key order, with the metadata of an incomplete
// replica that follows the log after lsn.
template <typename Visitor>
void visit_shards(const NodeName& server, const Catalog& catalog, Lsn lsn, Visitor visit) {
  for (const auto& [map, shard_map] : catalog.maps) {
    for (const Shard& shard : shard_map->shards) {
      if (!shard.has_replica(server) && !shard.has_joining_replica(server)) continue;
      visit(ReplicaMetadata{.map = map,
                            .shard = shard.id,
                            .state = ReplicaState::kIncomplete,
                            .is_index = shard_map->table != map,
                            .start_lsn = lsn,
                            .flushed_lsn = lsn},
            shard);
    }
  }
}

}  // namespace

bool concerns_only_other_servers(const NodeName& server, const ServerView& view,
                                 std::span<const CatalogChange> changes) {
  return std::ranges::all_of(changes, [&](const CatalogChange& change) {
    if (std::holds_alternative<PutSequence>(change)) return true;
    if (const auto* split = std::get_if<SplitShard>(&change)) return !view.find_replica(split->shard);
    const auto* move = std::get_if<ChangeReplicas>(&change);
    return move && !view.find_replica(move->shard) && std::ranges::count(move->joining, server) == 0;
  });
}

std::vector<ReplicaPointer> reconcile_replicas(const NodeName& server, const ServerView& view,
                                               const CatalogTransition& transition) {
  if (transition.old_catalog.maps == transition.new_catalog.maps) return view.replicas;
  std::vector<ReplicaPointer> replicas;
  const auto add_replica = [&](Replica replica) { replicas.push_back(std::make_shared<Replica>(std::move(replica))); };
  auto next_old = view.replicas.begin();
  visit_shards(
      server, transition.new_catalog, transition.record_lsn, [&](ReplicaMetadata metadata, const Shard& shard) {
        // Most replicas are unchanged, and come in the same order.
        while (next_old != view.replicas.end() && std::tie((*next_old)->map, (*next_old)->contents.range.begin) <
                                                      std::tie(metadata.map, shard.range.begin)) {
          ++next_old;
        }
        if (next_old != view.replicas.end() && (*next_old)->shard == shard.id &&
            (*next_old)->is_index == metadata.is_index) {
          return replicas.push_back(*next_old);
        }
        if (const Replica* existing = view.find_replica_of_key(metadata.map, shard.range.begin)) {
          Replica replica = existing->shard == shard.id ? *existing : make_child_replica(*existing, shard);
          replica.is_index = metadata.is_index;  // the map of a staging table may have become an index
          add_replica(std::move(replica));
          return;
        }
        if (!transition.old_catalog.find_map(metadata.map)) {
          metadata.state = ReplicaState::kComplete;
          metadata.creation_lsn = transition.record_lsn;
          metadata.flushed_lsn = transition.from_lsn;  // the record that creates a map may also write to it
        }
        add_replica(make_replica(std::move(metadata), shard.range));
      });
  const size_t live_count = replicas.size();
  for (const ReplicaPointer& replica : view.replicas) {
    if (transition.new_catalog.find_map(replica->map)) continue;
    // A snapshot can keep many thousands of these, so they are neither copied nor sorted again.
    if (replica->drop_lsn) {
      replicas.push_back(replica);
      continue;
    }
    Replica dropped = *replica;
    dropped.drop_lsn = transition.record_lsn;
    dropped.dropped_replica_count = transition.old_catalog.find_map(replica->map)->replica_count;
    add_replica(std::move(dropped));
  }
  std::ranges::inplace_merge(replicas, replicas.begin() + live_count, {},
                             [](const ReplicaPointer& replica) { return replica->map; });
  return replicas;
}

std::vector<Replica> make_incomplete_replicas(const NodeName& server, const Catalog& catalog, Lsn lsn) {
  std::vector<Replica> replicas;
  visit_shards(server, catalog, lsn, [&](ReplicaMetadata metadata, const Shard& shard) {
    replicas.push_back(make_replica(std::move(metadata), shard.range));
  });
  return replicas;
}

std::vector<ReplicaPointer> skip_mutations(const ServerView& view, Lsn applied_lsn, Lsn lsn) {
  std::vector<ReplicaPointer> replicas;
  for (const ReplicaPointer& previous : view.replicas) {
    Replica replica = *previous;
    const Lsn rewound_lsn = replica.rewound_term == view.catalog->term ? replica.rewound_lsn : Lsn();
    const Lsn known_lsn = std::max({replica.flushed_lsn, applied_lsn, rewound_lsn});
    const bool has_all_mutations =
        lsn <= known_lsn || lsn < replica.start_lsn || (replica.drop_lsn && replica.drop_lsn <= known_lsn);
    if (!has_all_mutations) {
      replica = make_replica(*previous, previous->contents.range);
      replica.contents.runs = previous->contents.runs;
      replica.state = ReplicaState::kIncomplete;
      replica.first_missing_publish_lsn = {};
      replica.start_lsn = lsn;
    }
    if (!replica.has_unflushed_mutations()) replica.flushed_lsn = std::max(replica.flushed_lsn, lsn);
    replicas.push_back(std::make_shared<Replica>(std::move(replica)));
  }
  return replicas;
}

std::vector<ReplicaPointer> skip_catalog_changes(const NodeName& server, const ServerView& view, Lsn applied_lsn,
                                                 const Catalog& catalog, Lsn lsn) {
  std::vector<ReplicaPointer> replicas = skip_mutations(view, applied_lsn, lsn);
  std::erase_if(replicas, [](const ReplicaPointer& replica) { return !replica->drop_lsn; });
  for (Replica& replica : make_incomplete_replicas(server, catalog, lsn)) {
    replicas.push_back(std::make_shared<Replica>(std::move(replica)));
  }
  std::ranges::stable_sort(replicas, {}, [](const ReplicaPointer& replica) { return replica->map; });
  return replicas;
}

void adopt_load(std::vector<ReplicaPointer>& replicas, const Result<PreparedLoadPointer>& prepared,
                const OpenLoad& load, const CatalogTransition& transition) {
  for (ReplicaPointer& replica : replicas) {
    const ShardMap* shard_map = transition.new_catalog.find_map(replica->map);
    if (!shard_map || std::ranges::count(load.begin.tables, shard_map->table) == 0) continue;
    const VersionStamp stamp = load.get_stamp(replica->map, transition.record_lsn);
    Result<SortedRun> run =
        prepared ? (*prepared)->make_run(replica->map, replica->contents.range, stamp) : prepared.get_error();
    auto updated = std::make_shared<Replica>(*replica);
    if (updated->is_index && load.begin.mode == LoadMode::kDelete) updated->deleted_row_count += load.seal.row_count;
    if (run) {
      for (SortedRun& added : list_published_runs(load, replica->map, *run, transition.record_lsn)) {
        if (load.begin.mode == LoadMode::kDelete &&
            needs_tombstones_of_absent_keys(transition.old_catalog, replica->map))
          added.kind = RunKind::kVersions;
        updated->add_run(added);
      }
    } else {
      spdlog::info("the replica of shard {} is incomplete: {}", replica->shard, run.get_error());
      if (updated->state != ReplicaState::kIncomplete) updated->first_missing_publish_lsn = transition.record_lsn;
      updated->state = ReplicaState::kIncomplete;
      updated->history_of_new_runs.reset();
      updated->missing_publish_lsn = transition.record_lsn;
    }
    replica = std::move(updated);
  }
}

}  // namespace sidedb
