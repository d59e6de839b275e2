#include "page_server/persistence/server_checkpoint.h"

#include <spdlog/spdlog.h>

#include "page_server/persistence/outline_file.h"

namespace sidedb {
namespace {

Result<SegmentPointer> recover_segment(DataDirectory& directory, const StoredSegment& stored,
                                       const StoredOutlines& outlines) {
  const auto outline = outlines.find(stored.footer_hash);
  if (outline == outlines.end()) return directory.open_stored_segment(stored);
  return SegmentFile::open_with_outline(directory.get_file_system(), directory.get_path(stored.file_name),
                                        directory.get_page_cache(), outline->second);
}

// By file name. The children of a split share segments.
using OpenSegments = std::map<std::string, Result<SegmentPointer>>;

// A small segment has no outline and takes a disk read, so the threads of pool open several at a time.
Task<OpenSegments> open_segments(DataDirectory& directory, Executor& pool, std::span<const StoredReplica> replicas) {
  const StoredOutlines outlines = co_await run_blocking(pool, [&] { return read_outline_file(directory); });
  std::map<std::string, Future<Result<SegmentPointer>>> futures;
  for (const StoredReplica& replica : replicas) {
    for (const StoredRun& run : replica.runs) {
      for (const StoredSegment& file : run.segments) {
        const auto [entry, is_new] = futures.try_emplace(file.file_name);
        if (!is_new) continue;
        pool.post([&, future = entry->second] { future.set_value(recover_segment(directory, file, outlines)); });
      }
    }
  }
  OpenSegments segments;
  for (const auto& [file_name, future] : futures) segments.emplace(file_name, co_await future);
  co_return segments;
}

Result<ReplicaPointer> recover_replica(const StoredReplica& stored, const OpenSegments& segments) {
  Replica replica = make_replica(stored.metadata, stored.range);
  for (auto stored_run = stored.runs.rbegin(); stored_run != stored.runs.rend(); ++stored_run) {
    SortedRun run{.load_stamp = stored_run->load_stamp, .kind = stored_run->kind};
    for (const StoredSegment& file : stored_run->segments) {
      const Result<SegmentPointer>& segment = segments.at(file.file_name);
      if (segment.has_error(ErrorCode::kDataCorrupted) || segment.has_error(ErrorCode::kUndefinedFile)) {
        spdlog::warn("the replica of shard {} is incomplete: {}", replica.shard, segment.get_error());
        replica.state = ReplicaState::kIncomplete;
        replica.first_missing_publish_lsn = {};
        continue;
      }
      SIDEDB_TRY(segment);
      run.segments.push_back(*segment);
    }
    replica.add_run(run);
  }
  return std::make_shared<Replica>(std::move(replica));
}

Result<std::string> read_checkpoint_payload(DataDirectory& directory) {
  return read_metadata_file(directory.get_file_system(), directory.get_checkpoint_path(), kPageServerFormatVersion);
}

}  // namespace

std::vector<StoredRun> make_stored_runs(const Replica& replica) {
  std::vector<StoredRun> stored_runs;
  for (const RunPointer& run : replica.contents.runs) {
    StoredRun& stored_run = stored_runs.emplace_back(StoredRun{.load_stamp = run->load_stamp, .kind = run->kind});
    for (const SegmentPointer& segment : run->segments) {
      const SegmentSummary& summary = segment->get_summary();
      stored_run.segments.push_back({get_file_name(*segment), summary.size_bytes, summary.footer_hash});
    }
  }
  return stored_runs;
}

FileNameSet list_file_names(const std::vector<ReplicaPointer>& replicas) {
  FileNameSet file_names;
  for (const ReplicaPointer& replica : replicas) {
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) file_names.insert(get_file_name(*segment));
    }
  }
  return file_names;
}

ServerCheckpoint make_checkpoint(ReplicaStore& store) {
  ServerCheckpoint checkpoint{store.get_config().name, store.get_catalog_position(),
                              store.get_retention().get_horizon(), store.get_catalog_history().make_stored_history()};
  const ServerViewPointer view = store.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    checkpoint.replicas.push_back({*replica, replica->contents.range, make_stored_runs(*replica)});
  }
  checkpoint.history_gaps = store.get_retention().get_gaps();
  checkpoint.cluster_id = get_environment().log_identity.get_identity().cluster_id;
  return checkpoint;
}

Result<uint64_t> write_checkpoint(DataDirectory& directory, const ServerCheckpoint& checkpoint) {
  SIDEDB_TRY(directory.sync_segment_directory());
  const std::string payload = serialize(checkpoint);
  SIDEDB_TRY(write_metadata_file(directory.get_file_system(), directory.get_checkpoint_path(), kPageServerFormatVersion,
                                 payload));
  return compute_checksum(payload);
}

Result<uint64_t> read_checkpoint_checksum(DataDirectory& directory) {
  SIDEDB_ASSIGN(const std::string payload, read_checkpoint_payload(directory));
  return compute_checksum(payload);
}

Task<Result<RecoveredState>> recover_state(DataDirectory& directory, Executor& pool) {
  const Result<std::string> payload = co_await run_blocking(pool, [&] { return read_checkpoint_payload(directory); });
  if (payload.has_error(ErrorCode::kUndefinedFile)) co_return RecoveredState{};
  if (payload.has_error(ErrorCode::kDataCorrupted)) {
    spdlog::warn("restoring all replicas from the log and from peers: {}", payload.get_error());
    co_return RecoveredState{};
  }
  SIDEDB_CO_TRY(payload);
  SIDEDB_CO_ASSIGN(const ServerCheckpoint checkpoint, deserialize<ServerCheckpoint>(*payload));
  SIDEDB_CO_TRY(directory.check_owner(checkpoint.server));
  RecoveredState state{checkpoint.catalog_position, checkpoint.history_horizon};
  state.history_gaps = checkpoint.history_gaps;
  state.cluster_id = checkpoint.cluster_id;
  SIDEDB_CO_ASSIGN(state.catalog_history, CatalogHistory::restore(checkpoint.catalog_history));
  const OpenSegments segments = co_await open_segments(directory, pool, checkpoint.replicas);
  for (const StoredReplica& stored : checkpoint.replicas) {
    SIDEDB_CO_ASSIGN(state.replicas.emplace_back(), recover_replica(stored, segments));
  }
  co_return state;
}

}  // namespace sidedb
