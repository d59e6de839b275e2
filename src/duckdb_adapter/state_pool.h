// A hash aggregate that ends early, after a LIMIT, an error or a cancel request, never destroys its unread states. So
// their heap blocks belong to a pool, which is freed with the query. state_pool_rule.cc gives each call its pool.
#pragma once

#include <array>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <functional>
#include <mutex>
#include <vector>

namespace sidedb {

// Thread-safe. Its blocks count against the memory of the queries that allocate them.
class StatePool {
 public:
  using BlockDestructor = std::function<void(void* block)>;

  // The destructor frees the remaining blocks, after passing each to destroy_block, unless that is empty.
  explicit StatePool(BlockDestructor destroy_block = {}) : destroy_block_(std::move(destroy_block)) {}
  StatePool(const StatePool&) = delete;
  ~StatePool();

  // The block is aligned to 16 bytes. Throws at the memory limit.
  void* allocate_block(size_t size_bytes);
  // block is a result of allocate_block(), whose pool still exists.
  static void free_block(void* block);

 private:
  struct BlockList;
  // A node of a circular list. The block follows it.
  struct BlockHeader {
    BlockHeader* previous;
    BlockHeader* next;
    BlockList* list;
    size_t size_bytes;
  };
  struct alignas(64) BlockList {
    std::mutex mutex;
    BlockHeader sentinel{&sentinel, &sentinel, this, 0};
    uint64_t counted_bytes = 0;
    std::vector<std::shared_ptr<void>> reservations;  // for counted_bytes, in equal steps
  };

  std::array<BlockList, 32> lists_;  // several, so that threads seldom share a mutex
  const BlockDestructor destroy_block_;
};

// The bind data of a call with a pool. Each hash table has a copy, so the pool outlives its states.
struct PoolReference : duckdb::FunctionData {
  explicit PoolReference(StatePool::BlockDestructor destroy_block = {})
      : pool(std::make_shared<StatePool>(std::move(destroy_block))) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<PoolReference>(*this); }
  bool Equals(const FunctionData& other) const override { return pool == other.Cast<PoolReference>().pool; }

  std::shared_ptr<StatePool> pool;
};

// Makes call, which is min() or max() of strings, keep its values in a pool.
void pool_string_extreme(duckdb::BoundAggregateExpression& call);

}  // namespace sidedb
