// The input of a load that reads files or streams: LoadOptions::inputs.
#pragma once

#include "bulk_load/driver/input_source.h"

namespace sidedb {

// Reads context's streams to their ends, into temporary files.
Task<Result<std::shared_ptr<InputSource>>> create_file_source(LoadContext& context);

// Divides the records of file into ranges of equal size, at most split_bytes each.
std::vector<SplitRange> divide_file(const InputFile& file, uint64_t split_bytes);

}  // namespace sidedb
