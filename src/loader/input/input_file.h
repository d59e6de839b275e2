// Finds and describes the files of a load, on the driver's machine or on a loader's. All functions block.
#pragma once

#include <span>

#include "runtime/file_system.h"

namespace sidedb {

struct InputFile {
  std::string path;
  std::string relative_path;  // imported files: below the import directory
  uint64_t size_bytes = 0;
  uint64_t data_end = 0;      // size_bytes without the trailing line terminators
  uint64_t content_hash = 0;  // of a small file's bytes, or of a sample of a large file's
  uint64_t estimated_record_bytes = 0;
  std::vector<std::string> header;
};

// The files that match pattern, sorted by path.
Result<std::vector<InputFile>> list_local_files(FileSystem& file_system, const std::string& pattern);

// Like list_local_files(), but nothing outside import_directories is listed or read, and a relative pattern applies to
// each of them. A symbolic link that leads out of them is kInsufficientPrivilege.
Result<std::vector<InputFile>> list_import_files(FileSystem& file_system, const std::string& pattern,
                                                 std::span<const std::string> import_directories);

// Fails if the file's size has changed since it was listed.
Result<std::unique_ptr<File>> open_local_file(FileSystem& file_system, const InputFile& input);
// Also fails, with kInsufficientPrivilege, if the file is not inside import_directories.
Result<std::unique_ptr<File>> open_import_file(FileSystem& file_system, const InputFile& input,
                                               std::span<const std::string> import_directories);

}  // namespace sidedb
