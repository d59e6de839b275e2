#include "storage/memtable.h"

#include "common/bytes.h"
#include "common/check.h"

namespace sidedb {

Memtable::Memtable() : head_(allocate_node({}, kMaximumHeight)) {}

void* Memtable::allocate_bytes(size_t size) {
  size = (size + alignof(Node) - 1) / alignof(Node) * alignof(Node);
  memory_bytes_.store(get_memory_bytes() + size, std::memory_order_relaxed);
  return arena_.allocate(size, alignof(Node));
}

std::string_view Memtable::copy_bytes(std::string_view bytes) {
  if (bytes.empty()) return {};
  char* const copy = static_cast<char*>(allocate_bytes(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

Memtable::Node* Memtable::allocate_node(std::string_view key, int height) {
  void* const memory = allocate_bytes(sizeof(Node) + height * sizeof(std::atomic<Node*>));
  Node* const node = new (memory) Node{nullptr, copy_bytes(key)};
  for (int level = 0; level < height; ++level) std::construct_at(&node->get_link(level), nullptr);
  return node;
}

// Returns the first node for whose key is_before is false, and sets the last node before it on each level.
template <typename Predicate>
Memtable::Node* Memtable::find_first_not(Predicate is_before, Node** predecessors) const {
  Node* node = head_;
  Node* next = nullptr;
  for (int level = kMaximumHeight - 1; level >= 0; --level) {
    while ((next = node->get_link(level).load(std::memory_order_acquire)) != nullptr && is_before(next->key)) {
      node = next;
    }
    predecessors[level] = node;
  }
  return next;
}

const Memtable::Node* Memtable::find_at_or_after(std::string_view key) const {
  Node* predecessors[kMaximumHeight];
  return find_first_not([&](std::string_view other) { return other < key; }, predecessors);
}

const Memtable::Node* Memtable::find_before(std::string_view key) const {
  Node* predecessors[kMaximumHeight];
  find_first_not([&](std::string_view other) { return key.empty() || other < key; }, predecessors);
  return predecessors[0] == head_ ? nullptr : predecessors[0];
}

void Memtable::insert_version(std::string_view key, VersionKind kind, Lsn lsn, std::string_view row) {
  SIDEDB_CHECK(lsn >= get_last_lsn(), "LSN {} is before {}", lsn, get_last_lsn());
  if (is_empty()) first_lsn_.store(lsn, std::memory_order_relaxed);
  last_lsn_.store(lsn, std::memory_order_relaxed);
  version_count_.store(get_version_count() + 1, std::memory_order_relaxed);

  Node* predecessors[kMaximumHeight];
  Node* node = find_first_not([&](std::string_view other) { return other < key; }, predecessors);
  const Version* older = nullptr;
  int height = 0;
  if (node != nullptr && node->key == key) {
    older = node->newest.load(std::memory_order_relaxed);
    if (older->lsn == lsn) older = older->older;
  } else {
    // Each level holds a quarter of the nodes of the level below. A hash needs no source of randomness.
    height = std::min(kMaximumHeight, 1 + std::countr_zero(compute_checksum(key, lsn.value)) / 2);
    node = allocate_node(key, height);
  }
  void* const memory = allocate_bytes(sizeof(Version));
  node->newest.store(new (memory) Version{older, lsn, kind, copy_bytes(row)}, std::memory_order_release);
  for (int level = 0; level < height; ++level) {
    std::atomic<Node*>& link = predecessors[level]->get_link(level);
    node->get_link(level).store(link.load(std::memory_order_relaxed), std::memory_order_relaxed);
    link.store(node, std::memory_order_release);
  }
}

}  // namespace sidedb
