// The threads of a hash aggregate may end with any partition counts, depending on when each of them spills.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>
#include <set>

namespace sidedb {
namespace {

constexpr uint64_t kRowCount = 3000;

// The parameters are the radix bits of the destination and of the source.
class PartitionMergeTest : public testing::TestWithParam<std::tuple<uint64_t, uint64_t>> {
 public:
  PartitionMergeTest() { layout->Initialize(types, duckdb::TupleDataValidityType::CAN_HAVE_NULL_VALUES); }

  // kRowCount rows of a distinct string and its hash.
  std::unique_ptr<duckdb::RadixPartitionedTupleData> create_rows(uint64_t radix_bits, std::string_view prefix) {
    auto rows = std::make_unique<duckdb::RadixPartitionedTupleData>(
        duckdb::BufferManager::GetBufferManager(*connection.context), layout, radix_bits, 1);
    duckdb::PartitionedTupleDataAppendState state;
    rows->InitializeAppendState(state);
    duckdb::DataChunk chunk;
    chunk.Initialize(*connection.context, types);
    chunk.SetCardinality(1);
    for (uint64_t i = 0; i < kRowCount; ++i) {
      const duckdb::Value text(fmt::format("{} has the row {}", prefix, i));
      chunk.SetValue(0, 0, text);
      chunk.SetValue(1, 0, duckdb::Value::HASH(text.Hash()));
      rows->Append(state, chunk);
    }
    rows->FlushAppendState(state);
    return rows;
  }

  // Counts the distinct strings that are in the partition of their hash.
  static size_t count_correct_rows(duckdb::PartitionedTupleData& rows, uint64_t radix_bits) {
    EXPECT_EQ(rows.PartitionCount(), uint64_t{1} << radix_bits);
    std::set<std::string> strings;
    for (uint64_t index = 0; index < rows.PartitionCount(); ++index) {
      duckdb::TupleDataCollection& partition = *rows.GetPartitions()[index];
      duckdb::TupleDataScanState state;
      duckdb::DataChunk chunk;
      partition.InitializeScan(state);
      partition.InitializeScanChunk(state, chunk);
      while (partition.Scan(state, chunk)) {
        for (uint64_t row = 0; row < chunk.size(); ++row) {
          const duckdb::Value text = chunk.GetValue(0, row);
          const uint64_t masked_hash = text.Hash() & duckdb::RadixPartitioning::Mask(radix_bits);
          if (masked_hash >> duckdb::RadixPartitioning::Shift(radix_bits) == index) strings.insert(text.ToString());
        }
      }
    }
    return strings.size();
  }

  duckdb::DuckDB database{nullptr};
  duckdb::Connection connection{database};
  const duckdb::vector<duckdb::LogicalType> types{duckdb::LogicalType::VARCHAR, duckdb::LogicalType::HASH};
  const duckdb::shared_ptr<duckdb::TupleDataLayout> layout = duckdb::make_shared_ptr<duckdb::TupleDataLayout>();
};

TEST_P(PartitionMergeTest, CombinedRowsAreInThePartitionsOfTheirHashes) {
  const auto [destination_bits, source_bits] = GetParam();
  const auto destination = create_rows(destination_bits, "the destination");
  destination->Combine(*create_rows(source_bits, "the first source"));
  destination->Combine(*create_rows(destination_bits, "the second source"));
  EXPECT_EQ(destination->Count(), 3 * kRowCount);
  EXPECT_EQ(count_correct_rows(*destination, std::max(destination_bits, source_bits)), 3 * kRowCount);
}

TEST_P(PartitionMergeTest, RepartitionedRowsAreInThePartitionsOfTheirHashes) {
  const auto [destination_bits, source_bits] = GetParam();
  const auto destination = create_rows(destination_bits, "the destination");
  create_rows(source_bits, "the source")->Repartition(*connection.context, *destination);
  EXPECT_EQ(count_correct_rows(*destination, destination_bits), 2 * kRowCount);
}

INSTANTIATE_TEST_SUITE_P(RadixBits, PartitionMergeTest,
                         testing::Combine(testing::Values(0, 1, 4, 8), testing::Values(0, 1, 4, 8)));

}  // namespace
}  // namespace sidedb
