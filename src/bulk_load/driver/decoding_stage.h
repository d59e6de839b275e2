// Makes the input of a load readable at arbitrary offsets, which sampling, parallel map tasks and their retries need.
#pragma once

#include "bulk_load/driver/input_listing.h"

namespace sidedb {

// Reads the streams of context.options.inputs to their ends.
Task<Result<SpooledStreams>> spool_streams(LoadContext& context);

// Decodes those of files that need it, in parallel: the driver its own, and the loaders the imported ones.
Task<Status> decode_files(LoadContext& context, std::span<ListedFile> files);

// After LoadContext::choose_task_sizes(): gives helpers to the decoders that have more than their share of the text.
void choose_helpers(const LoadContext& context, std::span<ListedFile> files);

// Waits for a slot on the loader that has the text of listed. If that has failed, another one takes its place, and
// decodes the file again.
Task<Result<LoaderPool::Slot>> acquire_decoder_slot(LoadContext& context, ListedFile& listed);

}  // namespace sidedb
