// Reads a key range as a merge of three sources, of which the first wins: the transaction's own writes, recent
// versions, and the range cache or a page server. Long ranges of deleted rows are remembered and skipped.
#pragma once

#include "page_client/page_client.h"
#include "primary/metrics.h"
#include "primary/rows/statement_views.h"
#include "primary/rows/transaction_state.h"

namespace sidedb {

// The columns that the caller of a read uses; nullopt means all.
using ColumnsInUse = std::optional<std::span<const ColumnId>>;

// Belongs to one event loop and lives as long as its node.
class RangeAccess {
 public:
  RangeAccess(PageClient& page_client, RangeCache& cache, LoopMetrics& metrics)
      : page_client_(page_client), cache_(cache), metrics_(metrics) {}

  // As EngineSession::read_range(), or with columns as read_range_columns(). It advances transaction.observed_lsn.
  // Unless views is null, it sees only the writes of the entered view.
  Task<Result<RowBatch>> read_range(TransactionState& transaction, MapState& map, KeyRange range, Direction direction,
                                    size_t row_limit, Lsn snapshot, ColumnsInUse columns = {},
                                    const StatementViews* views = nullptr);
  // The same for several ranges, none of them empty, whose page reads run concurrently. row_limit is positive.
  Task<Result<std::vector<RowBatch>>> read_ranges(TransactionState& transaction, MapState& map,
                                                  std::span<const KeyRange> ranges, Direction direction,
                                                  size_t row_limit, Lsn snapshot,
                                                  const StatementViews* views = nullptr);
  // For a key that a page server has not had. It may start caching the keys from there to the next rows, so that
  // inserts among them need no page server.
  void prefetch_following_keys(MapState& map, std::string_view key, Lsn snapshot);

 private:
  struct PendingRange;

  Task<> read_following_keys(MapStatePointer map, KeyRange range, Lsn snapshot);

  // Collects the versions in memory. Returns the read of the stored rows, unless they are cached or the map has none.
  std::optional<Task<Result<RangeReadResult>>> begin_read(TransactionState& transaction, MapState& map,
                                                          PendingRange& read, Lsn snapshot);

  RowBatch finish_read(TransactionState& transaction, MapState& map, PendingRange& read, Lsn snapshot);

  PageClient& page_client_;
  RangeCache& cache_;
  LoopMetrics& metrics_;
};

}  // namespace sidedb
