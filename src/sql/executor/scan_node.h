// Reads a table by primary keys, by ranges of its primary key, or through an index.
#pragma once

#include "sql/executor/alternative_searches.h"

namespace sidedb {

constexpr size_t kMaximumPrefetchedRanges = 64;

// The reads of future executions of one scan.
struct PendingReads {
  std::vector<RowKey> keys;
  std::vector<KeyRange> ranges;
};

class PrefetchableScan : public PlanNode {
 public:
  // Adds, up to a bound, what an execution with the current frame would read first. It leaves errors to that execution.
  virtual void append_reads(ExecutionContext& context, PendingReads& reads) const = 0;
  // Runs reads concurrently, so that the executions find their results in memory.
  virtual Task<Status> prefetch_reads(ExecutionContext& context, const PendingReads& reads,
                                      uint64_t expected_row_count) const = 0;
};

// A scan whose keys are known before the plan that it is part of runs.
struct FirstScan {
  const PrefetchableScan* node = nullptr;  // null if there is none
  uint64_t expected_row_count = kAllRows;
};

// The expressions of the searches are not asynchronous. The node may omit the rows that one of alternatives excludes.
std::unique_ptr<const PrefetchableScan> make_scan_node(const TableReference& reference, KeySearch search,
                                                       std::vector<SearchUnion> alternatives = {});

}  // namespace sidedb
