// A session's view of the catalog: the newest one, plus the changes of its open transaction.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "primary/page_server_health.h"
#include "primary/sequencer.h"
#include "sql/engine.h"

namespace sidedb {

// Belongs to the session's event loop. The session's schema lock excludes the DDL of others after which its
// own changes would no longer apply. Roles and grants can change at any time.
class SessionCatalog {
 public:
  // The state at a savepoint.
  struct Mark {
    size_t change_count = 0;
    CatalogPointer catalog;
  };

  SessionCatalog(const Sequencer& sequencer, const PageServerHealth& page_servers)
      : sequencer_(sequencer), page_servers_(page_servers) {}

  const CatalogPointer& get_catalog();
  // The last DDL record that the results of this object so far reflect.
  Lsn get_schema_lsn() const { return committed_.schema_lsn; }
  // The pointer is valid until end_transaction(). An unknown map is kUndefinedTable.
  Result<MapState*> find_map(MapId map);
  void prefetch_maps() const { prefetch_small_table(maps_); }

  // kProgramLimitExceeded if the changes would make the transaction's log record too large.
  // A PutSequence with SequencePart::kPosition is a RESTART.
  // lock_use says whether a mode of the schema lock for permanent objects is held.
  Status add_change(CatalogChange change, SchemaLockUse lock_use);
  // As EngineSession::change_access().
  Status add_access_edit(const AccessEdit& edit, SchemaLockUse lock_use);
  // kInsufficientPrivilege if the newest roles and grants no longer permit one of the edits.
  Status check_access_edits();
  // The state of a sequence that the transaction has created or replaced; else null.
  const Sequence* find_private_sequence(SequenceId sequence) const;
  // Marks value, which is the next one of that state, as used.
  void advance_private_sequence(SequenceId sequence, int64_t value);
  // setval() on that state. It is undone with the last change that replaced the position.
  Status set_private_sequence_value(SequenceId sequence, int64_t value, bool is_called);
  // The index of the last change whose rollback undoes a RESTART or setval() of sequence.
  std::optional<size_t> find_last_restart(SequenceId sequence) const;
  bool has_changes() const { return !changes_.empty(); }
  bool needs_schema_lock() const { return changes_.size() > unlocked_change_count_; }
  // The serialized size of the changes.
  uint64_t get_change_bytes() const { return change_bytes_; }
  // The changes to log, with the final state of the private sequences.
  std::vector<CatalogChange> list_changes();
  std::vector<MapStatePointer> list_new_maps() const;
  Mark get_mark();
  // Values that were drawn from a sequence stay used, except those drawn after a RESTART or setval() that is undone.
  void undo_changes(const Mark& mark);
  void end_transaction();

 private:
  // Applies change to catalog_, without refreshing committed_.
  Status append_change(CatalogChange change);
  // Replaces the results of access_edits_ by those for the roles and grants of committed_.
  void rerun_access_edits();
  // Applies changes_ to committed_.
  void rebase_changes();
  Result<CatalogPointer> apply_privately(const Catalog& catalog, std::span<const CatalogChange> changes) const;

  const Sequencer& sequencer_;
  const PageServerHealth& page_servers_;
  CatalogSnapshot committed_;
  CatalogPointer catalog_;
  std::vector<CatalogChange> changes_;
  std::map<size_t, AccessEdit> access_edits_;  // by the index of their result in changes_
  size_t unlocked_change_count_ = 0;           // these first changes need no such mode
  std::set<size_t> denied_edit_indexes_;       // their elements of changes_ are empty
  uint64_t change_bytes_ = 0;
  size_t marked_change_count_ = 0;  // a savepoint may need these first changes as they are
  std::map<SequenceId, Sequence> private_sequences_;
  // The indexes in changes_ whose rollback undoes a RESTART or setval().
  std::map<SequenceId, std::set<size_t>> restart_indexes_;
  std::map<size_t, Sequence> replaced_sequences_;     // by index in changes_, the private state before that change
  absl::flat_hash_map<MapId, MapStatePointer> maps_;  // those that the session has used
  bool may_have_dropped_maps_ = false;
};

}  // namespace sidedb
