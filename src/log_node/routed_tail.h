// Parses the newest committed records once for all readers, and keeps each reader's share until it asks. Filtering for
// each reader would cost the log node time in proportion to the number of page servers. See journal/log-fan-out.md.
#pragma once

#include "common/range_router.h"
#include "log_node/record_scanner.h"

namespace sidedb {

using FilterPointer = std::shared_ptr<const std::vector<MapRange>>;

// Thread-safe.
class RoutedTail {
 public:
  explicit RoutedTail(RecordScanner& scanner) : scanner_(scanner) {}

  // The filters for the records that are routed from now on. They are identified by their addresses.
  void set_filters(std::span<const FilterPointer> filters);
  // The records after from_lsn, without end_term. It stops before a record with catalog changes or with a part of a
  // large transaction. If end_lsn is from_lsn, the caller must filter the next records itself.
  Task<LogBatch> read_batch(FilterPointer filter, Lsn from_lsn, Lsn commit_lsn);

 private:
  struct Routes {
    std::map<FilterPointer, uint32_t> reader_indexes;
    std::map<MapId, RangeRouter> routers;
  };
  // The records after begin_lsn, up to end_lsn.
  struct Span {
    std::shared_ptr<const Routes> routes;
    Lsn begin_lsn;
    Lsn end_lsn;
    std::vector<std::vector<FilteredRecord>> records;  // by reader index
    uint64_t size_bytes = 0;
  };

  // Returns false once span is full, or without adding a record that each reader must handle itself.
  static bool route_record(Lsn lsn, const LogRecord& record, std::vector<Mutation>& mutations, Span& span);
  Task<Status> route_new_records(FilterPointer filter, Lsn from_lsn, Lsn commit_lsn);

  RecordScanner& scanner_;
  Semaphore routing_mutex_{1};
  std::mutex mutex_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  std::deque<Span> spans_;  // ascending, with gaps
  uint64_t size_bytes_ = 0;
};

}  // namespace sidedb
