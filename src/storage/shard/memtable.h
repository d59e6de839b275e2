// The versions that were applied from the log and are not yet in a segment.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/version.h"

namespace sidedb {

// A skip list of keys, each with a list of versions, and a hash index of the same keys. One thread at a time inserts;
// any thread reads concurrently, without locks. A reader at LSN S must have learned, through a synchronizing operation,
// that all versions up to S are inserted. To freeze a memtable, stop inserting and use it as a MemtablePointer only.
class Memtable {
 public:
  struct Version {
    const Version* older;
    Lsn lsn;
    VersionKind kind;
    std::string_view row;

    VersionStamp get_stamp() const { return {lsn, lsn}; }
  };

  struct Node {
    std::atomic<const Version*> newest;
    std::string_view key;

    // The links to the next nodes, one per level, follow the node in memory.
    std::atomic<Node*>& get_link(int level) const {
      return reinterpret_cast<std::atomic<Node*>*>(const_cast<Node*>(this) + 1)[level];
    }
    // The newest version that is visible at lsn, or null.
    const Version* find_version(Lsn lsn) const {
      const Version* version = newest.load(std::memory_order_acquire);
      while (version != nullptr && !version->get_stamp().is_visible_at(lsn)) version = version->older;
      return version;
    }
    const Node* get_next() const { return get_link(0).load(std::memory_order_acquire); }
  };

  Memtable();

  // Copies key and row. lsn must not be less than in the previous call; a repeated (key, lsn) replaces the version.
  void insert_version(std::string_view key, VersionKind kind, Lsn lsn, std::string_view row);

  uint64_t get_memory_bytes() const { return memory_bytes_.load(std::memory_order_relaxed); }
  uint64_t get_version_count() const { return version_count_.load(std::memory_order_relaxed); }
  uint64_t get_key_count() const { return node_count_.load(std::memory_order_relaxed); }
  bool is_empty() const { return get_version_count() == 0; }
  // Zero if the memtable is empty.
  Lsn get_first_lsn() const { return first_lsn_.load(std::memory_order_relaxed); }
  Lsn get_last_lsn() const { return last_lsn_.load(std::memory_order_relaxed); }

  // These return null if there is no such node. Nodes and versions live as long as the memtable.
  const Node* find_key(std::string_view key) const;
  const Node* find_at_or_after(std::string_view key) const;
  // An empty key means unbounded.
  const Node* find_before(std::string_view key) const;

 private:
  static constexpr int kMaximumHeight = 12;

  // An open-addressing table that is at most three quarters full. One that was replaced by a larger one stays readable.
  struct HashIndex {
    struct Slot {
      std::atomic<Node*> node;
      uint64_t hash;  // written before node
    };
    std::span<Slot> slots;  // a power of two

    Node* find_node(std::string_view key, uint64_t hash) const;
    void add_node(Node* node, uint64_t hash) const;
  };

  const HashIndex* allocate_index(size_t slot_count);
  void index_node(Node* node, uint64_t hash);
  void link_node(Node* node, int height);
  void* allocate_bytes(size_t size);
  std::string_view copy_bytes(std::string_view bytes);
  Node* allocate_node(std::string_view key, int height);
  template <typename Predicate>
  Node* find_first_not(Predicate is_before, Node** predecessors) const;

  // Not a monotonic_buffer_resource, whose blocks grow without bound and leave up to a third of the memory unused.
  std::vector<std::unique_ptr<char[]>> blocks_;
  std::span<char> free_space_;  // of one of blocks_
  std::atomic<uint64_t> memory_bytes_{0};
  std::atomic<uint64_t> version_count_{0};
  std::atomic<Lsn> first_lsn_;
  std::atomic<Lsn> last_lsn_;
  Node* head_;
  std::atomic<const HashIndex*> index_;
  std::atomic<uint64_t> node_count_{0};
};

using MemtablePointer = std::shared_ptr<const Memtable>;

}  // namespace sidedb
