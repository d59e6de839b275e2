// Holds the objects and manifests of open loads, and collects them once the log closes the load. Objects are keyed by
// load and name, not by shard, so splits do not affect them.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/loads/upload_backlog.h"
#include "page_server/persistence/checkpointer.h"
#include "page_server/transfer/file_transfer.h"
#include "protocol/load_preview_messages.h"
#include "runtime/memory_quota.h"

namespace sidedb {

// Belongs to the bulk loop.
class LoadStaging {
 public:
  // checkpointer belongs to apply_loop.
  LoadStaging(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
              PreparedLoads& prepared_loads, FileTransfer& transfer, EventLoop& apply_loop, Executor& pool);

  // Reopens the files of loads that the recovered state has not closed. Blocks; call it before anything else.
  Status recover_files(const std::vector<std::string>& file_names);
  // Never returns.
  Task<> collect_closed_loads();
  // Reads the segments of sealed loads again and again while their publish waits, so that damage by the disk is
  // repaired or rebuilt before it. A publish does not wait for that. Never returns.
  Task<> scrub_waiting_loads();
  // For an abort that is committed but not applied. Does nothing while a request uses the load.
  void discard_load(LoadId load);

  Task<Status> upload_part(UploadPart request);
  Task<Status> finish_upload(FinishUpload request);
  Task<Status> prepare_load(PrepareLoad request);
  Task<Result<GetLoadKeyFilters::Response>> get_key_filters(GetLoadKeyFilters request);

  std::vector<SegmentPointer> list_segments() const;
  const UploadBacklog& get_upload_backlog() const { return upload_backlog_; }

  // Thread-safe.
  uint64_t get_staged_bytes() const { return staged_bytes_; }

 private:
  struct Upload {
    SegmentReceiver receiver;
    Semaphore mutex{1};  // keeps the parts in their order of arrival
    uint64_t counted_bytes = 0;
    TimePoint start_time = get_monotonic_time();
  };

  // Requests share its ownership, and its files are collected only after the last of them has ended.
  struct StagedLoad {
    std::map<ObjectName, std::unique_ptr<Upload>> uploads;
    std::map<std::string, SegmentPointer> segments;  // by file name
    FileNameSet file_names;                          // every finished file that may exist
    Semaphore prepare_mutex{1};
    bool was_sealed = false;  // at the previous pass of scrub_waiting_loads()
    uint64_t counted_bytes = 0;
  };
  using StagedLoadPointer = std::shared_ptr<StagedLoad>;

  // kLoadAborted if the load is closed.
  Task<Result<StagedLoadPointer>> get_open_load(LoadId load, Lsn minimum_lsn);
  StagedLoadPointer get_or_create_load(LoadId load);
  Upload& get_or_create_upload(StagedLoad& staged, const ObjectName& name);
  void update_upload_bytes(StagedLoad& staged, Upload& upload);
  void add_segment(StagedLoad& staged, SegmentPointer segment);
  static PreparedLoadPointer make_prepared_load(const StagedLoad& staged, LoadManifest manifest);
  // manifests are keyed by the hash of their stored bytes, which may be those of an earlier release.
  Status recover_file(const std::string& file_name, std::map<uint64_t, LoadManifest>& manifests);

  // The objects that overlap this server's shards. kReplicaBehind if one of its replicas is incomplete.
  Result<std::vector<const LoadObject*>> list_required_objects(const LoadManifest& manifest) const;
  // Fetches the objects whose files this server has not received, has lost or knows to be damaged.
  Task<Status> fetch_missing_objects(StagedLoad& staged, LoadId load, std::span<const LoadObject* const> objects);
  // Removes a peer that times out from responsive_peers.
  Task<Status> fetch_object(StagedLoad& staged, LoadId load, const LoadObject& object,
                            std::vector<const NodeConfig*>& responsive_peers);
  Task<Status> check_updated_rows(const LoadManifest& manifest, const StagedLoad& staged);
  Task<> scrub_staged_segment(LoadId load, const std::string& file_name);
  Task<> collect_load(LoadId load, StagedLoadPointer staged);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  PreparedLoads& prepared_loads_;
  FileTransfer& transfer_;
  EventLoop& apply_loop_;
  Executor& pool_;
  Semaphore pool_slots_;       // keeps the pool's queue short, so that scans get their share
  Semaphore update_mutex_{1};  // held from check_updated_rows() until its load is in prepared_loads_
  MemoryQuota queued_parts_;
  UploadBacklog upload_backlog_;
  std::map<LoadId, StagedLoadPointer> loads_;
  std::atomic<uint64_t> staged_bytes_ = 0;
};

// True if the log up to applied_lsn, which catalog reflects, has published or aborted load.
bool is_load_closed(const Catalog& catalog, Lsn applied_lsn, LoadId load);

}  // namespace sidedb
