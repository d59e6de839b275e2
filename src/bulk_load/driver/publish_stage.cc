#include "bulk_load/driver/publish_stage.h"

#include <absl/strings/numbers.h>

#include <set>

#include "bulk_load/constraints/constraint_messages.h"
#include "bulk_load/driver/conflict_check.h"
#include "bulk_load/driver/constraint_stage.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kPrepareTimeout = 10s;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
// Before a publish and while it waits, replicas that have lost files fetch them again within this time.
constexpr Duration kConfirmationInterval = 1s;
// Keeps the seal record small.
constexpr size_t kMaximumKeyBoundBytes = 64;
// The longest time for which the log or the primary may be unreachable.
constexpr Duration kUnavailabilityTimeout = 60s;
// A page server that has only restarted is back within this time.
constexpr Duration kRestartTimeout = 15s;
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

// A manifest, and the position of the catalog whose replicas must hold it.
struct Preparation {
  PrepareLoad request;
  uint64_t manifest_hash = 0;
  bool skips_unreachable_servers = false;
};

// Sends the manifest, which may have megabytes, only to a server that does not confirm its part.
Task<std::optional<Status>> prepare_server(ClusterClients& clients, NodeName server,
                                           std::shared_ptr<const Preparation> preparation) {
  const Result<const NodeConfig*> node = clients.get_cluster().get_node(server);
  if (!node) co_return Status(node.get_error());
  const PrepareLoad& request = preparation->request;
  const ConfirmLoad confirmation{request.manifest.load, preparation->manifest_hash, request.catalog_lsn};
  const Result<MissingRanges> missing_ranges =
      co_await clients.get_page_client().confirm_load(server, confirmation, kConfirmationTimeout);
  if (missing_ranges && missing_ranges->empty()) co_return Status(Ok{});
  // A timeout of PrepareLoad may also mean that the server cannot fetch a lost file.
  if (preparation->skips_unreachable_servers &&
      (missing_ranges.has_error(ErrorCode::kTimeout) || missing_ranges.has_error(ErrorCode::kUnavailable))) {
    co_return std::nullopt;
  }
  const Status status = co_await clients.get_bulk_channel(**node).call(request, kPrepareTimeout);
  if (status) co_return status;
  Error error = status.get_error();
  error.message = fmt::format("{} does not hold its part of the load: {}", server, error.message);
  co_return Status(std::move(error));
}

// It may outlive the load.
Task<Confirmations> request_confirmations(ClusterClients& clients, std::set<NodeName> servers,
                                          std::shared_ptr<const Preparation> preparation) {
  std::vector<Task<std::optional<Status>>> preparations;
  preparations.reserve(servers.size());
  for (const NodeName& server : servers) preparations.push_back(prepare_server(clients, server, preparation));
  const std::vector<std::optional<Status>> responses = co_await wait_for_all(std::move(preparations));
  Confirmations confirmations;
  for (auto server = servers.begin(); const std::optional<Status>& response : responses) {
    if (response) confirmations.emplace(*server, *response);
    ++server;
  }
  co_return confirmations;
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
    manifest_hash_ = compute_manifest_hash(manifest_);
    const uint64_t row_count = count_rows();

    if (!checked_seal_lsn_ || catalog->find_open_load(context_.load)->seal_lsn != checked_seal_lsn_) {
      context_.enter_phase(LoadPhase::kSealing);
      SIDEDB_CO_TRY(end_load_if_blocked_by_seal(co_await prepare_replicas(*catalog), *catalog));
      const SealLoad seal{
          context_.load,           manifest_hash_,   catalog->lsn, row_count, context_.plan.input_fingerprint,
          list_key_upper_bounds(), context_.identity};
      SIDEDB_CO_ASSIGN(const ProposalResult sealed, track_availability(co_await clients_.propose_change(seal), true));
      // A server that has lost its disk since it was prepared reports the missing load only from the seal on, so it
      // may have been taken for a complete copy.
      SIDEDB_CO_TRY(co_await prepare_replicas(*catalog));
      SIDEDB_CO_TRY(co_await check_for_conflicts(context_, *catalog, manifest_, sealed.lsn));
      SIDEDB_CO_TRY(co_await check_constraints(context_, sealed.lsn));
      checked_seal_lsn_ = sealed.lsn;
    }
    if (context_.options.is_dry_run) co_return LoadResult{LoadState::kValidated, row_count};
    if (context_.options.confirm_publish) SIDEDB_CO_TRY(co_await wait_for_publish_request(row_count));

    if (get_monotonic_time() > confirmation_time_ + kConfirmationInterval) {
      // A server that is down keeps the files that it has confirmed.
      SIDEDB_CO_TRY(co_await prepare_replicas(*catalog, /*skips_unreachable_servers=*/true));
    }
    SIDEDB_CO_TRY(context_.check_is_running());
    context_.enter_phase(LoadPhase::kPublishing);
    context_.has_proposed_publish = true;
    PublishLoad publish{context_.load, context_.plan.list_tables(), manifest_hash_, checked_seal_lsn_};
    const Result<ProposalResult> published = track_availability(co_await propose_publish(publish, *catalog), true);
    if (published) co_return LoadResult{LoadState::kPublished, row_count, published->lsn};
    if (has_reason(published.get_error(), kLoadFilesMissing)) {
      confirmation_time_ = TimePoint::min();
      const std::string notice = fmt::format("the publish waits: {}", published.get_error().message);
      if (std::exchange(last_notice_, notice) != notice) context_.report_notice(notice);
    } else if (published.has_error(ErrorCode::kLoadNotSealed)) {
      checked_seal_lsn_ = {};
    }
    if (published.has_error(ErrorCode::kUniqueViolation) && published.get_error().fields.empty()) {
      co_return add_policy_explanation(published.get_error());
    }
    co_return published.get_error();
  }

  // A replica that lacks the objects of a seal counts as incomplete, so its dead peer is not replaced. If those objects
  // were lost and rebuilt, a new seal would wait for that peer in turn; only an abort removes the old seal.
  Status end_load_if_blocked_by_seal(Status preparation, const Catalog& catalog) {
    const OpenLoad& load = *catalog.find_open_load(context_.load);
    const bool is_blocked = !preparation && !preparation.has_error(ErrorCode::kLoadNotSealed) && load.seal_lsn &&
                            load.seal.manifest_hash != manifest_hash_;
    const TimePoint now = get_monotonic_time();
    blocked_seal_deadline_ = is_blocked ? std::min(blocked_seal_deadline_, now + kRestartTimeout) : TimePoint::max();
    if (now >= blocked_seal_deadline_) {
      context_.end_load(make_error(ErrorCode::kLoadAborted, "sealed objects of load \"{}\" were lost, and {}",
                                   context_.options.label, preparation.get_error().message));
    }
    return preparation;
  }

  // While the load waits, its replicas keep confirming it, which also replaces the files that one of them lacks.
  void repeat_confirmations_if_due() {
    const bool is_running = repeated_confirmations_ && !repeated_confirmations_->is_ready();
    if (is_running || get_monotonic_time() < std::max(confirmation_time_, repetition_time_) + kConfirmationInterval)
      return;
    const CatalogPointer catalog = clients_.get_cached_catalog();
    if (!context_.check_is_running() || catalog->find_open_load(context_.load) == nullptr) return;
    repeated_confirmations_ = start_task(start_confirmations(*catalog, /*skips_unreachable_servers=*/true));
    repetition_time_ = get_monotonic_time();
  }

  Task<Status> wait_for_publish_request(uint64_t row_count) {
    for (;; repeat_confirmations_if_due()) {
      SIDEDB_CO_TRY(context_.check_is_running());
      SIDEDB_CO_ASSIGN(const bool is_requested, co_await context_.options.confirm_publish(row_count));
      if (is_requested) co_return Ok{};
    }
  }

  // A publish may take long, so its timeout would be slow to reveal a paused primary; a new term does.
  Task<Result<ProposalResult>> propose_publish(PublishLoad publish, const Catalog& catalog) {
    const Future<Result<ProposalResult>> response = start_task(clients_.propose_change(std::move(publish)));
    for (; clients_.get_cached_catalog()->term == catalog.term; repeat_confirmations_if_due()) {
      if (auto result = co_await response.wait_for(kRetryInterval)) co_return *std::move(result);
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
    const auto preparation = std::make_shared<const Preparation>(PrepareLoad{manifest_, catalog.lsn}, manifest_hash_,
                                                                 skips_unreachable_servers);
    for (const NodeName& server : joining_servers) {
      if (!replicas.contains(server)) start_task(prepare_server(clients_, server, preparation));
    }
    return request_confirmations(clients_, std::move(replicas), preparation);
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
    if (result) confirmation_time_ = get_monotonic_time();
    co_return result;
  }

  LoadContext& context_;
  ClusterClients& clients_;
  BuildStage& build_stage_;
  LoadManifest manifest_;
  uint64_t manifest_hash_ = 0;
  std::string last_notice_;
  Lsn checked_seal_lsn_;         // a seal of manifest_ that has passed the checks
  TimePoint confirmation_time_;  // the end of the last successful prepare_replicas()
  std::optional<Future<Confirmations>> repeated_confirmations_;
  TimePoint repetition_time_;  // their start
  int outdated_check_count_ = 0;
  std::optional<TimePoint> unavailable_since_;
  TimePoint blocked_seal_deadline_ = TimePoint::max();
};

}  // namespace

Task<Result<LoadResult>> build_and_publish(LoadContext& context, BuildStage& build_stage) {
  PublishStage stage(context, build_stage);
  co_return co_await stage.run();
}

}  // namespace sidedb
