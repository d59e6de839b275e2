// Finds the files of a load, on the driver's machine or on the loaders.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

struct ListedFile {
  std::string table;
  std::shared_ptr<const InputFile> file;
  // Imported files: the loaders that can read it under file->path. Empty for a file of the driver.
  std::vector<NodeName> readers;
  std::optional<LoaderHandle> decoder;  // imported files: the loader that has the decoded text
  std::vector<NodeName> helpers;        // imported files: further readers, which parse the decoder's text
  std::shared_ptr<File> spooled_file;   // files of the driver: the copy of a stream, and later the decoded text
  bool is_stream = false;

  // Blocks. Returns spooled_file, or else opens the file itself.
  Result<std::shared_ptr<File>> open_on_driver() const;
};

// Per element of LoadOptions::inputs: the copy of its stream, or null.
using SpooledStreams = std::vector<std::shared_ptr<File>>;

// Every pattern must match a file. With is_on_workers, a file that several loaders see is listed once, and the listing
// fails unless every loader responds or shares its host and import directories with one that does.
Task<Result<std::vector<ListedFile>>> list_input_files(LoadContext& context, const SpooledStreams& streams);

// A hash of the tables' names and of the files' sizes and sampled contents, whatever their names and order. It selects
// the checkpoint that a run may resume, and it is all that the labels of format 1 have.
uint64_t compute_input_fingerprint(std::span<const ListedFile> files);

}  // namespace sidedb
