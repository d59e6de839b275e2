// Reads what the planner needs to know about one CSV file.
#pragma once

#include "loader/input/input_file.h"

namespace sidedb {

// Blocks. kBadCopyFileFormat if the file does not start with a header line in UTF-8.
Result<InputFile> describe_input_file(FileSystem& file_system, const std::string& path);

}  // namespace sidedb
