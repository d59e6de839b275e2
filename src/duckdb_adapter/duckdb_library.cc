#include "duckdb_adapter/duckdb_library.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/common/sorting/hashed_sort.hpp>
#include <duckdb/common/sorting/sorted_run.hpp>
#include <duckdb/common/sorting/sorted_run_merger.hpp>
#include <duckdb/common/types/row/tuple_data_iterator.hpp>
#include <duckdb/execution/aggregate_hashtable.hpp>
#include <duckdb/execution/executor.hpp>
#include <duckdb/execution/join_hashtable.hpp>
#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>
#include <duckdb/execution/operator/aggregate/physical_ungrouped_aggregate.hpp>
#include <duckdb/execution/operator/helper/physical_streaming_limit.hpp>
#include <duckdb/execution/operator/join/physical_iejoin.hpp>
#include <duckdb/execution/radix_partitioned_hashtable.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/optimizer/topn_optimizer.hpp>
#include <duckdb/parallel/pipeline_executor.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>
#include <duckdb/planner/subquery/has_correlated_expressions.hpp>
#include <duckdb/storage/buffer/buffer_pool.hpp>
#include <duckdb/storage/temporary_memory_manager.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/query_state.h"

namespace duckdb {

// The first members of a class that radix_partitioned_hashtable.cpp defines, and that no header has.
class RadixHTGlobalSinkState : public GlobalSinkState {
 public:
  ClientContext* context;
  TemporaryMemoryState* temporary_memory_state;
  atomic<idx_t> minimum_reservation;
  bool finalized;
  atomic<bool> external;
  atomic<idx_t> active_threads;
  idx_t number_of_threads;
  atomic<bool> any_combined;
};
// Likewise.
struct RadixHTConfig {
  // NOLINTNEXTLINE(readability-identifier-naming): the library's name
  void SetRadixBitsInternal(idx_t radix_bits, bool is_external);

  RadixHTGlobalSinkState* sink;
};
// Likewise.
class RadixHTLocalSinkState : public LocalSinkState {
 public:
  unique_ptr<GroupedAggregateHashTable> ht;
  DataChunk group_chunk;
  bool adapted;
  idx_t local_sink_capacity;
  unique_ptr<PartitionedTupleData> abandoned_data;
};
// Likewise, from sort.cpp.
class SortGlobalSinkState : public GlobalSinkState {
 public:
  idx_t num_threads;
  unique_ptr<TemporaryMemoryState> temporary_memory_state;
  vector<unique_ptr<SortedRun>> sorted_runs;
  atomic<idx_t> sorted_tuples;
  bool external;
  bool any_combined;
};
// Likewise, from physical_streaming_limit.cpp.
class StreamingLimitGlobalState : public GlobalOperatorState {
 public:
  atomic<idx_t> current_offset;
};
// NOLINTNEXTLINE(readability-identifier-naming): the library's name
void MaybeRepartition(ClientContext& context, RadixHTGlobalSinkState& global_state, RadixHTLocalSinkState& local_state);

}  // namespace duckdb

namespace sidedb {
namespace {

// The calling thread is in MaybeRepartition(), where a hash aggregate reserves its memory.
constinit thread_local bool is_reserving_for_aggregate = false;
// The calling thread is in HashedSort::Combine(), and the sorts that it creates there must unpin their rows.
constinit thread_local bool creates_external_sorts = false;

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

// A thread pins two blocks in each partition to which it appends.
constexpr uint64_t kPinnedBytesPerPartition = uint64_t{512} << 10;

uint64_t get_memory_per_thread(duckdb::ClientContext& context) {
  const duckdb::DBConfigOptions& options = duckdb::DBConfig::GetConfig(context).options;
  const bool spills_early = QueryState::has_state(context) && QueryState::get_request(context).spills_early;
  return options.maximum_memory / options.maximum_threads / (spills_early ? 2 : 1);
}

// A hash aggregate that spills has 256 partitions. Here they are so few that they pin at most half of the memory.
uint64_t compute_spill_radix_bits(duckdb::ClientContext& context) {
  return std::bit_width(std::clamp<uint64_t>(get_memory_per_thread(context) / 2 / kPinnedBytesPerPartition, 32, 256)) -
         1;
}

// An aggregate has a hash table for each grouping set and DISTINCT argument, and the library lets each of them pin as
// much as if it were alone. So if there are several, this class decides when they spill. Their rows stay in few
// partitions until the input ends, and are then partitioned one table at a time.
//
// An object exists while its thread adds one chunk to the tables.
class AggregateTableSet {
 public:
  // Null unless the calling thread is adding a chunk to an aggregate with several tables.
  static inline constinit thread_local AggregateTableSet* current = nullptr;

  AggregateTableSet(duckdb::ClientContext& context, uint64_t table_count)
      : context_(context), table_count_(table_count) {
    if (table_count > 1) current = this;
  }
  AggregateTableSet(const AggregateTableSet&) = delete;
  ~AggregateTableSet() { current = nullptr; }

  // The partitions of all tables pin at most an eighth of the memory.
  uint64_t compute_maximum_radix_bits() const {
    return std::bit_width(get_memory_per_thread(context_) / 8 / table_count_ / kPinnedBytesPerPartition | 1) - 1;
  }

  void add_table(duckdb::RadixHTGlobalSinkState& global_state, duckdb::RadixHTLocalSinkState& local_state) {
    const duckdb::GroupedAggregateHashTable& table = *local_state.ht;
    const duckdb::PartitionedTupleData& rows = table.GetPartitionedData();
    const uint64_t size_bytes = rows.SizeInBytes() + table.Capacity() * sizeof(duckdb::ht_entry_t) +
                                (table.GetMaterializedCount() - rows.Count()) * rows.GetLayout().GetRowWidth();
    tables_.push_back({global_state, local_state, size_bytes});
    total_bytes_ += size_bytes;
  }

  // Keeps the pinned rows within a quarter of the memory, and within what other operators have left.
  void unpin_large_tables() {
    const uint64_t limit_bytes = get_memory_per_thread(context_) / 4;
    for (const Table& table : tables_) {
      if (table.size_bytes < kPinnedBytesPerPartition) continue;
      const bool exceeds_share = total_bytes_ > limit_bytes && table.size_bytes > limit_bytes / table_count_;
      if (exceeds_share || !reserve_memory(table)) unpin_rows(table);
    }
  }

 private:
  struct Table {
    duckdb::RadixHTGlobalSinkState& global_state;
    duckdb::RadixHTLocalSinkState& local_state;
    uint64_t size_bytes = 0;
  };

  bool reserve_memory(const Table& table) {
    duckdb::TemporaryMemoryState& memory = *table.global_state.temporary_memory_state;
    const uint64_t size_bytes = table.size_bytes * table.global_state.number_of_threads;
    if (size_bytes > memory.GetReservation()) memory.SetRemainingSizeAndUpdateReservation(context_, 2 * size_bytes);
    return size_bytes <= memory.GetReservation();
  }

  static void unpin_rows(const Table& table) {
    table.global_state.external = true;
    duckdb::RadixHTLocalSinkState& state = table.local_state;
    state.ht->Abandon();
    duckdb::unique_ptr<duckdb::PartitionedTupleData> rows = state.ht->AcquirePartitionedData();
    state.ht->Resize(duckdb::GroupedAggregateHashTable::InitialCapacity());
    if (state.abandoned_data) {
      state.abandoned_data->Combine(*rows);
    } else {
      state.abandoned_data = std::move(rows);
    }
  }

  duckdb::ClientContext& context_;
  const uint64_t table_count_;
  std::vector<Table> tables_;
  uint64_t total_bytes_ = 0;
};

// Gives the rows that an AggregateTableSet has unpinned their final partitions.
void partition_unpinned_rows(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::PartitionedTupleData>& rows) {
  const uint64_t radix_bits = compute_spill_radix_bits(context);
  if (!rows || rows->PartitionCount() >= uint64_t{1} << radix_bits) return;
  auto destination = duckdb::make_uniq<duckdb::RadixPartitionedTupleData>(
      duckdb::BufferManager::GetBufferManager(context), rows->GetLayoutPtr(), radix_bits,
      rows->GetLayout().ColumnCount() - 1);
  rows->Repartition(context, *destination);
  rows = std::move(destination);
}

using SortedRuns = duckdb::vector<duckdb::unique_ptr<duckdb::SortedRun>>;

uint64_t sum_over_runs(const SortedRuns& runs, duckdb::idx_t (duckdb::SortedRun::*get_value)() const) {
  uint64_t sum = 0;
  for (const auto& run : runs) sum += (*run.*get_value)();
  return sum;
}

// The number of rows, in whole vectors, that take a quarter of a thread's memory. runs has rows.
uint64_t compute_merge_row_limit(const SortedRuns& runs) {
  const uint64_t row_bytes =
      1 + sum_over_runs(runs, &duckdb::SortedRun::SizeInBytes) / sum_over_runs(runs, &duckdb::SortedRun::Count);
  const uint64_t vector_count = get_memory_per_thread(runs[0]->context) / 4 / row_bytes / STANDARD_VECTOR_SIZE;
  return std::max<uint64_t>(vector_count, 1) * STANDARD_VECTOR_SIZE;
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

// The original writes the validity of a constant NULL into a mask that other vectors may share, and marks the rows
// after count as valid. A vector that was flattened to more rows, such as a field of a struct, then has uninitialized
// values.
void duckdb::Vector::Flatten(idx_t count) {
  static const auto kLibraryMethod = sidedb::find_library_function<void(Vector*, idx_t)>("_ZN6duckdb6Vector7FlattenEm");
  if (vector_type == VectorType::CONSTANT_VECTOR && !validity.RowIsValid(0)) {
    validity.Initialize(std::max<idx_t>({validity.Capacity(), count, STANDARD_VECTOR_SIZE}));
    validity.SetInvalid(0);
  }
  kLibraryMethod(this, count);
}

// A hash aggregate divides by the number of rows in a block, which is 0 if the states of one group exceed it.
void duckdb::TupleDataLayout::Initialize(vector<LogicalType> types_p, Aggregates aggregates_p,
                                         TupleDataValidityType validity_type, TupleDataNestednessType nestedness_type) {
  using Method =
      void(TupleDataLayout*, vector<LogicalType>, Aggregates, TupleDataValidityType, TupleDataNestednessType);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZN6duckdb15TupleDataLayout10InitializeENS_6vectorINS_11LogicalTypeELb1EEENS1_INS_15AggregateObjectELb1EEENS_"
      "21TupleDataValidityTypeENS_23TupleDataNestednessTypeE");
  kLibraryMethod(this, std::move(types_p), std::move(aggregates_p), validity_type, nestedness_type);
  if (row_width > Storage::DEFAULT_BLOCK_SIZE)
    sidedb::throw_unsupported_error(fmt::format("an intermediate row of {} bytes in a scan", row_width));
}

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
  static const auto kLibraryFunction = sidedb::find_library_function<decltype(MaybeRepartition)>(
      "_ZN6duckdb16MaybeRepartitionERNS_13ClientContextERNS_22RadixHTGlobalSinkStateERNS_21RadixHTLocalSinkStateE");
  if (const auto* const tables = sidedb::AggregateTableSet::current) {
    if (global_state.external || local_state.ht->GetRadixBits() >= tables->compute_maximum_radix_bits()) return;
  } else {
    sidedb::partition_unpinned_rows(context, local_state.abandoned_data);
  }
  global_state.any_combined = false;
  sidedb::is_reserving_for_aggregate = true;
  const absl::Cleanup end_reservation = [] { sidedb::is_reserving_for_aggregate = false; };
  kLibraryFunction(context, global_state, local_state);
  // If another thread has unpinned its rows since the check above, the library may have moved this table's rows too. It
  // clears the pointers to them only if the number of partitions has changed.
  if (sidedb::AggregateTableSet::current != nullptr && global_state.external) local_state.ht->Abandon();
}

// The most that one operator reserves. A hash aggregate briefly needs as much again, to double its table or to spill.
duckdb::idx_t duckdb::BufferPool::GetQueryMaxMemory() const {
  return sidedb::is_reserving_for_aggregate ? GetMaxMemory() / 2 : GetMaxMemory();
}

// Applies the limits on the number of partitions.
void duckdb::RadixHTConfig::SetRadixBitsInternal(idx_t radix_bits, bool is_external) {
  static const auto kLibraryMethod = sidedb::find_library_function<void(RadixHTConfig*, idx_t, bool)>(
      "_ZN6duckdb13RadixHTConfig20SetRadixBitsInternalEmb");
  if (const auto* const tables = sidedb::AggregateTableSet::current) {
    if (is_external) return;
    radix_bits = std::min(radix_bits, tables->compute_maximum_radix_bits());
  }
  kLibraryMethod(this, std::min(radix_bits, sidedb::compute_spill_radix_bits(*sink->context)), is_external);
}

// The next three maintain the AggregateTableSet.
duckdb::SinkResultType duckdb::PhysicalHashAggregate::Sink(ExecutionContext& context, DataChunk& chunk,
                                                           OperatorSinkInput& input) const {
  using Method = SinkResultType(const PhysicalHashAggregate*, ExecutionContext&, DataChunk&, OperatorSinkInput&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb21PhysicalHashAggregate4SinkERNS_16ExecutionContextERNS_9DataChunkERNS_17OperatorSinkInputE");
  const idx_t tables_per_grouping =
      distinct_collection_info ? distinct_collection_info->table_count + (non_distinct_filter.empty() ? 0 : 1) : 1;
  sidedb::AggregateTableSet tables(context.client, groupings.size() * tables_per_grouping);
  const SinkResultType result = kLibraryMethod(this, context, chunk, input);
  tables.unpin_large_tables();
  return result;
}

void duckdb::PhysicalUngroupedAggregate::SinkDistinct(ExecutionContext& context, DataChunk& chunk,
                                                      OperatorSinkInput& input) const {
  using Method = void(const PhysicalUngroupedAggregate*, ExecutionContext&, DataChunk&, OperatorSinkInput&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb26PhysicalUngroupedAggregate12SinkDistinctERNS_16ExecutionContextERNS_9DataChunkERNS_"
      "17OperatorSinkInputE");
  sidedb::AggregateTableSet tables(context.client, distinct_collection_info->table_count);
  kLibraryMethod(this, context, chunk, input);
  tables.unpin_large_tables();
}

void duckdb::RadixPartitionedHashTable::Sink(ExecutionContext& context, DataChunk& chunk, OperatorSinkInput& input,
                                             DataChunk& aggregate_input_chunk,
                                             const unsafe_vector<idx_t>& filter) const {
  using Method = void(const RadixPartitionedHashTable*, ExecutionContext&, DataChunk&, OperatorSinkInput&, DataChunk&,
                      const unsafe_vector<idx_t>&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb25RadixPartitionedHashTable4SinkERNS_16ExecutionContextERNS_9DataChunkERNS_17OperatorSinkInputES4_"
      "RKNS_6vectorImLb0EEE");
  kLibraryMethod(this, context, chunk, input, aggregate_input_chunk, filter);
  if (auto* const tables = sidedb::AggregateTableSet::current) {
    tables->add_table(static_cast<RadixHTGlobalSinkState&>(input.global_state),
                      static_cast<RadixHTLocalSinkState&>(input.local_state));
  }
}

// On one or two threads, each grouping set and each DISTINCT aggregate starts with a table of 2 MiB for each thread. A
// smaller one grows to that size when it must.
duckdb::unique_ptr<duckdb::GroupedAggregateHashTable> duckdb::RadixPartitionedHashTable::CreateHT(
    ClientContext& context, const idx_t capacity, const idx_t radix_bits) const {
  constexpr idx_t kLargeInitialCapacity = 262'144;
  using Method = unique_ptr<GroupedAggregateHashTable>(const RadixPartitionedHashTable*, ClientContext&, idx_t, idx_t);
  static const auto kLibraryMethod =
      sidedb::find_library_function<Method>("_ZNK6duckdb25RadixPartitionedHashTable8CreateHTERNS_13ClientContextEmm");
  const auto* const tables = sidedb::AggregateTableSet::current;
  return kLibraryMethod(this, context,
                        capacity == kLargeInitialCapacity ? GroupedAggregateHashTable::InitialCapacity() : capacity,
                        tables == nullptr ? radix_bits : std::min(radix_bits, tables->compute_maximum_radix_bits()));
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

// When an operator such as LIMIT needs no more input, the original ends the pipeline at once. That loses the rows which
// later operators hold back: the small chunks of filters and joins, and the groups of a partial aggregate. Here it
// counts as the end of the source instead, after which the later operators are flushed. The earlier ones must not be,
// because a join among them may be in the middle of an input chunk.
duckdb::OperatorResultType duckdb::PipelineExecutor::Execute(DataChunk& input, DataChunk& result, idx_t initial_index) {
  static const auto kLibraryMethod =
      sidedb::find_library_function<OperatorResultType(PipelineExecutor*, DataChunk&, DataChunk&, idx_t)>(
          "_ZN6duckdb16PipelineExecutor7ExecuteERNS_9DataChunkES2_m");
  const OperatorResultType outcome = kLibraryMethod(this, input, result, initial_index);
  if (outcome != OperatorResultType::FINISHED || started_flushing) return outcome;
  exhausted_source = true;
  started_flushing = true;
  flushing_idx = std::exchange(finished_processing_idx, -1);  // the index of the operator after the finished one
  return OperatorResultType::NEED_MORE_INPUT;
}

// The same for an operator that finishes during the flush.
bool duckdb::PipelineExecutor::TryFlushCachingOperators(ExecutionBudget& chunk_budget) {
  static const auto kLibraryMethod = sidedb::find_library_function<bool(PipelineExecutor*, ExecutionBudget&)>(
      "_ZN6duckdb16PipelineExecutor24TryFlushCachingOperatorsERNS_15ExecutionBudgetE");
  while (kLibraryMethod(this, chunk_budget)) {
    // A finished sink sets the largest index.
    if (!IsFinished() || std::cmp_greater_equal(finished_processing_idx, intermediate_states.size())) return true;
    flushing_idx = std::exchange(finished_processing_idx, -1);
    should_flush_current_idx = true;
  }
  return false;
}

// The original finishes only at the first row beyond the limit, which a filter over an endless recursion may never
// pass. After HAVE_MORE_OUTPUT it gets the same input again, and finishes then.
duckdb::OperatorResultType duckdb::PhysicalStreamingLimit::Execute(ExecutionContext& context, DataChunk& input,
                                                                   DataChunk& chunk, GlobalOperatorState& gstate,
                                                                   OperatorState& state) const {
  using Method = OperatorResultType(const PhysicalStreamingLimit*, ExecutionContext&, DataChunk&, DataChunk&,
                                    GlobalOperatorState&, OperatorState&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb22PhysicalStreamingLimit7ExecuteERNS_16ExecutionContextERNS_9DataChunkES4_RNS_"
      "19GlobalOperatorStateERNS_13OperatorStateE");
  const OperatorResultType outcome = kLibraryMethod(this, context, input, chunk, gstate, state);
  if (outcome == OperatorResultType::FINISHED || limit_val.Type() != LimitNodeType::CONSTANT_VALUE ||
      context.pipeline->GetSource()->type != PhysicalOperatorType::RECURSIVE_CTE)
    return outcome;
  const idx_t offset = offset_val.Type() == LimitNodeType::UNSET ? 0 : offset_val.GetConstantValue();
  const idx_t row_count = static_cast<StreamingLimitGlobalState&>(gstate).current_offset;
  return row_count >= limit_val.GetConstantValue() + offset ? OperatorResultType::HAVE_MORE_OUTPUT : outcome;
}

// Filters and joins hold small chunks back, and larger ones overtake them. The original prevents that below a LIMIT or
// a row number only if no join comes first, but a long IN list is a join that the translator expects to keep the order.
bool duckdb::PhysicalOperator::OperatorCachingAllowed(ExecutionContext& context) {
  static const auto kLibraryFunction = sidedb::find_library_function<decltype(OperatorCachingAllowed)>(
      "_ZN6duckdb16PhysicalOperator22OperatorCachingAllowedERNS_16ExecutionContextE");
  return kLibraryFunction(context) &&
         std::ranges::none_of(context.pipeline->GetIntermediateOperators(), [](const PhysicalOperator& each) {
           return each.OperatorOrder() == OrderPreservationType::FIXED_ORDER;
         });
}

// The original reports no order above that join, so several threads would read a sort below it at once.
duckdb::OrderPreservationType duckdb::PhysicalPlanGenerator::OrderPreservationRecursive(PhysicalOperator& op) {
  static const auto kLibraryFunction = sidedb::find_library_function<decltype(OrderPreservationRecursive)>(
      "_ZN6duckdb21PhysicalPlanGenerator26OrderPreservationRecursiveERNS_16PhysicalOperatorE");
  const bool is_in_list = op.type == PhysicalOperatorType::HASH_JOIN &&
                          op.Cast<PhysicalJoin>().join_type == JoinType::MARK &&
                          op.children[1].get().type == PhysicalOperatorType::COLUMN_DATA_SCAN;
  if (is_in_list && OrderPreservationRecursive(op.children[0]) == OrderPreservationType::FIXED_ORDER)
    return OrderPreservationType::FIXED_ORDER;
  return kLibraryFunction(op);
}

// Before it returns the unmatched rows, each thread of an outer range join spins until the others have returned their
// matches. They never do after an interrupt, an error or a LIMIT, or while the client reads no rows.
bool duckdb::Pipeline::ScheduleParallel(shared_ptr<Event>& event) {
  static const auto kLibraryMethod = sidedb::find_library_function<bool(Pipeline*, shared_ptr<Event>&)>(
      "_ZN6duckdb8Pipeline16ScheduleParallelERNS_10shared_ptrINS_5EventELb1EEE");
  if (source->type == PhysicalOperatorType::IE_JOIN && source->Cast<PhysicalIEJoin>().join_type != JoinType::INNER)
    return false;
  return kLibraryMethod(this, event);
}

// The original destroys the pipelines of recursive queries before it waits for the tasks, which may be using them.
void duckdb::Executor::CancelTasks() {
  static const auto kLibraryMethod =
      sidedb::find_library_function<void(Executor*)>("_ZN6duckdb8Executor11CancelTasksEv");
  auto recursive_queries = std::exchange(recursive_ctes, {});
  kLibraryMethod(this);
  recursive_ctes = std::move(recursive_queries);
  kLibraryMethod(this);
}

// Each thread's heap of the first LIMIT + OFFSET rows cannot spill, so one that may not fit is replaced by a sort.
bool duckdb::TopN::CanOptimize(LogicalOperator& op, optional_ptr<ClientContext> context) {
  constexpr idx_t kEstimatedRowBytes = 512;
  static const auto kLibraryFunction = sidedb::find_library_function<decltype(CanOptimize)>(
      "_ZN6duckdb4TopN11CanOptimizeERNS_15LogicalOperatorENS_12optional_ptrINS_13ClientContextELb1EEE");
  if (!kLibraryFunction(op, context)) return false;
  const auto& limit = op.Cast<LogicalLimit>();
  const idx_t offset =
      limit.offset_val.Type() == LimitNodeType::CONSTANT_VALUE ? limit.offset_val.GetConstantValue() : 0;
  return !context ||
         limit.limit_val.GetConstantValue() + offset <= sidedb::get_memory_per_thread(*context) / kEstimatedRowBytes;
}

// Each thread of a sort that has spilled pins a partition of the result. The original has 122,880 rows of any width.
duckdb::SortedRunMerger::SortedRunMerger(const Expression& decode_sort_key, shared_ptr<TupleDataLayout> key_layout,
                                         vector<unique_ptr<SortedRun>>&& sorted_runs,
                                         const vector<SortProjectionColumn>& output_projection_columns,
                                         idx_t partition_size, bool external, bool is_index_sort)
    : decode_sort_key(decode_sort_key),
      key_layout(std::move(key_layout)),
      sorted_runs(std::move(sorted_runs)),
      output_projection_columns(output_projection_columns),
      total_count(sidedb::sum_over_runs(this->sorted_runs, &SortedRun::Count)),
      partition_size(external && total_count > 0
                         ? std::min(partition_size, sidedb::compute_merge_row_limit(this->sorted_runs))
                         : partition_size),
      external(external),
      is_index_sort(is_index_sort) {}

// A window with PARTITION BY has up to 256 sorts. Each is small enough to keep its rows pinned, but together they may
// exceed the memory. The thread's rows are among the buffers by now, but other threads may have most of theirs to come.
duckdb::SinkCombineResultType duckdb::HashedSort::Combine(ExecutionContext& context,
                                                          OperatorSinkCombineInput& input) const {
  constexpr idx_t kEstimatedRowBytes = 64;
  using Method = SinkCombineResultType(const HashedSort*, ExecutionContext&, OperatorSinkCombineInput&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb10HashedSort7CombineERNS_16ExecutionContextERNS_24OperatorSinkCombineInputE");
  const BufferManager& buffers = BufferManager::GetBufferManager(context.client);
  const idx_t limit_bytes = buffers.GetMaxMemory() / 4;
  sidedb::creates_external_sorts =
      buffers.GetUsedMemory() > limit_bytes || estimated_cardinality > limit_bytes / kEstimatedRowBytes;
  const absl::Cleanup end_call = [] { sidedb::creates_external_sorts = false; };
  return kLibraryMethod(this, context, input);
}

duckdb::unique_ptr<duckdb::GlobalSinkState> duckdb::Sort::GetGlobalSinkState(ClientContext& context) const {
  static const auto kLibraryMethod =
      sidedb::find_library_function<unique_ptr<GlobalSinkState>(const Sort*, ClientContext&)>(
          "_ZNK6duckdb4Sort18GetGlobalSinkStateERNS_13ClientContextE");
  unique_ptr<GlobalSinkState> state = kLibraryMethod(this, context);
  reinterpret_cast<SortGlobalSinkState&>(*state).external |= sidedb::creates_external_sorts;
  return state;
}

// A sort does not begin to spill once one of its threads has finished, such as that of a small branch of a union,
// because the runs of a spilled sort have another layout. With the next three, it may, and earlier runs are converted.
duckdb::SinkCombineResultType duckdb::Sort::Combine(ExecutionContext& context, OperatorSinkCombineInput& input) const {
  using Method = SinkCombineResultType(const Sort*, ExecutionContext&, OperatorSinkCombineInput&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb4Sort7CombineERNS_16ExecutionContextERNS_24OperatorSinkCombineInputE");
  const SinkCombineResultType result = kLibraryMethod(this, context, input);
  auto& state = reinterpret_cast<SortGlobalSinkState&>(input.global_state);
  const auto lock = state.Lock();
  state.any_combined = false;
  return result;
}

// The library only asserts on `finalized`. Here it tells whether the run has the layout of a spilled sort.
void duckdb::SortedRun::Finalize(bool external) {
  static const auto kLibraryMethod =
      sidedb::find_library_function<void(SortedRun*, bool)>("_ZN6duckdb9SortedRun8FinalizeEb");
  kLibraryMethod(this, external);
  finalized = external;
}

duckdb::SinkFinalizeType duckdb::Sort::Finalize(ClientContext& context, OperatorSinkFinalizeInput& input) const {
  using Method = SinkFinalizeType(const Sort*, ClientContext&, OperatorSinkFinalizeInput&);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZNK6duckdb4Sort8FinalizeERNS_13ClientContextERNS_25OperatorSinkFinalizeInputE");
  const auto& state = reinterpret_cast<SortGlobalSinkState&>(input.global_state);
  for (const auto& run : state.sorted_runs) {
    if (state.external && !run->finalized) run->Finalize(/*external=*/true);
  }
  return kLibraryMethod(this, context, input);
}
