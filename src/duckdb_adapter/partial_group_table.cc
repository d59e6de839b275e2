#include "duckdb_adapter/partial_group_table.h"

#include <duckdb/main/config.hpp>
#include <duckdb/storage/buffer_manager.hpp>
#include <numeric>

#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

// The table's memory is bounded by both of these.
constexpr uint64_t kMaximumTableBytes = 24 << 20;
constexpr uint64_t kMemoryLimitDivisor = 64;
constexpr size_t kKeyBytesPerColumn = 16;
constexpr size_t kInternerBytesPerGroup = 36;
// With fewer rows per group in a full table, grouping twice costs more than it saves.
constexpr size_t kMinimumRowsPerGroup = 3;
// The large tables of all queries together take at most this share of the memory limit.
constexpr uint64_t kLargeTablePercent = 37;
// Smaller states stay in the processor's cache.
constexpr size_t kMinimumPrefetchedStateBytes = 256 << 10;
constinit std::atomic<uint64_t> total_large_table_bytes = 0;

}  // namespace

PartialGroupTable::PartialGroupTable(duckdb::ClientContext& context, const GroupingSpecification& specification)
    : specification_(specification),
      buffer_manager_(duckdb::BufferManager::GetBufferManager(context)),
      thread_count_(duckdb::DBConfig::GetConfig(context).options.maximum_threads),
      maximum_bytes_(std::min(kMaximumTableBytes, buffer_manager_.GetMaxMemory() / kMemoryLimitDivisor)),
      allocator_(duckdb::BufferAllocator::Get(context)),
      arena_(allocator_),
      state_offsets_{0},
      interner_(specification.join_columns) {
  for (const AggregatePointer& aggregate : specification.aggregates) {
    state_offsets_.push_back(state_offsets_.back() +
                             duckdb::AlignValue(aggregate->function.state_size(aggregate->function)));
  }
  initial_states_.resize(state_offsets_.back() / sizeof(uint64_t));
  for (size_t i = 0; i < specification.aggregates.size(); ++i) {
    const duckdb::AggregateFunction& function = specification.aggregates[i]->function;
    function.initialize(function, reinterpret_cast<duckdb::data_ptr_t>(initial_states_.data()) + state_offsets_[i]);
  }
}

// Otherwise DuckDB would keep, and then spill, every row. The table doubles each time, because skewed groups repeat
// early, so that their estimate is too low.
void PartialGroupTable::try_enlarge_table(uint64_t group_bytes) {
  if (row_count_ == group_count_ || (large_table_bytes_ == 0 && row_count_ >= group_count_ * kMinimumRowsPerGroup))
    return;
  // Among n rows of d equally likely groups, about n * n / 2d repeat a group.
  const uint64_t estimated_group_count = group_count_ * row_count_ / (2 * (row_count_ - group_count_));
  const uint64_t estimated_bytes = estimated_group_count * (group_bytes + kInternerBytesPerGroup);
  const uint64_t memory_bytes = buffer_manager_.GetMaxMemory();
  const uint64_t total_limit_bytes = memory_bytes / 100 * kLargeTablePercent;
  const uint64_t limit_bytes = total_limit_bytes / thread_count_;
  if (maximum_bytes_ < kMaximumTableBytes || limit_bytes < estimated_bytes ||
      buffer_manager_.GetUsedMemory() > memory_bytes / 2)
    return;
  const uint64_t added_bytes = std::min(maximum_bytes_ + large_table_bytes_, limit_bytes - large_table_bytes_) / 2 * 2;
  // The interner takes about half of a table, and does not use DuckDB's allocator.
  buffer_manager_.ReserveMemory(added_bytes / 2);
  large_table_bytes_ += added_bytes;
  if (total_large_table_bytes.fetch_add(added_bytes) + added_bytes > total_limit_bytes) shrink_table(added_bytes);
}

void PartialGroupTable::shrink_table(uint64_t size_bytes) {
  buffer_manager_.FreeReservedMemory(size_bytes / 2);
  total_large_table_bytes -= size_bytes;
  large_table_bytes_ -= size_bytes;
}

void PartialGroupTable::clear_groups() {
  if (interner_ && row_count_ >= group_count_ * kMinimumRowsPerGroup) {
    interner_.emplace(specification_.join_columns);
  } else {
    interner_.reset();
    if (large_table_bytes_ > 0) states_.Reset();
    shrink_table(large_table_bytes_);
  }
  keys_.clear();
  group_count_ = row_count_ = emitted_chunk_count_ = 0;
}

void PartialGroupTable::add_rows(duckdb::DataChunk& input) {
  if (emitted_chunk_count_ > 0) clear_groups();
  if (input.size() == 0) return;
  uint32_t storage[STANDARD_VECTOR_SIZE];
  const auto is_constant = [](const duckdb::Vector& vector) {
    return vector.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  };
  const bool has_one_group =
      interner_ && std::ranges::all_of(std::span(input.data.data(), specification_.group_types.size()), is_constant);
  const std::span groups(storage, has_one_group ? 1 : input.size());
  std::vector<uint32_t> first_rows;
  if (interner_) {
    first_rows = interner_->intern_groups(input, groups);
  } else {
    std::iota(groups.begin(), groups.end(), 0);
    first_rows.assign(groups.begin(), groups.end());
  }
  if (!first_rows.empty()) append_groups(input, first_rows);
  update_states(input, groups);
  row_count_ += input.size();
  const size_t group_bytes = state_offsets_.back() + specification_.group_types.size() * kKeyBytesPerColumn;
  const uint64_t size_bytes = interner_ ? interner_->get_memory_bytes() + group_count_ * group_bytes : 0;
  if (size_bytes >= maximum_bytes_ + large_table_bytes_) try_enlarge_table(group_bytes);
  is_full_ = !interner_ || size_bytes >= maximum_bytes_ + large_table_bytes_;
}

void PartialGroupTable::append_groups(duckdb::DataChunk& input, std::span<uint32_t> first_rows) {
  const size_t end_group = group_count_ + first_rows.size();
  if (const size_t size_bytes = end_group * state_offsets_.back(); size_bytes > states_.GetSize()) {
    duckdb::AllocatedData larger = allocator_.Allocate(std::max(size_bytes, 2 * states_.GetSize()));
    std::copy_n(states_.get(), group_count_ * state_offsets_.back(), larger.get());
    states_ = std::move(larger);
  }
  // Each copy doubles the initialized bytes.
  duckdb::data_t* const new_states = get_state(group_count_, 0);
  const size_t new_bytes = first_rows.size() * state_offsets_.back();
  std::copy_n(reinterpret_cast<const duckdb::data_t*>(initial_states_.data()), state_offsets_.back(), new_states);
  for (size_t offset = state_offsets_.back(); offset < new_bytes; offset *= 2)
    std::copy_n(new_states, std::min(offset, new_bytes - offset), new_states + offset);
  group_count_ = end_group;

  while (!first_rows.empty()) {
    if (keys_.empty() || keys_.back().size() == STANDARD_VECTOR_SIZE) {
      keys_.emplace_back().Initialize(allocator_, specification_.group_types);
    }
    duckdb::DataChunk& keys = keys_.back();
    const size_t count = std::min<size_t>(first_rows.size(), STANDARD_VECTOR_SIZE - keys.size());
    for (size_t i = 0; i < keys.ColumnCount(); ++i) {
      duckdb::VectorOperations::Copy(input.data[i], keys.data[i], duckdb::SelectionVector(first_rows.data()), count, 0,
                                     keys.size());
    }
    keys.SetCardinality(keys.size() + count);
    first_rows = first_rows.subspan(count);
  }
}

void PartialGroupTable::update_states(duckdb::DataChunk& input, std::span<const uint32_t> groups) {
  const bool has_one_group = run_vectorized([groups] {
    uint32_t differing_bits = 0;
    for (const uint32_t group : groups) differing_bits |= group ^ groups[0];
    return differing_bits == 0;
  });
  if (group_count_ * state_offsets_.back() >= kMinimumPrefetchedStateBytes) {
    const size_t stride = state_offsets_.back();
    for (const duckdb::data_t* const states = states_.get(); const uint32_t group : groups)
      __builtin_prefetch(states + group * stride, /*rw=*/1);
  }
  duckdb::Vector* arguments = input.data.data() + specification_.group_types.size();
  for (size_t i = 0; i < specification_.aggregates.size(); ++i) {
    const auto& [function, bind_data, argument_count] = *specification_.aggregates[i];
    duckdb::AggregateInputData data(bind_data.get(), arena_);
    if (has_one_group && function.simple_update != nullptr) {
      function.simple_update(arguments, data, argument_count, get_state(groups[0], i), input.size());
    } else {
      auto* const addresses = duckdb::FlatVector::GetData<duckdb::data_ptr_t>(addresses_);
      run_vectorized([=, first_state = get_state(0, i), stride = static_cast<uint32_t>(state_offsets_.back())] {
        for (size_t row = 0; row < groups.size(); ++row) addresses[row] = first_state + uint64_t{groups[row]} * stride;
      });
      std::fill(addresses + groups.size(), addresses + input.size(), addresses[0]);
      function.update(arguments, data, argument_count, addresses_, input.size());
    }
    arguments += argument_count;
  }
}

void PartialGroupTable::emit_groups(duckdb::DataChunk& output) {
  if (emitted_chunk_count_ == keys_.size()) return output.SetCardinality(0);
  const size_t first_group = emitted_chunk_count_ * STANDARD_VECTOR_SIZE;
  duckdb::DataChunk& keys = keys_[emitted_chunk_count_++];
  for (size_t i = 0; i < keys.ColumnCount(); ++i) output.data[i].Reference(keys.data[i]);
  for (size_t i = 0; i < specification_.aggregates.size(); ++i) {
    auto* const addresses = duckdb::FlatVector::GetData<duckdb::data_ptr_t>(output.data[keys.ColumnCount() + i]);
    for (size_t row = 0; row < keys.size(); ++row) addresses[row] = get_state(first_group + row, i);
  }
  output.SetCardinality(keys.size());
}

}  // namespace sidedb
