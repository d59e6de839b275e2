// Serves the long polls of log readers: remembers each reader's filter, and paces its batches. Thread-safe.
#pragma once

#include "log_node/routed_tail.h"
#include "log_node/transaction_slicer.h"

namespace sidedb {

class SubscriptionTable {
 public:
  SubscriptionTable(LogStore& store, RecordScanner& scanner, const Settings& settings)
      : store_(store), scanner_(scanner), slicer_(scanner, settings), tail_(scanner) {}

  Task<Result<LogBatchResponse>> read_batch(ReadLogBatch request);
  Task<Result<TransactionSlice>> read_slice(ReadTransactionSlice request);

 private:
  using Filter = std::vector<MapRange>;

  struct Subscription {
    uint64_t filter_version = 0;
    FilterPointer filter;
    TimePoint request_time;
    TimePoint next_batch_time = TimePoint::min();
  };

  Result<Subscription> update_subscription(ReadLogBatch& request);
  // Requires mutex_.
  void update_routes(TimePoint now);
  // Without end_term.
  Task<Result<LogBatchResponse>> filter_records(const Filter& filter, Lsn from_lsn);
  void delay_next_batch(uint64_t reader_id);

  LogStore& store_;
  RecordScanner& scanner_;
  TransactionSlicer slicer_;
  RoutedTail tail_;
  std::mutex mutex_;
  std::map<uint64_t, Subscription> subscriptions_;  // by reader id
  bool are_routes_outdated_ = false;
  TimePoint next_routing_time_ = TimePoint::min();
  int64_t row_reader_count_ = 0;  // the subscriptions whose filter is not empty, at the last update of the routes
  TimePoint next_expiration_time_ = TimePoint::min();
};

}  // namespace sidedb
