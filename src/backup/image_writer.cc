#include "backup/image_writer.h"

#include "runtime/node_probe.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr size_t kStoreThreadCount = 4;
constexpr size_t kTasksPerLoader = 2;
constexpr Duration kLoaderTaskTimeout = 1h;
constexpr Duration kLoaderProbeInterval = 3s;

uint64_t count_image_slots(const ClusterConfig& cluster) {
  return kTasksPerLoader * std::max<size_t>(cluster.list_nodes(Role::kLoader).size(), 1);
}

// Tries each loader once, and waits for one as long as it answers status requests.
template <typename Request>
Task<Result<typename Request::Response>> call_any_loader(ArchiverResources& resources, const Request& request) {
  Result<typename Request::Response> result = Error{ErrorCode::kUnavailable, "the cluster has no active loader"};
  const std::vector<const NodeConfig*> loaders = resources.clients.get_cluster().list_active_nodes(Role::kLoader);
  const size_t first_index = resources.next_loader_index++;
  for (size_t i = 0; i < loaders.size(); ++i) {
    const NodeConfig& loader = *loaders[(first_index + i) % loaders.size()];
    const auto response = start_task(resources.clients.get_bulk_channel(loader).call(request, kLoaderTaskTimeout));
    result = co_await wait_while_node_responds(loader, response, kLoaderProbeInterval);
    if (result || !is_retryable(result.get_error().code)) break;
  }
  co_return result;
}

class ImageWriter {
 public:
  ImageWriter(ArchiverResources& resources, const Timeline& timeline, const bool& is_stopped)
      : resources_(resources), timeline_(timeline), is_stopped_(is_stopped) {}

  Task<Status> write_layers(const PendingImage& image, const Catalog& catalog, Semaphore& slots) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(image.tables.size());
    for (const auto& [table, kind] : image.tables)
      tasks.push_back(write_layer({image.lsn, table, kind}, *catalog.find_map(table), slots));
    for (const Status& status : co_await wait_for_all(std::move(tasks))) SIDEDB_CO_TRY(status);
    co_return Ok{};
  }

  Task<Status> write_base_checkpoint(const PendingImage& image, const Catalog& catalog_without_labels) {
    const auto catalog = std::make_shared<Catalog>(catalog_without_labels);
    catalog->omits_labels = false;
    for (std::string first_label;;) {
      SIDEDB_CO_ASSIGN(const LabelPage page, co_await resources_.clients.read_labels(first_label, UINT32_MAX));
      catalog->last_expired_label = page.last_expired_label;
      if (page.loads.empty()) break;
      first_label = page.loads.rbegin()->first + '\0';
      for (const auto& [label, load] : page.loads) {
        PublishedLoads& loads =
            load.identity && is_generated_label(label) ? catalog->expiring_loads : catalog->published_loads;
        if (load.publish_lsn <= image.lsn) loads.insert(loads.end(), {label, load});
      }
    }
    ArchiveState state{{image.lsn, start_time_}, catalog};
    for (const auto& [table, kind] : image.tables) state.layers[table].push_back({{image.lsn, table, kind}});
    co_return co_await run_blocking(resources_.pool, [&] {
      return timeline_.archive.write_value(timeline_.format_name(CheckpointName{state.position}), state);
    });
  }

 private:
  Task<Status> write_layer(LayerId layer, const ShardMap& map, Semaphore& slots) {
    const std::string name = timeline_.format_index_name(layer);
    const Result<ObjectInfo> existing =
        co_await run_blocking(resources_.pool, [&] { return timeline_.archive.get_store().get_object_info(name); });
    if (existing) co_return Ok{};
    if (!existing.has_error(ErrorCode::kUndefinedFile)) co_return existing.get_error();
    std::vector<Task<Result<LayerIndex>>> tasks;
    for (const Shard& shard : map.shards) tasks.push_back(write_range(layer, shard.range, slots));
    LayerIndex index;
    for (Result<LayerIndex>& part : co_await wait_for_all(std::move(tasks))) {
      SIDEDB_CO_TRY(part);
      std::ranges::move(part->blocks, std::back_inserter(index.blocks));
    }
    co_return co_await run_blocking(resources_.pool, [&] { return write_layer_index(timeline_, layer, index); });
  }

  Task<Result<LayerIndex>> write_range(LayerId layer, KeyRange range, Semaphore& slots) {
    // Long enough for a failover or a restart, which would otherwise cost all finished ranges of the layer.
    constexpr RetryPolicy kRangeRetryPolicy{200ms, 2s, 20s};
    const Semaphore::Permit slot = co_await slots.acquire();
    LayerIndex index;
    for (ArchiveRows request{timeline_.archive.get_url(), timeline_.id, layer, std::move(range)};;) {
      if (is_stopped_) co_return make_error(ErrorCode::kQueryCanceled, "the archiver has stopped");
      if (first_error_) co_return *first_error_;
      Result<ArchivedRows> rows =
          co_await retry_with_backoff(kRangeRetryPolicy, [&] { return call_any_loader(resources_, request); });
      if (!rows) co_return first_error_.emplace(rows.get_error());
      std::ranges::move(rows->blocks, std::back_inserter(index.blocks));
      if (!rows->remaining) co_return index;
      request.range = *std::move(rows->remaining);
    }
  }

  ArchiverResources& resources_;
  const Timeline& timeline_;
  const bool& is_stopped_;
  const int64_t start_time_ = get_unix_microseconds();  // after the image's record
  std::optional<Error> first_error_;
};

}  // namespace

ArchiverResources::ArchiverResources(const ClusterConfig& cluster)
    : clients(cluster),
      held_positions(cluster, [this] { return clients.read_latest_catalog(); }),
      log_reader(LogReader::create(cluster)),
      log_pool(get_environment().create_thread_pool("backup-log", 1, Priority::kForeground)),
      pool(get_environment().create_thread_pool("backup-store", kStoreThreadCount, Priority::kForeground)),
      load_slots(count_image_slots(cluster)),
      full_slots(count_image_slots(cluster) / kTasksPerLoader) {
  log_reader->set_filter({{kAllMapsWithTimes}});
}

Task<Status> write_image(ArchiverResources& resources, const Timeline& timeline, const PendingImage& image,
                         Lsn base_lsn, const bool& is_stopped) {
  ImageWriter writer(resources, timeline, is_stopped);
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await resources.held_positions.pin_catalog(image.lsn));
  const bool is_base = image.lsn == base_lsn;
  SIDEDB_CO_TRY(co_await writer.write_layers(
      image, *catalog, is_base || image.is_optional ? resources.full_slots : resources.load_slots));
  if (is_base) SIDEDB_CO_TRY(co_await writer.write_base_checkpoint(image, *catalog));
  co_return Ok{};
}

Task<Result<CheckpointResult>> request_checkpoint(ArchiverResources& resources, WriteCheckpoint request) {
  co_return co_await call_any_loader(resources, request);
}

}  // namespace sidedb
