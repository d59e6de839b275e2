#include "storage/shard/memtable.h"

#include <bit>

#include "common/bytes.h"
#include "common/check.h"

namespace sidedb {

namespace {

constexpr size_t kInitialSlotCount = 4;
constexpr uint64_t kMaximumBlockBytes = 256 << 10;

}  // namespace

Memtable::Node* Memtable::HashIndex::find_node(std::string_view key, uint64_t hash) const {
  for (uint64_t position = hash;; ++position) {
    const Slot& slot = slots[position & (slots.size() - 1)];
    Node* const node = slot.node.load(std::memory_order_acquire);
    if (node == nullptr || (slot.hash == hash && node->key == key)) return node;
  }
}

void Memtable::HashIndex::add_node(Node* node, uint64_t hash) const {
  for (uint64_t position = hash;; ++position) {
    Slot& slot = slots[position & (slots.size() - 1)];
    if (slot.node.load(std::memory_order_relaxed) != nullptr) continue;
    slot.hash = hash;
    slot.node.store(node, std::memory_order_release);
    return;
  }
}

Memtable::Memtable() : head_(allocate_node({}, kMaximumHeight)), index_(allocate_index(kInitialSlotCount)) {}

const Memtable::HashIndex* Memtable::allocate_index(size_t slot_count) {
  auto* const slots = static_cast<HashIndex::Slot*>(allocate_bytes(slot_count * sizeof(HashIndex::Slot)));
  std::uninitialized_value_construct_n(slots, slot_count);
  return new (allocate_bytes(sizeof(HashIndex))) HashIndex{{slots, slot_count}};
}

void Memtable::index_node(Node* node, uint64_t hash) {
  const HashIndex* index = index_.load(std::memory_order_relaxed);
  node_count_.store(get_key_count() + 1, std::memory_order_relaxed);
  if (get_key_count() * 4 > index->slots.size() * 3) {
    const std::span<const HashIndex::Slot> old_slots = index->slots;
    index = allocate_index(2 * old_slots.size());
    for (const HashIndex::Slot& slot : old_slots) {
      if (Node* const old_node = slot.node.load(std::memory_order_relaxed)) index->add_node(old_node, slot.hash);
    }
    index_.store(index, std::memory_order_release);
  }
  index->add_node(node, hash);
}

void* Memtable::allocate_bytes(size_t size) {
  size = (size + alignof(Node) - 1) / alignof(Node) * alignof(Node);
  memory_bytes_.store(get_memory_bytes() + size, std::memory_order_relaxed);
  const auto add_block = [&](size_t block_size) {
    return std::span(blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_size)).get(), block_size);
  };
  if (size > kMaximumBlockBytes / 8) return add_block(size).data();
  if (size > free_space_.size())
    free_space_ = add_block(std::min(std::bit_ceil(get_memory_bytes()), kMaximumBlockBytes));
  return std::exchange(free_space_, free_space_.subspan(size)).data();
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

const Memtable::Node* Memtable::find_key(std::string_view key) const {
  return index_.load(std::memory_order_acquire)->find_node(key, compute_checksum(key));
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

  const auto make_version = [&](const Version* older) {
    void* const memory = allocate_bytes(sizeof(Version));
    return new (memory) Version{older, lsn, kind, copy_bytes(row)};
  };
  const uint64_t hash = compute_checksum(key);
  if (Node* const node = index_.load(std::memory_order_relaxed)->find_node(key, hash)) {
    const Version* const newest = node->newest.load(std::memory_order_relaxed);
    node->newest.store(make_version(newest->lsn == lsn ? newest->older : newest), std::memory_order_release);
    return;
  }
  // Each level holds a quarter of the nodes of the level below. The index uses the low bits of the hash.
  const int height = std::min(kMaximumHeight, 1 + std::countl_zero(hash) / 2);
  Node* const node = allocate_node(key, height);
  node->newest.store(make_version(nullptr), std::memory_order_relaxed);
  link_node(node, height);
  index_node(node, hash);
}

void Memtable::link_node(Node* node, int height) {
  Node* predecessors[kMaximumHeight];
  find_first_not([&](std::string_view other) { return other < node->key; }, predecessors);
  for (int level = 0; level < height; ++level) {
    std::atomic<Node*>& link = predecessors[level]->get_link(level);
    node->get_link(level).store(link.load(std::memory_order_relaxed), std::memory_order_relaxed);
    link.store(node, std::memory_order_release);
  }
}

}  // namespace sidedb
