// Frees the blocks of removed files gradually. A disk that discards freed blocks at once stalls for tens of
// milliseconds on a large file, and the log with it. Internal to this library.
#pragma once

#include "runtime/file_descriptor.h"

namespace sidedb {

// file is open for writing, and its name has been removed. Once it is open nowhere else, a background thread truncates
// it in steps on its disk's schedule. If too many files wait for that, it is freed at once. Thread-safe.
void release_file_gradually(FileDescriptor file);

}  // namespace sidedb
