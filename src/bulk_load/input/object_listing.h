// Finds the objects of an s3:// input, by the rules for local files.
#pragma once

#include "bulk_load/read_options.h"
#include "object_store/object_store.h"

namespace sidedb {

// Blocks. store is a whole bucket, and pattern is relative to it. See list_local_files().
Result<std::vector<ObjectInfo>> list_matching_objects(ObjectStore& store, const std::string& bucket,
                                                      const std::string& pattern, const ReadOptions& options);

}  // namespace sidedb
