#include "page_server/indexes/stale_entry_filter.h"

#include "runtime/bulk_pacing.h"
#include "storage/encoding/key_order.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

uint64_t count_versions(std::span<const ShardView> replicas) {
  uint64_t version_count = 0;
  for (const ShardView& replica : replicas) version_count += estimate_view_size(replica).row_count;
  return version_count;
}

}  // namespace

uint64_t StaleEntryFilter::compute_partition_count(std::span<const ShardView> replicas, uint64_t memory_bytes) {
  return count_versions(replicas) * kBloomBitsPerKey / 8 / std::max<uint64_t>(memory_bytes, 1) + 1;
}

void StaleEntryFilter::KeyBatch::add_key(std::string_view key) {
  bytes_ += key;
  end_offsets_.push_back(bytes_.size());
}

std::span<const std::string_view> StaleEntryFilter::KeyBatch::list_keys() {
  keys_.clear();
  for (size_t begin = 0; const size_t end : end_offsets_) {
    keys_.emplace_back(&bytes_[begin], end - begin);
    begin = end;
  }
  return keys_;
}

void StaleEntryFilter::KeyBatch::clear_keys() {
  bytes_.clear();
  end_offsets_.clear();
}

KeyFilter& StaleEntryFilter::get_filter() {
  if (current_keys_.type != KeyFilter::Type::kBloom)
    current_keys_ = KeyFilter::make_bloom_filter(count_versions(replicas_) / partition_.count);
  return current_keys_;
}

Status StaleEntryFilter::add_current_keys(std::string_view keys) {
  KeyBatch batch;
  for (ByteReader reader(keys); !reader.is_at_end();) {
    const std::string_view key = reader.read_length_prefixed();
    if (reader.has_failed()) return make_error(ErrorCode::kProtocolViolation, "the keys of a sweep are malformed");
    add_current_key(key, batch);
  }
  get_filter().add_bloom_keys(batch.list_keys());
  return Ok{};
}

void StaleEntryFilter::add_current_key(std::string_view key, KeyBatch& batch) {
  const auto replica = std::ranges::partition_point(replicas_, [&](const ShardView& view) {
    return !view.range.end.empty() && compare_keys(key, view.range.end) >= 0;
  });
  if (replica == replicas_.end() || compare_keys(key, replica->range.begin) < 0 || !partition_.contains(key)) return;
  batch.add_key(key);
  ++row_counts_[replica - replicas_.begin()];
}

Result<uint64_t> StaleEntryFilter::judge_entries(KeyBatch& entries, const std::vector<bool>& are_removable,
                                                 SegmentBuilder& output) {
  const std::span<const std::string_view> keys = entries.list_keys();
  std::array<bool, kRowsPerPacingCall> are_current{};
  get_filter().test_bloom_keys(keys, are_current);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!are_current[i] && are_removable[i]) SIDEDB_TRY(output.append_row(keys[i], VersionKind::kTombstone, {}, {}));
  }
  return std::ranges::count(are_current, true);
}

Status StaleEntryFilter::write_tombstones(size_t replica_index, SegmentBuilder& output) {
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(
                                       replicas_[replica_index],
                                       {.access = PageAccess::kStreamed, .minimum_lsn = lsn_, .maximum_lsn = lsn_}));
  uint64_t current_count = 0;
  KeyBatch entries;
  std::vector<bool> are_removable;
  while (cursor->has_next_key()) {
    pace_bulk_thread();
    for (size_t i = 0; i < kRowsPerPacingCall && cursor->has_next_key(); ++i) {
      SIDEDB_TRY(cursor->read_next_key());
      const VersionReference* entry = cursor->find_existing_row(lsn_);
      if (entry == nullptr || !partition_.contains(cursor->get_key())) continue;
      entries.add_key(cursor->get_key());
      // A tombstone at lsn_ would tie with a version at lsn_.
      are_removable.push_back(entry->header.stamp.visibility < lsn_);
    }
    SIDEDB_ASSIGN(const uint64_t count, judge_entries(entries, are_removable, output));
    current_count += count;
    entries.clear_keys();
    are_removable.clear();
  }
  if (current_count < row_counts_[replica_index]) {
    return make_error(ErrorCode::kInternalError, "an index replica has {} current entries for {} rows at LSN {}",
                      current_count, row_counts_[replica_index], lsn_);
  }
  return output.finish();
}

}  // namespace sidedb
