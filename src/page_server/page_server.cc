// Wires the parts of a page server to its threads:
//
//   read loops, range pool        reads of transactions
//   apply loop                    the log, and every change of the replicas
//   flush, checkpoint and urgent compaction pools
//   repair loop, repair pool      file copies between page servers; the loop also makes the calls of index sweeps
//   salvage pool                  verification before an eviction, and repairs by key range
//   bulk loop, scan, load pools   scans and uploads, at idle priority
//   compaction, sweep, scrub      compaction, index sweeps and scrubbing, at idle priority
//   merge output pool             writes what other replicas have merged, as part of compaction
//
// The repair, salvage, scan, load, compaction, sweep and scrub pools go through the bulk gate.
#include "page_server/page_server.h"

#include "page_server/compaction/compactor.h"
#include "page_server/compaction/merge_receiver.h"
#include "page_server/history/catalog_history_copier.h"
#include "page_server/history/history_restorer.h"
#include "page_server/history/hold_usage.h"
#include "page_server/history/lost_shard_lease.h"
#include "page_server/indexes/current_key_sender.h"
#include "page_server/indexes/index_sweeper.h"
#include "page_server/indexes/index_warmer.h"
#include "page_server/loads/load_confirmation.h"
#include "page_server/loads/load_staging.h"
#include "page_server/persistence/outline_file.h"
#include "page_server/reads/read_forwarder.h"
#include "page_server/reads/row_service.h"
#include "page_server/reads/scan_service.h"
#include "page_server/repair/replica_copier.h"
#include "page_server/repair/replica_exporter.h"
#include "page_server/repair/scrubber.h"
#include "page_server/replicas/log_applier.h"
#include "page_server/replicas/replica_abandonment.h"
#include "page_server/replicas/retired_replicas.h"
#include "page_server/reports/metadata_service.h"
#include "runtime/bulk_gate.h"
#include "runtime/memory_pressure.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr size_t kRangeThreadCount = 4;
constexpr Duration kCacheBalanceInterval = 20ms;
constexpr Duration kCacheResizeInterval = 100ms;
constexpr Duration kCacheCollectionInterval = 1s;
// The flush before a rewind never ends on a full disk.
constexpr Duration kFinalFlushTimeout = 30s;
// The second thread lets an export's flush overtake a large one.
constexpr size_t kFlushThreadCount = 2;
// The second thread transfers parts while the first verifies a file.
constexpr size_t kRepairThreadCount = 2;
// The second thread lets a peer's export overtake this server's own repair.
constexpr size_t kSalvageThreadCount = 2;

struct Executors {
  Executors(Environment& environment, std::shared_ptr<BulkGate> started_gate, const Settings& settings)
      : gate(std::move(started_gate)),
        compaction_thread_count(std::max<size_t>(1, settings.thread_count / 2)),
        apply_loop(environment.create_event_loop("apply", Priority::kForeground)),
        repair_loop(environment.create_event_loop("repair", Priority::kForeground)),
        bulk_loop(environment.create_event_loop("bulk", gate->get_priority())),
        range_pool(environment.create_thread_pool("range", kRangeThreadCount, Priority::kForeground)),
        flush_pool(environment.create_thread_pool("flush", kFlushThreadCount, Priority::kForeground)),
        checkpoint_pool(environment.create_thread_pool("checkpoint", 1, Priority::kForeground)),
        urgent_compaction_pool(environment.create_thread_pool("urgent-compact", 1, Priority::kForeground)),
        probe_pool(gate->create_thread_pool("probe", 1, Priority::kForeground, BulkClass::kLoad)),
        repair_pool(
            gate->create_thread_pool("repair-work", kRepairThreadCount, Priority::kForeground, BulkClass::kRepair)),
        salvage_pool(
            gate->create_thread_pool("salvage", kSalvageThreadCount, Priority::kForeground, BulkClass::kRepair)),
        scan_pool(gate->create_thread_pool("scan", settings.thread_count, gate->get_priority(), BulkClass::kScan)),
        load_pool(gate->create_thread_pool("load", settings.thread_count, gate->get_priority(), BulkClass::kLoad)),
        compaction_pool(
            gate->create_thread_pool("compact", compaction_thread_count, gate->get_priority(), BulkClass::kCompaction)),
        merge_output_pool(gate->create_thread_pool("merge-output", compaction_thread_count, gate->get_priority(),
                                                   BulkClass::kCompaction)),
        sweep_pool(gate->create_thread_pool("sweep", 1, gate->get_priority(), BulkClass::kCompaction)),
        scrub_pool(gate->create_thread_pool("scrub", 1, gate->get_priority(), BulkClass::kScrub)) {
    for (size_t i = 0; i < std::max<size_t>(1, settings.thread_count / 2); ++i) {
      read_loops.push_back(&environment.create_event_loop("read", Priority::kInteractive));
    }
  }

  std::shared_ptr<BulkGate> gate;
  size_t compaction_thread_count;
  std::vector<EventLoop*> read_loops;
  EventLoop& apply_loop;
  EventLoop& repair_loop;
  EventLoop& bulk_loop;
  Executor& range_pool;
  Executor& flush_pool;
  Executor& checkpoint_pool;
  Executor& urgent_compaction_pool;
  Executor& probe_pool;
  Executor& repair_pool;
  Executor& salvage_pool;
  Executor& scan_pool;
  Executor& load_pool;
  Executor& compaction_pool;
  Executor& merge_output_pool;
  Executor& sweep_pool;
  Executor& scrub_pool;
};

// The files that no replica uses.
struct UnusedFiles {
  std::vector<std::string> staged_files;  // of loads that the recovered state has not closed
  FileNameSet orphan_files;
};

UnusedFiles classify_unused_files(const std::vector<std::string>& file_names, const RecoveredState& state) {
  const FileNameSet used_files = list_file_names(state.replicas);
  UnusedFiles unused;
  for (const std::string& file_name : file_names) {
    if (used_files.contains(file_name)) continue;
    if (is_load_closed(*state.catalog_history.get_latest_catalog(), state.catalog_position, parse_load_id(file_name))) {
      unused.orphan_files.insert(file_name);
    } else {
      unused.staged_files.push_back(file_name);
    }
  }
  return unused;
}

uint64_t compute_stored_bytes(const ServerView& view) {
  std::map<std::string_view, uint64_t> file_sizes;
  for (const ReplicaPointer& replica : view.replicas) {
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) {
        file_sizes.emplace(segment->get_path(), segment->get_summary().size_bytes);
      }
    }
  }
  uint64_t stored_bytes = 0;
  for (const auto& [path, size_bytes] : file_sizes) stored_bytes += size_bytes;
  return stored_bytes;
}

uint64_t count_index_versions(const ServerView& view) {
  uint64_t version_count = 0;
  for (const ReplicaPointer& replica : view.replicas) {
    if (replica->is_index && !replica->drop_lsn) version_count += estimate_view_size(replica->contents).row_count;
  }
  return version_count;
}

// Registers a handler that runs on the loop of the request's connection.
template <typename Service, typename Request, typename Response>
void add_method(RpcServer& server, Service& service, Task<Response> (Service::*method)(Request)) {
  server.add_handler<Request>([&service, method](Request request) { return (service.*method)(std::move(request)); });
}

// Registers a handler that runs on loop.
template <typename Service, typename Request, typename Response>
void add_method(RpcServer& server, EventLoop& loop, Service& service, Task<Response> (Service::*method)(Request)) {
  server.add_handler<Request>([&loop, &service, method](Request request) {
    return run_on_loop(loop, [&service, method, request = std::move(request)] { return (service.*method)(request); });
  });
}

// As the previous one, for a handler that borrows its request, so that loop neither copies nor frees it.
template <typename Service, typename Request, typename Response>
void add_method(RpcServer& server, EventLoop& loop, Service& service,
                Task<Response> (Service::*method)(const Request&)) {
  server.add_handler<Request>([&loop, &service, method](Request request) -> Task<Response> {
    co_return co_await run_on_loop(loop, [&] { return (service.*method)(request); });
  });
}

class PageServer : public Node {
 public:
  PageServer(const ClusterConfig& cluster, const NodeConfig& config, const Executors& executors,
             std::unique_ptr<DataDirectory> directory, ClusterId cluster_id, RecoveredState state,
             FileNameSet orphan_files)
      : cluster_(cluster),
        config_(config),
        executors_(executors),
        directory_(std::move(directory)),
        store_(config, executors.apply_loop, std::move(state)),
        catalog_files_(store_, *directory_, executors.salvage_pool),
        binding_(store_, *directory_, catalog_files_, executors.checkpoint_pool, cluster_id),
        labels_(store_, *directory_, executors.checkpoint_pool),
        checkpointer_(store_, *directory_, labels_, executors.checkpoint_pool, std::move(orphan_files)),
        flusher_(store_, *directory_, checkpointer_, executors.flush_pool),
        compactor_(cluster, store_, *directory_, checkpointer_, flusher_, merge_claims_, executors.bulk_loop),
        merge_receiver_(store_, *directory_, checkpointer_, flusher_, merge_claims_, executors.merge_output_pool,
                        [this](ShardId shard) {
                          executors_.repair_loop.post([this, shard] { sweep_participant_.forget_sweep(shard); });
                        }),
        sweep_participant_(store_, *directory_, checkpointer_, executors.apply_loop, executors.sweep_pool),
        sweeper_(cluster, store_, sweep_participant_),
        key_sender_(cluster, store_, executors.sweep_pool),
        transfer_(*directory_, executors.repair_loop, executors.repair_pool),
        exporter_(store_, *directory_, checkpointer_, flusher_, executors.salvage_pool),
        copier_(cluster, store_, *directory_, checkpointer_, flusher_, transfer_, executors.salvage_pool),
        history_copier_(cluster, store_, catalog_files_, checkpointer_),
        history_restorer_(cluster, store_),
        staging_(cluster, store_, *directory_, checkpointer_, prepared_loads_, transfer_, executors.apply_loop,
                 executors.load_pool),
        confirmation_service_(store_, *directory_, prepared_loads_, executors.range_pool),
        row_service_(store_, prepared_loads_, executors.range_pool),
        read_forwarder_(cluster, config, binding_, row_service_),
        scan_service_(store_, prepared_loads_, staging_.get_upload_backlog(), executors.scan_pool,
                      executors.probe_pool),
        metadata_service_(store_, *directory_, catalog_files_, checkpointer_, prepared_loads_, executors.salvage_pool) {
  }

  Status recover_labels() { return labels_.recover_labels(); }

  Status recover_staged_files(const std::vector<std::string>& file_names) {
    for (const std::string& file_name : file_names) recovered_loads_.insert(parse_load_id(file_name));
    return staging_.recover_files(file_names);
  }

  Status start_serving(LogReaderFactory create_log_reader) {
    add_handlers();
    for (RpcServer* server : {&foreground_server_, &bulk_server_, &repair_server_}) {
      server->set_sender_check([this](const LogIdentity& sender) { return binding_.check_sender(sender); });
    }
    SIDEDB_TRY(foreground_server_.listen(config_.get_rpc_address(), executors_.read_loops));
    bulk_server_.set_stream_wrapper(executors_.gate->make_stream_pacer(/*is_repair=*/false));
    repair_server_.set_stream_wrapper(executors_.gate->make_stream_pacer(/*is_repair=*/true));
    SIDEDB_TRY(bulk_server_.listen(config_.get_bulk_address(), {&executors_.bulk_loop}));
    SIDEDB_TRY(repair_server_.listen(config_.get_repair_address(), {&executors_.repair_loop}));
    executors_.apply_loop.post(
        [this, create_log_reader = std::move(create_log_reader)] { spawn(start_tasks(create_log_reader)); });
    spawn_on(executors_.bulk_loop, [this] { return resize_cache(); });
    return Ok{};
  }

 private:
  void add_handlers() {
    EventLoop& apply_loop = executors_.apply_loop;
    add_method(foreground_server_, row_service_, &RowService::read_rows);
    add_method(foreground_server_, row_service_, &RowService::read_range);
    add_method(foreground_server_, row_service_, &RowService::preview_load);
    read_forwarder_.add_handlers(foreground_server_, executors_.read_loops);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::renew_read_lease);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::get_catalog_at);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::get_server_report);
    add_method(foreground_server_, apply_loop, *this, &PageServer::poll_replica_changes);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::list_incomplete_replicas);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::list_dropped_replicas);
    add_method(foreground_server_, apply_loop, confirmation_service_, &LoadConfirmationService::confirm_load);
    add_method(foreground_server_, apply_loop, copier_, &ReplicaCopier::copy_dropped_replicas);
    add_method(foreground_server_, apply_loop, history_copier_, &CatalogHistoryCopier::export_history);
    add_method(foreground_server_, apply_loop, history_restorer_, &HistoryRestorer::get_collected_history);
    add_method(foreground_server_, apply_loop, metadata_service_, &MetadataService::get_shared_symbols);
    add_method(foreground_server_, apply_loop, exporter_, &ReplicaExporter::export_replica);
    add_method(foreground_server_, apply_loop, exporter_, &ReplicaExporter::release_export);
    add_method(foreground_server_, apply_loop, binding_, &LogBinding::summarize_stored_data);
    add_method(foreground_server_, apply_loop, binding_, &LogBinding::read_stored_catalog);
    add_method(foreground_server_, apply_loop, *this, &PageServer::report_hold_usage);
    add_method(foreground_server_, apply_loop, labels_, &LabelStore::read_stored_labels);
    add_method(foreground_server_, apply_loop, *this, &PageServer::flush_stored_data);
    add_method(foreground_server_, apply_loop, *this, &PageServer::stop_applying_log);
    add_method(foreground_server_, apply_loop, binding_, &LogBinding::discard_lost_commits);
    add_method(foreground_server_, apply_loop, *this, &PageServer::get_node_status);
    add_method(foreground_server_, executors_.repair_loop, sweep_participant_, &SweepParticipant::join_sweep);
    add_method(foreground_server_, executors_.repair_loop, sweep_participant_, &SweepParticipant::begin_round);
    add_method(foreground_server_, executors_.repair_loop, sweep_participant_, &SweepParticipant::finish_round);
    add_method(bulk_server_, executors_.repair_loop, sweep_participant_, &SweepParticipant::add_current_keys);
    add_method(bulk_server_, key_sender_, &CurrentKeySender::send_current_keys);
    add_method(bulk_server_, scan_service_, &ScanService::scan_range);
    add_method(bulk_server_, scan_service_, &ScanService::find_load_conflict);
    add_method(bulk_server_, scan_service_, &ScanService::probe_load);
    add_method(bulk_server_, scan_service_, &ScanService::preview_load);
    add_method(bulk_server_, scan_service_, &ScanService::serve_export<ExportRows>);
    add_method(bulk_server_, scan_service_, &ScanService::serve_export<SampleMap>);
    add_method(bulk_server_, scan_service_, &ScanService::serve_export<FindDuplicateEntry>);
    add_method(bulk_server_, staging_, &LoadStaging::upload_part);
    add_method(bulk_server_, staging_, &LoadStaging::finish_upload);
    add_method(bulk_server_, staging_, &LoadStaging::prepare_load);
    add_method(bulk_server_, staging_, &LoadStaging::get_key_filters);
    add_method(bulk_server_, apply_loop, merge_receiver_, &MergeReceiver::begin_merge);
    add_method(bulk_server_, apply_loop, merge_receiver_, &MergeReceiver::write_output);
    add_method(bulk_server_, apply_loop, merge_receiver_, &MergeReceiver::finish_merge);
    add_method(bulk_server_, apply_loop, merge_receiver_, &MergeReceiver::cancel_merge);
    add_method(repair_server_, transfer_, &FileTransfer::serve_file_part);
  }

  // The id of a load is the LSN of its first record. If that is beyond the log's end, an accepted loss has removed it.
  Task<> discard_lost_loads(std::unique_ptr<LogReader> log_reader) {
    Result<Lsn> end_lsn = co_await log_reader->read_latest_lsn(1s);
    while (!end_lsn) {
      co_await sleep_for(100ms);
      end_lsn = co_await log_reader->read_latest_lsn(1s);
    }
    for (const LoadId load : recovered_loads_) {
      if (Lsn(load.value) > *end_lsn) executors_.bulk_loop.post([this, load] { staging_.discard_load(load); });
    }
  }

  Task<> start_tasks(LogReaderFactory create_log_reader) {
    applier_.emplace(store_, checkpointer_, flusher_, prepared_loads_, labels_, binding_, create_log_reader());
    co_await applier_->wait_for_confirmation();
    spawn_on(executors_.bulk_loop, [this] { return staging_.collect_closed_loads(); });
    spawn_on(executors_.bulk_loop, [this] { return staging_.scrub_waiting_loads(); });
    spawn_on(executors_.repair_loop, [this] { return sweeper_.sweep_indexes(); });
    spawn(applier_->follow_log());
    spawn(store_.collect_history());
    spawn(balance_cache());
    spawn(abandon_aborted_loads(store_, flusher_, create_log_reader(), [this](LoadId load) {
      executors_.bulk_loop.post([this, load] { staging_.discard_load(load); });
    }));
    if (!recovered_loads_.empty()) spawn(discard_lost_loads(create_log_reader()));
    spawn(checkpointer_.write_checkpoints());
    spawn(flusher_.flush_due_replicas());
    spawn(copier_.restore_replicas());
    spawn(catalog_files_.maintain_files([this] { checkpointer_.request_checkpoint(); }));
    spawn(catalog_files_.scrub_files());
    spawn(history_copier_.restore_history());
    spawn(labels_.copy_missing_labels(create_log_reader()));
    spawn(history_restorer_.watch_leases());
    spawn(lease_positions_before_losses(cluster_, store_, copier_));
    spawn(compactor_.run_worker(CompactionClass::kUrgent, executors_.urgent_compaction_pool));
    for (size_t i = 0; i < executors_.compaction_thread_count; ++i) {
      spawn(compactor_.run_worker(CompactionClass::kBulk, executors_.compaction_pool));
    }
    spawn(maintain_segment_metadata(store_, *directory_, executors_.urgent_compaction_pool));
    spawn(warm_sealed_loads(store_, prepared_loads_, executors_.merge_output_pool));
    spawn(scrub_segments(store_, *directory_, checkpointer_, executors_.scrub_pool, scrub_progress_, [this] {
      return run_on_loop(executors_.bulk_loop,
                         [this]() -> Task<std::vector<SegmentPointer>> { co_return staging_.list_segments(); });
    }));
  }

  Task<> resize_cache() {
    PageCache& cache = directory_->get_page_cache();
    for (uint64_t count = 1;; ++count) {
      if (count % (kCacheCollectionInterval / kCacheResizeInterval) == 0) cache.stripe_columns.collect_entries();
      const uint64_t cache_bytes = config_.settings.cache_bytes;
      cache.set_capacity(std::min(compute_cache_capacity(config_.settings, get_environment().get_resident_bytes()),
                                  cache_bytes - std::min(cache_bytes / 2, directory_->count_borrowed_cache_bytes())));
      co_await sleep_for(kCacheResizeInterval);
    }
  }

  Task<> balance_cache() {
    for (;;) {
      directory_->get_page_cache().remove_obsolete_pages();
      directory_->get_page_cache().lend_free_scan_budget();
      co_await sleep_for(kCacheBalanceInterval);
    }
  }

  Task<Result<Ok>> flush_stored_data(FlushStoredData request) {
    if (!binding_.is_confirmed()) co_return Ok{};
    spawn(flusher_.flush_until(request.lsn));
    for (Backoff backoff({20ms, 20ms, kFinalFlushTimeout});
         checkpointer_.get_flushed_lsn() < request.lsn && !backoff.has_expired();) {
      co_await backoff.wait_for_retry();
    }
    co_return Ok{};
  }

  Task<Result<Ok>> stop_applying_log(StopApplyingLog request) {
    if (request.flushes_memtables) SIDEDB_CO_TRY(co_await flush_stored_data({store_.get_applied_lsn()}));
    co_return binding_.stop_applying_log();
  }

  Task<Result<ReplicaChanges>> poll_replica_changes(PollReplicaChanges request) {
    // The controller then replaces the replicas, as those of a silent server.
    if (!store_.has_log_contact()) {
      co_return make_error(ErrorCode::kUnavailable, "page server {} does not reach the log", config_.name);
    }
    Result<ReplicaChanges> changes = co_await metadata_service_.poll_replica_changes(request);
    if (!changes) co_return changes;
    changes->is_disk_full = copier_.is_disk_full() || checkpointer_.is_unwritable();
    if (!checkpointer_.is_unwritable()) changes->spare_bytes = copier_.get_spare_bytes();
    co_return changes;
  }

  Task<Result<HoldUsage>> report_hold_usage(MeasureHolds /*request*/) {
    return measure_holds(store_, *directory_, executors_.checkpoint_pool);
  }

  Task<Result<NodeStatus>> get_node_status(GetNodeStatus /*request*/) {
    const ServerViewPointer view = store_.get_view();
    const PendingCompactions pending = compactor_.count_pending_compactions();
    const PageCache& cache = directory_->get_page_cache();
    const MonitoredFileSystem& file_system = directory_->get_file_system();
    const auto is_pinned = [&](const ReplicaPointer& replica) {
      return store_.get_retention().has_reader_within(replica->get_dropped_lifetime(), replica->map);
    };
    NodeStatus status{.is_recovering = checkpointer_.is_recovering() || history_copier_.is_recovering()};
    status.metrics = {
        {"applied_lsn", store_.get_applied_lsn().value},
        {"flushed_lsn", checkpointer_.get_flushed_lsn().value},
        {"history_horizon_lsn", store_.get_retention().get_horizon().value},
        {"memtable_bytes", flusher_.compute_memtable_bytes()},
        {"staged_bytes", staging_.get_staged_bytes()},
        {"stored_bytes", compute_stored_bytes(*view)},
        {"held_bytes", estimate_hold_usage(store_).total_bytes},
        {"replica_count", view->replicas.size() - std::ranges::count_if(view->replicas, is_retired_map, &Replica::map)},
        {"incomplete_replicas", view->count_incomplete_replicas()},
        {"copying_catalogs", history_copier_.is_recovering()},
        {"pinned_dropped_replicas", std::ranges::count_if(view->replicas, is_pinned)},
        {"scrubbed_bytes", scrub_progress_.scrubbed_bytes},
        {"scrub_passes", scrub_progress_.finished_pass_count},
        {"scrub_remaining_segments", scrub_progress_.remaining_segment_count},
        {"range_repairs", copier_.get_range_repair_count()},
        {"compactions", compactor_.get_finished_count()},
        {"merged_bytes", compactor_.get_merged_bytes()},
        {"received_compactions", merge_receiver_.get_installed_count()},
        {"pending_compactions", pending.total_count},
        {"pending_load_compactions", pending.load_count},
        {"index_sweeps", sweep_participant_.get_sweep_count()},
        {"swept_index_entries", sweep_participant_.get_swept_entry_count()},
        {"index_versions", count_index_versions(*view)},
        {"cache_capacity_bytes", config_.settings.cache_bytes},
        {"index_cache_bytes", cache.pages.get_high_priority_bytes()},
        {"scan_cache_bytes", cache.stripe_columns.get_size_bytes()},
        {"metadata_cache_bytes", cache.metadata.get_size_bytes()},
        {"metadata_reads", cache.metadata.get_miss_count()},
        {"cache_hits", cache.pages.get_hit_count() + cache.stripe_columns.get_hit_count()},
        {"cache_misses", cache.pages.get_miss_count() + cache.stripe_columns.get_miss_count()},
        {"disk_read_bytes", file_system.get_read_bytes()},
        {"disk_written_bytes", file_system.get_written_bytes()},
        {"row_reads", row_service_.get_row_read_count()},
        {"scan_read_bytes", cache.scan_read_bytes},
        {"scan_sent_bytes", scan_service_.get_sent_bytes()},
    };
    binding_.add_to_status(status);
    co_return status;
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  Executors executors_;
  std::unique_ptr<DataDirectory> directory_;
  PreparedLoads prepared_loads_;
  ReplicaStore store_;
  CatalogFiles catalog_files_;
  LogBinding binding_;
  LabelStore labels_;
  Checkpointer checkpointer_;
  Flusher flusher_;
  MergeClaims merge_claims_;
  Compactor compactor_;
  MergeReceiver merge_receiver_;
  SweepParticipant sweep_participant_;
  IndexSweeper sweeper_;
  CurrentKeySender key_sender_;
  FileTransfer transfer_;
  ReplicaExporter exporter_;
  ScrubProgress scrub_progress_;
  ReplicaCopier copier_;
  CatalogHistoryCopier history_copier_;
  HistoryRestorer history_restorer_;
  LoadStaging staging_;
  LoadConfirmationService confirmation_service_;
  RowService row_service_;
  ReadForwarder read_forwarder_;
  ScanService scan_service_;
  MetadataService metadata_service_;
  std::set<LoadId> recovered_loads_;  // that had staged files at the start
  std::optional<LogApplier> applier_;
  RpcServer foreground_server_;
  RpcServer bulk_server_;
  RpcServer repair_server_;
};

Task<Result<std::unique_ptr<PageServer>>> recover_page_server(const ClusterConfig& cluster, const NodeConfig& config,
                                                              const Executors& executors) {
  auto directory = std::make_unique<DataDirectory>(get_environment(), config);
  SIDEDB_CO_ASSIGN(const std::vector<std::string> file_names,
                   co_await run_blocking(executors.checkpoint_pool, [&] { return directory->open_directory(); }));
  SIDEDB_CO_ASSIGN(RecoveredState state, co_await recover_state(*directory, executors.range_pool));
  co_return co_await run_blocking(executors.checkpoint_pool, [&]() -> Result<std::unique_ptr<PageServer>> {
    UnusedFiles unused = classify_unused_files(file_names, state);
    const ClusterId cluster_id = state.cluster_id;
    auto server = std::make_unique<PageServer>(cluster, config, executors, std::move(directory), cluster_id,
                                               std::move(state), std::move(unused.orphan_files));
    SIDEDB_TRY(server->recover_labels());
    SIDEDB_TRY(server->recover_staged_files(unused.staged_files));
    return server;
  });
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_page_server(const ClusterConfig& cluster, const NodeConfig& config) {
  return start_page_server_with_log(cluster, config, [&cluster] { return LogReader::create(cluster); });
}

Task<Result<std::unique_ptr<Node>>> start_page_server_with_log(const ClusterConfig& cluster, const NodeConfig& config,
                                                               LogReaderFactory create_log_reader) {
  const Executors executors(get_environment(), BulkGate::start_gate(cluster, config), config.settings);
  SIDEDB_CO_ASSIGN(std::unique_ptr<PageServer> server, co_await recover_page_server(cluster, config, executors));
  SIDEDB_CO_TRY(server->start_serving(std::move(create_log_reader)));
  co_return server;
}

}  // namespace sidedb
