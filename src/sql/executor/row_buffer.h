// Rows that a plan node keeps in memory. Each class refers to its constructor's arguments, which must outlive it, and
// counts its memory against the statement's limit for as long as it holds it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/executor/plan_node.h"

namespace sidedb {

// A share of ExecutionContext::buffered_memory.
class BufferedByteCount {
 public:
  explicit BufferedByteCount(ExecutionContext& context) : context_(context) {}
  BufferedByteCount(const BufferedByteCount&) = delete;
  BufferedByteCount& operator=(const BufferedByteCount&) = delete;
  ~BufferedByteCount() { release_bytes(); }

  Status add_bytes(uint64_t byte_count) {
    byte_count_ += byte_count;
    return context_.count_buffered_bytes(byte_count);
  }
  void remove_bytes(uint64_t byte_count) {
    byte_count_ -= byte_count;
    context_.buffered_memory.remove_bytes(byte_count);
  }
  void release_bytes() { remove_bytes(byte_count_); }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  ExecutionContext& context_;
  uint64_t byte_count_ = 0;
};

class RowBuffer {
 public:
  RowBuffer(const FrameLayout& layout, ExecutionContext& context)
      : layout_(layout), frame_(context.frame), bytes_(context) {}
  ~RowBuffer();

  const FrameLayout& get_layout() const { return layout_; }
  size_t get_row_count() const { return row_count_; }
  uint64_t get_byte_count() const { return bytes_.get_byte_count(); }
  // One value for each slot of the layout.
  std::span<const Value> get_row(size_t row_index) const {
    return {values_.data() + row_index * layout_.slots.size(), layout_.slots.size()};
  }
  // The layout has the row of reference.
  const KeyedRow& get_stored_row(size_t row_index, const TableReference& reference) const;

  Status append_current_row();
  Task<Status> append_all_rows(const PlanNode& input, ExecutionContext& context);
  // Copies a row to the frame.
  void restore_row(size_t row_index) const;
  // The same, for a row that is not read again.
  void move_row_to_frame(size_t row_index);
  // The same, and the row no longer counts, for a consumer that buffers it too.
  void release_row_to_frame(size_t row_index);
  void clear_rows();

 private:
  uint64_t count_current_row_bytes() const;

  const FrameLayout& layout_;
  RowFrame& frame_;
  BufferedByteCount bytes_;
  size_t row_count_ = 0;
  std::vector<Value> values_;
  std::vector<KeyedRow> stored_rows_;
};

// The order of two values of key.
std::weak_ordering compare_by_key(const SortKey& key, const Value& left, const Value& right);

// Divides rows that arrive sorted by keys into runs of equal keys, for a node that emits its rows after each run.
class SortedRuns {
 public:
  // layout has the slots that emitting rows overwrites.
  SortedRuns(std::span<const SortKey> keys, const FrameLayout& layout, ExecutionContext& context)
      : keys_(keys), frame_(context.frame), pending_row_(layout, context) {}

  // Call it for each row in the frame. True if the row follows a run with other keys, and never without keys.
  bool check_run_end();
  // Runs emit_run, and then puts the current row into the frame again.
  Task<Result<Flow>> finish_run(RowConsumer emit_run);

 private:
  std::span<const SortKey> keys_;
  const RowFrame& frame_;
  std::vector<Value> run_values_;
  RowBuffer pending_row_;
};

// The rows to expect from the input of SortedRuns, which needs one more to find the end of the last run.
constexpr uint64_t estimate_run_input(uint64_t output_row_count) {
  return output_row_count == kAllRows ? kAllRows : output_row_count + 1;
}

// Compares the rows of a buffer by their indexes. The buffer's layout has the slots of keys.
class RowOrder {
 public:
  RowOrder(const RowBuffer& rows, std::span<const SortKey> keys);

  std::weak_ordering compare_rows(size_t left_index, size_t right_index) const;
  // The index of every row, ascending.
  std::vector<size_t> list_row_indexes() const;
  // Equal rows keep the order of their indexes. Both fail between two comparisons if the statement is interrupted.
  Task<Status> sort_rows(std::span<size_t> row_indexes, ExecutionContext& context) const;
  // Moves the row_count first rows to the front, in order.
  Status sort_first_rows(std::span<size_t> row_indexes, size_t row_count, ExecutionContext& context) const;

 private:
  const RowBuffer& rows_;
  absl::InlinedVector<SortKey, 4> keys_;  // slot is a position in the layout
};

// Numbers the distinct combinations of the keys' values from 0. NULL equals NULL.
class KeyTable {
 public:
  KeyTable(std::span<const SortKey> keys, ExecutionContext& context);

  size_t get_key_count() const { return rows_.get_row_count(); }
  // The number of the key in the frame, and whether it is new.
  Result<std::pair<size_t, bool>> insert_current_key();
  std::optional<size_t> find_current_key() const;

 private:
  struct Entry {
    size_t hash = 0;
    size_t key_index = 0;
  };
  struct CurrentKey {
    size_t hash = 0;
    const KeyTable& table;
  };
  struct EntryHash {
    using is_transparent = void;
    size_t operator()(const auto& entry) const { return entry.hash; }
  };
  struct EntryEquality {
    using is_transparent = void;
    bool operator()(const Entry& left, const Entry& right) const { return left.key_index == right.key_index; }
    bool operator()(const Entry& entry, const CurrentKey& key) const;
  };

  CurrentKey hash_current_key() const;

  std::span<const SortKey> keys_;
  const RowFrame& frame_;
  FrameLayout layout_;
  RowBuffer rows_;
  absl::flat_hash_set<Entry, EntryHash, EntryEquality> entries_;
};

}  // namespace sidedb
