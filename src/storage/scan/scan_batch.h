// Decodes ScanResponse::batch on a scan worker.
//
//   SIDEDB_ASSIGN(auto batch, ScanBatch::parse_bytes(std::move(response.batch), previous->get_dictionaries()));
//   for (size_t block = 0; block < batch->get_block_count(); ++block) {
//     SIDEDB_TRY(batch->decode_column(block, filter_column_index, filter_column));
//     ... compute surviving_rows ...
//     batch->locate_rows(block, surviving_rows, located_rows);
//     SIDEDB_TRY(batch->decode_rows(located_rows, other_column_index, other_column));
//   }
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "common/result.h"
#include "storage/cache/chunk_span.h"
#include "storage/encoding/decoded_column.h"
#include "storage/encoding/packed_integers.h"
#include "storage/scan/scan_request.h"

namespace sidedb {

class CellFilter;

constexpr size_t kMaximumBlockRows = 2048;

using DictionaryMap = absl::btree_map<uint64_t, DictionaryPointer>;  // by id

// The value of ScanRequest::known_dictionaries.
std::vector<uint64_t> list_dictionary_ids(const DictionaryMap& dictionaries);

// The spans of a column, of which there is at least one, ascend by their first pages and by their end pages, and may
// overlap.
using KnownChunks = absl::btree_map<SegmentColumnId, std::vector<ChunkSpanPointer>>;

// Sets the request's known_columns and known_dictionaries, after adding the dictionaries of chunks to dictionaries.
void declare_known_chunks(const KnownChunks& chunks, DictionaryMap& dictionaries, ScanRequest& request);

// Some rows of one block, as rows of its pages. It points into itself and into the batch.
struct LocatedRows {
  static constexpr size_t kTypicalPageCount = 16;

  size_t block = 0;
  absl::InlinedVector<RowSelection, kTypicalPageCount> pages;  // from the block's first page on
  std::array<uint16_t, kMaximumBlockRows> indexes;
};

// A batch is a sequence of blocks. A block has 1 to kMaximumBlockRows rows, numbered from 0, all of which exist at the
// scan's LSN. A column index is a position in ScanRequest::columns. Immutable, so threads may share it. Decoded
// strings and dictionaries are valid only as long as the batch. Damage is kDataCorrupted.
class ScanBatch {
 public:
  // available and known_chunks hold the request's known_dictionaries and known_columns. A chunk's checksum is verified
  // when it is first decoded.
  static Result<std::shared_ptr<const ScanBatch>> parse_bytes(std::string bytes, DictionaryMap available = {},
                                                              const KnownChunks& known_chunks = {});
  ~ScanBatch();

  const DictionaryMap& get_dictionaries() const;
  size_t get_block_count() const;
  size_t get_row_count(size_t block) const;

  // Decodes every row of the block.
  Status decode_column(size_t block, size_t column_index, DecodedColumn& output) const;
  // rows must strictly ascend. decode_rows() then decodes row rows[i] into position i of its output.
  void locate_rows(size_t block, std::span<const uint32_t> rows, LocatedRows& output) const;
  Status decode_rows(const LocatedRows& rows, size_t column_index, DecodedColumn& output) const;
  // Sets a flag for each row of the block, as CellFilter::try_screen_rows() does, or to 1.
  Status screen_rows(size_t block, size_t column_index, CellFilter& filter, uint8_t* flags) const;
  // If there is a result, it is the cell of every row of the block.
  std::optional<int64_t> find_constant(size_t block, size_t column_index) const;

  // The chunks of segments that the batch has received or refers to, which other batches can share.
  std::span<const ChunkSpanPointer> get_segment_spans() const;

 private:
  struct Contents;

  ScanBatch();

  std::unique_ptr<Contents> contents_;
};

}  // namespace sidedb
