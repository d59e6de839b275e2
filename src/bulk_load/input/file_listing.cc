#include "bulk_load/input/file_listing.h"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <optional>

#include "bulk_load/input/file_description.h"
#include "bulk_load/input/read_only_file.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumDirectoryDepth = 16;

using Path = std::filesystem::path;
// Returns false for a path that does not exist, or that must not be listed.
using DirectoryFilter = std::function<Result<bool>(const Path&)>;

// Fails if path does not resolve although a directory has an entry for its first missing component.
Status check_link_has_target(FileSystem& file_system, Path path) {
  for (; path.has_relative_path() && file_system.resolve_path(path).has_error(ErrorCode::kUndefinedFile);
       path = path.parent_path()) {
    const auto names = file_system.list_directory(path.has_parent_path() ? path.parent_path() : Path("."));
    if (names && std::ranges::binary_search(*names, path.filename().native())) {
      return make_error(ErrorCode::kUndefinedFile, "{} is a symbolic link whose target does not exist", path.native());
    }
  }
  return Ok{};
}

Error make_removal_error(const Path& path) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} was removed during the load", path.native());
}

// The paths that pattern can denote; those that end in literal components may not exist.
Result<std::vector<Path>> expand_wildcards(FileSystem& file_system, const Path& pattern,
                                           const DirectoryFilter& may_list) {
  std::vector<Path> paths(1);
  for (const Path& component : pattern) {
    if (component.native().find_first_of("*?[") == std::string::npos) {
      for (Path& path : paths) path /= component;
      continue;
    }
    for (const Path& directory : std::exchange(paths, {})) {
      SIDEDB_ASSIGN(const bool is_listable, may_list(directory));
      if (!is_listable) continue;
      const auto names = file_system.list_directory(directory.empty() ? Path(".") : directory);
      if (names.has_error(ErrorCode::kUndefinedFile)) continue;
      SIDEDB_TRY(names);
      // A name that the shell has already expanded is literal, whatever characters it has.
      const bool is_literal = std::ranges::binary_search(*names, component.native());
      for (const std::string& name : *names) {
        if (is_literal ? name == component : fnmatch(component.c_str(), name.c_str(), FNM_PERIOD) == 0) {
          paths.push_back(directory / name);
        }
      }
    }
  }
  return paths;
}

// Adds path, or the files below it if it is a directory.
Status add_files_below(FileSystem& file_system, const Path& path, const DirectoryFilter& may_list, size_t depth,
                       std::vector<Path>& files) {
  SIDEDB_ASSIGN(const bool is_listable, may_list(path));
  if (!is_listable) return depth == 0 ? Status(Ok{}) : make_removal_error(path);
  const auto names = file_system.list_directory(path);
  if (names.has_error(ErrorCode::kUndefinedFile)) {
    files.push_back(path);
    return Ok{};
  }
  SIDEDB_TRY(names);
  if (depth == kMaximumDirectoryDepth) {
    return make_error(ErrorCode::kProgramLimitExceeded, "{} is more than {} directories deep", path.native(), depth);
  }
  if (std::ranges::binary_search(*names, std::string("_delta_log"))) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "{} is a Delta Lake table, whose directory also keeps the files of removed rows; export the "
                      "table, or name its current files",
                      path.native());
  }
  for (const std::string& name : *names) {
    if (name.starts_with('.') || name.starts_with('_')) continue;
    SIDEDB_TRY(add_files_below(file_system, path / name, may_list, depth + 1, files));
  }
  return Ok{};
}

Result<std::vector<Path>> expand_pattern(FileSystem& file_system, const Path& pattern,
                                         const DirectoryFilter& may_list) {
  SIDEDB_ASSIGN(const auto paths, expand_wildcards(file_system, pattern, may_list));
  std::vector<Path> files;
  for (const Path& path : paths) SIDEDB_TRY(add_files_below(file_system, path, may_list, 0, files));
  return files;
}

std::optional<Path> get_path_below(const Path& path, const Path& directory) {
  Path relative_path = path.lexically_normal().lexically_relative(directory.lexically_normal());
  if (relative_path.empty() || *relative_path.begin() == "..") return std::nullopt;
  return relative_path;
}

struct ImportPath {
  std::string resolved_path;
  std::string relative_path;
};

// nullopt if path does not exist or does not name a location inside import_directories.
Result<std::optional<ImportPath>> resolve_import_path(FileSystem& file_system, const Path& path,
                                                      std::span<const std::string> import_directories) {
  const Result<std::string> resolved_path = file_system.resolve_path(path);
  const bool is_named_inside =
      std::ranges::any_of(import_directories, [&](const Path& root) { return !!get_path_below(path, root); });
  if (resolved_path.has_error(ErrorCode::kUndefinedFile)) {
    if (is_named_inside) SIDEDB_TRY(check_link_has_target(file_system, path));
    return std::nullopt;
  }
  SIDEDB_TRY(resolved_path);
  for (const std::string& directory : import_directories) {
    const Result<std::string> resolved_directory = file_system.resolve_path(directory);
    if (resolved_directory.has_error(ErrorCode::kUndefinedFile)) continue;
    SIDEDB_TRY(resolved_directory);
    if (const auto relative_path = get_path_below(*resolved_path, *resolved_directory)) {
      return ImportPath{*resolved_path, *relative_path};
    }
  }
  if (!is_named_inside) return std::nullopt;
  return make_error(ErrorCode::kInsufficientPrivilege, "{} is a link to a location outside import_directories",
                    path.native());
}

// Fails if path, or its closest ancestor that exists, is an empty directory inside import_directories.
Status check_directory_has_entries(FileSystem& file_system, Path path,
                                   std::span<const std::string> import_directories) {
  while (path.has_relative_path() && file_system.resolve_path(path).has_error(ErrorCode::kUndefinedFile)) {
    path = path.parent_path();
  }
  SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, path, import_directories));
  if (!import_path) return Ok{};
  const auto names = file_system.list_directory(path);
  if (!names || !names->empty()) return Ok{};
  return make_error(ErrorCode::kConfigFileError, "directory {} is empty", import_path->resolved_path);
}

Status check_file_is_unchanged(File& file, const InputFile& input) {
  SIDEDB_ASSIGN(const uint64_t size_bytes, file.get_size());
  if (size_bytes != input.size_bytes) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} changed from {} to {} bytes during the load",
                      input.path, input.size_bytes, size_bytes);
  }
  SIDEDB_ASSIGN(const int64_t modification_time, file.get_modification_time());
  if (input.modification_time == modification_time ||
      std::ranges::count(input.copy_modification_times, modification_time) > 0) {
    return Ok{};
  }
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} changed during the load", input.path);
}

// A writer changes the modification time before the bytes, so a check after each read covers the bytes that it
// returned.
class VerifiedFile final : public ReadOnlyFile {
 public:
  VerifiedFile(std::unique_ptr<File> file, InputFile input) : file_(std::move(file)), input_(std::move(input)) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    Result<size_t> size = file_->read(offset, buffer);
    SIDEDB_TRY(check_file_is_unchanged(*file_, input_));
    return size;
  }
  Result<uint64_t> get_size() override { return input_.size_bytes; }

 private:
  const std::unique_ptr<File> file_;
  const InputFile input_;
};

Result<std::unique_ptr<File>> make_verified_file(std::unique_ptr<File> file, const InputFile& input) {
  SIDEDB_TRY(check_file_is_unchanged(*file, input));
  return std::unique_ptr<File>(std::make_unique<VerifiedFile>(std::move(file), input));
}

}  // namespace

Result<std::vector<InputFile>> list_local_files(FileSystem& file_system, const std::string& pattern,
                                                const ReadOptions& options) {
  const auto may_list = [&](const Path& path) -> Result<bool> {
    // A path in /dev/fd opens without resolving if its file has been unlinked.
    if (path.empty() || !file_system.resolve_path(path).has_error(ErrorCode::kUndefinedFile) ||
        file_system.open_file(path, OpenMode::kRead, Caching::kBuffered)) {
      return true;
    }
    SIDEDB_TRY(check_link_has_target(file_system, path));
    return false;
  };
  SIDEDB_ASSIGN(const auto paths, expand_pattern(file_system, pattern, may_list));
  std::vector<InputFile> files;
  for (const Path& path : paths) {
    SIDEDB_ASSIGN(const auto file, file_system.open_file(path, OpenMode::kRead, Caching::kBuffered));
    SIDEDB_ASSIGN(std::vector<InputFile> ranges, describe_input_file(*file, path, options));
    std::ranges::move(ranges, std::back_inserter(files));
  }
  return files;
}

Result<std::vector<InputFile>> list_import_files(FileSystem& file_system, const std::string& pattern,
                                                 const ReadOptions& options,
                                                 std::span<const std::string> import_directories) {
  const auto may_list = [&](const Path& directory) -> Result<bool> {
    SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, directory, import_directories));
    return import_path.has_value();
  };
  std::vector<InputFile> files;
  for (const std::string& directory : import_directories) {
    SIDEDB_ASSIGN(const auto paths, expand_pattern(file_system, Path(directory) / pattern, may_list));
    for (const Path& path : paths) {
      SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, path, import_directories));
      if (!import_path) return make_removal_error(path);
      if (std::ranges::count(files, import_path->resolved_path, &InputFile::path) > 0) continue;
      SIDEDB_ASSIGN(const auto file, file_system.open_file_without_links(import_path->resolved_path, OpenMode::kRead));
      SIDEDB_ASSIGN(std::vector<InputFile> ranges, describe_input_file(*file, import_path->resolved_path, options));
      for (InputFile& range : ranges) {
        range.relative_path = import_path->relative_path;
        range.listed_path = Path(pattern).is_absolute() ? path : path.lexically_relative(directory);
        files.push_back(std::move(range));
      }
    }
  }
  return files;
}

Status check_volumes_are_mounted(FileSystem& file_system, const std::string& pattern,
                                 std::span<const std::string> import_directories) {
  const auto may_list = [&](const Path& path) -> Result<bool> {
    SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, path, import_directories));
    SIDEDB_TRY(check_directory_has_entries(file_system, path, import_directories));
    return import_path.has_value();
  };
  // Any other pattern is relative, or may lead into a directory through a symbolic link.
  const bool names_directory =
      std::ranges::any_of(import_directories, [&](const Path& root) { return !!get_path_below(pattern, root); });
  for (const std::string& directory : import_directories) {
    if (names_directory && !get_path_below(pattern, directory)) continue;
    if (file_system.resolve_path(directory).has_error(ErrorCode::kUndefinedFile)) {
      return make_error(ErrorCode::kConfigFileError, "{} of import_directories does not exist", directory);
    }
    SIDEDB_TRY(expand_pattern(file_system, Path(directory) / pattern, may_list));
  }
  return Ok{};
}

Result<std::unique_ptr<File>> open_local_file(FileSystem& file_system, const InputFile& input) {
  SIDEDB_ASSIGN(auto file, file_system.open_file(input.path, OpenMode::kRead, Caching::kBuffered));
  return make_verified_file(std::move(file), input);
}

Result<std::unique_ptr<File>> open_import_file(FileSystem& file_system, const InputFile& input,
                                               std::span<const std::string> import_directories) {
  SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, input.path, import_directories));
  if (!import_path) {
    return make_error(ErrorCode::kInsufficientPrivilege, "{} does not exist inside import_directories", input.path);
  }
  SIDEDB_ASSIGN(auto file, file_system.open_file_without_links(import_path->resolved_path, OpenMode::kRead));
  return make_verified_file(std::move(file), input);
}

}  // namespace sidedb
