#include "loader/worker/partition_sorter.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "bulk_load/memory_budget.h"

namespace sidedb {
namespace {

// A merge holds one block of each run.
constexpr size_t kRunBlockBytes = size_t{128} << 10;
// Sorted entries are scattered over the buffers, so their first cache lines are requested ahead of time.
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kPrefetchBytes = 448;
constexpr size_t kCacheLineBytes = 64;

// For entries that add_entries() has validated, whose size is therefore not needed.
ByteReader make_entry_reader(const char* entry) { return ByteReader({entry, std::numeric_limits<uint32_t>::max()}); }

std::string_view read_entry_key(const char* entry) { return make_entry_reader(entry).read_length_prefixed(); }

}  // namespace

PartitionSorter::PartitionSorter(SpillDirectory& directory, uint64_t budget_bytes)
    : directory_(directory), budget_bytes_(budget_bytes) {
  static_assert(sizeof(SortItem) == kSortBytesPerEntry);
}

[[gnu::flatten]] Status PartitionSorter::add_entries(std::string_view entries,
                                                     std::shared_ptr<const std::string> buffer) {
  if (!items_.empty() && memory_bytes_ + entries.size() > budget_bytes_) SIDEDB_TRY(spill_run());
  memory_bytes_ += entries.size();
  buffers_.push_back(std::move(buffer));
  for (ByteReader reader(entries); !reader.is_at_end();) {
    const char* entry = reader.get_remaining().data();
    const std::string_view key = read_shuffle_entry(reader).key;
    if (reader.has_failed() || key.empty()) return make_error(ErrorCode::kDataCorrupted, "malformed shuffle entry");
    items_.push_back({KeyPrefix(key), entry});
    memory_bytes_ += sizeof(SortItem);
  }
  return Ok{};
}

Status PartitionSorter::write_run(const auto& read_entry) {
  Run& run = runs_.emplace_back();
  std::string entries;
  std::string block;
  for (bool is_at_end = false; !is_at_end;) {
    SIDEDB_ASSIGN(const ShuffleEntry* entry, read_entry());
    is_at_end = entry == nullptr;
    if (!is_at_end) append_shuffle_entry(entries, *entry);
    if (is_at_end ? entries.empty() : entries.size() < kRunBlockBytes) continue;
    run.maximum_block_bytes = std::max<uint64_t>(run.maximum_block_bytes, entries.size());
    append_shuffle_block(block, entries, ShuffleEncoding::kCompressed);
    SIDEDB_ASSIGN(run.unread_blocks.emplace_back(), spill_file_->append(block));
    entries.clear();
    block.clear();
  }
  return Ok{};
}

Status PartitionSorter::finish() {
  if (runs_.empty()) {
    sort_items();
    return Ok{};
  }
  SIDEDB_TRY(spill_run());
  items_.shrink_to_fit();
  while (true) {
    SIDEDB_TRY(spill_file_->flush());
    SIDEDB_ASSIGN(size_t run_count, start_merge());
    if (run_count == runs_.size()) return Ok{};
    SIDEDB_TRY(write_run([&] { return read_next(); }));
    for (; run_count > 0; --run_count) runs_.pop_front();
  }
}

Result<size_t> PartitionSorter::start_merge() {
  size_t run_count = 0;
  for (uint64_t block_bytes = 0; run_count < runs_.size(); ++run_count) {
    block_bytes += runs_[run_count].maximum_block_bytes;
    if (run_count >= 2 && block_bytes > budget_bytes_) break;
    SIDEDB_TRY(advance_run(runs_[run_count]));
  }
  return run_count;
}

Result<const ShuffleEntry*> PartitionSorter::read_next() {
  if (runs_.empty()) return read_next_item();
  if (current_run_ != nullptr) SIDEDB_TRY(advance_run(*std::exchange(current_run_, nullptr)));
  if (merge_heap_.empty()) return nullptr;
  std::ranges::pop_heap(merge_heap_, has_greater_key);
  current_run_ = merge_heap_.back();
  merge_heap_.pop_back();
  return &current_run_->entry;
}

// Keys such as URLs would otherwise all have the same KeyPrefix.
void PartitionSorter::skip_common_prefix() {
  if (items_.empty() ||
      std::ranges::any_of(items_, [&](const SortItem& item) { return item.prefix.high != items_[0].prefix.high; })) {
    return;
  }
  std::string_view common_prefix = read_entry_key(items_[0].entry);
  for (const SortItem& item : items_) {
    const std::string_view key = read_entry_key(item.entry);
    if (key.starts_with(common_prefix)) continue;
    common_prefix = {common_prefix.begin(), std::ranges::mismatch(common_prefix, key).in1};
  }
  for (SortItem& item : items_) item.prefix = KeyPrefix(read_entry_key(item.entry).substr(common_prefix.size()));
}

void PartitionSorter::sort_items() {
  skip_common_prefix();
  boost::sort::pdqsort_branchless(items_.begin(), items_.end(), [](const SortItem& left, const SortItem& right) {
    if (left.prefix == right.prefix) [[unlikely]]
      return read_entry_key(left.entry) < read_entry_key(right.entry);
    return left.prefix < right.prefix;
  });
}

const ShuffleEntry* PartitionSorter::read_next_item() {
  if (next_item_index_ == items_.size()) return nullptr;
  if (next_item_index_ + kPrefetchDistance < items_.size()) {
    const char* upcoming_entry = items_[next_item_index_ + kPrefetchDistance].entry;
    const size_t prefetch_bytes = std::min(current_entry_.row.size() + kCacheLineBytes, kPrefetchBytes);
    for (size_t offset = 0; offset <= prefetch_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(upcoming_entry + offset);
    }
  }
  ByteReader reader = make_entry_reader(items_[next_item_index_++].entry);
  current_entry_ = read_shuffle_entry(reader);
  return &current_entry_;
}

Status PartitionSorter::spill_run() {
  if (!spill_file_) {
    SIDEDB_ASSIGN(spill_file_, SpillFile::create(directory_));
  }
  sort_items();
  SIDEDB_TRY(write_run([&]() -> Result<const ShuffleEntry*> { return read_next_item(); }));
  buffers_.clear();
  items_.clear();
  memory_bytes_ = 0;
  next_item_index_ = 0;
  return Ok{};
}

Status PartitionSorter::advance_run(Run& run) {
  if (run.reader.is_at_end()) {
    if (run.unread_blocks.empty()) return Ok{};
    SIDEDB_ASSIGN(const auto blocks, spill_file_->read_extents({&run.unread_blocks.front(), 1}));
    run.unread_blocks.pop_front();
    SIDEDB_ASSIGN(run.entries, decode_shuffle_block(blocks.front()));
    run.reader = ByteReader(run.entries);
  }
  run.entry = read_shuffle_entry(run.reader);
  merge_heap_.push_back(&run);
  std::ranges::push_heap(merge_heap_, has_greater_key);
  return Ok{};
}

}  // namespace sidedb
