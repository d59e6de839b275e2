#include "bulk_load/driver/publish_stage.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <set>

#include "bulk_load/constraints/constraint_messages.h"
#include "bulk_load/driver/conflict_check.h"
#include "bulk_load/driver/constraint_stage.h"
#include "runtime/node.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kPrepareTimeout = 10s;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
// The replicas confirm their files again after this time, before a publish and while it waits.
constexpr Duration kConfirmationLifetime = 1s;
// Keeps the seal record small.
constexpr size_t kMaximumKeyBoundBytes = 64;
// The longest time for which the log or the primary may be unreachable.
constexpr Duration kUnavailabilityTimeout = 60s;
// Of the constraints, when only loaders can check a transaction's write: see ConflictChecker.
constexpr int kMaximumCheckCount = 5;

// The responses to PrepareLoad. A server that was skipped as unreachable has none.
using Confirmations = std::map<NodeName, Status>;

// Also the replicas of the indexes that a load does not write need its manifest.
std::vector<const Shard*> list_shards(const Catalog& catalog, std::span<const MapId> tables) {
  std::vector<const Shard*> shards;
  for (const MapId table : tables) {
    for (const MapId id : catalog.find_table(table)->list_maps()) {
      for (const Shard& shard : catalog.find_map(id)->shards) shards.push_back(&shard);
    }
  }
  return shards;
}

// Returns nullopt if may_be_unreachable and server does not respond to a status request.
Task<std::optional<Status>> prepare_server(ClusterClients& clients, NodeName server,
                                           std::shared_ptr<const PrepareLoad> request, bool may_be_unreachable) {
  const Result<const NodeConfig*> node = clients.get_cluster().get_node(server);
  if (!node) co_return Status(node.get_error());
  // A timeout of the request itself may also mean that the server cannot fetch a lost file.
  if (may_be_unreachable) {
    RpcChannel channel((*node)->get_rpc_address());
    const Result<NodeStatus> node_status = co_await channel.call(GetNodeStatus{}, kStatusTimeout);
    if (!node_status) co_return std::nullopt;
  }
  const Status status = co_await clients.get_bulk_channel(**node).call(*request, kPrepareTimeout);
  if (status) co_return status;
  Error error = status.get_error();
  error.message = fmt::format("{} does not hold its part of the load: {}", server, error.message);
  co_return Status(std::move(error));
}

// It may outlive the load.
Task<Confirmations> request_confirmations(ClusterClients& clients, std::set<NodeName> servers,
                                          std::shared_ptr<const PrepareLoad> request, bool skips_unreachable_servers) {
  std::vector<Task<std::optional<Status>>> preparations;
  preparations.reserve(servers.size());
  for (const NodeName& server : servers)
    preparations.push_back(prepare_server(clients, server, request, skips_unreachable_servers));
  const std::vector<std::optional<Status>> responses = co_await wait_for_all(std::move(preparations));
  Confirmations confirmations;
  for (auto server = servers.begin(); const std::optional<Status>& response : responses) {
    if (response) confirmations.emplace(*server, *response);
    ++server;
  }
  co_return confirmations;
}

// A shard that no replica can publish the load into would become unreadable, with its committed rows.
Status check_each_shard_is_confirmed(std::span<const Shard* const> shards, const Confirmations& confirmations) {
  const auto has_confirmed = [&](const NodeName& server) {
    return confirmations.contains(server) && confirmations.at(server).is_ok();
  };
  for (const Shard* shard : shards) {
    if (std::ranges::any_of(shard->replicas, has_confirmed)) continue;
    return make_error(ErrorCode::kLoadNotSealed, "no replica of shard {} ({}) confirms its part of the load", shard->id,
                      fmt::join(shard->replicas, ", "));
  }
  return Ok{};
}

class PublishStage {
 public:
  PublishStage(LoadContext& context, BuildStage& build_stage)
      : context_(context), clients_(context.resources.clients), build_stage_(build_stage) {}

  Task<Result<LoadResult>> run() {
    for (Backoff backoff({kRetryInterval, kRetryInterval});; co_await backoff.wait_for_retry()) {
      SIDEDB_CO_ASSIGN(manifest_, co_await build_stage_.run());
      const Result<LoadResult> result = co_await try_to_publish();
      if (result) co_return result;
      const Error& error = result.get_error();
      if (!is_retryable(error.code)) co_return co_await locate_violation(build_stage_, error);
      if (error.code == ErrorCode::kDiskFull || has_reason(error, kPublishStarved)) co_return error;
      if (error.code == ErrorCode::kSerializationFailure) {
        if (++outdated_check_count_ == kMaximumCheckCount) co_return error;
        checked_seal_lsn_ = {};
      }
      if (unavailable_since_ && get_monotonic_time() > *unavailable_since_ + kUnavailabilityTimeout) co_return error;
      context_.progress.delay_reason = error.message;
    }
  }

 private:
  Task<Result<LoadResult>> try_to_publish() {
    SIDEDB_CO_TRY(context_.check_is_running());
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, track_availability(co_await clients_.read_latest_catalog(), false));
    SIDEDB_CO_TRY(context_.check_is_open(*catalog));
    const uint64_t manifest_hash = compute_manifest_hash(manifest_);
    const uint64_t row_count = count_rows();

    if (!checked_seal_lsn_ || catalog->find_open_load(context_.load)->seal_lsn != checked_seal_lsn_) {
      context_.enter_phase(LoadPhase::kSealing);
      SIDEDB_CO_TRY(end_load_if_blocked_by_seal(co_await prepare_replicas(*catalog), *catalog, manifest_hash));
      seal_ = {context_.load,           manifest_hash,    catalog->lsn, row_count, context_.plan.input_fingerprint,
               list_key_upper_bounds(), context_.identity};
      SIDEDB_CO_ASSIGN(const ProposalResult sealed, track_availability(co_await clients_.propose_change(seal_), true));
      // A server that has lost its disk since it was prepared reports the missing load only from the seal on, so it
      // may have been taken for a complete copy.
      SIDEDB_CO_TRY(co_await prepare_replicas(*catalog));
      SIDEDB_CO_TRY(co_await check_for_conflicts(context_, *catalog, manifest_, sealed.lsn));
      SIDEDB_CO_TRY(co_await check_constraints(context_, sealed.lsn));
      checked_seal_lsn_ = sealed.lsn;
    }
    if (context_.options.is_dry_run) co_return LoadResult{LoadState::kValidated, row_count};

    if (get_monotonic_time() > confirmation_time_ + kConfirmationLifetime) {
      // A server that is down keeps the files that it has confirmed.
      SIDEDB_CO_TRY(co_await prepare_replicas(*catalog, /*skips_unreachable_servers=*/true));
    }
    SIDEDB_CO_TRY(context_.check_is_running());
    context_.enter_phase(LoadPhase::kPublishing);
    context_.has_proposed_publish = true;
    PublishLoad publish{context_.load, context_.plan.list_tables(), manifest_hash, checked_seal_lsn_};
    const Result<ProposalResult> published = track_availability(co_await propose_publish(publish, *catalog), true);
    if (published) co_return LoadResult{LoadState::kPublished, row_count, published->lsn};
    if (published.has_error(ErrorCode::kLoadNotSealed)) checked_seal_lsn_ = {};
    if (published.has_error(ErrorCode::kUniqueViolation) && published.get_error().fields.empty()) {
      co_return add_policy_explanation(published.get_error());
    }
    co_return published.get_error();
  }

  // A replica that lacks the objects of a seal counts as incomplete, so its dead peer is not replaced. If those objects
  // were lost and rebuilt, a new seal would wait for that peer in turn; only an abort removes the old seal.
  Status end_load_if_blocked_by_seal(Status preparation, const Catalog& catalog, uint64_t manifest_hash) {
    const OpenLoad& load = *catalog.find_open_load(context_.load);
    if (!preparation && !preparation.has_error(ErrorCode::kLoadNotSealed) && load.seal_lsn &&
        load.seal.manifest_hash != manifest_hash) {
      context_.end_load(make_error(ErrorCode::kLoadAborted, "sealed objects of load \"{}\" were lost, and {}",
                                   context_.options.label, preparation.get_error().message));
    }
    return preparation;
  }

  // A publish may take long, so its timeout would be slow to reveal a paused primary; a new term does.
  // Meanwhile the replicas keep confirming the load, which also replaces the files that one of them loses.
  Task<Result<ProposalResult>> propose_publish(PublishLoad publish, const Catalog& catalog) {
    const Future<Result<ProposalResult>> response = start_task(clients_.propose_change(std::move(publish)));
    const std::vector<const Shard*> shards = list_shards(catalog, context_.plan.list_tables());
    std::optional<Future<Confirmations>> confirmations;
    TimePoint next_confirmation_time = confirmation_time_ + kConfirmationLifetime;
    while (clients_.get_cached_catalog()->term == catalog.term) {
      if (auto result = co_await response.wait_for(kRetryInterval)) co_return *std::move(result);
      if (!context_.check_is_running() || get_monotonic_time() < next_confirmation_time) continue;
      if (!confirmations) confirmations = start_task(start_confirmations(catalog, /*skips_unreachable_servers=*/true));
      if (!confirmations->is_ready()) continue;
      const Status status = check_each_shard_is_confirmed(shards, co_await *confirmations);
      confirmations.reset();
      next_confirmation_time = get_monotonic_time() + kConfirmationLifetime;
      if (status) continue;
      // The pending request names its seal, so another seal makes it fail.
      const Result<ProposalResult> withdrawal = co_await clients_.propose_change(seal_);
      if (!withdrawal) continue;
      context_.report_notice(fmt::format("the publish is withdrawn: {}", status.get_error().message));
      co_return status.get_error();
    }
    co_return make_error(ErrorCode::kLoadNotSealed, "the primary of term {} was replaced", catalog.term);
  }

  uint64_t count_rows() const {
    uint64_t row_count = 0;
    for (const MapId table : context_.plan.list_tables()) {
      for (const LoadObject& object : std::ranges::equal_range(manifest_.objects, table, {}, &LoadObject::map)) {
        row_count += object.row_count;
      }
    }
    return row_count;
  }

  std::map<MapId, std::string> list_key_upper_bounds() const {
    std::map<MapId, std::string> bounds;
    for (const MapId table : context_.plan.list_tables()) {
      const auto objects = std::ranges::equal_range(manifest_.objects, table, {}, &LoadObject::map);
      if (!objects.empty() && objects.back().range.end.size() <= kMaximumKeyBoundBytes) {
        bounds[table] = objects.back().range.end;
      }
    }
    return bounds;
  }

  // A response of the primary shows that the log is available too.
  template <typename T>
  Result<T> track_availability(Result<T> result, bool is_from_primary) {
    if (result.has_error(ErrorCode::kUnavailable) || result.has_error(ErrorCode::kTimeout) ||
        result.has_error(ErrorCode::kNotPrimary)) {
      if (!unavailable_since_) unavailable_since_ = get_monotonic_time();
    } else if (is_from_primary) {
      unavailable_since_.reset();
    }
    return result;
  }

  // Joining replicas get the request too, but nothing waits for them.
  Task<Confirmations> start_confirmations(const Catalog& catalog, bool skips_unreachable_servers) {
    std::set<NodeName> replicas;
    std::set<NodeName> joining_servers;
    for (const Shard* shard : list_shards(catalog, context_.plan.list_tables())) {
      replicas.insert(shard->replicas.begin(), shard->replicas.end());
      joining_servers.insert(shard->joining.begin(), shard->joining.end());
    }
    const auto request = std::make_shared<const PrepareLoad>(manifest_, catalog.lsn);
    for (const NodeName& server : joining_servers) {
      if (!replicas.contains(server)) start_task(prepare_server(clients_, server, request, false));
    }
    return request_confirmations(clients_, std::move(replicas), request, skips_unreachable_servers);
  }

  Task<Status> prepare_replicas(const Catalog& catalog, bool skips_unreachable_servers = false) {
    const Confirmations confirmations = co_await start_confirmations(catalog, skips_unreachable_servers);
    Status result = Ok{};
    for (const auto& [server, status] : confirmations) {
      if (status.has_error(ErrorCode::kUndefinedFile)) {
        uint32_t task = 0;
        if (absl::SimpleAtoi(status.get_error().detail, &task)) build_stage_.discard_objects(task);
        checked_seal_lsn_ = {};
        result = Error{ErrorCode::kLoadNotSealed, status.get_error().message};
      } else if (!status) {
        result = status;
        if (!is_retryable(status.get_error().code) || status.has_error(ErrorCode::kDiskFull)) break;
      }
    }
    if (result)
      result = check_each_shard_is_confirmed(list_shards(catalog, context_.plan.list_tables()), confirmations);
    if (result) confirmation_time_ = get_monotonic_time();
    co_return result;
  }

  LoadContext& context_;
  ClusterClients& clients_;
  BuildStage& build_stage_;
  LoadManifest manifest_;
  SealLoad seal_;                // the one proposed last
  Lsn checked_seal_lsn_;         // a seal of manifest_ that has passed the checks
  TimePoint confirmation_time_;  // the end of the last successful prepare_replicas()
  int outdated_check_count_ = 0;
  std::optional<TimePoint> unavailable_since_;
};

}  // namespace

Task<Result<LoadResult>> build_and_publish(LoadContext& context, BuildStage& build_stage) {
  PublishStage stage(context, build_stage);
  co_return co_await stage.run();
}

}  // namespace sidedb
