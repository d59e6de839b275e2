#include "object_store/directory_store.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr std::string_view kUnfinishedObjectSuffix = ".sidedb-upload";
constexpr size_t kObjectWriteBytes = size_t{1} << 20;

std::string get_parent_directory(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(Environment& environment, std::string path, OpenMode creation_mode)
      : environment_(environment),
        file_system_(environment.get_file_system()),
        root_(std::move(path)),
        creation_mode_(creation_mode) {}

  Status put_object(const std::string& name, std::string_view contents) override {
    SIDEDB_TRY(write_object(name, contents, /*replaces=*/true));
    return Ok{};
  }

  Result<bool> create_object(const std::string& name, std::string_view contents) override {
    return write_object(name, contents, /*replaces=*/false);
  }

  Status move_object(const std::string& source, const std::string& destination) override {
    SIDEDB_ASSIGN(const std::string source_path, get_path(source));
    SIDEDB_ASSIGN(const std::string path, get_path(destination));
    SIDEDB_TRY(file_system_.create_directories(get_parent_directory(path)));
    SIDEDB_TRY(file_system_.rename_file(source_path, path));
    return file_system_.sync_directory(get_parent_directory(path));
  }

  Result<ObjectInfo> get_object_info(const std::string& name) override {
    SIDEDB_ASSIGN(const auto file, open_object(name));
    SIDEDB_ASSIGN(const uint64_t size_bytes, file->get_size());
    SIDEDB_ASSIGN(const int64_t time, file->get_modification_time());
    SIDEDB_ASSIGN(const FileStamp stamp, file_system_.get_file_stamp(*get_path(name)));
    return ObjectInfo{name, size_bytes, fmt::format("{}-{}", stamp.inode_number, time)};
  }

  Result<std::string> read_object(const std::string& name) override {
    SIDEDB_ASSIGN(const auto file, open_object(name));
    SIDEDB_ASSIGN(const uint64_t size_bytes, file->get_size());
    return read_bytes(*file, 0, size_bytes);
  }

  Result<std::string> read_range(const ObjectInfo& object, uint64_t offset, uint64_t size_bytes) override {
    if (offset >= object.size_bytes) return std::string();
    SIDEDB_ASSIGN(const auto file, open_object(object.name));
    SIDEDB_ASSIGN(std::string bytes, read_bytes(*file, offset, std::min(size_bytes, object.size_bytes - offset)));
    SIDEDB_ASSIGN(const ObjectInfo current, get_object_info(object.name));
    if (current == object) return bytes;
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}/{} has changed", root_, object.name);
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& directory) override {
    std::vector<ObjectInfo> objects;
    if (!directory.empty()) SIDEDB_TRY(check_object_name(directory));
    const auto entries = file_system_.list_directory(directory.empty() ? root_ : root_ + "/" + directory);
    if (entries.has_error(ErrorCode::kUndefinedFile)) return objects;
    SIDEDB_TRY(entries);
    SIDEDB_TRY(add_entries(directory.empty() ? "" : directory + "/", *entries, objects));
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    return objects;
  }

  Status delete_object(const std::string& name) override {
    SIDEDB_ASSIGN(const std::string path, get_path(name));
    if (file_system_.list_directory(path)) return Ok{};  // a directory is no object
    return file_system_.remove_path(path);
  }

 private:
  Result<bool> write_object(const std::string& name, std::string_view contents, bool replaces) {
    SIDEDB_ASSIGN(const std::string path, get_path(name));
    const std::string directory = get_parent_directory(path);
    SIDEDB_TRY(file_system_.create_directories(directory));
    // Several nodes may write the same object at once.
    const std::string temporary_path =
        fmt::format("{}/.{:016x}{}", directory, environment_.draw_random(), kUnfinishedObjectSuffix);
    Result<bool> is_renamed = [&]() -> Result<bool> {
      SIDEDB_TRY(write_file(temporary_path, contents));
      if (!replaces) return file_system_.rename_file_without_replacing(temporary_path, path);
      SIDEDB_TRY(file_system_.rename_file(temporary_path, path));
      return true;
    }();
    if (!is_renamed || !*is_renamed) std::ignore = file_system_.remove_path(temporary_path);  // listings skip it
    if (is_renamed) SIDEDB_TRY(file_system_.sync_directory(directory));
    return is_renamed;
  }

  Result<std::string> get_path(const std::string& name) const {
    SIDEDB_TRY(check_object_name(name));
    return root_ + "/" + name;
  }

  Result<std::unique_ptr<File>> open_object(const std::string& name) {
    SIDEDB_ASSIGN(const std::string path, get_path(name));
    return file_system_.open_file(path, OpenMode::kRead, Caching::kBuffered);
  }

  static Result<std::string> read_bytes(File& file, uint64_t offset, uint64_t size_bytes) {
    std::string bytes(size_bytes, '\0');
    SIDEDB_ASSIGN(const size_t read_size, file.read(offset, bytes));
    bytes.resize(read_size);
    return bytes;
  }

  // In small writes without dirty pages, whose flush would stall a log on the same disk.
  Status write_file(const std::string& path, std::string_view contents) {
    SIDEDB_ASSIGN(const auto file, file_system_.open_file(path, creation_mode_, Caching::kWriteThrough));
    for (size_t offset = 0; offset < contents.size(); offset += kObjectWriteBytes) {
      SIDEDB_TRY(file->write(offset, contents.substr(offset, kObjectWriteBytes)));
    }
    return file->sync();
  }

  Status add_entries(const std::string& prefix, const std::vector<std::string>& entries,
                     std::vector<ObjectInfo>& objects) {
    for (const std::string& entry : entries) {
      const std::string name = prefix + entry;
      if (name.ends_with(kUnfinishedObjectSuffix)) continue;
      if (const auto children = file_system_.list_directory(root_ + "/" + name)) {
        SIDEDB_TRY(add_entries(name + "/", *children, objects));
      } else if (Result<ObjectInfo> object = get_object_info(name); !object.has_error(ErrorCode::kUndefinedFile)) {
        SIDEDB_ASSIGN(objects.emplace_back(), std::move(object));
      }
    }
    return Ok{};
  }

  Environment& environment_;
  FileSystem& file_system_;
  const std::string root_;
  const OpenMode creation_mode_;
};

}  // namespace

std::shared_ptr<ObjectStore> create_directory_store(Environment& environment, std::string path,
                                                    OpenMode creation_mode) {
  return std::make_shared<DirectoryStore>(environment, std::move(path), creation_mode);
}

}  // namespace sidedb
