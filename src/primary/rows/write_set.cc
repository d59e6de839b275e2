#include "primary/rows/write_set.h"

#include "common/error_reason.h"
#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumMutationHeaderBytes = 15;
// Leaves room for the record's catalog changes.
constexpr uint64_t kMaximumMutationBytes = kMaximumLogRecordBytes / 8 * 7;
constexpr uint64_t kVersionOverheadBytes = 192;
constexpr uint64_t kMaximumReplacedRowBytes = uint64_t{32} << 10;
constexpr size_t kWritesPerStep = 256;
// With more keys, a rehash or the sort for the first range read would block the loop for milliseconds.
constexpr size_t kMaximumHashedWrites = 32768;

size_t get_row_size(const RowPointer& row) { return (*row).size(); }

void prepare_write(MapState& map, std::string_view key, RecentVersion& version, std::string* record) {
  if (record != nullptr) append_mutation(*record, make_mutation(map, key, version));
  map.get_recent_versions().insert_version(key, version);
}

}  // namespace

Status WriteSet::add_write(MapState& map, std::string_view key, RowPointer row) {
  const uint64_t mutation_bytes =
      payload_bytes_ + key.size() + get_row_size(row) + (write_count_ + 1) * kMaximumMutationHeaderBytes;
  if (mutation_bytes > kMaximumMutationBytes) {
    Error error = make_error(ErrorCode::kProgramLimitExceeded, "transaction writes more than the limit of {} bytes",
                             kMaximumMutationBytes);
    error.hint = "Use several transactions, or \"sidedb load\".";
    return add_reason(std::move(error), kTransactionTooLarge);
  }
  VersionMap* versions = find_map_writes(map.get_id());
  if (versions == nullptr)
    versions = &maps_.emplace_back(MapWrites{map.shared_from_this(), VersionMap(&arena_)}).versions;
  const auto [write, is_new] = versions->try_emplace(std::string(key));
  if (is_new) {
    ++write_count_;
    payload_bytes_ += key.size();
  }
  payload_bytes_ = payload_bytes_ - get_row_size(write->second.row) + get_row_size(row);
  write->second.row = std::move(row);
  write->second.commit_lsn = &commit_lsn_;
  return Ok{};
}

void WriteSet::restore_write(MapId map, std::string_view key, std::optional<RowPointer> previous_write) {
  RecentVersion* const write = find_write(map, key);
  if (write == nullptr) return;
  payload_bytes_ -= get_row_size(write->row);
  if (previous_write) {
    payload_bytes_ += get_row_size(*previous_write);
    write->row = *std::move(previous_write);
    return;
  }
  payload_bytes_ -= key.size();
  auto* const writes = std::ranges::find(maps_, map, [](const MapWrites& other) { return other.map->get_id(); });
  writes->versions.erase(writes->versions.find(key));
  // If the creation of the map is undone too, another map may get its id.
  if (writes->versions.empty()) maps_.erase(writes);
}

void WriteSet::retain_replaced_row(MapId map, std::string_view key, const RowPointer& row) {
  // A large transaction must not need more memory for it.
  if (replaced_row_bytes_ + get_row_size(row) > kMaximumReplacedRowBytes) return;
  find_write(map, key)->replaced_row = row;
  replaced_row_bytes_ += get_row_size(row);
}

void WriteSet::record_removal(MapId map, std::string_view key) {
  const VersionMap* versions = find_map_writes(map);
  if (versions == nullptr) return;
  if (const auto write = versions->find(key); write != versions->end() && write->second.row)
    reused_keys_.emplace_back(map, &write->first);
}

void WriteSet::remove_dropped_maps(const Catalog& catalog) {
  const auto is_dropped = [&](const MapWrites& writes) { return catalog.find_map(writes.map->get_id()) == nullptr; };
  maps_.erase(std::remove_if(maps_.begin(), maps_.end(), is_dropped), maps_.end());
}

WriteSet::VersionMap* WriteSet::find_map_writes(MapId map) {
  for (MapWrites& writes : maps_) {
    if (writes.map->get_id() == map) return &writes.versions;
  }
  return nullptr;
}

RecentVersion* WriteSet::find_write(MapId map, std::string_view key) {
  VersionMap* versions = find_map_writes(map);
  if (versions == nullptr) return nullptr;
  const auto write = versions->find(key);
  return write == versions->end() ? nullptr : &write->second;
}

uint64_t WriteSet::estimate_memory_bytes() const {
  return sizeof(WriteSet) + payload_bytes_ + replaced_row_bytes_ + write_count_ * kVersionOverheadBytes;
}

void WriteSet::prepare_commit(std::string& record) {
  for (auto& [map, versions] : maps_) {
    for (auto& [key, version] : versions) prepare_write(*map, key, version, &record);
  }
}

Task<> WriteSet::prepare_commit_in_steps(std::string* record) {
  size_t prepared_count = 0;
  for (MapWrites& writes : maps_) {
    if (writes.versions.size() > kMaximumHashedWrites) {
      const DetachableSection section;
      writes.map->get_recent_versions().order_keys();
    }
    for (auto& [key, version] : writes.versions) {
      prepare_write(*writes.map, key, version, record);
      if (++prepared_count % kWritesPerStep == 0) co_await yield_to_foreground();
    }
  }
}

void WriteSet::remove_recent_versions() {
  for (auto& [map, versions] : maps_) {
    for (auto& [key, version] : versions) map->get_recent_versions().remove_version(key, version);
  }
}

}  // namespace sidedb
