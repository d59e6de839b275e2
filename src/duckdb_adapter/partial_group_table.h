// Aggregates one thread's rows of a GROUP BY in arrays that are indexed by group number.
#pragma once

#include <deque>
#include <duckdb/function/aggregate_function.hpp>

#include "duckdb_adapter/group_interner.h"

namespace sidedb {

// Its states must be trivially copyable and destructible, and begin as equal bytes.
struct PartialAggregate {
  duckdb::AggregateFunction function;
  duckdb::unique_ptr<duckdb::FunctionData> bind_data;
  size_t argument_count = 0;
};
using AggregatePointer = std::shared_ptr<const PartialAggregate>;

struct GroupingSpecification {
  duckdb::vector<duckdb::LogicalType> group_types;
  std::vector<bool> join_columns;  // for each grouping column: see ValueInterner
  std::vector<AggregatePointer> aggregates;
};

// When it is full, it emits its groups and starts again, so a group may be emitted several times. If that hardly
// reduces the rows, and the groups do not fit into a large table either, it stops comparing them and makes each row a
// group. Not thread-safe.
class PartialGroupTable {
 public:
  // specification must outlive the table.
  PartialGroupTable(duckdb::ClientContext& context, const GroupingSpecification& specification);
  PartialGroupTable(const PartialGroupTable&) = delete;
  ~PartialGroupTable() { shrink_table(large_table_bytes_); }

  // input has the grouping columns, then the arguments of each aggregate. must_emit_groups() must be false.
  void add_rows(duckdb::DataChunk& input);
  bool must_emit_groups() const { return is_full_ && emitted_chunk_count_ < keys_.size(); }
  // Writes the next groups, or none if all were emitted: the grouping columns, then the address of each aggregate's
  // state. These are valid until the next add_rows().
  void emit_groups(duckdb::DataChunk& output);

 private:
  // These two change large_table_bytes_. group_bytes is the size of a group's key and states.
  void try_enlarge_table(uint64_t group_bytes);
  void shrink_table(uint64_t size_bytes);
  void clear_groups();
  void append_groups(duckdb::DataChunk& input, std::span<uint32_t> first_rows);
  // groups has an element per row, or one for all rows.
  void update_states(duckdb::DataChunk& input, std::span<const uint32_t> groups);
  duckdb::data_ptr_t get_state(size_t group, size_t aggregate) {
    return states_.get() + group * state_offsets_.back() + state_offsets_[aggregate];
  }

  const GroupingSpecification& specification_;
  duckdb::BufferManager& buffer_manager_;
  uint64_t thread_count_;
  uint64_t maximum_bytes_;
  uint64_t large_table_bytes_ = 0;  // in addition to maximum_bytes_
  duckdb::Allocator& allocator_;    // counts toward DuckDB's memory limit
  duckdb::ArenaAllocator arena_;
  std::vector<size_t> state_offsets_;      // in a group's states: one per aggregate, then their total size
  std::vector<uint64_t> initial_states_;   // of one group
  std::optional<GroupInterner> interner_;  // nullopt if each row is a group
  std::deque<duckdb::DataChunk> keys_;     // by group number; all but the last are full
  duckdb::AllocatedData states_;
  duckdb::Vector addresses_{duckdb::LogicalType::POINTER};
  size_t group_count_ = 0;
  size_t row_count_ = 0;
  size_t emitted_chunk_count_ = 0;
  bool is_full_ = false;
};

}  // namespace sidedb
