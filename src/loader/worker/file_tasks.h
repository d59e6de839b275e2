// The tasks of a loader whose input is a file.
#pragma once

#include "bulk_load/input/spooled_file.h"
#include "loader/worker/build_task.h"
#include "loader/worker/entry_partitioner.h"

namespace sidedb {

// Belongs to the loader's bulk loop. One object serves one load, and keeps the decoded text of its imported files.
class FileTasks {
 public:
  FileTasks(TaskResources& resources, std::span<const std::string> import_directories)
      : resources_(resources), import_directories_(import_directories) {}

  // Opens an imported file's text. It is decoded first if it needs that and this loader has not done so.
  Task<Result<DecodedFile>> open_text(std::shared_ptr<const InputFile> file);

  // split is the input of request.
  Task<Result<SplitSample>> sample_input(const SampleSplit& request, const FileSplit& split);
  Task<Result<MapOutput>> map_input(const MapSplit& request, const TablePlan* plan, FileSplit& split);

  // Reads on pool, so that other loaders do not wait behind this one's map tasks.
  Task<Result<SplitText>> read_decoded_split(const FileSplit& split, Executor& pool);

  // Makes the running decodings, and the map tasks that spill, end.
  void cancel_tasks() { is_canceled_ = true; }

 private:
  struct CacheEntry {
    Semaphore mutex{1};
    DecodedFile decoded;
  };

  Task<Result<SplitText>> fetch_text(LoadId load, const FileSplit& split);

  TaskResources& resources_;
  const std::span<const std::string> import_directories_;
  // By driver, path and serialized ParquetRows.
  std::map<std::tuple<uint64_t, std::string, std::string>, CacheEntry> decoded_files_;
  RpcChannelPool decoder_channels_;
  std::atomic<bool> is_canceled_ = false;
};

}  // namespace sidedb
