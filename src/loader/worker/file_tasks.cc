#include "loader/worker/file_tasks.h"

#include "bulk_load/input/file_listing.h"
#include "bulk_load/input/key_sampler.h"
#include "common/serialization.h"
#include "loader/request_checks.h"
#include "loader/worker/map_task.h"
#include "loader/worker/peer_call.h"
#include "runtime/thread_priority.h"

namespace sidedb {

Task<Result<DecodedFile>> FileTasks::open_text(std::shared_ptr<const InputFile> file) {
  const auto open_or_decode = [&]() -> Result<DecodedFile> {
    SpillDirectory& directory = resources_.spill_directory;
    SIDEDB_ASSIGN(const std::shared_ptr<File> opened,
                  open_import_file(directory.file_system, *file, import_directories_));
    return file->needs_decoding() ? decode_file(*opened, *file, directory, is_canceled_) : DecodedFile{opened, file};
  };
  if (!file->needs_decoding()) co_return co_await run_blocking(resources_.compute_pool, open_or_decode);
  CacheEntry& entry = decoded_files_[{file->driver_token, file->path, serialize(file->parquet_rows)}];
  const Semaphore::Permit lock = co_await entry.mutex.acquire();
  if (!entry.decoded.text) {
    const Semaphore::Permit memory = co_await resources_.working_memory.acquire(resources_.budget.task_bytes);
    SIDEDB_CO_ASSIGN(entry.decoded, co_await run_blocking(resources_.compute_pool, open_or_decode));
  }
  co_return entry.decoded;
}

Task<Result<SplitSample>> FileTasks::sample_input(const SampleSplit& request, const FileSplit& split) {
  SIDEDB_CO_TRY(check_split(split));
  SIDEDB_CO_ASSIGN(const DecodedFile file, co_await open_text(split.file));
  co_return co_await run_blocking(resources_.compute_pool,
                                  [&] { return sample_split(*file.text, split, request.size); });
}

Task<Result<SplitText>> FileTasks::read_decoded_split(const FileSplit& split, Executor& pool) {
  SIDEDB_CO_TRY(check_split(split));
  SIDEDB_CO_ASSIGN(const DecodedFile file, co_await open_text(split.file));
  co_return co_await run_blocking(pool, [&] { return read_split(*file.text, split.file->syntax, split.range); });
}

Task<Result<SplitText>> FileTasks::fetch_text(LoadId load, const FileSplit& split) {
  // A new decoder first decodes the whole file.
  constexpr Duration kTimeout = 30min;
  const ReadDecodedSplit request{load, split};
  Result<SplitText> text = co_await call_peer(resources_.cluster, decoder_channels_, split.decoder, request, kTimeout);
  if (text || !is_retryable(text.get_error().code)) co_return text;
  // The driver would take any other code for a failure of this loader.
  co_return make_error(ErrorCode::kInsufficientResources, "{} does not send the text of {}: {}", split.decoder,
                       split.file->path, text.get_error().message);
}

Task<Result<MapOutput>> FileTasks::map_input(const MapSplit& request, const TablePlan* plan, FileSplit& split) {
  SIDEDB_CO_TRY(check_map_request(request, plan, split));
  const bool fetches_text = !split.text && !split.decoder.empty() && split.decoder != resources_.loader_name;
  DecodedFile file;
  if (!split.text && !fetches_text) {
    SIDEDB_CO_ASSIGN(file, co_await open_text(split.file));
  }
  const uint64_t input_bytes = split.range.end - split.range.begin;
  const uint64_t request_bytes = split.text ? input_bytes : 0;
  SIDEDB_CO_ASSIGN(const Semaphore::Permit memory,
                   co_await resources_.admit_task(request.load, request_bytes, input_bytes * kMapBytesPerInputByte));
  if (fetches_text) {
    SIDEDB_CO_ASSIGN(split.text, co_await fetch_text(request.load, split));
    SIDEDB_CO_TRY(check_map_request(request, plan, split));
  }
  const MapSpillOptions spill_options{&resources_.spill_directory, resources_.budget.get_map_buffer_bytes(),
                                      &is_canceled_};
  const bool is_urgent = request.is_urgent && resources_.urgent_pool != nullptr && is_bulk_priority_raised();
  resources_.urgent_task_count += is_urgent;
  co_return co_await run_blocking(is_urgent ? *resources_.urgent_pool : resources_.compute_pool, [&] {
    return split.text ? run_map_task(request, plan, split, *std::move(split.text), spill_options)
                      : run_map_task(request, plan, split, *file.text, spill_options);
  });
}

}  // namespace sidedb
