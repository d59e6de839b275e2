#include "primary/rows/recent_versions.h"

#include "common/bytes.h"
#include "primary/rows/range_traversal.h"

namespace sidedb {
namespace {

constexpr Lsn kUnknownGreatestKey = Lsn::get_maximum();
// A hash table that exceeds both shrinks.
constexpr size_t kRetainedSlotCount = 4096;
constexpr size_t kMaximumSlotsPerKey = 16;
constexpr size_t kKeysPerChangeCheck = 256;  // under one acquisition of a mutex

std::optional<VisibleVersion> find_visible_version(const RecentVersion* newest, Lsn snapshot) {
  for (const RecentVersion* version = newest; version != nullptr; version = version->older) {
    const Lsn commit_lsn = version->commit_lsn->load(std::memory_order_acquire);
    if (commit_lsn && commit_lsn <= snapshot) return VisibleVersion{version->row, {commit_lsn, commit_lsn}};
  }
  return std::nullopt;
}

// True if a version that snapshot does not see has a row.
bool has_later_row(const RecentVersion* newest, Lsn snapshot) {
  for (const RecentVersion* version = newest; version != nullptr; version = version->older) {
    const Lsn commit_lsn = version->commit_lsn->load(std::memory_order_acquire);
    if (commit_lsn && commit_lsn <= snapshot) break;
    if (version->row) return true;
  }
  return false;
}

}  // namespace

RecentVersion* RecentVersions::Partition::find_newest(std::string_view key) const {
  const auto find_in = [&](const auto& versions) {
    const auto found = versions.find(key);
    return found == versions.end() ? nullptr : found->second;
  };
  return std::visit(find_in, newest_versions);
}

RecentVersion* RecentVersions::Partition::exchange_newest(std::string_view key, RecentVersion* version) {
  return std::visit([&](auto& versions) { return std::exchange(versions[key], version); }, newest_versions);
}

void RecentVersions::Partition::erase_key(std::string_view key) {
  std::visit([&](auto& versions) { versions.erase(key); }, newest_versions);
  auto* const hashed = std::get_if<HashedVersions>(&newest_versions);
  if (hashed != nullptr && hashed->capacity() > std::max(kRetainedSlotCount, kMaximumSlotsPerKey * hashed->size())) {
    hashed->rehash(0);
  }
}

const RecentVersions::OrderedVersions& RecentVersions::Partition::order_versions() {
  if (const auto* hashed = std::get_if<HashedVersions>(&newest_versions)) {
    newest_versions = OrderedVersions(hashed->begin(), hashed->end());
  }
  return std::get<OrderedVersions>(newest_versions);
}

RecentVersions::RecentVersions(Lsn base_lsn) {
  for (Partition& partition : partitions_) {
    partition.base_lsn = base_lsn;
    partition.greatest_key_lsn = base_lsn ? kUnknownGreatestKey : Lsn();
  }
}

size_t RecentVersions::get_partition_index(std::string_view key) { return compute_checksum(key) % kPartitionCount; }

void RecentVersions::insert_version(std::string_view key, RecentVersion& version) {
  Partition& partition = partitions_[get_partition_index(key)];
  {
    const std::scoped_lock lock(partition.mutex);
    version.older = partition.exchange_newest(key, &version);
    if (version.older != nullptr) version.older->newer = &version;
  }
  if (!may_have_empty_ranges_ || !version.row) return;
  const std::scoped_lock lock(empty_ranges_mutex_);
  unwritten_ranges_.remove_key(key);
  empty_ranges_.remove_key(key);
  if (empty_ranges_.is_empty() && unwritten_ranges_.is_empty()) may_have_empty_ranges_ = false;
}

void RecentVersions::order_keys() {
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    partition.order_versions();
  }
}

void RecentVersions::remove_version(std::string_view key, RecentVersion& version) {
  Partition& partition = partitions_[get_partition_index(key)];
  const std::scoped_lock lock(partition.mutex);
  const Lsn commit_lsn = *version.commit_lsn;
  if (CachedRanges* ranges = cached_ranges_; ranges != nullptr && commit_lsn > partition.publish_lsn)
    ranges->apply_version(key, version.row, commit_lsn);
  partition.base_lsn = std::max(partition.base_lsn, commit_lsn);
  partition.raise_greatest_key(key);
  if (version.older != nullptr) version.older->newer = version.newer;
  if (version.newer != nullptr) {
    version.newer->older = version.older;
  } else if (version.older != nullptr) {
    partition.exchange_newest(key, version.older);
  } else {
    partition.erase_key(key);
  }
}

RecentLookup RecentVersions::find_version(std::string_view key, Lsn snapshot) const {
  const Partition& partition = partitions_[get_partition_index(key)];
  const std::scoped_lock lock(partition.mutex);
  RecentLookup lookup{.is_greatest_key_unknown = partition.greatest_key_lsn == kUnknownGreatestKey,
                      .base_lsn = std::min(partition.base_lsn, snapshot)};
  lookup.version = find_visible_version(partition.find_newest(key), snapshot);
  if (lookup.version) {
    if (lookup.version->stamp.visibility <= partition.publish_lsn) lookup.version.reset();
  } else if (snapshot >= partition.greatest_key_lsn && key > partition.greatest_key) {
    lookup.version = VisibleVersion{nullptr, {Lsn(), partition.greatest_key_lsn}};
    lookup.is_inferred = true;
  } else if (CachedRanges* ranges = cached_ranges_) {
    const std::optional<Lsn> deletion_lsn = ranges->find_absence(key, snapshot);
    if (deletion_lsn) lookup.version = VisibleVersion{nullptr, {Lsn(), *deletion_lsn}};
    lookup.is_inferred = deletion_lsn.has_value();
  }
  return lookup;
}

std::optional<std::vector<RowPointer>> RecentVersions::list_replaced_rows(std::string_view key, Lsn durable_lsn,
                                                                          size_t maximum_count) const {
  const Partition& partition = partitions_[get_partition_index(key)];
  const std::scoped_lock lock(partition.mutex);
  if (partition.publish_lsn > durable_lsn) return std::nullopt;
  std::vector<RowPointer> rows;
  for (const RecentVersion* version = partition.find_newest(key);
       version != nullptr && version->commit_lsn->load() > durable_lsn; version = version->older) {
    // A load may have superseded the older version.
    const bool follows_older = version->older != nullptr && version->older->commit_lsn->load() > partition.publish_lsn;
    const RowPointer& row = follows_older ? version->older->row : version->replaced_row;
    if (!row || rows.size() == maximum_count) return std::nullopt;
    rows.push_back(row);
  }
  return rows;
}

Lsn RecentVersions::collect_versions(KeyRange& range, Direction direction, size_t limit, Lsn snapshot,
                                     VersionsByKey& output) {
  Lsn base_lsn;
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    base_lsn = std::max(base_lsn, partition.base_lsn);
    // Narrowing the range to the keys found so far makes each partition cheaper than the one before.
    visit_range(output, range, direction, limit, [](const std::string&, const VisibleVersion&) {});
    visit_range(partition.order_versions(), range, direction, limit,
                [&](const std::string& key, const RecentVersion* newest) {
                  std::optional<VisibleVersion> version = find_visible_version(newest, snapshot);
                  if (version && version->stamp.visibility > partition.publish_lsn) output[key] = *std::move(version);
                });
  }
  return std::min(base_lsn, snapshot);
}

bool RecentVersions::may_have_changed(const KeyRange& range, Lsn lsn) {
  for (Partition& partition : partitions_) {
    for (KeyRange rest = range;;) {
      const std::scoped_lock lock(partition.mutex);
      bool has_changed = partition.base_lsn > lsn;
      visit_range(partition.order_versions(), rest, Direction::kForward, kKeysPerChangeCheck,
                  [&](const std::string& /*key*/, const RecentVersion* newest) {
                    const std::optional<VisibleVersion> version = find_visible_version(newest, Lsn::get_maximum());
                    has_changed = has_changed || (version && version->stamp.visibility > lsn);
                  });
      if (has_changed) return true;
      if (rest.end == range.end) break;
      rest = {std::move(rest.end), range.end};
    }
  }
  return false;
}

Lsn RecentVersions::get_base_lsn(Lsn snapshot) const {
  Lsn base_lsn;
  for (const Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    base_lsn = std::max(base_lsn, partition.base_lsn);
  }
  return std::min(base_lsn, snapshot);
}

RangeSkip RecentVersions::skip_empty_ranges(const KeyRange& range, Direction direction, Lsn snapshot) const {
  if (!may_have_empty_ranges_) return {range};
  const std::scoped_lock lock(empty_ranges_mutex_);
  return empty_ranges_.skip_ranges(range, direction, snapshot);
}

Lsn RecentVersions::truncate_at_later_row(KeyRange& keys, Direction direction, Lsn lsn) {
  Lsn base_lsn;
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    base_lsn = std::max(base_lsn, partition.base_lsn);
    const std::string* first_written_key = nullptr;
    visit_range(partition.order_versions(), keys, direction, kKeysPerChangeCheck,
                [&](const std::string& key, const RecentVersion* newest) {
                  if (first_written_key == nullptr && has_later_row(newest, lsn)) first_written_key = &key;
                });
    if (first_written_key != nullptr) truncate_range(keys, direction, *first_written_key);
  }
  return base_lsn;
}

void RecentVersions::add_empty_range(EmptyRange range, Direction direction, std::span<const std::string> marks) {
  const std::scoped_lock lock(empty_ranges_mutex_);
  may_have_empty_ranges_ = true;
  // After many tombstones, the read's next requests probably pass more of them.
  if (!marks.empty() && !unwritten_ranges_.covers_last_keys(range.keys, direction)) {
    KeyRange keys = direction == Direction::kForward ? KeyRange{range.keys.begin, ""} : KeyRange{"", range.keys.end};
    const Lsn base_lsn = truncate_at_later_row(keys, direction, range.snapshot);
    unwritten_ranges_.add_range(std::move(keys), std::max(base_lsn, range.snapshot), range.keys.begin);
  }
  std::optional<KeyRange> unwritten_keys = unwritten_ranges_.find_unwritten_keys(range.keys, range.snapshot);
  if (truncate_at_later_row(range.keys, direction, range.snapshot) > range.snapshot) {
    if (!unwritten_keys) return;
    range.keys = *std::move(unwritten_keys);
  }
  empty_ranges_.add_range(range, marks);
}

CachedRanges& RecentVersions::get_cached_ranges(RangeCache& cache) {
  if (CachedRanges* ranges = cached_ranges_) return *ranges;
  const std::scoped_lock lock(empty_ranges_mutex_);
  if (!cached_ranges_owner_) cached_ranges_owner_ = cache.create_map_ranges();
  cached_ranges_ = cached_ranges_owner_.get();
  return *cached_ranges_owner_;
}

void RecentVersions::set_greatest_key(std::string_view key, Lsn lsn) {
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    if (lsn < partition.publish_lsn || partition.greatest_key_lsn != kUnknownGreatestKey) continue;
    partition.raise_greatest_key(key);
    partition.greatest_key_lsn = lsn;
  }
}

void RecentVersions::apply_publish(Lsn publish_lsn, const std::string* key_upper_bound) {
  EmptyRanges obsolete_ranges;  // destroyed outside the lock
  const std::scoped_lock ranges_lock(empty_ranges_mutex_);
  // First, because readers of the partitions will omit the earlier versions, which the cached ranges may lack.
  if (cached_ranges_owner_) cached_ranges_owner_->apply_publish(publish_lsn);
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    partition.base_lsn = publish_lsn;
    partition.publish_lsn = publish_lsn;
    if (key_upper_bound != nullptr) {
      partition.raise_greatest_key(*key_upper_bound);
    } else {
      partition.greatest_key_lsn = kUnknownGreatestKey;
    }
  }
  std::swap(empty_ranges_, obsolete_ranges);
  unwritten_ranges_ = {};
}

}  // namespace sidedb
