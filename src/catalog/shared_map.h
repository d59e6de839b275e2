// A sorted map whose copies share their unchanged chunks. Changing one entry of a copy costs one chunk and the chunk
// index, so a catalog change stays cheap with many thousands of tables.
#pragma once

#include <algorithm>
#include <boost/stl_interfaces/iterator_interface.hpp>
#include <memory>
#include <vector>

#include "common/check.h"

namespace sidedb {

// It has the interface of a std::map, except that iterators are constant, and is serialized like one. Its const
// functions are thread-safe. A change invalidates the iterators and references of the changed map only.
template <typename Key, typename Value>
class SharedMap {
  using Entry = std::pair<Key, Value>;
  using Chunk = std::vector<Entry>;             // never empty
  using ChunkPointer = std::shared_ptr<Chunk>;  // immutable while it is shared

 public:
  using value_type = Entry;   // NOLINT(readability-identifier-naming)
  using key_type = Key;       // NOLINT(readability-identifier-naming)
  using mapped_type = Value;  // NOLINT(readability-identifier-naming)

  class Iterator
      : public boost::stl_interfaces::v1::iterator_interface<Iterator, std::forward_iterator_tag, const Entry> {
   public:
    Iterator() = default;
    Iterator(const ChunkPointer* chunk, size_t index) : chunk_(chunk), index_(index) {}

    const Entry& operator*() const { return (**chunk_)[index_]; }
    friend bool operator==(Iterator left, Iterator right) {
      return left.chunk_ == right.chunk_ && left.index_ == right.index_;
    }
    Iterator& operator++() {
      if (++index_ == (*chunk_)->size()) *this = {chunk_ + 1, 0};
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }

   private:
    const ChunkPointer* chunk_ = nullptr;
    size_t index_ = 0;
  };

  SharedMap() = default;
  SharedMap(std::initializer_list<Entry> entries) {
    for (const auto& [key, value] : entries) (*this)[key] = value;
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator begin() const { return {chunks_.data(), 0}; }
  Iterator end() const { return {chunks_.data() + chunks_.size(), 0}; }

  Iterator lower_bound(const Key& key) const {
    const size_t chunk_index = find_chunk(key);
    if (chunk_index == chunks_.size()) return end();
    return {&chunks_[chunk_index], find_in_chunk(*chunks_[chunk_index], key)};
  }
  Iterator find(const Key& key) const {
    const Iterator found = lower_bound(key);
    return found != end() && found->first == key ? found : end();
  }
  bool contains(const Key& key) const { return find(key) != end(); }
  const Value& at(const Key& key) const {
    const Iterator found = find(key);
    SIDEDB_CHECK(found != end());
    return found->second;
  }

  bool operator==(const SharedMap& other) const {
    return size_ == other.size_ && (chunks_ == other.chunks_ || std::equal(begin(), end(), other.begin()));
  }

  Value& operator[](const Key& key) {
    size_t chunk_index = find_chunk(key);
    if (chunk_index == chunks_.size()) {
      if (chunks_.empty() || chunks_.back()->size() == kMaximumChunkSize) chunks_.push_back(std::make_shared<Chunk>());
      chunk_index = chunks_.size() - 1;
    }
    Chunk& chunk = edit_chunk(chunk_index);
    const size_t index = find_in_chunk(chunk, key);
    if (index < chunk.size() && chunk[index].first == key) return chunk[index].second;
    if (chunk.size() == kMaximumChunkSize) {
      const auto middle = chunk.begin() + kMaximumChunkSize / 2;
      chunks_.insert(chunks_.begin() + chunk_index + 1, std::make_shared<Chunk>(middle, chunk.end()));
      chunk.erase(middle, chunk.end());
      return (*this)[key];
    }
    ++size_;
    return chunk.emplace(chunk.begin() + index, key, Value())->second;
  }
  // The position is ignored.
  void insert(Iterator /*position*/, Entry entry) { (*this)[entry.first] = std::move(entry.second); }

  size_t erase(const Key& key) {
    if (!contains(key)) return 0;
    const size_t chunk_index = find_chunk(key);
    Chunk& chunk = edit_chunk(chunk_index);
    chunk.erase(chunk.begin() + find_in_chunk(chunk, key));
    if (chunk.empty()) chunks_.erase(chunks_.begin() + chunk_index);
    --size_;
    return 1;
  }
  // predicate takes an entry.
  size_t erase_if(auto predicate) {
    std::vector<Key> keys;
    for (const Entry& entry : *this) {
      if (predicate(entry)) keys.push_back(entry.first);
    }
    for (const Key& key : keys) erase(key);
    return keys.size();
  }
  void clear() { *this = {}; }

  // The keys of the entries whose value satisfies predicate.
  template <typename Predicate>
  std::vector<Key> list_keys_if(Predicate predicate) const {
    std::vector<Key> keys;
    for (const auto& [key, value] : *this) {
      if (predicate(value)) keys.push_back(key);
    }
    return keys;
  }

 private:
  static constexpr size_t kMaximumChunkSize = 64;

  // The first chunk whose last key is not less than key, or the chunk count.
  size_t find_chunk(const Key& key) const {
    const auto is_before = [&](const ChunkPointer& chunk) { return chunk->back().first < key; };
    return std::ranges::partition_point(chunks_, is_before) - chunks_.begin();
  }
  static size_t find_in_chunk(const Chunk& chunk, const Key& key) {
    return std::ranges::lower_bound(chunk, key, {}, &Entry::first) - chunk.begin();
  }
  Chunk& edit_chunk(size_t index) {
    if (chunks_[index].use_count() > 1) chunks_[index] = std::make_shared<Chunk>(*chunks_[index]);
    return *chunks_[index];
  }

  std::vector<ChunkPointer> chunks_;
  size_t size_ = 0;
};

}  // namespace sidedb
