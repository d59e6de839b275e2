#include "page_server/replicas/retired_replicas.h"

namespace sidedb {
namespace {

constexpr ShardId kRetiredShardFlag{ShardId::get_maximum().value / 2 + 1};
// As the delay of the log's truncation. A long snapshot must not keep a move from freeing disk space.
constexpr Duration kMaximumRetirement = 15s;

}  // namespace

void update_retired_replicas(std::vector<ReplicaPointer>& replicas, const ServerView& view,
                             const CatalogTransition& transition, bool is_replaying) {
  if (transition.old_catalog.maps == transition.new_catalog.maps) return;
  const ServerView next_view{.replicas = replicas};
  const auto is_held = [&](const ReplicaPointer& replica) {
    return !next_view.find_overlapping_replicas(get_original_map(replica->map), replica->contents.range).empty();
  };
  std::erase_if(replicas,
                [&](const ReplicaPointer& replica) { return is_retired_map(replica->map) && is_held(replica); });
  for (const ReplicaPointer& replica : view.replicas) {
    const bool has_rows = replica->state != ReplicaState::kIncomplete || replica->first_missing_publish_lsn;
    if (replica->drop_lsn || !has_rows || is_held(replica)) continue;
    const auto retired = std::make_shared<Replica>(*replica);
    retired->map = get_retired_map(replica->map);
    retired->shard = ShardId(replica->shard.value | kRetiredShardFlag.value);
    retired->drop_lsn = transition.record_lsn;
    if (!is_replaying) retired->expiration_time = get_monotonic_time() + kMaximumRetirement;
    const auto get_key = [](const ReplicaPointer& other) { return std::tie(other->map, other->contents.range.begin); };
    replicas.insert(std::ranges::upper_bound(replicas, get_key(retired), {}, get_key), retired);
  }
}

}  // namespace sidedb
