// Serves the reads of transactions. Point reads and short range reads run on the calling loop, with asynchronous disk
// reads; long range reads run on a pool that bulk work never uses.
#pragma once

#include "page_server/loads/load_preview.h"
#include "page_server/loads/prepared_loads.h"
#include "page_server/reads/read_snapshot.h"
#include "protocol/page_server_messages.h"
#include "storage/shard/page_fetcher.h"

namespace sidedb {

// Thread-safe.
class RowService {
 public:
  RowService(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool)
      : store_(store), prepared_loads_(prepared_loads), pool_(pool) {}

  Task<Result<std::vector<RowReadResult>>> read_rows(ReadRows request);
  Task<Result<RangeReadResult>> read_range(ReadRange request);
  Task<Result<PreviewBatch>> preview_load(PreviewLoad request) {
    co_return co_await serve_preview(store_, prepared_loads_, pool_, request);
  }

  uint64_t get_row_read_count() const { return row_read_count_; }

 private:
  // Calls read(load_page) on the pool.
  template <typename Read>
  Task<std::invoke_result_t<Read, PageLoader>> run_long_read(Read read);
  Status check_queue_length() const;
  Task<Result<RowReadResult>> read_version(const ReadSnapshot& snapshot, const RowRead& read, bool is_batched);

  ReplicaStore& store_;
  const PreparedLoads& prepared_loads_;
  Executor& pool_;
  PageFetcher page_fetcher_;
  std::atomic<uint64_t> queued_read_count_ = 0;
  std::atomic<uint64_t> row_read_count_ = 0;
};

}  // namespace sidedb
