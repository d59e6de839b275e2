// The views of a transaction's statements that must not see its later writes: cursors, and statements that call
// routines or read a table that they write. The write set has only the latest write of a key, so the newest view keeps
// what each write replaces. It belongs to the session's event loop. See journal/routine-visibility.md.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "primary/rows/write_set.h"
#include "sql/engine.h"

namespace sidedb {

class StatementViews {
 public:
  // writes and snapshot are the session's variables. snapshot is that of a view while the view is entered.
  StatementViews(const WriteSetPointer& writes, Lsn& snapshot) : writes_(writes), snapshot_(snapshot) {}
  StatementViews(const StatementViews&) = delete;
  StatementViews& operator=(const StatementViews&) = delete;
  ~StatementViews();

  // last_object_id is that of the transaction's catalog.
  std::shared_ptr<StatementView> create_view(uint32_t last_object_id);
  // Whether a statement will return to an earlier snapshot.
  bool has_retained_snapshot();
  // Those to which a statement may return.
  std::vector<Lsn> list_snapshots() const;
  // As EngineSession::enter_statement_view(). False if view belongs to another transaction.
  bool try_enter_view(StatementView* view);
  void leave_view();
  bool is_in_view() const { return !scopes_.empty() && scopes_.back().view != views_.end(); }

  // These three need an entered view. latest_write is that of key. The result is null if the view has no write of key.
  const RowPointer* find_visible_write(MapId map, std::string_view key, const RowPointer& latest_write) const;
  LaterWrite find_later_write(MapId map, std::string_view key) const;
  bool is_created_after_view(MapId map) const { return map.value > (*scopes_.back().view)->last_object_id; }

  // Call it before each write. kOutOfMemory if several views retain more than maximum_bytes of replaced rows.
  Status record_write(MapId map, std::string_view key, uint64_t maximum_bytes);
  uint64_t get_memory_bytes() const { return key_bytes_ + replaced_write_bytes_; }

 private:
  struct ReplacedWrite {
    std::optional<RowPointer> row;  // nullopt if the transaction had not written the key
    bool is_replaced_by_own_statement = false;
  };
  using ReplacedWrites = absl::btree_map<std::string, ReplacedWrite>;
  struct View : StatementView {
    Lsn snapshot;
    uint32_t last_object_id = 0;
    // For the keys that were written between its creation and that of the next view.
    std::map<MapId, ReplacedWrites> replaced_writes;
  };
  using ViewList = std::list<std::shared_ptr<View>>;
  struct Scope {
    ViewList::const_iterator view;  // the end of views_ for none
    Lsn outer_snapshot;
  };

  static bool is_closed(const std::shared_ptr<View>& view) { return view.use_count() == 1; }
  // What key had when the entered view was created, and the view that records it. Both are null if it is unchanged.
  std::pair<const ReplacedWrite*, const View*> find_replaced_write(MapId map, std::string_view key) const;
  bool is_latest_write(MapId map, std::string_view key, const ReplacedWrite& write) const;
  // Hands its replaced writes to the preceding view, and returns the following one.
  ViewList::iterator remove_view(ViewList::iterator view);
  uint64_t& get_byte_counter(const ReplacedWrite& write) { return write.row ? replaced_write_bytes_ : key_bytes_; }

  const WriteSetPointer& writes_;
  Lsn& snapshot_;
  ViewList views_;  // the oldest first
  std::vector<Scope> scopes_;
  uint64_t key_bytes_ = 0;             // of the entries without a row, which are no more than the write set's keys
  uint64_t replaced_write_bytes_ = 0;  // of the others
};

}  // namespace sidedb
