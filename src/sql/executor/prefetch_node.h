// Overlaps the reads that the inner side of a join, or a correlated subquery, makes for consecutive outer rows.
#pragma once

#include "sql/executor/scan_node.h"

namespace sidedb {

// Buffers layout for batches of input rows, and starts the reads of a whole batch before it produces its first row.
// They are those of scan, if it is set, and of the first scans of subqueries, whose arguments are not asynchronous.
PlanNodePointer make_prefetch_node(PlanNodePointer input, FrameLayout layout, FirstScan scan,
                                   ExpressionList subqueries = {});
// The same for the reads of a scan that is never executed.
PlanNodePointer make_key_prefetch_node(PlanNodePointer input, FrameLayout layout,
                                       std::unique_ptr<const PrefetchableScan> scan);
// The same for the current rows of references, which the consumer is going to lock. A range scan does not cache its
// rows, and a lock needs its row in the cache.
PlanNodePointer make_lock_prefetch_node(PlanNodePointer input, FrameLayout layout,
                                        std::vector<const TableReference*> references);
// The same for the target of an UPDATE or DELETE, but it reads all of input before its first row. A statement that
// exceeds the row budget therefore neither takes a row lock nor waits for one, unless repetitions of its targets fill
// the buffer.
PlanNodePointer make_target_buffer_node(PlanNodePointer input, FrameLayout layout, const TableReference& target);

}  // namespace sidedb
