// The shards of one map, as a sequence whose copies share their unchanged chunks. Changing one shard of a copy costs
// one chunk and the chunk index, so that every follower of the log can keep many catalogs of a large table.
#pragma once

#include <boost/stl_interfaces/iterator_interface.hpp>
#include <memory>
#include <ranges>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// Stored in catalog checkpoints: see common/serialization.h before changing it.
struct Shard {
  ShardId id;
  KeyRange range;
  std::vector<NodeName> replicas;  // hold the shard's data; never empty
  std::vector<NodeName> joining;   // copy it from a replica and apply the log, but do not count as copies
  Lsn version;                     // the record that created the shard or last changed its servers

  bool has_replica(const NodeName& server) const;
  bool has_joining_replica(const NodeName& server) const;
};

// Serialized like a std::vector<Shard>. Its const functions are thread-safe.
class ShardList {
 public:
  using value_type = Shard;  // NOLINT(readability-identifier-naming)

  class Iterator
      : public boost::stl_interfaces::v1::iterator_interface<Iterator, std::random_access_iterator_tag, const Shard> {
   public:
    Iterator() = default;
    Iterator(const ShardList& list, size_t index) : list_(&list), index_(static_cast<ptrdiff_t>(index)) {}

    const Shard& operator*() const { return (*list_)[index_]; }
    ptrdiff_t operator-(Iterator other) const { return index_ - other.index_; }
    Iterator& operator+=(ptrdiff_t distance) {
      index_ += distance;
      return *this;
    }

   private:
    const ShardList* list_ = nullptr;
    ptrdiff_t index_ = 0;
  };

  ShardList() = default;
  ShardList(std::initializer_list<Shard> shards);

  size_t size() const { return chunks_.empty() ? 0 : chunks_.back().end_index; }
  bool empty() const { return chunks_.empty(); }
  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size()}; }
  const Shard& front() const { return (*this)[0]; }
  const Shard& back() const { return (*this)[size() - 1]; }
  const Shard& operator[](size_t index) const;

  // end() for an unknown id.
  Iterator find_by_id(ShardId id) const;
  // The shards must be in key order and cover key.
  Iterator find_by_key(std::string_view key) const;

  void clear() { chunks_.clear(); }
  // position must be end().
  void insert(Iterator position, Shard shard);
  // replacements is not empty.
  void replace_shard(ShardId id, std::span<const Shard> replacements);

 private:
  struct Chunk {
    std::vector<Shard> shards;
    std::vector<ShardId> ids;  // of shards; a search reads far fewer cache lines here
  };
  struct ChunkEntry {
    std::shared_ptr<Chunk> chunk;  // immutable while it is shared
    size_t end_index = 0;
  };

  std::vector<ChunkEntry>::const_iterator find_chunk(size_t index) const;

  std::vector<ChunkEntry> chunks_;
};

using ShardRange = std::ranges::subrange<ShardList::Iterator>;

}  // namespace sidedb
