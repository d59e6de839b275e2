#include "bulk_load/input/file_listing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>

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

Error make_depth_error(const Path& path) {
  return make_error(ErrorCode::kProgramLimitExceeded, "{} is more than {} directories deep", path.native(),
                    kMaximumDirectoryDepth);
}

// As in Spark, _day=1 is a partition.
bool is_internal_name(std::string_view name) { return name.starts_with('_') && !absl::StrContains(name, '='); }

// Fails if directory is the root of a table whose metadata tells which of its files are current.
Status check_is_not_table_root(FileSystem& file_system, const Path& directory, const DirectoryFilter& may_list) {
  const auto has_entry = [&](std::string_view name) {
    if (!file_system.resolve_path(directory / name)) return false;
    const Result<bool> is_listable = may_list(directory / name);
    return is_listable && *is_listable;
  };
  const auto make_table_error = [&](std::string_view format) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "{} is a table of {}, whose directories also keep files of removed or uncommitted rows; export "
                      "the table, or name its current files without a wildcard and pass --current-table-files",
                      directory.native(), format);
  };
  if (has_entry("_delta_log")) return make_table_error("Delta Lake");
  if (has_entry(".hoodie")) return make_table_error("Hudi");
  if (has_entry("_spark_metadata")) return make_table_error("Spark Structured Streaming");
  if (!has_entry("metadata")) return Ok{};
  const auto names = file_system.list_directory(directory / "metadata");
  const auto has_suffix = [&](std::string_view suffix) {
    return names && std::ranges::any_of(*names, [&](const std::string& name) { return name.ends_with(suffix); });
  };
  if ((has_suffix(".metadata.json") || has_suffix(".metadata.json.gz")) && has_suffix(".avro"))
    return make_table_error("Iceberg");
  return Ok{};
}

// Like check_is_not_table_root(), also for the ancestors of directory whose data it may hold.
Status check_is_outside_tables(FileSystem& file_system, const Path& directory, const DirectoryFilter& may_list) {
  SIDEDB_ASSIGN(Path path, file_system.resolve_path(directory.empty() ? Path(".") : directory));
  for (; path.has_relative_path(); path = path.parent_path()) {
    // An import directory may be a partition of a table, so the directories above it are checked too.
    const Result<bool> is_listable = may_list(path);
    const DirectoryFilter allow_all = [](const Path&) { return true; };
    SIDEDB_TRY(check_is_not_table_root(file_system, path, is_listable && *is_listable ? may_list : allow_all));
    if (is_internal_name(path.filename().native())) break;
  }
  return Ok{};
}

// nullopt if directory is a file, does not exist or must not be listed.
Result<std::optional<std::vector<std::string>>> list_names(FileSystem& file_system, const Path& directory,
                                                           const DirectoryFilter& may_list) {
  SIDEDB_ASSIGN(const bool is_listable, may_list(directory));
  if (!is_listable) return std::nullopt;
  auto names = file_system.list_directory(directory.empty() ? Path(".") : directory);
  if (names.has_error(ErrorCode::kUndefinedFile)) return std::nullopt;
  SIDEDB_TRY(names);
  return *std::move(names);
}

struct PatternMatch {
  Path path;
  Path internal_path;  // a prefix of path with an internal name that only a wildcard has matched, or empty

  PatternMatch append_name(const std::string& name, std::string_view pattern) const {
    return {path / name, is_internal_name(name) && !pattern.starts_with('_') ? path / name : internal_path};
  }
};

// Adds match and the directories below it, if it is a directory.
Status add_recursive_matches(FileSystem& file_system, const PatternMatch& match, const DirectoryFilter& may_list,
                             size_t depth, std::vector<PatternMatch>& matches) {
  SIDEDB_ASSIGN(const auto names, list_names(file_system, match.path, may_list));
  if (!names) return Ok{};
  if (depth == kMaximumDirectoryDepth) return make_depth_error(match.path);
  SIDEDB_TRY((depth == 0 ? check_is_outside_tables : check_is_not_table_root)(file_system, match.path, may_list));
  matches.push_back(match);
  for (const std::string& name : *names) {
    if (name.starts_with('.')) continue;
    SIDEDB_TRY(add_recursive_matches(file_system, match.append_name(name, "**"), may_list, depth + 1, matches));
  }
  return Ok{};
}

// The paths that pattern can denote; those that end in literal components may not exist.
Result<std::vector<PatternMatch>> expand_wildcards(FileSystem& file_system, const Path& pattern,
                                                   const DirectoryFilter& may_list) {
  std::vector<PatternMatch> matches(1);
  if (pattern.native().starts_with("**")) matches[0].path = ".";  // which it matches too
  for (const Path& component : pattern) {
    if (component.native().find_first_of("*?[") == std::string::npos) {
      for (PatternMatch& match : matches) match.path /= component;
      continue;
    }
    for (const PatternMatch& parent : std::exchange(matches, {})) {
      if (component == "**") {
        SIDEDB_TRY(add_recursive_matches(file_system, parent, may_list, 0, matches));
        continue;
      }
      SIDEDB_ASSIGN(const auto names, list_names(file_system, parent.path, may_list));
      if (!names) {
        // The path of an import directory may have such characters, and its ancestors must not be listed.
        matches.push_back({parent.path / component, parent.internal_path});
        continue;
      }
      // A name that the shell has already expanded is literal, whatever characters it has.
      const bool is_literal = std::ranges::binary_search(*names, component.native());
      if (!is_literal && absl::StrContains(component.native(), "**")) {
        return make_error(ErrorCode::kInvalidParameterValue,
                          "{} is ambiguous; write * for one directory, or **/* for all directories below it too",
                          component.native());
      }
      for (const std::string& name : *names) {
        if (is_literal ? name == component : fnmatch(component.c_str(), name.c_str(), FNM_PERIOD) == 0) {
          matches.push_back(parent.append_name(name, component.native()));
        }
      }
    }
    // A pattern with several ** can match a path in several ways.
    std::ranges::sort(matches, {}, [](const PatternMatch& match) { return std::tie(match.path, match.internal_path); });
    matches.erase(std::ranges::unique(matches, {}, &PatternMatch::path).begin(), matches.end());
  }
  return matches;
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
  if (depth == kMaximumDirectoryDepth) return make_depth_error(path);
  SIDEDB_TRY((depth == 0 ? check_is_outside_tables : check_is_not_table_root)(file_system, path, may_list));
  for (const std::string& name : *names) {
    if (name.starts_with('.') || name.starts_with('_')) continue;
    SIDEDB_TRY(add_files_below(file_system, path / name, may_list, depth + 1, files));
  }
  return Ok{};
}

// Hadoop and Spark write to _temporary/ATTEMPT/ until a job commits. A shell's wildcard may have named such a file.
Status check_file_is_committed(const Path& file) {
  const Path directory = file.parent_path();
  const auto is_job_attempt = [](const Path& parent, const Path& child) {
    return parent == "_temporary" && std::ranges::all_of(child.native(), absl::ascii_isdigit);
  };
  if (std::adjacent_find(directory.begin(), directory.end(), is_job_attempt) == directory.end()) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "{} is uncommitted output of a job; name the directory that contains _temporary to skip it",
                    file.native());
}

// Fails if a file belongs to a table format. A shell may have expanded a wildcard, so named files are checked too.
Status check_files_are_outside_tables(FileSystem& file_system, const Path& pattern, std::span<const Path> files,
                                      const ReadOptions& options, const DirectoryFilter& may_list) {
  std::set<Path> directories;
  for (const Path& file : files) {
    if (options.names_current_table_files && file == pattern) continue;
    // A path in /dev/fd does not resolve if its file has been unlinked.
    if (const auto resolved_path = file_system.resolve_path(file))
      directories.insert(Path(*resolved_path).parent_path());
  }
  for (const Path& directory : directories) SIDEDB_TRY(check_is_outside_tables(file_system, directory, may_list));
  return Ok{};
}

Result<std::vector<Path>> expand_pattern(FileSystem& file_system, const Path& pattern,
                                         const DirectoryFilter& may_list) {
  SIDEDB_ASSIGN(const auto matches, expand_wildcards(file_system, pattern, may_list));
  std::vector<Path> files;
  for (const auto& [path, internal_path] : matches) {
    const size_t previous_count = files.size();
    SIDEDB_TRY(add_files_below(file_system, path, may_list, 0, files));
    if (internal_path.empty() || files.size() == previous_count || files.back() == internal_path) continue;
    return make_error(ErrorCode::kInvalidParameterValue,
                      "a wildcard matches the directory {}, whose files may be uncommitted output of a job; name its "
                      "parent without a wildcard to skip it, or write its \"_\" in the pattern to load it",
                      internal_path.native());
  }
  // With **, a pattern can match both a file and its directory.
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  for (const Path& file : files) SIDEDB_TRY(check_file_is_committed(file));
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

Result<std::vector<std::string>> list_local_paths(FileSystem& file_system, const std::string& pattern,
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
  SIDEDB_TRY(check_files_are_outside_tables(file_system, pattern, paths, options, may_list));
  return std::vector<std::string>(paths.begin(), paths.end());
}

Result<std::vector<InputFile>> list_local_files(FileSystem& file_system, const std::string& pattern,
                                                const ReadOptions& options) {
  SIDEDB_ASSIGN(const auto paths, list_local_paths(file_system, pattern, options));
  std::vector<InputFile> files;
  for (const std::string& path : paths) {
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
  std::set<std::string> resolved_paths;
  for (const std::string& directory : import_directories) {
    SIDEDB_ASSIGN(const auto paths, expand_pattern(file_system, Path(directory) / pattern, may_list));
    SIDEDB_TRY(check_files_are_outside_tables(file_system, Path(directory) / pattern, paths, options, may_list));
    for (const Path& path : paths) {
      SIDEDB_ASSIGN(const auto import_path, resolve_import_path(file_system, path, import_directories));
      if (!import_path) return make_removal_error(path);
      if (!resolved_paths.insert(import_path->resolved_path).second) continue;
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
