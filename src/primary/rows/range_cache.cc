#include "primary/rows/range_cache.h"

#include <ranges>

namespace sidedb {
namespace {

constexpr size_t kNewBlockRows = 64;
// A block that outgrows one of these is evicted.
constexpr size_t kMaximumBlockRows = 256;
constexpr uint64_t kMaximumBlockBytes = uint64_t{256} << 10;
constexpr uint64_t kBlockOverheadBytes = 256;
constexpr size_t kMaximumBlocksPerRead = 32;
constexpr size_t kBlocksPerStep = 16;
// Finite, because other ranges of the map may have small rows.
constexpr int kSkipsAfterWideRows = 256;
// An eviction ends once this fraction of the capacity is free.
constexpr uint64_t kFreeSpaceDivisor = 16;
// Between two steps, because the log writer may be waiting for the same core.
constexpr Duration kStepPause = 20us;

uint64_t estimate_cached_bytes(const KeyedRow& row) {
  const uint64_t byte_count = sizeof(KeyedRow) + row.key.size() + row.row.get_memory_bytes();
  return byte_count + byte_count / 8;  // size classes
}

bool ends_within(const KeyRange& range, const KeyRange& other) {
  return other.end.empty() || (!range.end.empty() && range.end <= other.end);
}

}  // namespace

// All rows of keys at valid_lsn, apart from the versions that RecentVersions still has. A block that has been removed
// from blocks_ gets no later version, which its current readers have collected before they found it.
struct CachedRanges::Block {
  Block(std::shared_ptr<std::atomic<uint64_t>> counter, KeyRange range, std::vector<KeyedRow> initial_rows, Lsn lsn)
      : total_bytes(std::move(counter)), keys(std::move(range)), rows(std::move(initial_rows)), valid_lsn(lsn) {
    uint64_t byte_count = kBlockOverheadBytes + 2 * keys.begin.size() + keys.end.size();
    for (const KeyedRow& row : rows) byte_count += estimate_cached_bytes(row);
    set_size(byte_count);
  }
  Block(const Block&) = delete;
  ~Block() { set_size(0); }

  void set_size(uint64_t byte_count) { *total_bytes += byte_count - std::exchange(size_bytes, byte_count); }
  bool is_oversized() const { return rows.size() > kMaximumBlockRows || size_bytes > kMaximumBlockBytes; }
  auto find_lower_bound(std::string_view key) { return std::ranges::lower_bound(rows, key, {}, &KeyedRow::key); }
  std::span<const KeyedRow> find_rows(const KeyRange& range) {
    return {find_lower_bound(range.begin), range.end.empty() ? rows.end() : find_lower_bound(range.end)};
  }

  void apply_version(std::string_view key, const RowPointer& row, Lsn commit_lsn) {
    valid_lsn = std::max(valid_lsn, commit_lsn);
    auto position = find_lower_bound(key);
    const bool exists = position != rows.end() && position->key == key;
    uint64_t byte_count = size_bytes - (exists ? estimate_cached_bytes(*position) : 0);
    if (row) {
      if (!exists) position = rows.insert(position, {std::string(key)});
      position->row = row;
      byte_count += estimate_cached_bytes(*position);
    } else if (exists) {
      rows.erase(position);
    }
    set_size(byte_count);
  }

  const std::shared_ptr<std::atomic<uint64_t>> total_bytes;
  KeyRange keys;  // constant once the block is in blocks_
  std::atomic<bool> is_read = false;
  SpinningMutex mutex;
  std::vector<KeyedRow> rows;  // ascending
  Lsn valid_lsn;
  uint64_t size_bytes = 0;
};

CachedRanges::BlocksByBegin::const_iterator CachedRanges::find_block(std::string_view key) const {
  const auto next = blocks_.upper_bound(key);
  return next != blocks_.begin() && std::prev(next)->second->keys.is_before_end(key) ? std::prev(next) : blocks_.end();
}

std::shared_ptr<CachedRanges::Block> CachedRanges::find_first_block(const KeyRange& range, Direction direction) const {
  const std::scoped_lock lock(mutex_);
  if (direction == Direction::kForward) {
    const auto found = find_block(range.begin);
    return found == blocks_.end() ? nullptr : found->second;
  }
  const auto next = range.end.empty() ? blocks_.end() : blocks_.lower_bound(range.end);
  return next != blocks_.begin() && ends_within(range, std::prev(next)->second->keys) ? std::prev(next)->second
                                                                                      : nullptr;
}

std::optional<RowBatch> CachedRanges::read_range(const KeyRange& range, Direction direction, size_t row_limit,
                                                 Lsn snapshot) {
  const bool is_forward = direction == Direction::kForward;
  RowBatch batch{{}, range};
  KeyRange& remaining = *batch.remaining;
  for (size_t block_count = 0; block_count < kMaximumBlocksPerRead && batch.rows.size() < row_limit; ++block_count) {
    const std::shared_ptr<Block> block = find_first_block(remaining, direction);
    if (!block) return std::nullopt;
    block->is_read.store(true, std::memory_order_relaxed);
    const std::scoped_lock lock(block->mutex);
    if (block->valid_lsn > snapshot) return std::nullopt;
    const std::span<const KeyedRow> rows = block->find_rows(remaining);
    const size_t row_count = std::min(rows.size(), row_limit - batch.rows.size());
    // Copying a row writes its reference count, which would otherwise wait for each cache miss in turn.
    for (const KeyedRow& row : is_forward ? rows.first(row_count) : rows.last(row_count)) row.row.prefetch_start();
    if (is_forward) {
      batch.rows.insert(batch.rows.end(), rows.begin(), rows.begin() + row_count);
    } else {
      batch.rows.insert(batch.rows.end(), rows.rbegin(), rows.rbegin() + row_count);
    }
    if (row_count < rows.size()) {
      (is_forward ? remaining.begin : remaining.end) = is_forward ? rows[row_count].key : batch.rows.back().key;
    } else if (is_forward ? ends_within(remaining, block->keys) : remaining.begin >= block->keys.begin) {
      batch.remaining.reset();
      break;
    } else {
      (is_forward ? remaining.begin : remaining.end) = is_forward ? block->keys.end : block->keys.begin;
    }
  }
  // Otherwise the blocks are fragments, which the page server's answer will replace.
  if (batch.remaining && batch.rows.size() < row_limit) return std::nullopt;
  return batch;
}

std::optional<Lsn> CachedRanges::find_absence(std::string_view key, Lsn snapshot) {
  const std::scoped_lock lock(mutex_);
  const auto found = find_block(key);
  if (found == blocks_.end()) return std::nullopt;
  Block& block = *found->second;
  const std::scoped_lock block_lock(block.mutex);
  const auto row = block.find_lower_bound(key);
  if (block.valid_lsn > snapshot || (row != block.rows.end() && row->key == key)) return std::nullopt;
  block.is_read.store(true, std::memory_order_relaxed);
  if (gap_read_credit_ < kMaximumGapReadCredit) gap_read_credit_ += kGapReadCost;
  return block.valid_lsn;
}

bool CachedRanges::try_spend_gap_read() {
  if (++gap_read_credit_ < kGapReadCost) return false;
  gap_read_credit_ -= kGapReadCost;
  return true;
}

void CachedRanges::add_range(const KeyRange& range, Direction direction, std::span<const KeyedRow> rows, Lsn snapshot) {
  const auto get_row = [&](size_t index) -> const KeyedRow& {
    return rows[direction == Direction::kForward ? index : rows.size() - 1 - index];
  };
  size_t first = 0;
  bool has_wide_rows = false;
  do {
    const size_t last = std::min(first + kNewBlockRows, rows.size());
    std::vector<KeyedRow> block_rows;
    block_rows.reserve(last - first);
    for (size_t i = first; i < last; ++i) block_rows.push_back(get_row(i));
    KeyRange keys{first == 0 ? range.begin : get_row(first).key, last == rows.size() ? range.end : get_row(last).key};
    auto block = std::make_shared<Block>(total_bytes_, std::move(keys), std::move(block_rows), snapshot);
    if (block->is_oversized()) {
      has_wide_rows = true;
    } else {
      insert_block(std::move(block), snapshot);
    }
    first = last;
  } while (first < rows.size());
  if (!rows.empty()) whole_row_skip_count_ = has_wide_rows ? kSkipsAfterWideRows : 0;
}

bool CachedRanges::try_skip_whole_rows() { return whole_row_skip_count_ > 0 && whole_row_skip_count_.fetch_sub(1) > 0; }

// It replaces the blocks that it contains, and leaves the keys of the others to them.
void CachedRanges::insert_block(std::shared_ptr<Block> block, Lsn snapshot) {
  absl::InlinedVector<std::shared_ptr<Block>, kMaximumBlocksPerRead> replaced_blocks;  // destroyed outside the lock
  const std::scoped_lock lock(mutex_);
  if (applied_lsn_ > snapshot) return;
  KeyRange& keys = block->keys;
  if (const auto previous = find_block(keys.begin); previous != blocks_.end()) {
    if (ends_within(keys, previous->second->keys)) return;
    if (previous->first < keys.begin) keys.begin = previous->second->keys.end;
  }
  for (auto next = blocks_.lower_bound(keys.begin); next != blocks_.end() && keys.is_before_end(next->first);) {
    if (!ends_within(next->second->keys, keys) || replaced_blocks.size() == kMaximumBlocksPerRead) {
      keys.end = next->first;
      break;
    }
    replaced_blocks.push_back(std::move(next->second));
    next = blocks_.erase(next);
  }
  if (keys.is_empty()) return;
  uint64_t size_bytes = block->size_bytes;
  std::erase_if(block->rows, [&](const KeyedRow& row) {
    if (keys.contains(row.key)) return false;
    size_bytes -= estimate_cached_bytes(row) - sizeof(KeyedRow);
    return true;
  });
  block->set_size(size_bytes);
  blocks_.emplace(keys.begin, std::move(block));
}

void CachedRanges::apply_version(std::string_view key, const RowPointer& row, Lsn commit_lsn) {
  std::shared_ptr<Block> block;  // destroyed outside the locks
  const std::scoped_lock lock(mutex_);
  if (commit_lsn <= publish_lsn_) return;  // the load may have superseded it
  applied_lsn_ = std::max(applied_lsn_, commit_lsn);
  const auto found = find_block(key);
  if (found == blocks_.end()) return;
  block = found->second;
  const std::scoped_lock block_lock(block->mutex);
  block->apply_version(key, row, commit_lsn);
  if (block->is_oversized()) blocks_.erase(found);
}

void CachedRanges::apply_publish(Lsn publish_lsn) {
  const std::scoped_lock lock(mutex_);
  applied_lsn_ = publish_lsn_ = publish_lsn;
  if (!blocks_.empty()) obsolete_blocks_.push_back(std::exchange(blocks_, {}));
}

bool CachedRanges::free_obsolete_ranges() {
  absl::InlinedVector<std::shared_ptr<Block>, kBlocksPerStep> freed_blocks;
  const std::scoped_lock lock(mutex_);
  if (obsolete_blocks_.empty()) return false;
  BlocksByBegin& blocks = obsolete_blocks_.back();
  for (auto next = blocks.begin(); next != blocks.end() && freed_blocks.size() < kBlocksPerStep;
       next = blocks.erase(next))
    freed_blocks.push_back(std::move(next->second));
  if (blocks.empty()) obsolete_blocks_.pop_back();
  return true;
}

void CachedRanges::evict_unread_ranges() {
  absl::InlinedVector<std::shared_ptr<Block>, kBlocksPerStep> evicted_blocks;
  const std::scoped_lock lock(mutex_);
  auto next = blocks_.lower_bound(clock_hand_);
  for (size_t i = 0; i < kBlocksPerStep && next != blocks_.end(); ++i) {
    if (next->second->is_read.exchange(false, std::memory_order_relaxed)) {
      ++next;
    } else {
      evicted_blocks.push_back(std::move(next->second));
      next = blocks_.erase(next);
    }
  }
  clock_hand_ = next == blocks_.end() ? "" : next->first;
}

size_t CachedRanges::get_block_count() const {
  const std::scoped_lock lock(mutex_);
  return blocks_.size();
}

std::shared_ptr<CachedRanges> RangeCache::create_map_ranges() {
  const std::scoped_lock lock(mutex_);
  return maps_.emplace_back(std::make_shared<CachedRanges>(size_bytes_));
}

Task<> RangeCache::free_memory() {
  std::vector<std::shared_ptr<CachedRanges>> maps;
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(maps_, [&](const std::shared_ptr<CachedRanges>& ranges) {
      const bool is_dropped = ranges.use_count() == 1;
      if (is_dropped) ranges->apply_publish(Lsn::get_maximum());
      maps.push_back(ranges);
      return is_dropped;
    });
  }
  for (const auto& ranges : maps) {
    while (ranges->free_obsolete_ranges()) co_await sleep_for(kStepPause);
  }
  if (!is_full()) co_return;
  // Each round moves every map's hand by the same fraction of its blocks, on average.
  const auto needs_space = [&] { return get_size_bytes() > capacity_bytes_ - capacity_bytes_ / kFreeSpaceDivisor; };
  constexpr size_t kBlocksPerRoundStep = 2 * kFreeSpaceDivisor * kBlocksPerStep;
  for (size_t round = 0; round < 4 * kFreeSpaceDivisor && needs_space(); ++round) {
    for (const auto& ranges : maps) {
      const size_t dither = get_environment().draw_random() % kBlocksPerRoundStep;
      for (size_t step_count = (ranges->get_block_count() + dither) / kBlocksPerRoundStep; step_count > 0;
           --step_count) {
        ranges->evict_unread_ranges();
        co_await sleep_for(kStepPause);
      }
    }
  }
}

}  // namespace sidedb
