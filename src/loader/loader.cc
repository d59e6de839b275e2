#include "loader/loader.h"

#include "archive/archiver_status.h"
#include "bulk_load/constraints/constraint_checker.h"
#include "bulk_load/driver/cluster_clients.h"
#include "bulk_load/formats/file_digest.h"
#include "bulk_load/input/file_listing.h"
#include "loader/worker/archive_tasks.h"
#include "loader/worker/file_tasks.h"
#include "loader/worker/shuffle_store.h"
#include "loader/worker/table_tasks.h"
#include "log_client/log_reader.h"
#include "runtime/bulk_gate.h"
#include "runtime/core_affinity.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

constexpr size_t kIoThreadCount = 2;
// A check holds up to three batches of rows, and the values that it looks up.
constexpr uint64_t kCheckTaskBytes = uint64_t{48} << 20;
constexpr Duration kPlanFetchTimeout = 1s;
constexpr Duration kCollectionInterval = 3s;
// The next load then needs no page faults and no handshakes. On a virtual machine, returning memory can also stall the
// disk.
constexpr std::chrono::milliseconds kMemoryRetention = 60s;

// Except for the status handler, everything runs on bulk_loop_ and the two pools.
class Loader : public Node {
 public:
  Loader(const ClusterConfig& cluster, const NodeConfig& config, std::string cluster_path, Environment& environment)
      : config_(config),
        cluster_path_(std::move(cluster_path)),
        gate_(BulkGate::start_gate(cluster, config)),
        file_system_(environment.get_file_system()),
        bulk_loop_(environment.create_event_loop("loader", gate_->get_priority())),
        io_pool_(gate_->create_thread_pool("loader-io", kIoThreadCount, gate_->get_priority(), BulkClass::kLoad)),
        resources_{cluster,
                   MemoryBudget(config.settings),
                   gate_->create_thread_pool("loader-task", config.settings.thread_count, gate_->get_priority(),
                                             BulkClass::kLoad),
                   {file_system_, config.data_directory + "/spill", config.settings.reserved_disk_bytes},
                   config.name},
        shuffle_store_(resources_.spill_directory, io_pool_, resources_.budget.shuffle_bytes) {
    if (!is_bulk_priority_raised()) return;
    resources_.urgent_pool = &gate_->create_thread_pool("loader-urgent", config.settings.thread_count,
                                                        Priority::kForeground, BulkClass::kLoad);
  }

  Status listen(LoaderExtension extension) {
    if (extension != nullptr) extension(resources_.cluster, config_, bulk_server_, resources_.compute_pool);
    for (RpcServer* server : {&status_server_, &bulk_server_}) {
      server->add_handler<GetImportDirectories>([this](GetImportDirectories) -> Task<Result<std::vector<std::string>>> {
        co_return config_.import_directories;
      });
      server->add_handler<GetNodeStatus>([this](GetNodeStatus) { return get_status(); });
    }
    bulk_server_.add_handler<CompareImportDirectories>(
        [this](auto request) { return compare_directories(std::move(request)); });
    bulk_server_.add_handler<ListImportFiles>([this](auto request) { return list_files(std::move(request)); });
    bulk_server_.add_handler<DecodeImportFile>([this](auto request) { return decode_file(std::move(request)); });
    bulk_server_.add_handler<ReadDecodedSplit>([this](auto request) { return read_decoded_split(std::move(request)); });
    bulk_server_.add_handler<DigestImportFile>([this](auto request) { return digest_file(std::move(request)); });
    bulk_server_.add_handler<SampleSplit>([this](auto request) { return sample_keys(std::move(request)); });
    bulk_server_.add_handler<StoreTablePlan>([this](auto request) { return store_plan(std::move(request)); });
    bulk_server_.add_handler<FetchTablePlan>([this](FetchTablePlan request) -> Task<Result<TablePlanPointer>> {
      co_return find_plan(request.load, request.plan_hash);
    });
    bulk_server_.add_handler<MapSplit>([this](auto request) { return map_split(std::move(request)); });
    bulk_server_.add_handler<FetchShuffleBlocks>(
        [this](auto request) { return shuffle_store_.read_blocks(std::move(request)); });
    bulk_server_.add_handler<BuildPartition>([this](auto request) { return build_partition(std::move(request)); });
    bulk_server_.add_handler<FinishBuild>([this](auto request) { return finish_build(request); });
    bulk_server_.add_handler<CheckConstraints>([this](auto request) { return check_constraints(std::move(request)); });
    bulk_server_.add_handler<ArchiveRows>(
        [this](auto request) { return archive_rows(resources_, get_held_position_reader(), std::move(request)); });
    bulk_server_.add_handler<WriteCheckpoint>(
        [this](auto request) { return write_checkpoint(resources_, std::move(request)); });
    bulk_server_.add_handler<ReleaseLoad>([this](ReleaseLoad request) -> Task<Status> {
      release_load(request.load);
      co_return Ok{};
    });
    bulk_server_.set_stream_wrapper(gate_->make_stream_pacer(/*is_repair=*/false));
    SIDEDB_TRY(bulk_server_.listen(config_.get_bulk_address(), {&bulk_loop_}));
    return status_server_.listen(config_.get_rpc_address());
  }

 private:
  // What the tasks of one load share.
  struct LoadState {
    FileTasks files;
    std::map<uint64_t, TablePlanPointer> plans;                                // by hash
    std::map<std::pair<uint32_t, uint32_t>, Future<UploadedObjects>> uploads;  // by task and attempt

    LoadState(TaskResources& resources, const NodeConfig& config) : files(resources, config.import_directories) {}
  };

  Task<Result<NodeStatus>> get_status() const {
    co_return add_archiver_metrics({.metrics = {{"mapped_rows", mapped_row_count_},
                                                {"urgent_map_tasks", resources_.urgent_task_count},
                                                {"built_segments", built_segment_count_},
                                                {"shuffle_memory_bytes", shuffle_store_.get_resident_bytes()},
                                                {"shuffled_bytes", resources_.shuffled_bytes},
                                                {"spill_file_bytes", resources_.spill_directory.used_bytes},
                                                {"spilled_bytes", resources_.spill_directory.written_bytes}}});
  }

  Task<Result<bool>> compare_directories(CompareImportDirectories request) {
    const auto has_same_files = [this](const NodeConfig* other) {
      return other != nullptr && other->host == config_.host && other->import_directories == config_.import_directories;
    };
    if (!has_same_files(resources_.cluster.find_node(request.loader))) co_return false;
    if (cluster_path_.empty()) co_return true;
    // The other loader may have been restarted with an edited file.
    SIDEDB_CO_ASSIGN(const ClusterConfig current,
                     co_await run_blocking(io_pool_, [&] { return read_cluster_config(cluster_path_); }));
    const NodeConfig* other = current.find_node(request.loader);
    co_return other == nullptr || has_same_files(other);
  }

  Task<Result<std::vector<InputFile>>> list_files(ListImportFiles request) {
    co_return co_await run_blocking(resources_.compute_pool, [&]() -> Result<std::vector<InputFile>> {
      SIDEDB_TRY(check_volumes_are_mounted(file_system_, request.pattern, config_.import_directories));
      return list_import_files(file_system_, request.pattern, request.options, config_.import_directories);
    });
  }

  Task<Result<DecodeImportFile::Response>> decode_file(DecodeImportFile request) {
    const std::shared_ptr<LoadState> load = track_load(request.load);
    SIDEDB_CO_ASSIGN(const DecodedFile file, co_await load->files.open_text(request.file));
    co_return file.description;
  }

  Task<Result<SplitText>> read_decoded_split(ReadDecodedSplit request) {
    const std::shared_ptr<LoadState> load = track_load(request.load);
    co_return co_await load->files.read_decoded_split(request.split, io_pool_);
  }

  Task<Result<uint64_t>> digest_file(DigestImportFile request) {
    co_return co_await run_blocking(resources_.compute_pool, [&]() -> Result<uint64_t> {
      SIDEDB_ASSIGN(const auto file, open_import_file(file_system_, *request.file, config_.import_directories));
      return read_range_digest(*file, request.begin, request.end, request.file->get_digested_bytes());
    });
  }

  // One overload of these two per alternative of SplitInput.
  static Task<Result<SplitSample>> sample_input(LoadState& load, const SampleSplit& request, const FileSplit& split) {
    return load.files.sample_input(request, split);
  }
  static Task<Result<MapOutput>> map_input(LoadState& load, const MapSplit& request, const TablePlan* plan,
                                           FileSplit& split) {
    return load.files.map_input(request, plan, split);
  }

  Task<Result<SplitSample>> sample_input(LoadState& /*load*/, const SampleSplit& request, const TableSplit& split) {
    SIDEDB_CO_ASSIGN(PageClient* const pages, co_await get_page_client(split.lsn));
    co_return co_await sample_table_split(resources_, *pages, request, split);
  }
  Task<Result<MapOutput>> map_input(LoadState& /*load*/, const MapSplit& request, const TablePlan* plan,
                                    TableSplit& split) {
    SIDEDB_CO_ASSIGN(PageClient* const pages, co_await get_page_client(split.lsn));
    co_return co_await map_table_split(resources_, *pages, request, plan, split);
  }

  Task<Result<SplitSample>> sample_input(LoadState& /*load*/, const SampleSplit& request, const ArchiveSplit& split) {
    return sample_archive_split(resources_, request, split);
  }
  Task<Result<MapOutput>> map_input(LoadState& /*load*/, const MapSplit& request, const TablePlan* plan,
                                    ArchiveSplit& split) {
    return map_archive_split(resources_, request, plan, split);
  }

  HeldPositionReader& get_held_position_reader() {
    if (!clients_) clients_.emplace(resources_.cluster);
    if (!held_positions_)
      held_positions_.emplace(resources_.cluster, [this] { return clients_->read_latest_catalog(); });
    return *held_positions_;
  }

  // One that knows the shard maps at lsn, which is that of a catalog change.
  Task<Result<PageClient*>> get_page_client(Lsn lsn) {
    if (!clients_) clients_.emplace(resources_.cluster);
    if (!clients_->get_cached_catalog() || clients_->get_cached_catalog()->lsn < lsn)
      SIDEDB_CO_TRY(co_await clients_->read_latest_catalog());
    co_return &clients_->get_page_client();
  }

  Task<Result<SplitSample>> sample_keys(SampleSplit request) {
    const std::shared_ptr<LoadState> load = track_load(request.load);
    SIDEDB_CO_ASSIGN(
        SplitSample sample,
        co_await std::visit([&](auto& input) { return sample_input(*load, request, input); }, request.input));
    sample.host_core_count = count_shared_cores();
    co_return sample;
  }

  // Zero if the loader is confined to cores of its own.
  uint64_t count_shared_cores() const { return config_.settings.core_count == 0 ? count_allowed_cores() : 0; }

  Task<Status> store_plan(StoreTablePlan request) {
    const std::shared_ptr<LoadState> load = track_load(request.load);
    if (const NodeName* source = std::get_if<NodeName>(&request.source)) {
      const Result<TablePlanPointer> plan = co_await fetch_plan(*source, {request.load, request.plan_hash});
      if (!plan) co_return Error{ErrorCode::kUndefinedObject, plan.get_error().message};
      request.source = *plan;
    }
    load->plans[request.plan_hash] = std::get<TablePlanPointer>(request.source);
    co_return Ok{};
  }

  Task<Result<TablePlanPointer>> fetch_plan(NodeName source, FetchTablePlan request) {
    SIDEDB_CO_ASSIGN(const NodeConfig* node, resources_.cluster.get_node(source));
    // A timeout on a shared connection could close it under a build task.
    RpcChannel channel(node->get_bulk_address());
    co_return co_await channel.call(request, kPlanFetchTimeout);
  }

  Result<TablePlanPointer> find_plan(LoadId load, uint64_t plan_hash) const {
    const auto state = tracked_loads_.find(load);
    if (state != tracked_loads_.end() && state->second->plans.contains(plan_hash))
      return state->second->plans.at(plan_hash);
    return make_error(ErrorCode::kUnavailable, "{} does not have plan {:x} of load {}", config_.name, plan_hash, load);
  }

  Task<Result<MapResult>> map_split(MapSplit request) {
    const std::shared_ptr<LoadState> load = track_load(request.load);
    TablePlanPointer plan;
    if (request.plan_hash) {
      SIDEDB_CO_ASSIGN(plan, find_plan(request.load, *request.plan_hash));
    }
    SIDEDB_CO_ASSIGN(
        MapOutput output,
        co_await std::visit([&](auto& input) { return map_input(*load, request, plan.get(), input); }, request.input));
    if (!output.blocks.empty()) {
      mapped_row_count_ += output.result.record_count;
      track_load(request.load);
      shuffle_store_.add_spilled_chunks(request.load, request.output, std::move(output.spilled_chunks));
      output.result.is_shuffle_memory_full =
          !shuffle_store_.has_room(output.blocks, count_task_slots(config_.settings) + 1);
      SIDEDB_CO_TRY(co_await shuffle_store_.add_output(request.load, request.output, std::move(output.blocks)));
    }
    output.result.host_core_count = count_shared_cores();
    co_return std::move(output.result);
  }

  Task<Result<BuildResult>> build_partition(BuildPartition request) {
    SIDEDB_CO_ASSIGN(const TablePlanPointer plan, find_plan(request.load, request.plan_hash));
    const std::shared_ptr<LoadState> load = track_load(request.load);
    const std::pair attempt{request.task, request.attempt};
    SIDEDB_CO_ASSIGN(BuildOutput output,
                     co_await run_build_task(resources_, channels_, shuffle_store_, *plan, std::move(request)));
    load->uploads[attempt] = output.uploads;
    co_return std::move(output.result);
  }

  Task<Result<UploadedObjects>> finish_build(FinishBuild request) {
    const auto uploads = track_load(request.load)->uploads.extract({request.task, request.attempt});
    if (!uploads) {
      co_return make_error(ErrorCode::kUnavailable, "{} has not built attempt {} of task {} of load {}", config_.name,
                           request.attempt, request.task, request.load);
    }
    UploadedObjects uploaded = co_await uploads.mapped();
    built_segment_count_ += uploaded.objects.size();
    co_return uploaded;
  }

  Task<Result<CheckConstraints::Response>> check_constraints(CheckConstraints request) {
    track_load(request.load);
    const uint64_t working_bytes = std::min(kCheckTaskBytes, resources_.budget.task_bytes);
    SIDEDB_CO_ASSIGN(const Semaphore::Permit memory, co_await resources_.admit_task(request.load, 0, working_bytes));
    SIDEDB_CO_ASSIGN(PageClient* const pages, co_await get_page_client(request.seal_lsn));
    const CatalogPointer catalog = clients_->get_cached_catalog();
    const OpenLoad* load = catalog->find_open_load(request.load);
    if (load == nullptr) co_return make_error(ErrorCode::kLoadNotSealed, "load {} is not open", request.load);
    const LoadConstraints constraints(*catalog, load->begin, request.updated_columns);
    SIDEDB_CO_TRY(check_definitions_are_current(*catalog, load->begin, request.seal_lsn));
    ConstraintChecker checker(constraints, *pages, choose_preview_source(*load, request), &resources_.compute_pool);
    SIDEDB_CO_TRY(co_await checker.run_task(request));
    CheckConstraints::Response unscanned_keys;
    for (const CheckedForeignKey* key : checker.get_unscanned_keys()) unscanned_keys.push_back(key->definition->id);
    co_return unscanned_keys;
  }

  std::shared_ptr<LoadState> track_load(LoadId load) {
    std::shared_ptr<LoadState>& state = tracked_loads_[load];
    if (!state) state = std::make_shared<LoadState>(resources_, config_);
    if (!std::exchange(is_collecting_, true)) spawn(collect_closed_loads());
    return state;
  }

  void release_load(LoadId load) {
    if (const auto entry = tracked_loads_.extract(load)) entry.mapped()->files.cancel_tasks();
    shuffle_store_.remove_load(load);
  }

  // Frees the data of loads whose driver did not release them.
  Task<> collect_closed_loads() {
    for (co_await sleep_for(kCollectionInterval); !tracked_loads_.empty(); co_await sleep_for(kCollectionInterval)) {
      if (!log_reader_) log_reader_ = LogReader::create(resources_.cluster);
      const Result<Lsn> lsn = co_await log_reader_->read_latest_lsn(kCollectionInterval);
      if (!lsn) continue;
      const Result<CatalogPointer> catalog = co_await log_reader_->read_catalog(*lsn, kCollectionInterval);
      if (!catalog) continue;
      for (auto next = tracked_loads_.begin(); next != tracked_loads_.end();) {
        const LoadId load = (next++)->first;
        if (load.value <= lsn->value && (*catalog)->find_open_load(load) == nullptr) release_load(load);
      }
    }
    is_collecting_ = false;
    const uint64_t idle_period = ++idle_period_count_;
    // The loaders of a load release their memory at different times.
    co_await sleep_for(kMemoryRetention +
                       1ms * static_cast<int64_t>(get_environment().draw_random() % kMemoryRetention.count()));
    if (is_collecting_ || idle_period != idle_period_count_) co_return;
    channels_ = std::make_shared<RpcChannelPool>();
    // The allocator keeps freed memory per thread. An idle pool is likely to give each of its threads one job.
    const auto release_free_memory = [] { get_environment().release_free_memory(); };
    for (size_t i = 0; i < config_.settings.thread_count; ++i) {
      resources_.compute_pool.post(release_free_memory);
      if (resources_.urgent_pool != nullptr) resources_.urgent_pool->post(release_free_memory);
    }
    bulk_loop_.post(release_free_memory);
  }

  const NodeConfig& config_;
  const std::string cluster_path_;
  std::shared_ptr<BulkGate> gate_;
  FileSystem& file_system_;
  EventLoop& bulk_loop_;
  Executor& io_pool_;
  TaskResources resources_;
  ShuffleStore shuffle_store_;
  std::map<LoadId, std::shared_ptr<LoadState>> tracked_loads_;
  // To other loaders and to page servers. Build tasks share its ownership.
  std::shared_ptr<RpcChannelPool> channels_ = std::make_shared<RpcChannelPool>();
  bool is_collecting_ = false;
  uint64_t idle_period_count_ = 0;
  std::unique_ptr<LogReader> log_reader_;
  std::optional<ClusterClients> clients_;
  std::optional<HeldPositionReader> held_positions_;
  std::atomic<uint64_t> mapped_row_count_ = 0;
  std::atomic<uint64_t> built_segment_count_ = 0;
  RpcServer bulk_server_;
  RpcServer status_server_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_loader(const ClusterConfig& cluster, const NodeConfig& config) {
  return start_extended_loader(cluster, config, "", nullptr);
}

Task<Result<std::unique_ptr<Node>>> start_extended_loader(const ClusterConfig& cluster, const NodeConfig& config,
                                                          std::string cluster_path, LoaderExtension extension) {
  auto loader = std::make_unique<Loader>(cluster, config, std::move(cluster_path), get_environment());
  SIDEDB_CO_TRY(loader->listen(extension));
  co_return std::unique_ptr<Node>(std::move(loader));
}

}  // namespace sidedb
