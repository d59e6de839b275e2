#include "primary/session_catalog.h"

#include "catalog/access_change.h"
#include "catalog/log_record.h"
#include "catalog/sequence_change.h"
#include "common/serialization.h"
#include "primary/sequence_rollback.h"

namespace sidedb {
namespace {

// Ids are never reused. The modifier of a row type is its negated OID, and so needs 31 bits.
constexpr uint32_t kMaximumObjectId = (INT32_MAX - kFirstUserOid) / kOidsPerObject;

// The record also holds the final state of each changed sequence, and the rows of a small transaction.
constexpr uint64_t kMaximumChangeBytes = kMaximumLogRecordBytes / 4;

// True if one PutTable with the later definition has the effect of both: no map or object id comes and goes between.
bool can_merge_definitions(const Table& earlier, const Table& later) {
  return earlier.list_maps() == later.list_maps() && !earlier.is_staging &&
         earlier.checks.size() <= later.checks.size() && earlier.foreign_keys.size() <= later.foreign_keys.size();
}

Error make_denied_edit_error() {
  return {ErrorCode::kInsufficientPrivilege, "permission denied to commit a change of roles or privileges",
          "The role that made the change has lost the right to it since."};
}

}  // namespace

const CatalogPointer& SessionCatalog::get_catalog() {
  if (catalog_ && committed_.catalog->lsn == sequencer_.get_catalog_lsn()) return catalog_;
  const Lsn previous_schema_lsn = committed_.schema_lsn;
  const CatalogPointer previous = std::exchange(committed_, sequencer_.get_catalog()).catalog;
  if (!access_edits_.empty() && committed_.catalog->access != previous->access) rerun_access_edits();
  may_have_dropped_maps_ = may_have_dropped_maps_ || committed_.schema_lsn != previous_schema_lsn;
  rebase_changes();
  return catalog_;
}

void SessionCatalog::rerun_access_edits() {
  AccessControl access = *committed_.catalog->access;
  for (size_t i = 0; i < changes_.size(); ++i) {
    if (const auto edit = access_edits_.find(i); edit != access_edits_.end()) {
      change_bytes_ -= serialize(changes_[i]).size();
      ChangeAccess result = edit->second(access);
      if (is_denied_change(result)) denied_edit_indexes_.insert(i);
      changes_[i] = denied_edit_indexes_.contains(i) ? ChangeAccess{} : std::move(result);
      change_bytes_ += serialize(changes_[i]).size();
    }
    if (const auto* change = std::get_if<ChangeAccess>(&changes_[i])) replace_access_entries(access, *change);
  }
}

void SessionCatalog::rebase_changes() {
  page_servers_.replace_removed_servers(*committed_.catalog, changes_);
  if (changes_.empty()) {
    catalog_ = committed_.catalog;
  } else if (Result<CatalogPointer> rebased = apply_privately(*committed_.catalog, changes_)) {
    catalog_ = *std::move(rebased);  // if the changes no longer apply, the commit reports it
  }
}

Result<MapState*> SessionCatalog::find_map(MapId map) {
  if (const auto found = maps_.find(map); found != maps_.end()) return found->second.get();
  MapStatePointer state = sequencer_.find_map(map);
  const ShardMap* shard_map = get_catalog()->find_map(map);
  // A committed map stays readable after the transaction has replaced it.
  const bool is_committed = committed_.catalog->find_map(map) != nullptr;
  if (is_committed ? !state : shard_map == nullptr) {
    return make_error(ErrorCode::kUndefinedTable, "table or index {} does not exist", map);
  }
  if (!state) state = std::make_shared<MapState>(map, shard_map->table, Lsn());
  return maps_.emplace(map, std::move(state)).first->second.get();
}

Status SessionCatalog::add_change(CatalogChange change, SchemaLockUse lock_use) {
  const bool is_locked = needs_schema_lock() || lock_use == SchemaLockUse::kHeld;
  const CatalogPointer previous = get_catalog();
  const auto* put = std::get_if<PutTable>(&change);
  const std::vector<MapId> maps = put != nullptr ? put->table.list_maps() : std::vector<MapId>();
  SIDEDB_TRY(append_change(std::move(change)));
  if (!is_locked) unlocked_change_count_ = changes_.size();
  for (const MapId map : maps) {
    if (previous->find_map(map) == nullptr) SIDEDB_TRY(find_map(map));
  }
  return Ok{};
}

Status SessionCatalog::append_change(CatalogChange change) {
  // Each PutTable has a whole definition, so a series of them for one table would take quadratic space.
  auto* const put_table = std::get_if<PutTable>(&change);
  const auto* const previous =
      changes_.size() > marked_change_count_ ? std::get_if<PutTable>(&changes_.back()) : nullptr;
  const bool replaces_previous = put_table && previous && can_merge_definitions(previous->table, put_table->table);
  if (replaces_previous) {
    put_table->initial_replicas = previous->initial_replicas;
    put_table->replica_count = previous->replica_count;
  }
  const uint64_t change_bytes =
      change_bytes_ + serialize(change).size() - (replaces_previous ? serialize(changes_.back()).size() : 0);
  if (change_bytes > kMaximumChangeBytes) {
    Error error = make_error(ErrorCode::kProgramLimitExceeded,
                             "the schema changes of the transaction exceed the limit of {} bytes", kMaximumChangeBytes);
    error.hint = "Use several transactions.";
    return error;
  }
  SIDEDB_ASSIGN(CatalogPointer changed_catalog, apply_privately(*catalog_, std::span(&change, 1)));
  if (changed_catalog->last_object_id > std::max(kMaximumObjectId, catalog_->last_object_id)) {
    return Error{ErrorCode::kProgramLimitExceeded,
                 fmt::format("the cluster has used all {} object ids", kMaximumObjectId), "",
                 "Copy the data into a new cluster."};
  }
  catalog_ = std::move(changed_catalog);
  change_bytes_ = change_bytes;
  if (replaces_previous) changes_.pop_back();
  if (const auto* put = std::get_if<PutSequence>(&change)) {
    const bool is_private = private_sequences_.contains(put->sequence.id);
    if (is_private) replaced_sequences_[changes_.size()] = private_sequences_.at(put->sequence.id);
    if (put->part != SequencePart::kAllButPosition || is_private)
      apply_sequence_change(private_sequences_.try_emplace(put->sequence.id, put->sequence).first->second, *put);
    if (put->part == SequencePart::kPosition) restart_indexes_[put->sequence.id].insert(changes_.size());
  }
  changes_.push_back(std::move(change));
  return Ok{};
}

Status SessionCatalog::add_access_edit(const AccessEdit& edit, SchemaLockUse lock_use) {
  const bool is_locked = needs_schema_lock() || lock_use == SchemaLockUse::kHeld;
  ChangeAccess change = edit(*get_catalog()->access);
  if (is_denied_change(change)) return make_denied_edit_error();
  SIDEDB_TRY(append_change(std::move(change)));
  access_edits_[changes_.size() - 1] = edit;
  if (!is_locked) unlocked_change_count_ = changes_.size();
  return Ok{};
}

Status SessionCatalog::check_access_edits() {
  get_catalog();
  if (denied_edit_indexes_.empty()) return Ok{};
  return make_denied_edit_error();
}

const Sequence* SessionCatalog::find_private_sequence(SequenceId sequence) const {
  const auto found = private_sequences_.find(sequence);
  return found == private_sequences_.end() || !catalog_->sequences.contains(sequence) ? nullptr : &found->second;
}

void SessionCatalog::advance_private_sequence(SequenceId sequence, int64_t value) {
  const std::optional<size_t> restart_index = find_last_restart(sequence);
  for (auto& [change_index, replaced] : replaced_sequences_) {
    if (replaced.id == sequence && (!restart_index || change_index > *restart_index))
      advance_past_value(replaced, value);
  }
  ++private_sequences_.at(sequence).reserved_count;
}

Status SessionCatalog::set_private_sequence_value(SequenceId sequence, int64_t value, bool is_called) {
  Sequence& state = private_sequences_.at(sequence);
  SIDEDB_ASSIGN(state, restart_sequence(state, value, is_called));
  for (size_t index = changes_.size(); index-- > 0;) {
    const auto* put = std::get_if<PutSequence>(&changes_[index]);
    if (put == nullptr || put->sequence.id != sequence || put->part == SequencePart::kAllButPosition) continue;
    restart_indexes_[sequence].insert(index);
    break;
  }
  return Ok{};
}

std::optional<size_t> SessionCatalog::find_last_restart(SequenceId sequence) const {
  const auto found = restart_indexes_.find(sequence);
  if (found == restart_indexes_.end() || found->second.empty()) return std::nullopt;
  return *found->second.rbegin();
}

std::vector<CatalogChange> SessionCatalog::list_changes() {
  get_catalog();  // page servers, roles and grants may have changed since the last statement
  std::vector<CatalogChange> changes = changes_;
  for (const auto& [id, sequence] : private_sequences_) {
    if (catalog_->sequences.contains(id)) changes.emplace_back(PutSequence{sequence, SequencePart::kPosition});
  }
  return changes;
}

std::vector<MapStatePointer> SessionCatalog::list_new_maps() const {
  std::vector<MapStatePointer> new_maps;
  for (const auto& [id, map] : maps_) {
    if (map->is_private()) new_maps.push_back(map);
  }
  return new_maps;
}

SessionCatalog::Mark SessionCatalog::get_mark() {
  marked_change_count_ = changes_.size();
  return {changes_.size(), get_catalog()};
}

void SessionCatalog::undo_changes(const Mark& mark) {
  if (changes_.size() == mark.change_count) return;
  for (; changes_.size() > mark.change_count; changes_.pop_back()) {
    change_bytes_ -= serialize(changes_.back()).size();
    const auto* put = std::get_if<PutSequence>(&changes_.back());
    if (put == nullptr) continue;
    restart_indexes_[put->sequence.id].erase(changes_.size() - 1);
    const auto replaced = replaced_sequences_.extract(changes_.size() - 1);
    if (replaced) {
      apply_sequence_change(private_sequences_.at(put->sequence.id), {replaced.mapped(), put->part});
    } else {
      private_sequences_.erase(put->sequence.id);
    }
  }
  access_edits_.erase(access_edits_.lower_bound(changes_.size()), access_edits_.end());
  denied_edit_indexes_.erase(denied_edit_indexes_.lower_bound(changes_.size()), denied_edit_indexes_.end());
  unlocked_change_count_ = std::min(unlocked_change_count_, changes_.size());
  catalog_ = mark.catalog;
  rebase_changes();
  // An older map keeps its state even if it was dropped before the mark: an earlier savepoint may restore it.
  absl::erase_if(maps_, [&](const auto& map) {
    return map.second->is_private() && map.first.value > mark.catalog->last_object_id;
  });
}

void SessionCatalog::end_transaction() {
  if (std::exchange(may_have_dropped_maps_, false) || has_changes()) maps_.clear();
  marked_change_count_ = 0;
  if (!has_changes()) return;
  changes_.clear();
  change_bytes_ = 0;
  access_edits_.clear();
  denied_edit_indexes_.clear();
  unlocked_change_count_ = 0;
  private_sequences_.clear();
  replaced_sequences_.clear();
  restart_indexes_.clear();
  catalog_ = committed_.catalog;
}

Result<CatalogPointer> SessionCatalog::apply_privately(const Catalog& catalog,
                                                       std::span<const CatalogChange> changes) const {
  return catalog.apply(changes, Lsn(std::max(catalog.lsn, sequencer_.get_visible_lsn()).value + 1));
}

}  // namespace sidedb
