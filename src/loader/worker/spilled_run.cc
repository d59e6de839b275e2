#include "loader/worker/spilled_run.h"

#include "bulk_load/formats/text_split.h"
#include "bulk_load/input/spooled_file.h"
#include "common/varint_writer.h"

namespace sidedb {
namespace {

// The blocks of a larger section take several responses, each of which would read all of it.
constexpr uint64_t kSmallSectionBytes = uint64_t{512} << 10;

struct SectionTrailer {
  uint32_t sizes_bytes;
  uint32_t sizes_checksum;
};

uint32_t compute_sizes_checksum(std::string_view sizes, uint32_t partition) {
  return static_cast<uint32_t>(compute_checksum(sizes, partition));
}

Error make_section_error(uint32_t partition) {
  return make_error(ErrorCode::kDataCorrupted, "the spilled section of partition {} is corrupt", partition);
}

Result<FileExtent> locate_section(const SpilledRun& run, uint32_t partition) {
  if (const std::vector<uint64_t>& offsets = run.section_offsets; !offsets.empty())
    return FileExtent{offsets[partition], offsets[partition + 1] - offsets[partition]};
  std::string bytes;
  SIDEDB_TRY(
      append_file_bytes(bytes, *run.file, run.index_offset + partition * sizeof(uint64_t), 2 * sizeof(uint64_t)));
  const auto begin = load_fixed<uint64_t>(bytes.data());
  const auto end = load_fixed<uint64_t>(&bytes[sizeof(uint64_t)]);
  if (begin > end || end > run.index_offset) return make_section_error(partition);
  return FileExtent{begin, end - begin};
}

}  // namespace

Result<SpilledRun> write_spilled_run(SpillDirectory& directory, uint32_t partition_count, uint32_t output_count,
                                     BlockSource get_block) {
  SIDEDB_ASSIGN(SpoolWriter writer, SpoolWriter::create(directory));
  SpilledRun run{.partition_count = partition_count, .output_count = output_count};
  run.section_offsets.reserve(partition_count + 1);
  std::string buffer;
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    run.section_offsets.push_back(run.index_offset);
    std::string sizes;
    for (uint32_t output_index = 0; output_index < output_count; ++output_index) {
      const std::string_view block = get_block(partition, output_index, buffer);
      if (block.empty()) continue;
      SIDEDB_TRY(writer.append(block));
      append_varint(sizes, output_index);
      append_varint(sizes, block.size());
      run.index_offset += block.size();
    }
    if (sizes.empty()) continue;
    append_fixed(sizes, SectionTrailer{static_cast<uint32_t>(sizes.size()), compute_sizes_checksum(sizes, partition)});
    SIDEDB_TRY(writer.append(sizes));
    run.index_offset += sizes.size();
  }
  run.section_offsets.push_back(run.index_offset);
  buffer.clear();
  for (const uint64_t offset : run.section_offsets) append_fixed(buffer, offset);
  SIDEDB_TRY(writer.append(buffer));
  SIDEDB_ASSIGN(run.file, std::move(writer).finish());
  return run;
}

Result<SpilledSection> SpilledSection::read_section(const SpilledRun& run, uint32_t partition) {
  SpilledSection section;
  section.file_ = run.file.get();
  section.blocks_.resize(run.output_count);
  SIDEDB_ASSIGN(const FileExtent extent, locate_section(run, partition));
  if (extent.size == 0) return section;
  if (extent.size < sizeof(SectionTrailer)) return make_section_error(partition);

  const uint64_t maximum_sizes_bytes = uint64_t{run.output_count} * 2 * kMaximumVarintBytes + sizeof(SectionTrailer);
  const uint64_t tail_bytes =
      extent.size <= kSmallSectionBytes ? extent.size : std::min(extent.size, maximum_sizes_bytes);
  section.tail_offset_ = extent.offset + extent.size - tail_bytes;
  SIDEDB_TRY(append_file_bytes(section.tail_, *run.file, section.tail_offset_, tail_bytes));
  const size_t sizes_end = tail_bytes - sizeof(SectionTrailer);
  const auto [sizes_bytes, sizes_checksum] = load_fixed<SectionTrailer>(&section.tail_[sizes_end]);
  if (sizes_bytes > sizes_end) return make_section_error(partition);
  const std::string_view sizes = std::string_view(section.tail_).substr(sizes_end - sizes_bytes, sizes_bytes);
  if (compute_sizes_checksum(sizes, partition) != sizes_checksum) return make_section_error(partition);

  const uint64_t blocks_end = section.tail_offset_ + sizes_end - sizes_bytes;
  uint64_t offset = extent.offset;
  for (ByteReader reader(sizes); !reader.is_at_end();) {
    const uint64_t output_index = reader.read_varint();
    const uint64_t size = reader.read_varint();
    if (reader.has_failed() || output_index >= run.output_count || size > blocks_end - offset)
      return make_section_error(partition);
    section.blocks_[output_index] = {offset, size};
    offset += size;
  }
  if (offset != blocks_end) return make_section_error(partition);
  return section;
}

Status SpilledSection::append_block(uint32_t output_index, std::string& output) const {
  const auto [offset, size] = blocks_[output_index];
  if (size == 0) return Ok{};
  if (offset < tail_offset_) return append_file_bytes(output, *file_, offset, size);
  output.append(tail_, offset - tail_offset_, size);
  return Ok{};
}

}  // namespace sidedb
