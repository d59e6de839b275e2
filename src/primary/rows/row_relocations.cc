#include "primary/rows/row_relocations.h"

namespace sidedb {
namespace {

constexpr uint64_t kRelocationOverheadBytes = 192;
constexpr size_t kRelocationsPerDrop = 256;

uint64_t measure_relocation(std::string_view old_key, const std::optional<std::string>& new_key) {
  return kRelocationOverheadBytes + 2 * old_key.size() + (new_key ? new_key->size() : 0);
}

}  // namespace

void TransactionRelocations::add_relocation(MapId map, std::string_view old_key,
                                            std::optional<std::string_view> new_key) {
  relocations_.emplace_back(MapKey(map, old_key), new_key);
}

TransactionRelocations::NewKeys TransactionRelocations::compute_new_keys() const {
  NewKeys new_keys;
  absl::btree_map<MapKey, std::string> original_keys;  // the inverse of new_keys
  for (auto [origin, new_key] : relocations_) {
    if (auto earlier = original_keys.extract(origin)) {
      origin.second = std::move(earlier.mapped());
    } else if (new_keys.contains(origin)) {
      continue;  // The key's original row has left, so this transaction inserted the current one.
    }
    if (new_key) original_keys[MapKey(origin.first, *new_key)] = origin.second;
    new_keys[std::move(origin)] = std::move(new_key);
  }
  return new_keys;
}

void RowRelocations::add_commit(const TransactionRelocations& relocations, Lsn commit_lsn) {
  for (const auto& [origin, new_key] : relocations.compute_new_keys())
    add_relocation(origin.first, origin.second, {new_key, commit_lsn});
}

void RowRelocations::add_relocation(MapId map, std::string_view old_key, const RowRelocation& relocation) {
  const auto& [new_key, commit_lsn] = relocation;
  Origin origin(map, old_key, commit_lsn);
  const std::scoped_lock lock(mutex_);
  if (!new_keys_.emplace(origin, new_key).second) return;
  insertion_order_.push_back(std::move(origin));
  size_bytes_ += measure_relocation(old_key, new_key);
  last_commit_lsn_ = std::max(last_commit_lsn_.load(), commit_lsn);
  if (new_key) last_key_change_lsn_ = std::max(last_key_change_lsn_.load(), commit_lsn);
}

void RowRelocations::add_deleting_publish(DeletingPublish publish) {
  const std::scoped_lock lock(mutex_);
  deleting_publishes_.push_back(publish);
}

std::vector<RowRelocations::DeletingPublish> RowRelocations::list_deleting_publishes(Lsn lsn) const {
  const std::scoped_lock lock(mutex_);
  return {std::ranges::upper_bound(deleting_publishes_, lsn, {}, &DeletingPublish::lsn), deleting_publishes_.end()};
}

Status RowRelocations::check_is_retained(Lsn lsn) const {
  if (lsn >= dropped_lsn_) return Ok{};
  return Error{ErrorCode::kSerializationFailure,
               "could not serialize access: the deletions and key updates since the statement began exceed a quarter "
               "of the primary's memory_bytes"};
}

Result<std::vector<std::string>> RowRelocations::list_changed_keys(MapId map, Lsn lsn) const {
  std::vector<std::string> keys;
  if (last_key_change_lsn_.load() <= lsn) return keys;
  const std::scoped_lock lock(mutex_);
  SIDEDB_TRY(check_is_retained(lsn));
  for (auto entry = new_keys_.lower_bound({map, "", Lsn()});
       entry != new_keys_.end() && std::get<MapId>(entry->first) == map; ++entry) {
    if (entry->second && std::get<Lsn>(entry->first) > lsn) keys.push_back(std::get<std::string>(entry->first));
  }
  return keys;
}

Result<std::optional<RowRelocation>> RowRelocations::find_relocation(MapId map, std::string_view key, Lsn lsn) const {
  if (last_commit_lsn_.load() <= lsn) return std::nullopt;
  const Origin origin(map, key, lsn);
  const std::scoped_lock lock(mutex_);
  SIDEDB_TRY(check_is_retained(lsn));
  const auto found = new_keys_.upper_bound(origin);
  if (found == new_keys_.end()) return std::nullopt;
  const auto& [found_map, found_key, commit_lsn] = found->first;
  if (found_map != map || found_key != key) return std::nullopt;
  return std::optional(RowRelocation{found->second, commit_lsn});
}

bool RowRelocations::drop_relocations(Lsn oldest_snapshot, uint64_t limit_bytes) {
  const std::scoped_lock lock(mutex_);
  while (!deleting_publishes_.empty() && deleting_publishes_.front().lsn <= oldest_snapshot)
    deleting_publishes_.pop_front();
  size_t dropped_count = 0;
  for (; dropped_count < kRelocationsPerDrop && !insertion_order_.empty(); ++dropped_count) {
    const auto& [map, key, commit_lsn] = insertion_order_.front();
    if (commit_lsn > oldest_snapshot && size_bytes_ <= limit_bytes) break;
    dropped_lsn_ = std::max(dropped_lsn_, commit_lsn);
    size_bytes_ -= measure_relocation(key, new_keys_.extract(insertion_order_.front()).mapped());
    insertion_order_.pop_front();
  }
  return dropped_count > 0;
}

}  // namespace sidedb
