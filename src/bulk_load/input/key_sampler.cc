#include "bulk_load/input/key_sampler.h"

#include "bulk_load/input/record_encoder.h"
#include "bulk_load/memory_budget.h"

namespace sidedb {
namespace {

// Few records per probe and many probes also represent input that is in key order.
constexpr uint64_t kRecordsPerProbe = 4;
// Bounds the bytes that a probe reads after a wrong guess of its quote state.
constexpr uint64_t kMaximumLookaheadRecords = 64;
// Bounds the sample of rows that padding or defaults make much larger than their text.
constexpr uint64_t kMaximumRowBytesPerTextByte = 4;

}  // namespace

Result<SplitSample> sample_split(File& file, const FileSplit& split, SampleSize size) {
  const SplitRange& range = split.range;
  const uint64_t record_bytes = std::max<uint64_t>(split.file->estimated_record_bytes, 1);
  const uint64_t stride_bytes = (range.end - range.begin) / std::max<uint32_t>(size.probe_count, 1);
  const uint64_t probe_bytes = std::min(kRecordsPerProbe * record_bytes, stride_bytes);
  SplitSample sample;
  sample.keys.resize(1 + split.layout.table->indexes.size());
  if (probe_bytes == 0) return sample;

  SIDEDB_ASSIGN(RecordEncoder encoder, RecordEncoder::create(*split.file, split.layout));
  const auto scale_to_split = [&](uint64_t amount) { return amount * stride_bytes / probe_bytes; };
  for (uint64_t probe = 0; probe < size.probe_count; ++probe) {
    const uint64_t offset = probe * stride_bytes + (stride_bytes - probe_bytes) / 2;
    const SplitRange probe_range{range.begin + offset, range.begin + offset + probe_bytes, range.data_end};
    SIDEDB_ASSIGN(SplitText text,
                  read_split(file, split.file->syntax, probe_range, kMaximumLookaheadRecords * record_bytes));
    encoder.start_text(text);
    encoder.set_record_index(offset / record_bytes);
    while (encoder.has_next_record() && encoder.encode_next_record()) {
      for (size_t i = 0; i < sample.keys.size(); ++i) {
        const std::string_view key = encoder.get_keys()[i];
        if (key.empty()) continue;
        const uint64_t row_bytes = i == 0 ? encoder.get_row().size() : 0;
        sample.keys[i].push_back({std::string(key), scale_to_split(key.size() + row_bytes + kSortBytesPerEntry)});
      }
    }
  }
  if (size.row_bytes > 0) {
    const SplitRange row_range{range.begin, std::min(range.begin + size.row_bytes, range.end), range.data_end};
    SIDEDB_ASSIGN(SplitText text,
                  read_split(file, split.file->syntax, row_range, kMaximumLookaheadRecords * record_bytes));
    encoder.start_text(text);
    for (uint64_t row_bytes = 0; row_bytes < kMaximumRowBytesPerTextByte * size.row_bytes &&
                                 encoder.has_next_record() && encoder.encode_next_record();) {
      row_bytes += sample.rows.emplace_back(encoder.get_row()).size();
    }
  }
  sample.estimated_row_count = scale_to_split(sample.keys[0].size());
  return sample;
}

}  // namespace sidedb
