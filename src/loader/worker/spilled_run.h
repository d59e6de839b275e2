// The blocks of several map outputs in a spill file, by partition, so that a build task gets its blocks with one read.
// The file describes itself, because a load has too many blocks to locate them from memory.
//
//   run       one section per partition | u64 offset of each section, and of the end of the last
//   section   nothing if it has no block; otherwise: blocks | (varint output index, varint size) for each block |
//             u32 size of these pairs | u32 checksum of these pairs
#pragma once

#include <absl/functional/function_ref.h>

#include "bulk_load/spill_file.h"

namespace sidedb {

struct SpilledRun {
  std::shared_ptr<File> file;
  uint32_t partition_count = 0;
  uint32_t output_count = 0;
  uint64_t index_offset = 0;
  std::vector<uint64_t> section_offsets;  // a copy of the stored index, which saves a read; it may be cleared
};

// Returns a block, or an empty string if the output has no entry in the partition. The result may view buffer.
using BlockSource = absl::FunctionRef<std::string_view(uint32_t partition, uint32_t output_index, std::string& buffer)>;

// Blocks.
Result<SpilledRun> write_spilled_run(SpillDirectory& directory, uint32_t partition_count, uint32_t output_count,
                                     BlockSource get_block);

// The blocks of one partition in a run, which must outlive it. All functions block.
class SpilledSection {
 public:
  static Result<SpilledSection> read_section(const SpilledRun& run, uint32_t partition);

  // Appends nothing if the output has no entry in the partition.
  Status append_block(uint32_t output_index, std::string& output) const;

 private:
  File* file_ = nullptr;
  std::vector<FileExtent> blocks_;  // by output index
  uint64_t tail_offset_ = 0;
  std::string tail_;  // the whole of a small section
};

}  // namespace sidedb
