// The writes of one transaction. Until its commit they belong to its session. From then on they are the transaction's
// recent versions, immutable and shared, until they are dropped.
#pragma once

#include <array>
#include <map>
#include <memory_resource>

#include "catalog/log_record.h"
#include "primary/rows/map_state.h"

namespace sidedb {

class WriteSet {
 public:
  using VersionMap = std::pmr::map<std::string, RecentVersion, std::less<>>;
  struct MapWrites {
    MapStatePointer map;
    VersionMap versions;
  };

  // kProgramLimitExceeded if the mutations would not fit in one log record.
  Status add_write(MapState& map, std::string_view key, RowPointer row);
  // Replaces the write of key, if there is one, by previous_write, or removes it if that is nullopt.
  void restore_write(MapId map, std::string_view key, std::optional<RowPointer> previous_write);
  // Sets RecentVersion::replaced_row of the write of key, which exists.
  void retain_replaced_row(MapId map, std::string_view key, const RowPointer& row);
  // Discards the writes to maps that catalog does not have.
  void remove_dropped_maps(const Catalog& catalog);

  // Call it before the commit for each key from which the transaction has removed a row.
  void record_removal(MapId map, std::string_view key);
  // Those of these keys that have a row again, which is not a version of the removed one.
  std::span<const std::pair<MapId, const std::string*>> get_reused_keys() const { return reused_keys_; }

  // Null if there is no such write.
  VersionMap* find_map_writes(MapId map);
  RecentVersion* find_write(MapId map, std::string_view key);
  std::span<const MapWrites> get_maps() const { return maps_; }
  uint64_t estimate_memory_bytes() const;
  // Of the keys and rows.
  uint64_t get_payload_bytes() const { return payload_bytes_; }

  // Appends the mutations to record, and adds the writes to their maps' RecentVersions, where they are not yet visible.
  void prepare_commit(std::string& record);
  // The same, but it yields to the loop at short intervals. record is null if the mutations are in the log already.
  Task<> prepare_commit_in_steps(std::string* record);
  void remove_recent_versions();

  // Zero until the commit record is appended.
  Lsn get_commit_lsn() const { return commit_lsn_.load(std::memory_order_acquire); }
  void set_commit_lsn(Lsn lsn) { commit_lsn_.store(lsn, std::memory_order_release); }

 private:
  std::atomic<Lsn> commit_lsn_;
  // Holds the nodes of the first four writes, which another thread would otherwise free one by one.
  std::array<std::byte, 448> initial_buffer_;
  std::pmr::monotonic_buffer_resource arena_{initial_buffer_.data(), initial_buffer_.size()};
  absl::InlinedVector<MapWrites, 4> maps_;
  std::vector<std::pair<MapId, const std::string*>> reused_keys_;  // into maps_
  uint64_t write_count_ = 0;  // includes removed writes, whose nodes stay in arena_
  uint64_t payload_bytes_ = 0;
  uint64_t replaced_row_bytes_ = 0;
};

inline Mutation make_mutation(const MapState& map, std::string_view key, const RecentVersion& version) {
  return {map.get_id(), version.row ? VersionKind::kRow : VersionKind::kTombstone, key, *version.row};
}

using WriteSetPointer = std::shared_ptr<WriteSet>;

}  // namespace sidedb
