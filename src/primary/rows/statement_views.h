// The views of a transaction's suspended statements, such as cursors. A view shares the transaction's write set until
// the next write, and then keeps a copy. It belongs to the session's event loop.
#pragma once

#include "primary/rows/write_set.h"
#include "sql/engine.h"

namespace sidedb {

class StatementViews {
 public:
  // writes and snapshot are the session's variables. They have a view's values while it is entered.
  StatementViews(WriteSetPointer& writes, Lsn& snapshot) : writes_(writes), snapshot_(snapshot) {}

  std::shared_ptr<StatementView> create_view();
  // It only retains the snapshot, so it needs no copy of the writes and cannot be entered.
  std::shared_ptr<StatementView> create_snapshot_view();
  static Lsn get_snapshot(const StatementView& view) { return static_cast<const View&>(view).snapshot; }
  bool has_open_view();
  // False if view belongs to another transaction.
  bool try_enter_view(StatementView& view);
  void leave_view();
  // Call it before each change of the write set. kOutOfMemory if several copies would exceed maximum_bytes.
  Status detach_views(uint64_t maximum_bytes);
  // True if a view is entered, and the transaction has written key after that view's creation.
  bool is_written_after_view(MapId map, std::string_view key) const;
  uint64_t get_memory_bytes() const;

 private:
  struct View : StatementView {
    Lsn snapshot;
    std::optional<WriteSetPointer> writes;  // nullopt while the transaction's are still the same
  };

  void swap_state(View& view);

  WriteSetPointer& writes_;
  Lsn& snapshot_;
  std::vector<std::weak_ptr<View>> views_;
  std::vector<std::weak_ptr<WriteSet>> copies_;
  bool has_attached_view_ = false;
  View* entered_view_ = nullptr;
};

}  // namespace sidedb
