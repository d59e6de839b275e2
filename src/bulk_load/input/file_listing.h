// Finds and opens the files of a load, on the driver's machine or on a loader's. All functions block.
#pragma once

#include "bulk_load/input/input_file.h"

namespace sidedb {

// The files that match pattern, sorted by path. A directory stands for the files below it, except for the names that
// start with "." or "_". A symbolic link without a target is kUndefinedFile. "**" matches any number of directories.
// Uncommitted output of a job and the directories of table formats such as Delta Lake are errors.
Result<std::vector<InputFile>> list_local_files(FileSystem& file_system, const std::string& pattern,
                                                const ReadOptions& options);

// The paths of list_local_files(), whose files it does not read.
Result<std::vector<std::string>> list_local_paths(FileSystem& file_system, const std::string& pattern,
                                                  const ReadOptions& options);

// Like list_local_files(), but nothing outside import_directories is listed or read, and a relative pattern applies to
// each of them. A symbolic link that leads out of them is kInsufficientPrivilege.
Result<std::vector<InputFile>> list_import_files(FileSystem& file_system, const std::string& pattern,
                                                 const ReadOptions& options,
                                                 std::span<const std::string> import_directories);

// kConfigFileError if list_import_files() may miss files because a volume is not mounted: an import directory to which
// pattern applies does not exist, or a directory in which it searches has no entry at all.
Status check_volumes_are_mounted(FileSystem& file_system, const std::string& pattern,
                                 std::span<const std::string> import_directories);

// Fails if the file's size or modification time has changed since it was listed, and so does each read after such a
// change.
Result<std::unique_ptr<File>> open_local_file(FileSystem& file_system, const InputFile& input);
// Also fails, with kInsufficientPrivilege, if the file is not inside import_directories.
Result<std::unique_ptr<File>> open_import_file(FileSystem& file_system, const InputFile& input,
                                               std::span<const std::string> import_directories);

}  // namespace sidedb
