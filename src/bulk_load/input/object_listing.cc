#include "bulk_load/input/object_listing.h"

#include <absl/strings/strip.h>

#include <map>
#include <set>

#include "bulk_load/input/file_listing.h"

namespace sidedb {
namespace {

// Shows the names of a bucket as the directory /BUCKET. It lists each subtree once, and never an ancestor of root.
class BucketDirectory final : public FileSystem {
 public:
  BucketDirectory(ObjectStore& store, const std::string& bucket, std::string root)
      : store_(store), bucket_path_("/" + bucket), root_(std::move(root)) {}

  // Reading a single object needs no permission to list.
  Status list_root(bool may_be_object) {
    if (!may_be_object) return list_subtree(root_);
    const Result<ObjectInfo> object = store_.get_object_info(root_);
    if (object.has_error(ErrorCode::kUndefinedFile)) return list_subtree(root_);
    SIDEDB_ASSIGN(objects_[root_], object);
    // An empty object may mark a directory.
    return object->size_bytes == 0 ? list_subtree(root_) : Status(Ok{});
  }

  const ObjectInfo& get_object(const std::string& path) const { return objects_.at(get_key(path)); }
  // The listing rules take any error of a path outside root for its absence.
  const Status& get_probe_status() const { return probe_status_; }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    const std::string prefix = get_prefix(get_key(path));
    std::set<std::string> names;
    for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix);
         ++entry) {
      const std::string_view rest = std::string_view(entry->first).substr(prefix.size());
      names.emplace(rest.substr(0, rest.find('/')));
    }
    if (names.empty()) return make_error(ErrorCode::kUndefinedFile, "{} is not a directory", path);
    return std::vector(names.begin(), names.end());
  }

  Result<std::string> resolve_path(const std::string& path) override {
    const std::string key = get_key(path);
    const std::string prefix = get_prefix(key);
    if (!prefix.starts_with(get_prefix(root_)) && !get_prefix(root_).starts_with(prefix) &&
        probed_keys_.insert(key).second) {
      // The credentials may be restricted to root.
      if (Status status = list_subtree(key); !status && !status.has_error(ErrorCode::kInsufficientPrivilege))
        probe_status_ = std::move(status);
    }
    if (objects_.contains(key) || has_children(key)) return std::string(absl::StripSuffix(path, "/"));
    return make_error(ErrorCode::kUndefinedFile, "{} does not exist", path);
  }

  // Fails for a name that a file system cannot represent, because its object would be left out.
  Status check_names() const {
    for (const auto& [key, object] : objects_) {
      SIDEDB_TRY(check_object_name(key));
      if (object.size_bytes > 0 && has_children(key))
        return make_error(ErrorCode::kInvalidName, "{}/{} is both an object and a directory", bucket_path_, key);
    }
    return Ok{};
  }

  Result<std::unique_ptr<File>> open_file(const std::string& /*path*/, OpenMode /*mode*/,
                                          Caching /*caching*/) override {
    return make_usage_error();
  }
  Status create_directories(const std::string& /*path*/) override { return make_usage_error(); }
  Status rename_file(const std::string& /*source*/, const std::string& /*destination*/) override {
    return make_usage_error();
  }
  Status remove_path(const std::string& /*path*/) override { return make_usage_error(); }
  Status sync_directory(const std::string& /*path*/) override { return make_usage_error(); }
  Result<uint64_t> get_free_bytes(const std::string& /*path*/) override { return make_usage_error(); }
  Result<FileStamp> get_file_stamp(const std::string& /*path*/) override { return make_usage_error(); }

 private:
  static Error make_usage_error() { return {ErrorCode::kInternalError, "a bucket's directory supports only listing"}; }
  static std::string get_prefix(const std::string& key) { return key.empty() ? key : key + "/"; }

  std::string get_key(std::string_view path) const {
    return std::string(absl::StripSuffix(absl::StripPrefix(absl::StripPrefix(path, bucket_path_), "/"), "/"));
  }

  bool has_children(const std::string& key) const {
    const auto entry = objects_.lower_bound(get_prefix(key));
    return entry != objects_.end() && entry->first.starts_with(get_prefix(key));
  }

  Status list_subtree(const std::string& key) {
    SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, store_.list_objects(key));
    for (const ObjectInfo& object : objects) objects_.emplace(object.name, object);
    return Ok{};
  }

  ObjectStore& store_;
  const std::string bucket_path_;
  const std::string root_;
  std::map<std::string, ObjectInfo> objects_;
  std::set<std::string> probed_keys_;
  Status probe_status_ = Ok{};
};

}  // namespace

Result<std::vector<ObjectInfo>> list_matching_objects(ObjectStore& store, const std::string& bucket,
                                                      const std::string& pattern, const ReadOptions& options) {
  const size_t wildcard = pattern.find_first_of("*?[");
  const std::string literal_prefix =
      wildcard == std::string::npos ? pattern : pattern.substr(0, pattern.rfind('/', wildcard) + 1);
  if (!pattern.empty()) SIDEDB_TRY(check_object_name(absl::StripSuffix(pattern, "/")));
  BucketDirectory directory(store, bucket, std::string(absl::StripSuffix(literal_prefix, "/")));
  SIDEDB_TRY(directory.list_root(!literal_prefix.empty() && !literal_prefix.ends_with('/')));
  SIDEDB_TRY(directory.check_names());
  SIDEDB_ASSIGN(const auto paths, list_local_paths(directory, fmt::format("/{}/{}", bucket, pattern), options));
  SIDEDB_TRY(directory.get_probe_status());
  std::vector<ObjectInfo> objects;
  objects.reserve(paths.size());
  for (const std::string& path : paths) objects.push_back(directory.get_object(path));
  return objects;
}

}  // namespace sidedb
