// Objects in S3-compatible storage or in a directory, for backups, loads and exports.
//
// Every call blocks, so event loops make them through run_blocking(). A store is thread-safe.
//
// Errors: a missing object is kUndefinedFile, a changed one kObjectNotInPrerequisiteState, and refused credentials are
// kInsufficientPrivilege. kUnavailable remains after several attempts, and a later one may succeed. No error contains
// a credential.
#pragma once

#include <optional>

#include "runtime/file_system.h"

namespace sidedb {

struct ObjectInfo {
  std::string name;  // relative to the store's URL, with / between its components
  uint64_t size_bytes = 0;
  std::string version;                    // changes when the object is replaced
  int64_t modification_unix_seconds = 0;  // zero if it is unknown

  bool operator==(const ObjectInfo&) const = default;
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomic and durable. It replaces an existing object. S3 limits contents to 5 GiB.
  virtual Status put_object(const std::string& name, std::string_view contents) = 0;
  // As put_object(), but it returns false and changes nothing if the object exists. That object can be the result of
  // this call's own earlier attempt, so the caller compares its contents.
  virtual Result<bool> create_object(const std::string& name, std::string_view contents) = 0;
  // As put_object(), for an object that is written repeatedly: a request of this call that the store applies late, as
  // after a timeout, does not overwrite the contents of a later call.
  virtual Status update_object(const std::string& name, std::string_view contents) {
    return put_object(name, contents);
  }
  // Durable. It replaces an existing destination, which appears atomically. After a failure, both may exist.
  virtual Status move_object(const std::string& source, const std::string& destination) = 0;
  virtual Result<ObjectInfo> get_object_info(const std::string& name) = 0;
  virtual Result<std::string> read_object(const std::string& name) = 0;
  // Reads from exactly the version that object names. The result is shorter only at the object's end.
  virtual Result<std::string> read_range(const ObjectInfo& object, uint64_t offset, uint64_t size_bytes) = 0;
  // All objects under directory, at any depth, sorted by name. An empty directory means the whole store.
  virtual Result<std::vector<ObjectInfo>> list_objects(const std::string& directory) = 0;
  // A missing object is not an error.
  virtual Status delete_object(const std::string& name) = 0;
};

bool is_object_store_url(std::string_view text);

// url is s3://BUCKET/PREFIX, which takes its settings from the AWS_* variables, or file:///PATH. Neither is
// percent-decoded. A directory uses the file system of environment, and so also works in the simulator. It makes no
// request. A directory creates its files with creation_mode.
Result<std::shared_ptr<ObjectStore>> open_object_store(std::string_view url, Environment& environment,
                                                       OpenMode creation_mode = OpenMode::kCreate);

// For implementations: kInvalidName if name is empty, or has a component that is empty, "." or "..".
Status check_object_name(std::string_view name);

}  // namespace sidedb
