// Encodes rows as the bytes of one exported file.
#pragma once

#include <memory>

#include "pgwire/backend_messages.h"

namespace sidedb {

class FileEncoder {
 public:
  virtual ~FileEncoder() = default;

  // One value per column. After an error, the encoder must not be used.
  virtual Status append_row(std::span<const Value> values) = 0;
  // About the size of the file if it ended here.
  virtual uint64_t get_encoded_bytes() const = 0;
  virtual uint64_t get_memory_bytes() const = 0;
  // The last call.
  virtual Result<std::string> finish_file() = 0;
};

// columns outlives the encoder.
std::unique_ptr<FileEncoder> create_csv_encoder(std::span<const ResultColumn> columns);
std::unique_ptr<FileEncoder> create_parquet_encoder(std::span<const ResultColumn> columns);

}  // namespace sidedb
