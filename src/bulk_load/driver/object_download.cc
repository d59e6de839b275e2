#include "bulk_load/driver/object_download.h"

#include <absl/strings/str_split.h>

#include "bulk_load/input/object_listing.h"
#include "bulk_load/input/spooled_file.h"

namespace sidedb {
namespace {

constexpr uint64_t kDownloadRangeBytes = uint64_t{8} << 20;
constexpr size_t kConcurrentRangeCount = 4;  // per object
constexpr uint64_t kConcurrentObjectCount = 4;

Task<Result<std::string>> download_range(LoadContext& context, ObjectStore& store, const ObjectInfo& object,
                                         uint64_t offset) {
  co_return co_await run_blocking(context.resources.file_pool, [&]() -> Result<std::string> {
    SIDEDB_TRY(context.check_is_running());
    return store.read_range(object, offset, kDownloadRangeBytes);
  });
}

Task<Status> download_object(LoadContext& context, ObjectStore& store, const ObjectInfo& object, Semaphore& slots,
                             std::shared_ptr<File>& file) {
  const Semaphore::Permit slot = co_await slots.acquire();
  SIDEDB_CO_TRY(context.check_is_running());
  Executor& pool = context.resources.file_pool;
  SIDEDB_CO_ASSIGN(SpoolWriter writer,
                   co_await run_blocking(pool, [&] { return SpoolWriter::create(context.resources.spool_directory); }));
  for (uint64_t offset = 0; offset < object.size_bytes;) {
    std::vector<Task<Result<std::string>>> reads;
    for (; offset < object.size_bytes && reads.size() < kConcurrentRangeCount; offset += kDownloadRangeBytes)
      reads.push_back(download_range(context, store, object, offset));
    const std::vector<Result<std::string>> ranges = co_await wait_for_all(std::move(reads));
    for (const Result<std::string>& range : ranges) {
      SIDEDB_CO_TRY(range);
      SIDEDB_CO_TRY(co_await run_blocking(pool, [&] { return writer.append(*range); }));
    }
  }
  SIDEDB_CO_ASSIGN(file, co_await run_blocking(pool, [&] { return std::move(writer).finish(); }));
  co_return Ok{};
}

}  // namespace

Task<Result<std::vector<DownloadedObject>>> download_objects(LoadContext& context, std::string url) {
  const std::pair<std::string, std::string> bucket_and_pattern =
      absl::StrSplit(std::string_view(url).substr(kS3UrlPrefix.size()), absl::MaxSplits('/', 1));
  const std::string bucket_url = std::string(kS3UrlPrefix) + bucket_and_pattern.first;
  SIDEDB_CO_ASSIGN(const std::shared_ptr<ObjectStore> store, open_object_store(bucket_url, get_environment()));
  SIDEDB_CO_ASSIGN(const std::vector<ObjectInfo> objects, co_await run_blocking(context.resources.file_pool, [&] {
                     return list_matching_objects(*store, bucket_and_pattern.first, bucket_and_pattern.second,
                                                  context.options.read_options);
                   }));
  if (objects.empty()) co_return make_error(ErrorCode::kUndefinedFile, "no object matches {}", url);

  context.enter_phase(LoadPhase::kDecoding);
  Semaphore slots(kConcurrentObjectCount);
  std::vector<DownloadedObject> downloads(objects.size());
  std::vector<Task<Status>> tasks;
  for (size_t i = 0; i < objects.size(); ++i) {
    downloads[i].url = fmt::format("{}/{}", bucket_url, objects[i].name);
    tasks.push_back(download_object(context, *store, objects[i], slots, downloads[i].file));
  }
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  co_return downloads;
}

}  // namespace sidedb
