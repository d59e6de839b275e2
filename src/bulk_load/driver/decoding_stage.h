// Makes the input of a load readable at arbitrary offsets, which sampling, parallel map tasks and their retries need.
#pragma once

#include "bulk_load/driver/input_listing.h"

namespace sidedb {

// Reads the streams of context.options.inputs to their ends.
Task<Result<SpooledStreams>> spool_streams(LoadContext& context);

// Decodes those of files that need it, in parallel: the driver its own, and the loaders the imported ones.
Task<Status> decode_files(LoadContext& context, std::span<ListedFile> files);

}  // namespace sidedb
