// Temporary copies of input that cannot be read at arbitrary offsets: streams, and files that need decoding.
#pragma once

#include "bulk_load/input/input_file.h"
#include "bulk_load/spill_file.h"

namespace sidedb {

// All methods block. A writer appends to the spill file of a finished one if it can, so a load of many files needs few
// descriptors. The space of a spill file is freed with its last user.
class SpoolWriter {
 public:
  static Result<SpoolWriter> create(SpillDirectory& directory);

  Status append(std::string_view bytes);
  // Returns a read-only file with the appended bytes, which disappears with the object or the process.
  Result<std::shared_ptr<File>> finish() &&;

 private:
  SpillDirectory* directory_ = nullptr;
  std::shared_ptr<SpillFile> file_;
  uint64_t offset_ = 0;  // in file_
  uint64_t size_bytes_ = 0;
};

struct DecodedFile {
  std::shared_ptr<File> text;
  std::shared_ptr<const InputFile> description;  // with the measures of text
};

// The memory that decode_file() may use.
constexpr uint64_t kDecodingMemoryBytes = uint64_t{512} << 20;

// Blocks. input describes file, and needs decoding. It ends with kQueryCanceled soon after is_canceled is set.
Result<DecodedFile> decode_file(File& file, const InputFile& input, SpillDirectory& directory,
                                const std::atomic<bool>& is_canceled);

}  // namespace sidedb
