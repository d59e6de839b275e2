#include "catalog/shard_list.h"

#include <algorithm>

#include "common/check.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumChunkSize = 128;

}  // namespace

bool Shard::has_replica(const NodeName& server) const { return std::ranges::count(replicas, server) > 0; }

bool Shard::has_joining_replica(const NodeName& server) const { return std::ranges::count(joining, server) > 0; }

ShardList::ShardList(std::initializer_list<Shard> shards) {
  for (const Shard& shard : shards) insert(end(), shard);
}

std::vector<ShardList::ChunkEntry>::const_iterator ShardList::find_chunk(size_t index) const {
  return std::ranges::upper_bound(chunks_, index, {}, &ChunkEntry::end_index);
}

const Shard& ShardList::operator[](size_t index) const {
  const auto& [chunk, end_index] = *find_chunk(index);
  return chunk->shards[chunk->shards.size() - (end_index - index)];
}

ShardList::Iterator ShardList::find_by_id(ShardId id) const {
  for (const auto& [chunk, end_index] : chunks_) {
    const auto found = std::ranges::find(chunk->ids, id);
    if (found != chunk->ids.end()) return {*this, end_index - (chunk->ids.end() - found)};
  }
  return end();
}

ShardList::Iterator ShardList::find_by_key(std::string_view key) const {
  const auto is_before_key = [&](const Shard& shard) { return !shard.range.is_before_end(key); };
  const auto& [chunk, end_index] = *std::ranges::partition_point(
      chunks_, is_before_key, [](const ChunkEntry& entry) -> const Shard& { return entry.chunk->shards.back(); });
  return {*this, end_index - (chunk->shards.end() - std::ranges::partition_point(chunk->shards, is_before_key))};
}

void ShardList::insert(Iterator position, Shard shard) {
  SIDEDB_CHECK(position == end());
  if (empty() || chunks_.back().chunk.use_count() > 1 || chunks_.back().chunk->shards.size() == kMaximumChunkSize) {
    chunks_.push_back({std::make_shared<Chunk>(), size()});
  }
  auto& [chunk, end_index] = chunks_.back();
  chunk->ids.push_back(shard.id);
  chunk->shards.push_back(std::move(shard));
  ++end_index;
}

void ShardList::replace_shard(ShardId id, std::span<const Shard> replacements) {
  const auto old_entry = find_chunk(find_by_id(id) - begin());
  SIDEDB_CHECK(old_entry != chunks_.end() && !replacements.empty());
  std::vector<Shard> shards = old_entry->chunk->shards;
  shards.insert(shards.erase(std::ranges::find(shards, id, &Shard::id)), replacements.begin(), replacements.end());

  // Equal parts, so that repeated splits of one key range leave no tiny chunks behind.
  std::vector<ChunkEntry> parts((shards.size() + kMaximumChunkSize - 1) / kMaximumChunkSize);
  for (ChunkEntry& part : parts) part.chunk = std::make_shared<Chunk>();
  for (size_t i = 0; i < shards.size(); ++i) {
    Chunk& chunk = *parts[i * parts.size() / shards.size()].chunk;
    chunk.ids.push_back(shards[i].id);
    chunk.shards.push_back(std::move(shards[i]));
  }
  chunks_.insert(chunks_.erase(old_entry), parts.begin(), parts.end());
  size_t end_index = 0;
  for (ChunkEntry& entry : chunks_) entry.end_index = end_index += entry.chunk->shards.size();
}

}  // namespace sidedb
