#include "loader/worker/entry_partitioner.h"

#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumReservedBytes = uint64_t{512} << 20;

}  // namespace

inline size_t EntryPartitioner::MapPartitions::find_partition(std::string_view key) const {
  const KeyPrefix prefix(key);
  // Unsorted keys would make the branches of an ordinary binary search unpredictable.
  size_t index = 0;
  for (size_t step = std::bit_floor(prefixes_.size()); step > 0; step /= 2) {
    const size_t probe = std::min(index + step, prefixes_.size());
    const KeyPrefix& boundary = prefixes_[probe - 1];
    if (boundary == prefix) [[unlikely]] {
      return first_partition_ + (std::ranges::upper_bound(boundaries_, key) - boundaries_.begin());
    }
    index += (probe - index) & -static_cast<size_t>(boundary < prefix);
  }
  return first_partition_ + index;
}

EntryPartitioner::EntryPartitioner(const TablePlan& plan, uint32_t split, uint64_t expected_row_bytes,
                                   MapSpillOptions spill_options)
    : spill_options_(spill_options), encoding_(plan.encoding), split_(split) {
  const PartitionBoundaries& boundaries = plan.boundaries;
  for (const std::vector<std::string>& map_boundaries : boundaries) {
    maps_.emplace_back(map_boundaries, partitions_.size());
    partitions_.resize(partitions_.size() + map_boundaries.size() + 1);
  }
  partition_sizes_.resize(partitions_.size());
  // Unsorted rows spread evenly.
  const size_t row_partition_count = boundaries.front().size() + 1;
  const uint64_t reserved_bytes = std::min(expected_row_bytes, kMaximumReservedBytes);
  for (size_t i = 0; i < row_partition_count; ++i) partitions_[i].reserve(reserved_bytes / row_partition_count);
}

Status EntryPartitioner::add_record(std::span<const std::string_view> keys, std::string_view row,
                                    uint64_t line_offset) {
  if (record_count_++ % kRowsPerPacingCall == 0) pace_bulk_thread();
  for (size_t i = 0; i < maps_.size(); ++i) {
    if (keys[i].empty()) continue;  // a partial index omits the row
    ShuffleEntry entry{keys[i]};
    if (i == 0) entry = {entry.key, row, {split_, line_offset}};
    const size_t partition = maps_[i].find_partition(entry.key);
    std::string& entries = partitions_[partition];
    const size_t previous_size = entries.size();
    append_shuffle_entry(entries, entry);
    buffered_bytes_ += entries.size() - previous_size;
    ++partition_sizes_[partition].entry_count;
  }
  if (buffered_bytes_ < spill_options_.buffer_bytes) return Ok{};
  return spill_entries();
}

Status EntryPartitioner::spill_entries() {
  if (spill_options_.is_canceled != nullptr && *spill_options_.is_canceled) {
    return make_error(ErrorCode::kQueryCanceled, "the load has ended");
  }
  const auto take_block = [&](uint32_t partition, uint32_t /*output_index*/, std::string& block) -> std::string_view {
    const std::string entries = std::exchange(partitions_[partition], {});
    partition_sizes_[partition].entry_bytes += entries.size();
    pace_bulk_thread();
    block.clear();
    if (!entries.empty()) append_shuffle_block(block, entries, ShuffleEncoding::kCompressed);
    return block;
  };
  SIDEDB_ASSIGN(spilled_chunks_.emplace_back(),
                write_spilled_run(*spill_options_.directory, partitions_.size(), 1, take_block));
  buffered_bytes_ = 0;
  return Ok{};
}

MapOutput EntryPartitioner::take_output(MapResult result) {
  MapBlocks blocks(result.record_error ? 0 : partitions_.size());
  for (size_t i = 0; i < blocks.size(); ++i) {
    const std::string entries = std::move(partitions_[i]);
    partition_sizes_[i].entry_bytes += entries.size();
    pace_bulk_thread();
    if (!entries.empty()) append_shuffle_block(blocks[i], entries, encoding_);
    if (encoding_ != ShuffleEncoding::kPlain) blocks[i].shrink_to_fit();
  }
  result.record_count = record_count_;
  result.partition_sizes = std::move(partition_sizes_);
  result.spilled_chunk_count = spilled_chunks_.size();
  return {std::move(result), std::move(blocks), std::move(spilled_chunks_)};
}

}  // namespace sidedb
