#include "duckdb_adapter/duckdb_library.h"

#include <dlfcn.h>

#include <algorithm>
#include <atomic>
#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/common/types/row/tuple_data_iterator.hpp>
#include <duckdb/execution/join_hashtable.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>
#include <duckdb/planner/subquery/has_correlated_expressions.hpp>

namespace duckdb {

// The first members of a class that radix_partitioned_hashtable.cpp defines, and that no header has.
class RadixHTGlobalSinkState : public GlobalSinkState {
 public:
  ClientContext* context;
  void* temporary_memory_state;
  atomic<idx_t> minimum_reservation;
  bool finalized;
  atomic<bool> external;
  atomic<idx_t> active_threads;
  idx_t number_of_threads;
  atomic<bool> any_combined;
};
class RadixHTLocalSinkState;
// NOLINTNEXTLINE(readability-identifier-naming): the library's name
void MaybeRepartition(ClientContext& context, RadixHTGlobalSinkState& global_state, RadixHTLocalSinkState& local_state);

}  // namespace duckdb

namespace sidedb {
namespace {

// Distributes the rows of source over partition_count partitions, by the hashes in their last column.
void split_partitions(duckdb::PartitionedTupleData& source, duckdb::idx_t partition_count,
                      duckdb::BufferManager& buffer_manager) {
  duckdb::RadixPartitionedTupleData destination(buffer_manager, source.GetLayoutPtr(),
                                                duckdb::RadixPartitioning::RadixBitsOfPowerOfTwo(partition_count),
                                                source.GetLayout().ColumnCount() - 1);
  for (const auto& partition : source.GetPartitions()) {
    if (partition->Count() == 0) continue;
    duckdb::PartitionedTupleDataAppendState state;
    destination.InitializeAppendState(state);
    duckdb::TupleDataChunkIterator chunks(*partition, duckdb::TupleDataPinProperties::DESTROY_AFTER_DONE,
                                          /*init_heap=*/true);
    do {
      destination.Append(state, chunks.GetChunkState(), chunks.GetCurrentChunkCount());
    } while (chunks.Next());
    destination.FlushAppendState(state);
  }
  source.GetPartitions().swap(destination.GetPartitions());
}

}  // namespace

Status check_duckdb_version() {
  constexpr std::string_view kExpectedVersion = "v1.4.3";
  if (duckdb::DuckDB::LibraryVersion() == kExpectedVersion) return Ok{};
  return make_error(ErrorCode::kConfigFileError, "libduckdb has version {}, expected {}",
                    duckdb::DuckDB::LibraryVersion(), kExpectedVersion);
}

}  // namespace sidedb

// The methods below replace those of DuckDB 1.4.3: the dynamic linker prefers the executable's definitions.

// After a constant vector of hashes, the original leaves state.partition_indices marked as constant. Every later chunk
// then goes to the partition of its first row, so an aggregate on several threads returns some groups twice.
void duckdb::RadixPartitionedTupleData::ComputePartitionIndices(PartitionedTupleDataAppendState& state,
                                                                DataChunk& input, const SelectionVector& append_sel,
                                                                const idx_t append_count) {
  UnifiedVectorFormat format;
  input.data[hash_col_idx].ToUnifiedFormat(input.size(), format);
  const auto* hashes = reinterpret_cast<const hash_t*>(format.data);
  state.partition_indices.SetVectorType(VectorType::FLAT_VECTOR);
  auto* __restrict const indexes = FlatVector::GetData<hash_t>(state.partition_indices);
  const hash_t mask = RadixPartitioning::Mask(radix_bits);
  const idx_t shift = RadixPartitioning::Shift(radix_bits);
  for (idx_t i = 0; i < append_count; ++i)
    indexes[i] = (hashes[format.sel->get_index(append_sel.get_index(i))] & mask) >> shift;
}

// The original assumes equal partition counts. But each thread of a hash aggregate raises its count by itself, when it
// spills, so equal groups would land in different partitions, or beyond the last one. Any two counts are merged here.
void duckdb::PartitionedTupleData::Combine(PartitionedTupleData& other) {
  if (other.count == 0) return;
  const std::scoped_lock guard(lock);
  if (partitions.size() < other.partitions.size())
    sidedb::split_partitions(*this, other.partitions.size(), buffer_manager);
  if (other.partitions.size() < partitions.size()) sidedb::split_partitions(other, partitions.size(), buffer_manager);
  count += other.count;
  data_size = 0;
  for (idx_t i = 0; i < partitions.size(); ++i) {
    partitions[i]->Combine(*other.partitions[i]);
    data_size += partitions[i]->SizeInBytes();
  }
}

// Unpins the new partitions that get no more rows. The original assumes that there are more new partitions than old
// ones, which is false for a thread that began to spill before it saw the raised count.
void duckdb::RadixPartitionedTupleData::RepartitionFinalizeStates(PartitionedTupleData& old_partitioned_data,
                                                                  PartitionedTupleData& new_partitioned_data,
                                                                  PartitionedTupleDataAppendState& state,
                                                                  idx_t finished_partition_idx) const {
  const idx_t old_count = old_partitioned_data.PartitionCount();
  const idx_t new_count = new_partitioned_data.PartitionCount();
  for (idx_t i = finished_partition_idx * new_count / old_count;
       i < (finished_partition_idx + 1) * new_count / old_count; ++i)
    new_partitioned_data.GetPartitions()[i]->FinalizePinState(state.partition_pin_states[i]);
}

// To keep the counts equal, a hash aggregate does not begin to spill once one of its inputs has ended, such as a small
// branch of a union. With Combine() above, it may.
void duckdb::MaybeRepartition(ClientContext& context, RadixHTGlobalSinkState& global_state,
                              RadixHTLocalSinkState& local_state) {
  static const auto kLibraryFunction = reinterpret_cast<decltype(&MaybeRepartition)>(dlsym(
      RTLD_NEXT,
      "_ZN6duckdb16MaybeRepartitionERNS_13ClientContextERNS_22RadixHTGlobalSinkStateERNS_21RadixHTLocalSinkStateE"));
  global_state.any_combined = false;
  kLibraryFunction(context, global_state, local_state);
}

// The original tests only that each of its own keys is among the other's, so (a, a) passes for (a, b), and both windows
// get the same partitions. The optimizer creates such duplicates too, from the equalities of joins.
bool duckdb::BoundWindowExpression::PartitionsAreEquivalent(const BoundWindowExpression& other) const {
  return std::ranges::is_permutation(partitions, other.partitions,
                                     [](const auto& left, const auto& right) { return left->Equals(*right); });
}

// The original takes every operator above a reference to an outer WITH query for correlated, and so rewrites outer
// joins and aggregates that it cannot handle. The translator allows neither a correlated WITH query nor one correlated
// subquery inside another (correlation_check.h), which leaves only the expressions to examine.
bool duckdb::FlattenDependentJoins::DetectCorrelatedExpressions(LogicalOperator& op, bool lateral, idx_t lateral_depth,
                                                                bool /*parent_is_dependent_join*/) {
  HasCorrelatedExpressions expressions(correlated_columns, lateral, lateral_depth);
  expressions.VisitOperator(op);
  bool is_correlated = expressions.has_correlated_expressions;
  for (const auto& input : op.children) is_correlated |= DetectCorrelatedExpressions(*input, lateral, lateral_depth);
  return has_correlated_expressions[op] = is_correlated;
}

// On a match, the original marks every build row with the same equality keys, even those that fail an inequality of the
// join. A subquery such as x <> ANY (SELECT ... WHERE correlated) then keeps too many rows.
void duckdb::JoinHashTable::ScanStructure::NextRightSemiOrAntiJoin(DataChunk& keys) {
  auto* const rows = FlatVector::GetData<data_ptr_t>(pointers);
  while (!PointersExhausted()) {
    const idx_t match_count = ResolvePredicates(keys, chain_match_sel_vector, nullptr);
    for (idx_t i = 0; i < match_count; ++i) {
      data_ptr_t& row = rows[chain_match_sel_vector.get_index(i)];
      const std::atomic_ref is_matched(row[ht.tuple_size]);
      if (is_matched.load(std::memory_order_relaxed) == 0) {
        is_matched.store(1, std::memory_order_relaxed);
      } else if (ht.non_equality_predicates.empty()) {
        row = ht.dead_end.get();  // the probe that marked this row marks the rest of its chain
      }
    }
    AdvancePointers();
  }
  finished = true;
}
