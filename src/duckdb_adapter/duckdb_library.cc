#include "duckdb_adapter/duckdb_library.h"

#include <atomic>
#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/execution/join_hashtable.hpp>
#include <duckdb/main/database.hpp>

namespace sidedb {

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
