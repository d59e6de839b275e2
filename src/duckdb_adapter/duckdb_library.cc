#include "duckdb_adapter/duckdb_library.h"

#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/main/database.hpp>

namespace sidedb {

Status check_duckdb_version() {
  constexpr std::string_view kExpectedVersion = "v1.4.3";
  if (duckdb::DuckDB::LibraryVersion() == kExpectedVersion) return Ok{};
  return make_error(ErrorCode::kConfigFileError, "libduckdb has version {}, expected {}",
                    duckdb::DuckDB::LibraryVersion(), kExpectedVersion);
}

}  // namespace sidedb

// Replaces one virtual method of DuckDB 1.4.3: the dynamic linker prefers the executable's definition.
//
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
