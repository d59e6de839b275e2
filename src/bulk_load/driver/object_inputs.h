// Prepares the objects of an s3:// input, either for the driver or for the loaders.
#pragma once

#include "bulk_load/driver/load_context.h"
#include "bulk_load/input/input_file.h"

namespace sidedb {

struct DownloadedObject {
  std::string url;
  std::shared_ptr<File> file;
  int64_t modification_unix_seconds = 0;  // zero if it is unknown
};

// For both, url starts with kS3UrlPrefix, and is a pattern as in list_local_files(). They fail if no object matches, or
// if one changes between the listing and its last read.

// Copies the objects to the driver's temporary files.
Task<Result<std::vector<DownloadedObject>>> download_objects(LoadContext& context, std::string url);
// Reads only what describe_input_file() needs. The results have an object_version.
Task<Result<std::vector<InputFile>>> describe_objects(LoadContext& context, std::string url, ReadOptions options);

}  // namespace sidedb
