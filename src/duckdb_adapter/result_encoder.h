// Encodes the rows of a result as protocol messages on DuckDB's threads, and returns them in the result's order.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/parallel/task_scheduler.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

// It divides the chunks into slices, and keeps encoding a few between two calls. The caller's thread takes the slices
// that no other has started, so it never waits for a free thread. Calls must not overlap. A task owns what it reads,
// so the destructor does not wait.
class ResultEncoder {
 public:
  // Returns null after the last chunk, and is then not called again.
  using ChunkReader = absl::FunctionRef<std::unique_ptr<duckdb::DataChunk>()>;

  // scheduler must outlive it.
  explicit ResultEncoder(duckdb::TaskScheduler& scheduler) : scheduler_(scheduler) {}

  // As Query::fetch_rows(), but throws its errors. It encodes ahead within row_limit, so until it has returned that
  // many rows, later calls must pass an equal encoder and at least the remaining limit.
  EncodedRows fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit, ChunkReader read_chunk);

 private:
  struct Format;
  struct Chunk;
  class Slice;

  // Until the pending slices have lookahead_bytes_ or row_limit rows.
  void add_slices(uint64_t row_limit, ChunkReader read_chunk);
  std::shared_ptr<Slice> finish_first_slice();

  duckdb::TaskScheduler& scheduler_;
  std::unique_ptr<duckdb::ProducerToken> producer_;
  std::shared_ptr<const Format> format_;
  std::shared_ptr<const Chunk> chunk_;  // null unless it has rows from next_row_ on
  size_t next_row_ = 0;
  bool has_read_all_chunks_ = false;

  std::deque<std::shared_ptr<Slice>> pending_slices_;
  uint64_t pending_row_count_ = 0;
  size_t pending_bytes_ = 0;
  size_t lookahead_bytes_ = 0;
};

}  // namespace sidedb
