#include "bulk_load/driver/object_inputs.h"

#include "bulk_load/input/file_description.h"
#include "bulk_load/input/object_file.h"
#include "bulk_load/input/object_listing.h"
#include "bulk_load/input/spooled_file.h"

namespace sidedb {
namespace {

constexpr uint64_t kDownloadRangeBytes = uint64_t{8} << 20;
constexpr size_t kConcurrentRangeCount = 4;  // per object
constexpr uint64_t kConcurrentObjectCount = 4;
// A description waits for about 40 small requests.
constexpr size_t kMaximumDescribingThreadCount = 32;

struct ObjectListing {
  std::string bucket_url;
  std::shared_ptr<ObjectStore> store;
  std::vector<ObjectInfo> objects;

  std::string format_url(const ObjectInfo& object) const { return fmt::format("{}/{}", bucket_url, object.name); }
};

Task<Result<ObjectListing>> list_input_objects(LoadContext& context, std::string_view url) {
  const BucketPath pattern = BucketPath::parse_url(url);
  ObjectListing listing{pattern.format_bucket_url()};
  SIDEDB_CO_ASSIGN(listing.store, open_object_store(listing.bucket_url, get_environment()));
  SIDEDB_CO_ASSIGN(listing.objects, co_await run_blocking(context.resources.file_pool, [&] {
                     return list_matching_objects(*listing.store, pattern.bucket, pattern.path,
                                                  context.options.read_options);
                   }));
  if (listing.objects.empty()) co_return make_error(ErrorCode::kUndefinedFile, "no object matches {}", url);
  co_return listing;
}

Task<Status> describe_object(LoadContext& context, Executor& pool, const ObjectListing& listing,
                             const ObjectInfo& object, const ReadOptions& options, std::vector<InputFile>& parts) {
  SIDEDB_CO_ASSIGN(parts, co_await run_blocking(pool, [&]() -> Result<std::vector<InputFile>> {
                     SIDEDB_TRY(context.check_is_running());
                     return describe_input_file(*open_object(listing.store, object), listing.format_url(object),
                                                options);
                   }));
  for (InputFile& part : parts) {
    part.object_version = object.version;
    part.modification_time = object.modification_unix_seconds * 1'000'000'000;
  }
  co_return Ok{};
}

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
  SIDEDB_CO_ASSIGN(const ObjectListing listing, co_await list_input_objects(context, url));
  const std::vector<ObjectInfo>& objects = listing.objects;
  context.enter_phase(LoadPhase::kDecoding);
  Semaphore slots(kConcurrentObjectCount);
  std::vector<DownloadedObject> downloads(objects.size());
  std::vector<Task<Status>> tasks;
  for (size_t i = 0; i < objects.size(); ++i) {
    downloads[i].url = listing.format_url(objects[i]);
    downloads[i].modification_unix_seconds = objects[i].modification_unix_seconds;
    tasks.push_back(download_object(context, *listing.store, objects[i], slots, downloads[i].file));
  }
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  co_return downloads;
}

Task<Result<std::vector<InputFile>>> describe_objects(LoadContext& context, std::string url, ReadOptions options) {
  SIDEDB_CO_ASSIGN(const ObjectListing listing, co_await list_input_objects(context, url));
  const size_t object_count = listing.objects.size();
  Executor& pool = get_environment().create_thread_pool(
      "load-describe", std::min(object_count, kMaximumDescribingThreadCount), Priority::kBulk);
  std::vector<std::vector<InputFile>> object_parts(object_count);
  std::vector<Task<Status>> tasks;
  tasks.reserve(object_count);
  for (size_t i = 0; i < object_count; ++i)
    tasks.push_back(describe_object(context, pool, listing, listing.objects[i], options, object_parts[i]));
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  std::vector<InputFile> files;
  for (std::vector<InputFile>& parts : object_parts) std::ranges::move(parts, std::back_inserter(files));
  co_return files;
}

}  // namespace sidedb
