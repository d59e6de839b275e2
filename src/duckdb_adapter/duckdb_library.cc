#include "duckdb_adapter/duckdb_library.h"

#include <algorithm>
#include <atomic>
#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/execution/join_hashtable.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>
#include <duckdb/planner/subquery/has_correlated_expressions.hpp>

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
