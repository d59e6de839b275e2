// Plan operators. A node is immutable and pushes its rows to a consumer through the statement's frame, so the state of
// an execution lives in coroutine frames, and a plan can be shared by connections.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/key_search.h"
#include "sql/executor/table_reference.h"
#include "sql/expression/slot_usage.h"

namespace sidedb {

enum class Flow : uint8_t { kContinue, kStop };
using RowConsumer = absl::FunctionRef<Task<Result<Flow>>()>;

constexpr uint64_t kAllRows = std::numeric_limits<uint64_t>::max();

class PlanNode {
 public:
  virtual ~PlanNode() = default;

  // Awaits consume_row with each row in context.frame, until it returns kStop. expected_row_count estimates after how
  // many rows that happens; it only sizes reads.
  virtual Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                                    RowConsumer consume_row) const = 0;
};
using PlanNodePointer = std::unique_ptr<const PlanNode>;

// The parts of the frame that a node saves for each row.
struct FrameLayout {
  std::vector<size_t> slots;
  std::vector<size_t> row_indexes;  // in RowFrame::rows

  size_t get_position(size_t slot) const { return std::ranges::find(slots, slot) - slots.begin(); }
  void append_layout(const FrameLayout& other) {
    slots.insert(slots.end(), other.slots.begin(), other.slots.end());
    row_indexes.insert(row_indexes.end(), other.row_indexes.begin(), other.row_indexes.end());
  }
};

struct SortKey {
  size_t slot = 0;
  TypeId type = TypeId::kUnspecified;
  bool is_descending = false;
  bool are_nulls_first = false;

  bool operator==(const SortKey&) const = default;
};

inline void collect_key_slots(std::span<const SortKey> keys, SlotSet& slots) {
  for (const SortKey& key : keys) slots.insert(key.slot);
}

Task<Status> compute_projections(std::span<const Projection> projections, ExecutionContext& context);

enum class LockConflictAction : uint8_t { kWait, kFail, kSkip };

// Table references must outlive the nodes. A function that has nothing to add, such as for a null predicate, returns
// input.

// One row without columns: the input of a statement without FROM.
PlanNodePointer make_single_row_node();
PlanNodePointer make_filter_node(PlanNodePointer input, ExpressionPointer predicate);
PlanNodePointer make_projection_node(PlanNodePointer input, std::vector<Projection> projections);
// Reads all of input before its first row, and keeps layout, which has the keys. The sort is stable, so without keys it
// only materializes. If input is sorted by the first presorted_key_count keys, it buffers one run of them at a time.
PlanNodePointer make_sort_node(PlanNodePointer input, std::vector<SortKey> keys, FrameLayout layout,
                               size_t presorted_key_count = 0);
PlanNodePointer make_distinct_node(PlanNodePointer input, std::vector<SortKey> keys);
// Undoes what its consumer does to layout before input continues.
PlanNodePointer make_restoring_node(PlanNodePointer input, FrameLayout layout);
// limit and offset are bigint expressions, or null.
PlanNodePointer make_limit_node(PlanNodePointer input, ExpressionPointer limit, ExpressionPointer offset);

}  // namespace sidedb
