// Writes the rows of one WriteExportPart request as files of a bounded size.
#pragma once

#include "export/file_encoder.h"
#include "object_store/object_store.h"
#include "protocol/export_messages.h"

namespace sidedb {

// Its methods block.
class PartWriter {
 public:
  // request outlives the object. A file ends when it has about file_bytes.
  static Result<std::unique_ptr<PartWriter>> create(const WriteExportPart& request, std::vector<ResultColumn> columns,
                                                    uint64_t file_bytes, Environment& environment);

  std::span<const ResultColumn> get_columns() const { return columns_; }
  Status append_row(std::span<const Value> values);
  // Call it after about each MiB of rows.
  Status store_file_if_full();
  uint64_t get_memory_bytes() const { return encoder_ ? encoder_->get_memory_bytes() : 0; }
  Result<ExportedFiles> finish_part();

 private:
  PartWriter(const WriteExportPart& request, std::vector<ResultColumn> columns, uint64_t file_bytes,
             std::shared_ptr<ObjectStore> store)
      : request_(request), columns_(std::move(columns)), file_bytes_(file_bytes), store_(std::move(store)) {}

  FileEncoder& get_encoder();
  Status store_file();

  const WriteExportPart& request_;
  const std::vector<ResultColumn> columns_;
  const uint64_t file_bytes_;
  const std::shared_ptr<ObjectStore> store_;
  std::unique_ptr<FileEncoder> encoder_;  // null between files
  uint64_t row_count_ = 0;                // of the open file
  ExportedFiles result_;
};

}  // namespace sidedb
