// Row identity across commits. Versions belong to keys, but a READ COMMITTED statement must find the row that its
// snapshot saw: under another key if that was updated, and not at all if it was deleted, even if the key has a row
// again. Only statements in progress need this, so it is neither logged nor kept across terms.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <deque>
#include <ranges>

#include "primary/locks/spinning_mutex.h"
#include "sql/engine.h"

namespace sidedb {

// The effect of one transaction on the keys of rows. It belongs to its session.
class TransactionRelocations {
 public:
  using MapKey = std::pair<MapId, std::string>;
  // From the key that a row had before the transaction to its key now, or to nullopt if it is deleted.
  using NewKeys = absl::btree_map<MapKey, std::optional<std::string>>;

  void add_relocation(MapId map, std::string_view old_key, std::optional<std::string_view> new_key);
  size_t get_relocation_count() const { return relocations_.size(); }
  // Undoes all but the first kept_count calls of add_relocation().
  void undo_relocations(size_t kept_count) { relocations_.resize(kept_count); }
  NewKeys compute_new_keys() const;
  auto list_old_keys() const { return std::views::keys(relocations_); }

 private:
  std::vector<std::pair<MapKey, std::optional<std::string>>> relocations_;
};

// The relocations of recent commits. Thread-safe.
class RowRelocations {
 public:
  // A load that may have deleted rows. The primary does not know its keys, so a statement that locks a later row reads
  // the key at lsn, and calls add_relocation() if it had no row there.
  struct DeletingPublish {
    MapId table;
    Lsn lsn;
  };

  // Call it before the transaction releases its row locks.
  void add_commit(const TransactionRelocations& relocations, Lsn commit_lsn);
  // Does nothing if it is known.
  void add_relocation(MapId map, std::string_view old_key, const RowRelocation& relocation);
  // Call it in the order of the log, before a transaction can insert one of the deleted keys.
  void add_deleting_publish(DeletingPublish publish);
  // Those after lsn, oldest first.
  std::vector<DeletingPublish> list_deleting_publishes(Lsn lsn) const;
  // The first commit after lsn that removed a row from key. kSerializationFailure if it may have been dropped.
  Result<std::optional<RowRelocation>> find_relocation(MapId map, std::string_view key, Lsn lsn) const;
  // The keys from which commits after lsn moved a row to another one. It fails as find_relocation() does.
  Result<std::vector<std::string>> list_changed_keys(MapId map, Lsn lsn) const;
  // Drops a batch of the relocations that are at or before oldest_snapshot, or that exceed limit_bytes. Returns false
  // if there was none.
  bool drop_relocations(Lsn oldest_snapshot, uint64_t limit_bytes);

 private:
  using Origin = std::tuple<MapId, std::string, Lsn>;

  // Needs mutex_.
  Status check_is_retained(Lsn lsn) const;

  std::atomic<Lsn> last_commit_lsn_;
  std::atomic<Lsn> last_key_change_lsn_;
  mutable SpinningMutex mutex_;
  absl::btree_map<Origin, std::optional<std::string>> new_keys_;
  std::deque<Origin> insertion_order_;
  std::deque<DeletingPublish> deleting_publishes_;
  uint64_t size_bytes_ = 0;
  Lsn dropped_lsn_;
};

}  // namespace sidedb
