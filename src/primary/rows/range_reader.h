// Reads a key range as a merge of three sources, of which the first wins: the transaction's own writes, recent
// versions, and a page server. Ranges are not cached.
#pragma once

#include "page_client/page_client.h"
#include "primary/metrics.h"
#include "primary/rows/transaction_state.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class RangeReader {
 public:
  RangeReader(PageClient& page_client, LoopMetrics& metrics) : page_client_(page_client), metrics_(metrics) {}

  // As EngineSession::read_range(). It advances transaction.observed_lsn.
  Task<Result<RowBatch>> read_range(TransactionState& transaction, MapState& map, KeyRange range, Direction direction,
                                    size_t row_limit, Lsn snapshot);

 private:
  PageClient& page_client_;
  LoopMetrics& metrics_;
};

}  // namespace sidedb
