// Rows that a statement computes once and reads several times: the inner side of a hash join, a WITH query, or an
// uncorrelated subquery.
#pragma once

#include "sql/executor/plan_iterator.h"
#include "sql/executor/row_buffer.h"

namespace sidedb {

// Part of a plan.
struct Materialization {
  PlanNodePointer input;
  FrameLayout layout;
  SlotSet dependencies;       // the outer slots that input reads; the rows are computed again when one changes
  std::vector<SortKey> keys;  // of the hash table; without any, every row matches
  bool is_lazy = false;       // scans compute only the rows that they read, because input has effects or may not end
};

// Owned by the ExecutionContext.
class MaterializedRows {
 public:
  static constexpr size_t kNoRow = SIZE_MAX;

  // Computes the rows unless they are current. Those of a lazy definition are left to load_next_row().
  static Task<Result<MaterializedRows*>> load_rows(const Materialization& definition, ExecutionContext& context);

  MaterializedRows(const Materialization& definition, ExecutionContext& context);

  // Returns false if there are no more rows.
  Task<Result<bool>> load_next_row();
  const RowBuffer& get_rows() const { return rows_; }
  // These iterate, in input order, over the rows whose key equals that in the frame. NULL equals nothing.
  size_t find_first_match() const;
  size_t find_next_match(size_t row_index) const { return next_matches_[row_index]; }
  std::span<const size_t> get_rows_with_null_key() const { return rows_with_null_key_; }
  bool has_null_in_current_key() const;

 private:
  struct MatchList {
    size_t first_row = 0;
    size_t last_row = 0;
  };

  bool has_current_dependencies() const;
  Status append_current_row();

  const Materialization& definition_;
  const RowFrame& frame_;
  std::vector<Value> dependency_values_;
  RowBuffer rows_;
  KeyTable keys_;
  std::vector<MatchList> match_lists_;  // by key
  std::vector<size_t> next_matches_;    // by row
  std::vector<size_t> rows_with_null_key_;
  std::optional<PlanIterator> iterator_;  // only for a lazy definition
};

// Produces the rows whose key equals the one that probes store in the key's slots.
PlanNodePointer make_hash_lookup_node(Materialization rows, std::vector<Projection> probes);
// Produces all rows, in slots instead of those of their layout.
PlanNodePointer make_materialized_scan_node(std::shared_ptr<const Materialization> rows, std::vector<size_t> slots);
// Increments slot before each execution of input, which outdates the materializations that depend on slot.
PlanNodePointer make_execution_count_node(PlanNodePointer input, size_t slot);
// Computes earlier before the first row of input, and later after its last.
PlanNodePointer make_side_effect_node(PlanNodePointer input,
                                      std::vector<std::shared_ptr<const Materialization>> earlier,
                                      std::vector<std::shared_ptr<const Materialization>> later);

// Awaits consume_row with each of rows in slots.
Task<Status> produce_buffered_rows(const RowBuffer& rows, std::span<const size_t> slots, ExecutionContext& context,
                                   RowConsumer consume_row);

}  // namespace sidedb
