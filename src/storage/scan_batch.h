// Decodes ScanResponse::batch on a scan worker.
//
//   SIDEDB_ASSIGN(auto batch, ScanBatch::parse_bytes(std::move(response.batch), previous->get_dictionaries()));
//   for (size_t block = 0; block < batch->get_block_count(); ++block) {
//     SIDEDB_TRY(batch->decode_column(block, filter_column_index, filter_column));
//     ... compute surviving_rows ...
//     SIDEDB_TRY(batch->decode_rows(block, other_column_index, surviving_rows, other_column));
//   }
#pragma once

#include <absl/container/btree_map.h>
#include <memory>
#include <span>
#include <vector>

#include "common/result.h"
#include "storage/decoded_column.h"

namespace sidedb {

constexpr size_t kMaximumBlockRows = 2048;

using DictionaryMap = absl::btree_map<uint64_t, DictionaryPointer>;  // by id

// The value of ScanRequest::known_dictionaries.
std::vector<uint64_t> list_dictionary_ids(const DictionaryMap& dictionaries);

// A batch is a sequence of blocks. A block has 1 to kMaximumBlockRows rows, numbered from 0, all of which exist at the
// scan's LSN. A column index is a position in ScanRequest::columns. Immutable, so threads may share it. Decoded
// strings and dictionaries are valid only as long as the batch. Damage is kDataCorrupted.
class ScanBatch {
 public:
  // available holds the request's known_dictionaries. A chunk's checksum is verified when it is decoded.
  static Result<std::shared_ptr<const ScanBatch>> parse_bytes(std::string bytes, DictionaryMap available = {});
  ~ScanBatch();

  const DictionaryMap& get_dictionaries() const;
  size_t get_block_count() const;
  size_t get_row_count(size_t block) const;

  // Decodes every row of the block.
  Status decode_column(size_t block, size_t column_index, DecodedColumn& output) const;
  // Decodes row rows[i] into position i of output. rows must strictly ascend.
  Status decode_rows(size_t block, size_t column_index, std::span<const uint32_t> rows, DecodedColumn& output) const;

 private:
  struct Contents;

  ScanBatch();

  std::unique_ptr<Contents> contents_;
};

}  // namespace sidedb
