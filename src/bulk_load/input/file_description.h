// Reads what the planner needs to know about one file. The functions block.
#pragma once

#include "bulk_load/input/input_file.h"

namespace sidedb {

// Returns several elements only for a Parquet file. path names file in messages, and its extension may select the
// format. kBadCopyFileFormat if the header cannot be read.
Result<std::vector<InputFile>> describe_input_file(File& file, const std::string& path, const ReadOptions& options);

// Sets input's data_end and estimated_record_bytes from its text.
Status measure_text(File& text, InputFile& input);

}  // namespace sidedb
