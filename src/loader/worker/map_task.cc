#include "loader/worker/map_task.h"

#include "loader/input/record_encoder.h"
#include "loader/worker/key_prefix.h"
#include "loader/worker/shuffle_block.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

// Finds the partitions of one map's keys.
class Partitioner {
 public:
  Partitioner(std::span<const std::string> boundaries, size_t first_partition)
      : boundaries_(boundaries), prefixes_(boundaries.begin(), boundaries.end()), first_partition_(first_partition) {}

  size_t find_partition(std::string_view key) const {
    const KeyPrefix prefix(key);
    const auto next_boundary = std::ranges::partition_point(prefixes_, [&](const KeyPrefix& boundary) {
      return boundary != prefix ? boundary < prefix : boundaries_[&boundary - prefixes_.data()] <= key;
    });
    return first_partition_ + (next_boundary - prefixes_.begin());
  }

 private:
  std::span<const std::string> boundaries_;
  std::vector<KeyPrefix> prefixes_;
  size_t first_partition_;
};

// Malformed text is reported by the map task that follows.
uint64_t count_records(SplitText& text) {
  CsvTokenizer tokenizer(std::span(text.bytes).subspan(text.records_offset));
  uint64_t record_count = 0;
  while (!tokenizer.is_at_end() && tokenizer.read_record()) ++record_count;
  return record_count;
}

// Returns each partition's entries, and completes result.
std::vector<std::string> partition_records(const MapSplit& request, SplitText text, const CodedColumns& coded_columns,
                                           MapResult& result) {
  const PartitionBoundaries& boundaries = **request.boundaries;
  std::vector<Partitioner> partitioners;
  std::vector<std::string> partitions;
  for (const std::vector<std::string>& map_boundaries : boundaries) {
    partitioners.emplace_back(map_boundaries, partitions.size());
    partitions.resize(partitions.size() + map_boundaries.size() + 1);
  }
  // Unsorted rows spread evenly, and take about half the size of their text.
  const size_t row_partition_count = boundaries.front().size() + 1;
  for (size_t i = 0; i < row_partition_count; ++i) partitions[i].reserve(text.bytes.size() / 2 / row_partition_count);
  result.partition_sizes.resize(partitions.size());

  RecordEncoder encoder(request.split.layout, text);
  encoder.set_coded_columns(coded_columns);
  for (; !encoder.is_at_end(); ++result.record_count) {
    if (result.record_count % kRowsPerPacingCall == 0) pace_bulk_thread();
    if (const Status status = encoder.encode_next_record(); !status) {
      result.record_error = {encoder.get_line_offset(), status.get_error()};
      return {};
    }
    for (size_t i = 0; i < partitioners.size(); ++i) {
      ShuffleEntry entry{encoder.get_keys()[i]};
      if (i == 0) entry = {entry.key, encoder.get_row(), {request.output.split, encoder.get_line_offset()}};
      const size_t partition = partitioners[i].find_partition(entry.key);
      append_shuffle_entry(partitions[partition], entry);
      ++result.partition_sizes[partition].entry_count;
    }
  }
  return partitions;
}

}  // namespace

Result<MapOutput> run_map_task(const MapSplit& request, SplitText text) {
  MapOutput output{{.summary = text.summary, .text_checksum = compute_checksum(text.bytes)}};
  if (!request.boundaries) {
    output.result.record_count = count_records(text);
    return output;
  }
  SIDEDB_ASSIGN(const CodedColumns coded_columns, parse_shared_symbols(request.shared_symbols));
  std::vector<std::string> partitions = partition_records(request, std::move(text), coded_columns, output.result);
  std::string block;
  for (size_t i = 0; i < partitions.size(); ++i) {
    const std::string entries = std::move(partitions[i]);
    output.result.partition_sizes[i].entry_bytes = entries.size();
    pace_bulk_thread();
    block.clear();
    if (!entries.empty()) append_shuffle_block(block, entries, request.encoding);
    output.blocks.push_back(block);
  }
  return output;
}

}  // namespace sidedb
