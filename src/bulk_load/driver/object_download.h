// Copies the objects of an s3:// input to the driver's temporary files.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

constexpr std::string_view kS3UrlPrefix = "s3://";

struct DownloadedObject {
  std::string url;
  std::shared_ptr<File> file;
};

// url starts with kS3UrlPrefix, and is a pattern as in list_local_files(). It fails if no object matches, or if one
// changes between the listing and its last range.
Task<Result<std::vector<DownloadedObject>>> download_objects(LoadContext& context, std::string url);

}  // namespace sidedb
