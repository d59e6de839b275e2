#include "primary/rows/statement_views.h"

#include <algorithm>

#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

uint64_t estimate_entry_bytes(std::string_view key, const std::optional<RowPointer>& row) {
  constexpr uint64_t kEntryOverheadBytes = 96;
  return kEntryOverheadBytes + key.size() + (row ? row->get_memory_bytes() : 0);
}

Error make_view_memory_error(uint64_t maximum_bytes) {
  Error error = make_error(ErrorCode::kOutOfMemory,
                           "the replaced rows that the transaction keeps for its open cursors and running statements "
                           "exceed memory_bytes ({})",
                           maximum_bytes);
  error.hint = "Close cursors before further writes.";
  return error;
}

// Erases each entry without a row if the following view sees no write of its key either, which is so only after a
// rollback. Returns the bytes of the erased entries.
uint64_t erase_undone_entries(auto& views, const WriteSetPointer& latest_writes) {
  std::map<MapId, absl::btree_map<std::string, bool>> is_written_in_newer_view;
  uint64_t erased_bytes = 0;
  for (auto view = views.rbegin(); view != views.rend(); ++view) {
    for (auto& [map, writes] : (*view)->replaced_writes) {
      absl::btree_map<std::string, bool>& newer_keys = is_written_in_newer_view[map];
      for (auto entry = writes.begin(); entry != writes.end();) {
        const auto& [key, write] = *entry;
        const auto newer = newer_keys.find(key);
        const bool is_written =
            newer != newer_keys.end() ? newer->second : latest_writes && latest_writes->find_write(map, key) != nullptr;
        if (write.row || is_written) {
          newer_keys[key] = write.row.has_value();
          ++entry;
        } else {
          erased_bytes += estimate_entry_bytes(key, write.row);
          entry = writes.erase(entry);
        }
      }
    }
  }
  return erased_bytes;
}

}  // namespace

// A cursor may keep its view after the transaction.
StatementViews::~StatementViews() {
  for (const std::shared_ptr<View>& view : views_) view->replaced_writes.clear();
}

std::shared_ptr<StatementView> StatementViews::create_view(uint32_t last_object_id) {
  while (!views_.empty() && is_closed(views_.back())) remove_view(std::prev(views_.end()));
  const std::shared_ptr<View>& view = views_.emplace_back(std::make_shared<View>());
  view->snapshot = snapshot_;
  view->last_object_id = last_object_id;
  return view;
}

bool StatementViews::has_retained_snapshot() {
  for (auto view = views_.begin(); view != views_.end();) view = is_closed(*view) ? remove_view(view) : std::next(view);
  return !views_.empty() || !scopes_.empty();
}

std::vector<Lsn> StatementViews::list_snapshots() const {
  std::vector<Lsn> snapshots;
  for (const std::shared_ptr<View>& view : views_) {
    if (!is_closed(view)) snapshots.push_back(view->snapshot);
  }
  for (const Scope& scope : scopes_) snapshots.push_back(scope.outer_snapshot);
  return snapshots;
}

StatementViews::ViewList::iterator StatementViews::remove_view(ViewList::iterator view) {
  View* const older_view = view == views_.begin() ? nullptr : std::prev(view)->get();
  size_t entry_count = 0;
  for (const auto& [map, writes] : (*view)->replaced_writes) entry_count += writes.size();
  const DetachableSection section(entry_count * estimate_entry_bytes("", std::nullopt));
  for (const auto& [map, writes] : (*view)->replaced_writes) {
    for (const auto& [key, write] : writes) {
      if (older_view != nullptr && older_view->replaced_writes[map].try_emplace(key, ReplacedWrite{write.row}).second)
        continue;
      get_byte_counter(write) -= estimate_entry_bytes(key, write.row);
    }
  }
  return views_.erase(view);
}

bool StatementViews::try_enter_view(StatementView* view) {
  auto entered = views_.end();
  if (view != nullptr) {
    const auto found =
        std::find_if(views_.rbegin(), views_.rend(), [&](const auto& other) { return other.get() == view; });
    if (found == views_.rend()) return false;
    entered = std::prev(found.base());
  }
  scopes_.push_back({entered, snapshot_});
  if (view != nullptr) snapshot_ = (*entered)->snapshot;
  return true;
}

void StatementViews::leave_view() {
  // The query of a cursor may have restarted at a new snapshot.
  if (is_in_view()) (*scopes_.back().view)->snapshot = snapshot_;
  snapshot_ = scopes_.back().outer_snapshot;
  scopes_.pop_back();
}

std::pair<const StatementViews::ReplacedWrite*, const StatementViews::View*> StatementViews::find_replaced_write(
    MapId map, std::string_view key) const {
  for (auto view = scopes_.back().view; view != views_.end(); ++view) {
    const auto writes = (*view)->replaced_writes.find(map);
    if (writes == (*view)->replaced_writes.end()) continue;
    if (const auto write = writes->second.find(key); write != writes->second.end())
      return {&write->second, view->get()};
  }
  return {};
}

// A rollback to a savepoint restores the row at its address, whereas a write has a new one even for equal bytes.
bool StatementViews::is_latest_write(MapId map, std::string_view key, const ReplacedWrite& write) const {
  const RecentVersion* latest = writes_ ? writes_->find_write(map, key) : nullptr;
  if (latest == nullptr || !write.row) return latest == nullptr && !write.row;
  return latest->row == *write.row && (*latest->row).data() == (**write.row).data();
}

const RowPointer* StatementViews::find_visible_write(MapId map, std::string_view key,
                                                     const RowPointer& latest_write) const {
  const ReplacedWrite* write = find_replaced_write(map, key).first;
  if (write == nullptr) return &latest_write;
  return write->row ? &*write->row : nullptr;
}

LaterWrite StatementViews::find_later_write(MapId map, std::string_view key) const {
  const auto [write, view] = find_replaced_write(map, key);
  if (write == nullptr || is_latest_write(map, key, *write)) return LaterWrite::kNone;
  const bool is_own = view == scopes_.back().view->get() && write->is_replaced_by_own_statement;
  return is_own ? LaterWrite::kOwnStatement : LaterWrite::kOtherStatement;
}

Status StatementViews::record_write(MapId map, std::string_view key, uint64_t maximum_bytes) {
  while (!views_.empty() && is_closed(views_.back())) remove_view(std::prev(views_.end()));
  if (views_.empty()) return Ok{};
  // Each entry that remains has its key in the write set or in an entry with a row, so the cost is amortized.
  constexpr uint64_t kUndoneEntryBytes = uint64_t{1} << 20;
  if (key_bytes_ > kUndoneEntryBytes &&
      key_bytes_ > 2 * (replaced_write_bytes_ + (writes_ ? writes_->estimate_memory_bytes() : 0))) {
    const DetachableSection section(key_bytes_);
    key_bytes_ -= erase_undone_entries(views_, writes_);
  }
  if (views_.size() > 1 && replaced_write_bytes_ > maximum_bytes) return make_view_memory_error(maximum_bytes);
  const auto [entry, is_new] = views_.back()->replaced_writes[map].try_emplace(key);
  ReplacedWrite& write = entry->second;
  if (is_new) {
    if (const RecentVersion* latest = writes_ ? writes_->find_write(map, key) : nullptr) write.row = latest->row;
    get_byte_counter(write) += estimate_entry_bytes(key, write.row);
  }
  if (is_new || is_latest_write(map, key, write))
    write.is_replaced_by_own_statement = is_in_view() && *scopes_.back().view == views_.back();
  return Ok{};
}

}  // namespace sidedb
