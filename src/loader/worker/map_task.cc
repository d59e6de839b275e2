#include "loader/worker/map_task.h"

#include "loader/input/record_encoder.h"
#include "loader/worker/key_prefix.h"
#include "loader/worker/shuffle_block.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr uint64_t kMinimumWindowBytes = uint64_t{256} << 10;
// The record at the end of a window is read twice.
constexpr uint64_t kMinimumWindowRecords = 32;
constexpr uint64_t kMaximumReservedTextBytes = uint64_t{1} << 30;

// Finds the partitions of one map's keys.
class Partitioner {
 public:
  Partitioner(std::span<const std::string> boundaries, size_t first_partition)
      : boundaries_(boundaries), prefixes_(boundaries.begin(), boundaries.end()), first_partition_(first_partition) {}

  size_t find_partition(std::string_view key) const {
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

class MapTask {
 public:
  MapTask(const MapSplit& request, CodedColumns coded_columns)
      : request_(request), coded_columns_(std::move(coded_columns)) {
    if (!request.boundaries) return;
    const PartitionBoundaries& boundaries = **request.boundaries;
    for (const std::vector<std::string>& map_boundaries : boundaries) {
      partitioners_.emplace_back(map_boundaries, partitions_.size());
      partitions_.resize(partitions_.size() + map_boundaries.size() + 1);
    }
    result_.partition_sizes.resize(partitions_.size());
    // Unsorted rows spread evenly, and take about half the size of their text.
    const size_t row_partition_count = boundaries.front().size() + 1;
    const uint64_t text_bytes =
        std::min(request.split.range.end - request.split.range.begin, kMaximumReservedTextBytes);
    for (size_t i = 0; i < row_partition_count; ++i) partitions_[i].reserve(text_bytes / 2 / row_partition_count);
  }

  // The texts of consecutive ranges must be added in order. After an invalid record they only extend the summary.
  void add_text(SplitText text) {
    SplitSummary& summary = result_.summary;
    if (!std::exchange(has_text_, true)) summary.starts_in_quotes = text.summary.starts_in_quotes;
    result_.text_checksum = compute_checksum(text.bytes, result_.text_checksum);
    if (!request_.boundaries) {
      result_.record_count += count_records(text);
    } else if (!result_.record_error) {
      partition_records(text);
    }
    summary.has_odd_quote_count ^= text.summary.has_odd_quote_count;
    summary.line_count += text.summary.line_count;
  }

  MapOutput take_output() {
    MapBlocks blocks(result_.record_error ? 0 : partitions_.size());
    for (size_t i = 0; i < blocks.size(); ++i) {
      const std::string entries = std::move(partitions_[i]);
      result_.partition_sizes[i].entry_bytes = entries.size();
      pace_bulk_thread();
      if (!entries.empty()) append_shuffle_block(blocks[i], entries, request_.encoding);
      if (request_.encoding != ShuffleEncoding::kPlain) blocks[i].shrink_to_fit();
    }
    return {std::move(result_), std::move(blocks)};
  }

 private:
  void partition_records(SplitText& text) {
    if (encoder_) {
      encoder_->start_text(text);
    } else {
      encoder_.emplace(request_.split.layout, text).set_coded_columns(coded_columns_);
    }
    RecordEncoder& encoder = *encoder_;
    for (; !encoder.is_at_end(); ++result_.record_count) {
      if (result_.record_count % kRowsPerPacingCall == 0) pace_bulk_thread();
      const Status status = encoder.encode_next_record();
      const uint64_t line_offset = result_.summary.line_count + encoder.get_line_offset();
      if (!status) {
        result_.record_error = {line_offset, status.get_error()};
        return;
      }
      for (size_t i = 0; i < partitioners_.size(); ++i) {
        ShuffleEntry entry{encoder.get_keys()[i]};
        if (i == 0) entry = {entry.key, encoder.get_row(), {request_.output.split, line_offset}};
        const size_t partition = partitioners_[i].find_partition(entry.key);
        append_shuffle_entry(partitions_[partition], entry);
        ++result_.partition_sizes[partition].entry_count;
      }
    }
  }

  const MapSplit& request_;
  const CodedColumns coded_columns_;
  std::vector<Partitioner> partitioners_;  // per map
  std::vector<std::string> partitions_;    // the entries of each
  std::optional<RecordEncoder> encoder_;
  bool has_text_ = false;
  MapResult result_;
};

}  // namespace

Result<MapOutput> run_map_task(const MapSplit& request, SplitText text) {
  SIDEDB_ASSIGN(CodedColumns coded_columns, parse_shared_dictionaries(request.shared_dictionaries));
  MapTask task(request, std::move(coded_columns));
  task.add_text(std::move(text));
  return task.take_output();
}

Result<MapOutput> run_map_task(const MapSplit& request, File& file) {
  SIDEDB_ASSIGN(CodedColumns coded_columns, parse_shared_dictionaries(request.shared_dictionaries));
  MapTask task(request, std::move(coded_columns));
  const uint64_t window_bytes =
      std::max(kMinimumWindowBytes, kMinimumWindowRecords * request.split.file->estimated_record_bytes);
  const SplitRange& range = request.split.range;
  SplitRange window = range;
  do {
    window.end = window.begin + std::min(window_bytes, range.end - window.begin);
    SIDEDB_ASSIGN(SplitText text, read_split(file, window));
    window.begin = window.end;
    window.starts_in_quotes = text.summary.starts_in_quotes != text.summary.has_odd_quote_count;
    task.add_text(std::move(text));
  } while (window.begin < range.end);
  return task.take_output();
}

}  // namespace sidedb
