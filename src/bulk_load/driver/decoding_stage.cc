#include "bulk_load/driver/decoding_stage.h"

#include <set>

#include "bulk_load/driver/import_task.h"
#include "bulk_load/input/spooled_file.h"

namespace sidedb {
namespace {

// A stream's pieces may be single lines, and each write changes threads.
constexpr size_t kMinimumWriteBytes = size_t{1} << 20;
constexpr uint32_t kMaximumDecodingThreadCount = 8;
// A decoder sends text about as fast as this many threads parse it.
constexpr uint64_t kMaximumThreadsPerFile = 8;

Task<Result<std::shared_ptr<File>>> spool_stream(DriverResources& resources, const InputStream& read_stream) {
  Executor& pool = resources.file_pool;
  SIDEDB_CO_ASSIGN(SpoolWriter writer,
                   co_await run_blocking(pool, [&] { return SpoolWriter::create(resources.spool_directory); }));
  std::string buffer;
  for (bool is_at_end = false; !is_at_end;) {
    SIDEDB_CO_ASSIGN(std::string bytes, co_await read_stream());
    is_at_end = bytes.empty();
    if (buffer.empty()) buffer.swap(bytes);
    buffer += bytes;
    if (!is_at_end && buffer.size() < kMinimumWriteBytes) continue;
    SIDEDB_CO_TRY(co_await run_blocking(pool, [&] { return writer.append(buffer); }));
    buffer.clear();
  }
  co_return co_await run_blocking(pool, [&] { return std::move(writer).finish(); });
}

Executor& get_decoding_pool(DriverResources& resources) {
  if (resources.decoding_pool == nullptr) {
    Environment& environment = get_environment();
    const uint32_t thread_count = std::min(environment.count_machine_cores(), kMaximumDecodingThreadCount);
    resources.decoding_pool = &environment.create_thread_pool("load-decode", thread_count, Priority::kBulk);
  }
  return *resources.decoding_pool;
}

Task<Status> decode_on_driver(LoadContext& context, ListedFile& listed) {
  SIDEDB_CO_ASSIGN(DecodedFile decoded,
                   co_await run_blocking(get_decoding_pool(context.resources), [&]() -> Result<DecodedFile> {
                     SIDEDB_TRY(context.check_is_running());
                     SIDEDB_ASSIGN(const std::shared_ptr<File> file, listed.open_on_driver());
                     return decode_file(*file, *listed.file, context.resources.spool_directory, context.has_ended);
                   }));
  listed.spooled_file = std::move(decoded.text);
  listed.file = std::move(decoded.description);
  co_return Ok{};
}

Task<Status> decode_on_loader(LoadContext& context, ListedFile& listed) {
  const auto file = std::make_shared<InputFile>(*listed.file);
  file->driver_token = context.driver_token;
  DecodeImportFile request{context.load, file};
  SIDEDB_CO_ASSIGN(listed.file,
                   co_await run_import_task(context, listed, std::move(request), listed.decoder.emplace()));
  co_return Ok{};
}

}  // namespace

Task<Result<SpooledStreams>> spool_streams(LoadContext& context) {
  SpooledStreams streams(context.options.inputs.size());
  for (size_t i = 0; i < streams.size(); ++i) {
    const InputStream& read_stream = context.options.inputs[i].read_stream;
    if (!read_stream) continue;
    context.enter_phase(LoadPhase::kDecoding);
    SIDEDB_CO_ASSIGN(streams[i], co_await spool_stream(context.resources, read_stream));
  }
  co_return streams;
}

Task<Status> decode_files(LoadContext& context, std::span<ListedFile> files) {
  std::vector<Task<Status>> tasks;
  for (ListedFile& listed : files) {
    if (!listed.file->needs_decoding()) continue;
    tasks.push_back(listed.readers.empty() ? decode_on_driver(context, listed) : decode_on_loader(context, listed));
  }
  if (tasks.empty()) co_return Ok{};
  if (context.options.is_on_workers) context.use_loaders(tasks.size());
  context.enter_phase(LoadPhase::kDecoding);
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  context.enter_phase(LoadPhase::kPlanning);
  co_return Ok{};
}

void choose_helpers(const LoadContext& context, std::span<ListedFile> files) {
  std::set<NodeName> busy_loaders;
  uint64_t total_bytes = 1;
  for (const ListedFile& listed : files) {
    total_bytes += listed.file->data_end;
    if (listed.decoder) busy_loaders.insert(context.loaders->get_name(*listed.decoder));
  }
  for (ListedFile& listed : files) {
    if (!listed.decoder) continue;
    const uint64_t loader_share = listed.file->data_end * context.plan.loader_count / total_bytes;
    for (const NodeConfig* loader : context.loader_nodes) {
      const uint64_t loader_count = listed.helpers.size() + 1;
      if (loader_count >= loader_share || loader_count * loader->settings.thread_count >= kMaximumThreadsPerFile) break;
      if (std::ranges::count(listed.readers, loader->name) > 0 && busy_loaders.insert(loader->name).second) {
        listed.helpers.push_back(loader->name);
      }
    }
  }
}

Task<Result<LoaderPool::Slot>> acquire_decoder_slot(LoadContext& context, ListedFile& listed) {
  while (true) {
    if (LoaderPool::Slot slot = co_await context.loaders->acquire_slot_on(*listed.decoder)) co_return std::move(slot);
    SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await context.loaders->acquire_slot(listed.readers));
    if (!context.loaders->is_responsive(*listed.decoder)) listed.decoder = LoaderPool::get_loader(slot);
  }
}

}  // namespace sidedb
