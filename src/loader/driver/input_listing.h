// Finds the files of a load, on the driver's machine or on the loaders.
#pragma once

#include "loader/input/input_file.h"
#include "loader/load_driver.h"

namespace sidedb {

struct ListedFile {
  std::string table;
  std::shared_ptr<const InputFile> file;
  // Imported files: the loaders that can read it under file->path. Empty for a file of the driver.
  std::vector<NodeName> readers;
};

// Every pattern must match a file. With is_on_workers, a file that several loaders see is listed once, and the listing
// fails unless every loader responds or shares its host and import directories with one that does.
Task<Result<std::vector<ListedFile>>> list_input_files(const ClusterConfig& cluster, Executor& file_pool,
                                                       const LoadOptions& options);

// Identifies the input by its tables and its files' sizes and sampled contents, whatever their names and order.
uint64_t compute_input_fingerprint(std::span<const ListedFile> files);

}  // namespace sidedb
