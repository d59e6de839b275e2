// Recognizes a second run of a published load. The hashes are stored with its label, so they are a stored format.
#pragma once

#include "bulk_load/driver/input_listing.h"

namespace sidedb {

// Parallel to a list of files.
using FileTables = std::vector<std::shared_ptr<const Table>>;

// The digests of a file's elements add up to that of the file. The identity does not depend on the files' names or
// locations, nor on their order, unless the order selects among duplicates.
LoadIdentity compute_load_identity(const LoadOptions& options, std::span<const ListedFile> files,
                                   const FileTables& tables, std::span<const uint64_t> digests);

// kDuplicateObject, naming the difference, unless files are the input of published. Reads all of them if the tables and
// the options agree.
Task<Status> check_load_identity(LoadContext& context, std::span<const ListedFile> files, const FileTables& tables,
                                 const PublishedLoad& published);

}  // namespace sidedb
