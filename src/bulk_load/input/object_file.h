// Reads an s3:// object as a file. Each read fails once the object has another version.
#pragma once

#include "bulk_load/input/input_file.h"
#include "bulk_load/spill_file.h"
#include "object_store/object_store.h"

namespace sidedb {

constexpr std::string_view kS3UrlPrefix = "s3://";

struct BucketPath {
  std::string bucket;
  std::string path;  // an object's name, or a pattern

  // url starts with kS3UrlPrefix.
  static BucketPath parse_url(std::string_view url);
  std::string format_bucket_url() const { return std::string(kS3UrlPrefix) + bucket; }
};

// Each read is one request.
std::unique_ptr<File> open_object(std::shared_ptr<ObjectStore> store, ObjectInfo object);
// The same for an input that has an object_version, with the AWS_* variables of this process.
Result<std::unique_ptr<File>> open_input_object(const InputFile& input);
// For small or repeated reads: it copies each block of the object to directory at its first use. Not thread-safe.
Result<std::unique_ptr<File>> open_cached_object(const InputFile& input, SpillDirectory& directory);

}  // namespace sidedb
