#include "loader/worker/map_task.h"

#include "bulk_load/input/record_encoder.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

constexpr uint64_t kMinimumWindowBytes = uint64_t{256} << 10;
// The record at the end of a window is read twice.
constexpr uint64_t kMinimumWindowRecords = 32;
constexpr uint64_t kTextBytesPerRowByte = 2;

class MapTask {
 public:
  MapTask(const MapSplit& request, const TablePlan* plan, const FileSplit& split, RecordEncoder encoder,
          CodedColumns coded_columns, MapSpillOptions spill_options)
      : split_index_(request.output.split), coded_columns_(std::move(coded_columns)), encoder_(std::move(encoder)) {
    result_.input_checksum = compute_checksum(serialize(split.layout.field_names) + serialize(split.file->syntax));
    for (const ColumnSource& source : split.layout.sources)
      result_.input_checksum = compute_checksum(serialize(source.constant_text), result_.input_checksum);
    encoder_.set_coded_columns(coded_columns_);
    const uint64_t expected_row_bytes = (split.range.end - split.range.begin) / kTextBytesPerRowByte;
    if (plan != nullptr) partitioner_.emplace(*plan, request.output.split, expected_row_bytes, spill_options);
  }

  // The texts of consecutive ranges must be added in order. After an invalid record they only extend the summary.
  // remaining_bytes counts from the start of text to the end of the split's range.
  Status add_text(SplitText text, uint64_t remaining_bytes) {
    SplitSummary& summary = result_.summary;
    // A sum does not depend on the windows, which differ between an attempt that reads its text and one that fetches
    // it.
    if (!std::exchange(has_text_, true)) {
      summary.starts_in_quotes = text.summary.starts_in_quotes;
      result_.input_checksum += text.head_checksum;
    }
    result_.input_checksum += text.summary.digest;
    if (text.bytes.size() > remaining_bytes)
      result_.input_checksum += compute_checksum(std::string_view(text.bytes).substr(remaining_bytes));
    if (!partitioner_) {
      result_.record_count += encoder_.count_records(text);
    } else if (!result_.record_error) {
      SIDEDB_TRY(partition_records(text));
      for (auto& [record, key] : encoder_.take_rejected_records()) {
        record.line_offset += summary.line_count;
        if (!key.empty()) result_.rejected_keys.push_back({std::move(key), {split_index_, record.line_offset}});
        result_.rejected_records.push_back(std::move(record));
      }
    }
    summary.has_odd_quote_count ^= text.summary.has_odd_quote_count;
    summary.line_count += text.summary.line_count;
    summary.digest += text.summary.digest;
    return Ok{};
  }

  MapOutput take_output() {
    result_.skipped_record_count = encoder_.get_skipped_record_count();
    return partitioner_ ? partitioner_->take_output(std::move(result_)) : MapOutput{std::move(result_)};
  }

 private:
  Status partition_records(SplitText& text) {
    for (encoder_.start_text(text); encoder_.has_next_record();) {
      const Status status = encoder_.encode_next_record();
      const uint64_t line_offset = result_.summary.line_count + encoder_.get_line_offset();
      if (!status) {
        result_.record_error = {line_offset, status.get_error()};
        break;
      }
      SIDEDB_TRY(partitioner_->add_record(encoder_.get_keys(), encoder_.get_row(), line_offset));
    }
    return Ok{};
  }

  const uint32_t split_index_;
  const CodedColumns coded_columns_;
  RecordEncoder encoder_;
  std::optional<EntryPartitioner> partitioner_;  // nullopt if the task only counts
  bool has_text_ = false;
  MapResult result_;
};

// add_texts(MapTask&) returns a Status.
Result<MapOutput> map_texts(const MapSplit& request, const TablePlan* plan, const FileSplit& split,
                            MapSpillOptions spill_options, const auto& add_texts) {
  CodedColumns coded_columns;
  if (plan != nullptr) {
    SIDEDB_ASSIGN(coded_columns, parse_shared_dictionaries(plan->shared_dictionaries));
  }
  SIDEDB_ASSIGN(RecordEncoder encoder, RecordEncoder::create(*split.file, split.layout));
  MapTask task(request, plan, split, std::move(encoder), std::move(coded_columns), spill_options);
  SIDEDB_TRY(add_texts(task));
  return task.take_output();
}

}  // namespace

Result<MapOutput> run_map_task(const MapSplit& request, const TablePlan* plan, const FileSplit& split, SplitText text,
                               MapSpillOptions spill_options) {
  return map_texts(request, plan, split, spill_options, [&](MapTask& task) -> Status {
    return task.add_text(std::move(text), split.range.end - split.range.begin);
  });
}

Result<MapOutput> run_map_task(const MapSplit& request, const TablePlan* plan, const FileSplit& split, File& text_file,
                               MapSpillOptions spill_options) {
  const uint64_t window_bytes =
      std::max(kMinimumWindowBytes, kMinimumWindowRecords * split.file->estimated_record_bytes);
  return map_texts(request, plan, split, spill_options, [&](MapTask& task) -> Status {
    SplitRange window = split.range;
    do {
      window.end = window.begin + std::min(window_bytes, split.range.end - window.begin);
      SIDEDB_ASSIGN(SplitText text, read_split(text_file, split.file->syntax, window));
      const uint64_t remaining_bytes = split.range.end - std::exchange(window.begin, window.end);
      window.starts_in_quotes = text.summary.starts_in_quotes != text.summary.has_odd_quote_count;
      window.starts_at_record = false;
      SIDEDB_TRY(task.add_text(std::move(text), remaining_bytes));
    } while (window.begin < split.range.end);
    return Ok{};
  });
}

}  // namespace sidedb
