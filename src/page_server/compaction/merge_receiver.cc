#include "page_server/compaction/merge_receiver.h"

#include <spdlog/spdlog.h>

#include "page_server/compaction/merge_policy.h"
#include "page_server/indexes/index_warmer.h"

namespace sidedb {
namespace {

// The sender's applied position and history horizon may be slightly ahead. They are awaited for this long.
constexpr Duration kCatchUpTimeout = 2s;
constexpr Duration kCatchUpPollInterval = 20ms;
// A replica with fewer rows, in percent of the sender's, has had this merge already.
constexpr uint64_t kMinimumRowPercent = 90;
// Each has one request of about 1 MiB in memory.
constexpr size_t kMaximumMergeCount = 8;

bool has_version_up_to(const SortedRun& run, Lsn lsn) {
  if (run.load_stamp) return run.load_stamp->visibility <= lsn;
  return std::ranges::any_of(run.segments,
                             [&](const SegmentPointer& segment) { return run.has_visible_version(*segment, lsn); });
}

Error make_busy_error(ShardId shard) {
  return make_error(ErrorCode::kLockNotAvailable, "the runs of shard {} are being flushed or merged", shard);
}

}  // namespace

MergeReceiver::MergeReceiver(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
                             Flusher& flusher, MergeClaims& claims, Executor& pool,
                             std::function<void(ShardId)> on_install)
    : store_(store),
      directory_(directory),
      checkpointer_(checkpointer),
      flusher_(flusher),
      claims_(claims),
      pool_(pool),
      on_install_(std::move(on_install)) {}

Result<Replica> MergeReceiver::get_target_replica(const BeginSharedMerge& request) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(request.shard);
  // After a restart the runs may hold versions that are ahead of the applied position.
  if (!replica || !replica->can_compact() || replica->contents.range != request.range ||
      store_.get_applied_lsn() < store_.get_catalog_position()) {
    return make_error(ErrorCode::kWrongServer, "page server {} has no current and complete replica of shard {}",
                      store_.get_config().name, request.shard);
  }
  return *replica;
}

Task<Result<Lsn>> MergeReceiver::begin_merge(const BeginSharedMerge& request) {
  // Like a compaction, the output leaves the space that flushes need.
  const auto merge = std::make_shared<Merge>(directory_, store_.get_config().settings.memory_bytes);
  {
    SIDEDB_CO_ASSIGN(const Replica replica, get_target_replica(request));
    if (!claims_.list_claims(request.shard).empty()) co_return make_busy_error(request.shard);
    if (merges_.size() >= kMaximumMergeCount) {
      co_return make_error(ErrorCode::kLockNotAvailable, "page server {} already receives {} merges",
                           store_.get_config().name, merges_.size());
    }
    const uint64_t row_count = estimate_existing_row_bounds(replica.contents).second;
    if (row_count < request.row_count / 100 * kMinimumRowPercent) {
      co_return make_error(ErrorCode::kPreconditionFailed, "shard {} needs no merge: it has {} rows, and the sender {}",
                           request.shard, row_count, request.row_count);
    }
    merge->claim = claims_.add_claim({request.shard, replica.contents.runs, /*is_remote=*/true});
  }
  SIDEDB_CO_TRY(co_await wait_for_horizons(request.shard, request.horizons));
  SIDEDB_CO_ASSIGN(const Lsn cutoff_lsn, co_await cut_replica(request, *merge->claim));
  if (!merges_.emplace(request.merge_id, merge).second) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "merge_id {} is in use", request.merge_id);
  }
  spawn(supervise_merge(request.merge_id, merge));
  co_return cutoff_lsn;
}

Task<Result<Lsn>> MergeReceiver::cut_replica(const BeginSharedMerge& request, MergeClaims::Claim& claim) {
  SIDEDB_CO_ASSIGN(Replica replica, get_target_replica(request));
  const Lsn cutoff_lsn = store_.get_applied_lsn();
  if (replica.has_unflushed_mutations()) {
    replica = {};  // its memtables must be freed when they are flushed
    const Status status = co_await flusher_.flush_replica(request.shard);
    if (status.has_error(ErrorCode::kPreconditionFailed)) co_return make_busy_error(request.shard);
    SIDEDB_CO_TRY(status);
    SIDEDB_CO_ASSIGN(replica, get_target_replica(request));
  }
  if (claims_.list_claims(request.shard).size() > 1) co_return make_busy_error(request.shard);
  claim.runs.clear();
  for (const RunPointer& run : replica.contents.runs) {
    if (!has_version_up_to(*run, cutoff_lsn)) continue;
    if (run->is_deferred() || run->compute_maximum_visibility() > cutoff_lsn) co_return make_busy_error(request.shard);
    claim.runs.push_back(run);
  }
  if (claim.runs.empty()) co_return make_error(ErrorCode::kPreconditionFailed, "shard {} has no run", request.shard);
  co_return cutoff_lsn;
}

Task<> MergeReceiver::supervise_merge(uint64_t merge_id, MergePointer merge) {
  while (!merge->has_ended) {
    if (co_await merge->request_notifier.wait_for(kSharedMergeTimeout)) continue;
    spdlog::info("the shared merge of shard {} timed out", merge->claim->shard);
    merge->has_ended = true;
  }
  merges_.erase(merge_id);
  const Semaphore::Permit permit = co_await merge->mutex.acquire();
  merge->claim.reset();
  for (std::string& file_name : merge->file_names) checkpointer_.track_file(std::move(file_name));
  // A temporary file that stays is removed at the next start.
  std::ignore = co_await run_blocking(pool_, [&] { return merge->receiver.discard_parts(); });
}

Task<Status> MergeReceiver::run_step(uint64_t merge_id, std::function<Task<Status>(Merge&)> step) {
  const Error unknown_error = make_error(ErrorCode::kPreconditionFailed, "shared merge {} has ended", merge_id);
  const auto found = merges_.find(merge_id);
  if (found == merges_.end()) co_return unknown_error;
  const MergePointer merge = found->second;
  merge->request_notifier.notify();
  const Semaphore::Permit permit = co_await merge->mutex.acquire();
  if (merge->has_ended) co_return unknown_error;
  Status status = co_await step(*merge);
  merge->has_ended |= !status;
  merge->request_notifier.notify();
  co_return status;
}

Task<Status> MergeReceiver::write_output(const WriteMergeOutput& request) {
  return run_step(request.merge_id, [this, &request](Merge& merge) {
    return run_blocking(pool_, [this, &merge, &request] { return write_parts(merge, request.parts); });
  });
}

Status MergeReceiver::write_parts(Merge& merge, std::span<const MergeOutputPart> parts) {
  for (const MergeOutputPart& part : parts) {
    SIDEDB_TRY(merge.receiver.write_part(part.part_index, part.bytes));
    if (!part.segment) continue;
    const std::string& file_name = merge.file_names.emplace_back(directory_.make_run_file_name());
    const StoredSegment stored{file_name, part.segment->size_bytes, part.segment->footer_hash};
    SIDEDB_ASSIGN(SegmentPointer segment, merge.receiver.finish_segment(stored, &*part.segment));
    merge.output.segments.push_back(std::move(segment));
  }
  return Ok{};
}

Task<Status> MergeReceiver::finish_merge(const FinishSharedMerge& request) {
  return run_step(request.merge_id, [this, &request](Merge& merge) { return install_output(merge, request); });
}

// The sender may have collected positions that only this server has leased.
bool MergeReceiver::can_lose_history(ShardId shard, const RetentionHorizons& collected) {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(shard);
  if (!replica) return false;
  LsnSet lost_positions = collected.get_collected_positions();
  const RetentionHorizons horizons = compute_merge_horizons(*replica, store_);
  lost_positions.remove_set(horizons.get_collected_positions());
  lost_positions.remove_set(replica->get_collected_history().get_collected_positions());
  return lost_positions.ranges.empty() && collected.tombstone <= horizons.tombstone;
}

Task<Status> MergeReceiver::wait_for_horizons(ShardId shard, const RetentionHorizons& collected) {
  for (const TimePoint deadline = get_monotonic_time() + kCatchUpTimeout; !can_lose_history(shard, collected);
       co_await sleep_for(kCatchUpPollInterval)) {
    if (get_monotonic_time() < deadline) continue;
    co_return make_error(ErrorCode::kPreconditionFailed,
                         "page server {} needs more history of shard {} than the sender", store_.get_config().name,
                         shard);
  }
  co_return Ok{};
}

Task<Status> MergeReceiver::install_output(Merge& merge, const FinishSharedMerge& request) {
  const ShardId shard = merge.claim->shard;
  if (merge.output.segments.size() != request.segment_count) {
    co_return make_error(ErrorCode::kProtocolViolation, "the merge of shard {} has segment_count {}, but {} arrived",
                         shard, request.segment_count, merge.output.segments.size());
  }
  co_await warm_index_run({{}, {}, merge.claim->runs}, merge.output, pool_);
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.lsn, kCatchUpTimeout));
  SIDEDB_CO_TRY(co_await wait_for_horizons(shard, request.collected));
  Replica replica = *store_.get_view()->find_replica(shard);
  if (!replica.replace_runs(merge.claim->runs, std::move(merge.output))) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the runs of shard {} changed during its merge", shard);
  }
  replica.record_peer_history(request.collected);
  store_.replace_replica(std::move(replica));
  ++installed_count_;
  merge.has_ended = true;
  on_install_(shard);
  co_return Ok{};
}

Task<Status> MergeReceiver::cancel_merge(const CancelSharedMerge& request) {
  if (const auto found = merges_.find(request.merge_id); found != merges_.end()) {
    found->second->has_ended = true;
    found->second->request_notifier.notify();
  }
  co_return Ok{};
}

}  // namespace sidedb
