#include "page_server/repair/replica_verifier.h"

#include "page_server/repair/scrubber.h"

namespace sidedb {
namespace {

// Covers a few polls. A page that becomes corrupt after its verification is not noticed, so the result expires early.
constexpr Duration kResultLifetime = 2s;

SegmentPointer find_unverified_segment(const Replica& replica, const std::set<std::string>& verified_paths) {
  for (const RunPointer& run : replica.contents.runs) {
    for (const SegmentPointer& segment : run->segments) {
      if (!verified_paths.contains(segment->get_path())) return segment;
    }
  }
  return nullptr;
}

}  // namespace

bool ReplicaVerifier::poll_verification(ShardId shard) {
  if (pending_shards_.insert(shard).second) spawn(run_verification(shard));
  return verified_shards_.contains(shard);
}

Task<> ReplicaVerifier::run_verification(ShardId shard) {
  const bool is_verified = co_await verify_files(shard);
  if (is_verified) {
    verified_shards_.insert(shard);
    co_await sleep_for(kResultLifetime);
    verified_shards_.erase(shard);
  }
  pending_shards_.erase(shard);
}

Task<bool> ReplicaVerifier::verify_files(ShardId shard) {
  const Semaphore::Permit permit = co_await verification_mutex_.acquire();
  const bool has_checkpoint = co_await checkpointer_.verify_checkpoint();
  if (!has_checkpoint) co_return false;
  // The view is read again after each file, to include the files that flushes and compactions add meanwhile.
  for (std::set<std::string> verified_paths;;) {
    ServerViewPointer view = store_.get_view();
    const Replica* replica = view->find_replica(shard);
    if (!replica || replica->state != ReplicaState::kComplete) co_return false;
    const SegmentPointer segment = find_unverified_segment(*replica, verified_paths);
    if (!segment) co_return true;
    view.reset();  // its memtables must be freed when they are flushed
    const bool is_intact = co_await scrub_segment(store_, directory_, pool_, *segment);
    if (!is_intact) co_return false;
    verified_paths.insert(segment->get_path());
  }
}

}  // namespace sidedb
