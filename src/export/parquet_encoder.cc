#include <deque>

#include "bulk_load/formats/parquet/thrift.h"
#include "export/file_encoder.h"
#include "export/parquet_column.h"

namespace sidedb {
namespace {

constexpr std::string_view kParquetSignature = "PAR1";
// Readers work on row groups in parallel.
constexpr int64_t kMaximumGroupRowCount = 1 << 17;

class ParquetEncoder final : public FileEncoder {
 public:
  explicit ParquetEncoder(std::span<const ResultColumn> columns) {
    SIDEDB_CHECK(compressor_ != nullptr);
    for (const ResultColumn& column : columns) columns_.emplace_back(column, *compressor_);
  }

  Status append_row(std::span<const Value> values) override {
    for (size_t i = 0; ExportedParquetColumn& column : columns_) SIDEDB_TRY(column.append_value(values[i++]));
    if (++group_row_count_ < kMaximumGroupRowCount) return Ok{};
    return finish_row_group();
  }

  uint64_t get_encoded_bytes() const override {
    uint64_t size_bytes = file_.size();
    for (const ExportedParquetColumn& column : columns_) size_bytes += column.get_buffered_bytes();
    return size_bytes;
  }
  uint64_t get_memory_bytes() const override { return 2 * get_encoded_bytes(); }

  Result<std::string> finish_file() override {
    SIDEDB_TRY(finish_row_group());
    std::string schema;
    append_thrift_string(schema, /*name*/ 4, "schema");
    append_thrift_integer(schema, /*num_children*/ 5, ThriftType::kInt32, std::ssize(columns_));
    end_thrift_struct(schema);
    std::string column_orders;
    for (const ExportedParquetColumn& column : columns_) {
      schema += column.encode_schema_element();
      append_thrift_struct(column_orders, /*TYPE_ORDER*/ 1, "");
      end_thrift_struct(column_orders);
    }
    const size_t footer_offset = file_.size();
    append_thrift_integer(file_, /*version*/ 1, ThriftType::kInt32, 1);
    append_thrift_structs(file_, /*schema*/ 2, columns_.size() + 1, schema);
    append_thrift_integer(file_, /*num_rows*/ 3, ThriftType::kInt64, row_count_);
    append_thrift_structs(file_, /*row_groups*/ 4, group_count_, groups_);
    append_thrift_string(file_, /*created_by*/ 6, "sidedb");
    append_thrift_structs(file_, /*column_orders*/ 7, columns_.size(), column_orders);
    end_thrift_struct(file_);
    append_fixed(file_, static_cast<uint32_t>(file_.size() - footer_offset));
    return std::move(file_.append(kParquetSignature));
  }

 private:
  Status finish_row_group() {
    if (group_row_count_ == 0) return Ok{};
    std::string chunks;
    uint64_t group_bytes = 0;
    for (ExportedParquetColumn& column : columns_) {
      SIDEDB_ASSIGN(const uint64_t chunk_bytes, column.finish_chunk(file_, chunks));
      group_bytes += chunk_bytes;
    }
    append_thrift_structs(groups_, /*columns*/ 1, columns_.size(), chunks);
    append_thrift_integer(groups_, /*total_byte_size*/ 2, ThriftType::kInt64, static_cast<int64_t>(group_bytes));
    append_thrift_integer(groups_, /*num_rows*/ 3, ThriftType::kInt64, group_row_count_);
    end_thrift_struct(groups_);
    ++group_count_;
    row_count_ += std::exchange(group_row_count_, 0);
    return Ok{};
  }

  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{ZSTD_createCCtx(), &ZSTD_freeCCtx};
  std::deque<ExportedParquetColumn> columns_;
  std::string file_{kParquetSignature};
  std::string groups_;
  size_t group_count_ = 0;
  int64_t group_row_count_ = 0;
  int64_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<FileEncoder> create_parquet_encoder(std::span<const ResultColumn> columns) {
  return std::make_unique<ParquetEncoder>(columns);
}

}  // namespace sidedb
