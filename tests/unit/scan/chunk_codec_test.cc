#include "duckdb_adapter/distribution/chunk_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using DuckdbValue = duckdb::Value;

LogicalType get_pair_type() { return LogicalType::STRUCT({{"a", LogicalType::SMALLINT}, {"b", LogicalType::VARCHAR}}); }

DuckdbValue draw_value(const LogicalType& type, std::mt19937_64& generator) {
  if (generator() % 5 == 0) return DuckdbValue(type);
  const auto integer = static_cast<int64_t>(generator()) >> generator() % 64;
  switch (type.id()) {
    case duckdb::LogicalTypeId::BOOLEAN:
      return DuckdbValue::BOOLEAN(integer % 2 == 0);
    case duckdb::LogicalTypeId::SMALLINT:
      return DuckdbValue::SMALLINT(static_cast<int16_t>(integer));
    case duckdb::LogicalTypeId::BIGINT:
      return DuckdbValue::BIGINT(generator() % 9 == 0 ? (integer % 2 == 0 ? INT64_MIN : INT64_MAX) : integer);
    case duckdb::LogicalTypeId::DOUBLE:
      return DuckdbValue::DOUBLE(generator() % 9 == 0 ? NAN : static_cast<double>(integer) / 3);
    case duckdb::LogicalTypeId::HUGEINT:
      return DuckdbValue::HUGEINT({integer, generator()});
    case duckdb::LogicalTypeId::VARCHAR:
      return {std::string(generator() % 40, static_cast<char>('a' + generator() % 26))};
    case duckdb::LogicalTypeId::STRUCT:
      return DuckdbValue::STRUCT(
          type, {draw_value(LogicalType::SMALLINT, generator), draw_value(LogicalType::VARCHAR, generator)});
    default: {
      duckdb::vector<DuckdbValue> entries(generator() % 6);
      for (DuckdbValue& entry : entries) entry = draw_value(duckdb::ListType::GetChildType(type), generator);
      return DuckdbValue::LIST(duckdb::ListType::GetChildType(type), std::move(entries));
    }
  }
}

std::string format_row(const duckdb::DataChunk& chunk, size_t row) {
  std::string text;
  for (size_t column = 0; column < chunk.ColumnCount(); ++column)
    text += chunk.GetValue(column, row).ToSQLString() + ";";
  return text;
}

class ChunkCodecTest : public testing::Test {
 protected:
  ChunkCodecTest() {
    chunk_.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
    for (size_t row = 0; row < STANDARD_VECTOR_SIZE; ++row) {
      for (size_t column = 0; column < types_.size(); ++column)
        chunk_.SetValue(column, row, draw_value(types_[column], generator_));
    }
    chunk_.SetCardinality(STANDARD_VECTOR_SIZE);
  }

  // Has a block of random rows for each of row_counts. Adds those rows to expected_rows_.
  SegmentBytes encode_segment(std::initializer_list<size_t> row_counts) {
    const ChunkEncoder encoder(chunk_);
    std::string blocks;
    for (const size_t row_count : row_counts) {
      std::vector<uint32_t> rows(row_count);
      for (uint32_t& row : rows) expected_rows_.push_back(format_row(chunk_, row = generator_() % chunk_.size()));
      encoder.append_block(rows, blocks);
    }
    return build_segment(blocks, types_);
  }

  Result<std::vector<std::string>> decode_segment(SegmentBytes segment) const {
    return catch_errors([&]() -> Result<std::vector<std::string>> {
      std::vector<std::string> rows;
      duckdb::DataChunk output;
      output.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
      SegmentDecoder decoder;
      for (decoder.open_segment(std::move(segment)); !decoder.is_at_end(); output.Reset()) {
        decoder.append_rows(output);
        for (size_t row = 0; row < output.size(); ++row) rows.push_back(format_row(output, row));
      }
      return rows;
    });
  }

  const duckdb::vector<LogicalType> types_{
      LogicalType::BOOLEAN, LogicalType::SMALLINT, LogicalType::BIGINT, LogicalType::DOUBLE,
      LogicalType::HUGEINT, LogicalType::VARCHAR,  get_pair_type(),     LogicalType::LIST(get_pair_type())};
  std::mt19937_64 generator_{1};
  duckdb::DataChunk chunk_;
  std::vector<std::string> expected_rows_;
};

TEST_F(ChunkCodecTest, BlocksOfAnySizeKeepTheirValues) {
  const SegmentBytes segment = encode_segment({1, 7, 2040, 1, 2048, 300});
  EXPECT_EQ(*decode_segment(segment), expected_rows_);
}

TEST_F(ChunkCodecTest, DictionaryAndConstantVectorsKeepTheirValues) {
  duckdb::SelectionVector selection(100);
  for (size_t row = 0; row < 100; ++row) selection.set_index(row, generator_() % STANDARD_VECTOR_SIZE);
  chunk_.Slice(selection, 100);
  chunk_.data[2].Reference(DuckdbValue::BIGINT(-5));
  chunk_.data[5].Reference(DuckdbValue(LogicalType::VARCHAR));
  const SegmentBytes segment = encode_segment({100, 3});
  EXPECT_EQ(*decode_segment(segment), expected_rows_);
}

TEST_F(ChunkCodecTest, DamagedOrTruncatedSegmentIsRefused) {
  const SegmentBytes segment = encode_segment({40});
  for (size_t position = 0; position < segment->size(); position += 1 + position / 16) {
    auto damaged = std::make_shared<std::string>(*segment);
    (*damaged)[position] ^= 4;
    EXPECT_TRUE(decode_segment(damaged).has_error(ErrorCode::kDataCorrupted)) << position;
    damaged->resize(position);
    EXPECT_TRUE(decode_segment(damaged).has_error(ErrorCode::kDataCorrupted)) << position;
  }
}

}  // namespace
}  // namespace sidedb
