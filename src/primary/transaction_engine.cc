#include "primary/transaction_engine.h"

#include "common/election_number.h"
#include "log_client/configuration_change.h"
#include "primary/ddl/restore_steps.h"
#include "primary/publish/publisher.h"
#include "primary/retention.h"
#include "primary/session.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// Changes that need a transaction's locks or an election.
template <typename Change>
constexpr bool kIsReservedChange =
    std::is_same_v<Change, StartTerm> || std::is_same_v<Change, PutTable> || std::is_same_v<Change, DropTable> ||
    std::is_same_v<Change, PutSequence> || std::is_same_v<Change, DropSequence> || std::is_same_v<Change, PutSchema> ||
    std::is_same_v<Change, DropSchema> || std::is_same_v<Change, PutView> || std::is_same_v<Change, DropView> ||
    std::is_same_v<Change, ChangeAccess> || std::is_same_v<Change, RestoreCatalog> ||
    std::is_same_v<Change, PutUserObject> || std::is_same_v<Change, DropUserObject>;

// Returns the newest catalog through a pointer with a reference count of its own, so that the cache misses of different
// loops write to no shared memory.
struct LoopCatalogSource {
  const Sequencer& sequencer;
  CatalogPointer catalog;

  Task<CatalogPointer> operator()(MapId /*map*/, bool /*is_stale*/) {
    if (!catalog || catalog->lsn != sequencer.get_catalog_lsn()) {
      const auto owner = std::make_shared<CatalogPointer>(sequencer.get_catalog().catalog);
      catalog = CatalogPointer(owner, owner->get());
    }
    co_return catalog;
  }
};

}  // namespace

struct TransactionEngine::Components {
  Components(const Settings& settings, LogWriter& log, const ClusterConfig& cluster_config,
             PageClientFactory page_client_factory)
      : cluster(cluster_config), shared(settings, log, cluster), create_page_client(std::move(page_client_factory)) {}

  // The state of the calling loop, which is created at its first use.
  LoopState& get_loop_state() {
    const std::scoped_lock lock(loops_mutex);
    std::unique_ptr<LoopState>& state = loops[&get_current_loop()];
    if (!state) state = std::make_unique<LoopState>(shared, create_page_client(LoopCatalogSource{shared.sequencer}));
    return *state;
  }

  Status check_members_are_unchanged(Lsn checked_lsn) const {
    const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
    for (const auto& [name, member] : *catalog->members) {
      if (member->version <= checked_lsn) continue;
      return make_error(ErrorCode::kPreconditionFailed, "another command has changed the state of {}", name);
    }
    return Ok{};
  }

  Task<Result<ProposalResult>> change_configuration(const Member& member) {
    const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
    const uint64_t number = shared.log.get_installed_configuration_number();
    SIDEDB_CO_ASSIGN(const auto changes, plan_configuration_change(cluster, *catalog, number, member));
    if (changes.empty()) co_return ProposalResult{catalog->lsn};
    SIDEDB_CO_ASSIGN(const Lsn lsn, shared.sequencer.append_changes(changes));
    // An added node then finds itself in the configuration of its peers.
    while (shared.log.get_installed_configuration_number() == number && shared.log.has_lease())
      co_await sleep_for(10ms);
    co_return ProposalResult{lsn};
  }

  // It takes the lock of nextval(), but does not wait for it: the caller would repeat the request, and skip values.
  Result<ProposalResult> reserve_sequence_values(const ReserveSequenceValues& request) {
    const LockOwnerPointer owner = shared.owners.create_owner();
    if (!shared.table_locks.try_acquire(*owner, get_lock_id(request.sequence), TableLockMode::kRowExclusive)) {
      return make_error(ErrorCode::kLockNotAvailable, "a transaction is changing sequence {}", request.sequence);
    }
    Result<ProposalResult> result = shared.sequences.reserve_values(request);
    shared.table_locks.release_weak_locks(*owner);
    return result;
  }

  SealLoad add_seal_times(SealLoad seal) const {
    seal.unix_microseconds = get_unix_microseconds();
    const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
    const OpenLoad* load = catalog->find_open_load(seal.load);
    // The loads of files and of COPY have an identity. Those of statements are undone by statements.
    if (load == nullptr || load->begin.statement || (!seal.identity && load->begin.reverted_label.empty())) return seal;
    const std::chrono::seconds lifetime(std::min<uint64_t>(shared.settings.load_revert_seconds, UINT32_MAX));
    seal.revertible_until = seal.unix_microseconds + lifetime / 1us;
    return seal;
  }

  Task<Result<ProposalResult>> append_proposal(const ProposeChange& request, const DisconnectCheck& is_disconnected) {
    if (std::visit([]<typename Change>(const Change&) { return kIsReservedChange<Change>; }, request.change)) {
      co_return make_error(ErrorCode::kFeatureNotSupported, "{} does not accept DDL or StartTerm changes",
                           ProposeChange::kMethod);
    }
    if (std::holds_alternative<BeginLoad>(request.change) && shared.has_dropped_unapplied_versions) {
      co_return make_error(ErrorCode::kInsufficientResources,
                           "the primary is short of memory: the writes that page servers have not applied exceed a "
                           "quarter of memory_bytes ({})",
                           shared.settings.memory_bytes);
    }
    if (std::holds_alternative<BeginLoad>(request.change) || std::holds_alternative<RecordTime>(request.change)) {
      SIDEDB_CO_TRY(shared.sequencer.check_log_space(0));
    }
    // Only this loop changes the members, and it does not suspend before the append.
    if (request.checked_members_lsn) SIDEDB_CO_TRY(check_members_are_unchanged(request.checked_members_lsn));
    if (const auto* put = std::get_if<PutMember>(&request.change); put && is_quorum_role(put->member.role)) {
      co_return co_await change_configuration(put->member);
    }
    if (const auto* reservation = std::get_if<ReserveSequenceValues>(&request.change)) {
      co_return reserve_sequence_values(*reservation);
    }
    if (const auto* publish = std::get_if<PublishLoad>(&request.change)) {
      SIDEDB_CO_ASSIGN(const Lsn lsn, co_await publisher.publish_load(*publish, is_disconnected));
      co_return ProposalResult{lsn};
    }
    SIDEDB_CO_ASSIGN(const Lsn lsn, shared.sequencer.append_changes({request.change}, request.controller_epoch));
    co_return ProposalResult{lsn};
  }

  Result<ProposalResult> append_placement(const ProposePlacement& request) {
    const auto is_placement = [](const CatalogChange& change) {
      return std::holds_alternative<SplitShard>(change) || std::holds_alternative<ChangeReplicas>(change);
    };
    if (!std::ranges::all_of(request.changes, is_placement)) {
      return make_error(ErrorCode::kProtocolViolation, "{} takes only changes of shards", ProposePlacement::kMethod);
    }
    // An empty record frees nothing, so it must not use the log's reserve.
    if (request.changes.empty()) SIDEDB_TRY(shared.sequencer.check_log_space(0));
    SIDEDB_ASSIGN(const Lsn lsn, shared.sequencer.append_changes(request.changes, request.controller_epoch));
    return ProposalResult{lsn};
  }

  Task<Result<ProposalResult>> wait_until_durable(Result<ProposalResult> result) {
    // An error, too, reflects the newest catalog, and a kUniqueViolation reflects a commit.
    const Lsn observed_lsn = result ? result->lsn : shared.sequencer.get_visible_lsn();
    const Status status = co_await maintenance_loop.durability.wait_until_durable(observed_lsn);
    if (!status) co_return Error{ErrorCode::kUnavailable, status.get_error().message};
    co_return result;
  }

  const ClusterConfig& cluster;
  SharedState shared;
  const PageClientFactory create_page_client;
  std::mutex loops_mutex;
  std::map<const EventLoop*, std::unique_ptr<LoopState>> loops;
  LoopState& maintenance_loop = get_loop_state();
  ConflictCheckers checkers{shared, maintenance_loop};
  Publisher publisher{shared, maintenance_loop, checkers};
  Retention retention{shared, maintenance_loop, checkers};
};

TransactionEngine::TransactionEngine(const Settings& settings, LogWriter& log, const ClusterConfig& cluster,
                                     PageClientFactory create_page_client)
    : components_(std::make_unique<Components>(settings, log, cluster, std::move(create_page_client))) {
  components_->shared.load_correctors.set_maintenance_loop(components_->maintenance_loop);
}

TransactionEngine::~TransactionEngine() = default;

SharedState& TransactionEngine::get_shared_state() const { return components_->shared; }

void TransactionEngine::set_bulk_ddl_client(BulkDdlClient& client) { components_->shared.bulk_ddl_client = &client; }

std::unique_ptr<EngineSession> TransactionEngine::create_session() {
  return std::make_unique<Session>(components_->shared, components_->get_loop_state());
}

Task<Result<ProposalResult>> TransactionEngine::propose_change(ProposeChange request, DisconnectCheck is_disconnected) {
  if (auto* seal = std::get_if<SealLoad>(&request.change)) *seal = components_->add_seal_times(std::move(*seal));
  co_return co_await components_->wait_until_durable(co_await components_->append_proposal(request, is_disconnected));
}

Task<Result<ProposalResult>> TransactionEngine::propose_change(ProposePlacement request) {
  co_return co_await components_->wait_until_durable(components_->append_placement(request));
}

Task<Result<ProposalResult>> TransactionEngine::propose_change(ProposeRestoreStep request) {
  co_return co_await components_->wait_until_durable(
      co_await append_restore_step(components_->shared, components_->maintenance_loop, std::move(request)));
}

std::set<NodeName> TransactionEngine::list_lagging_servers() const {
  return components_->retention.list_lagging_servers();
}

CatalogPointer TransactionEngine::get_catalog() const { return components_->shared.sequencer.get_catalog().catalog; }

MetricValues TransactionEngine::get_metrics() const {
  const SharedState& shared = components_->shared;
  MetricValues metrics = {
      {"term", get_election_number(shared.term)},
      {"commit_lsn", shared.log.get_commit_watermark().get_lsn().value},
      {"end_lsn", shared.sequencer.get_visible_lsn().value},
      {"cache_bytes", shared.cache.get_size_bytes() + shared.range_cache.get_size_bytes()},
      {"range_cache_bytes", shared.range_cache.get_size_bytes()},
      {"recent_version_bytes", shared.sequencer.get_recent_version_bytes()},
      {"unapplied_version_bytes", shared.write_throttle.get_backlog_bytes()},
      {"last_publish_record_bytes", shared.sequencer.get_last_publish_record_bytes()},
  };
  const std::scoped_lock lock(components_->loops_mutex);
  for (const auto& [loop, state] : components_->loops) state->metrics.add_to_metrics(metrics);
  return metrics;
}

Task<Result<AccessPointer>> TransactionEngine::read_access() {
  const CatalogSnapshot snapshot = components_->shared.sequencer.get_catalog();
  SIDEDB_CO_TRY(co_await components_->get_loop_state().durability.wait_until_durable(snapshot.schema_lsn));
  co_return snapshot.catalog->access;
}

ForegroundLatencies TransactionEngine::get_latencies() const {
  ForegroundLatencies latencies;
  const std::scoped_lock lock(components_->loops_mutex);
  for (const auto& [loop, state] : components_->loops) {
    state->metrics.transaction_latency.add_to_counts(latencies.transactions);
    state->metrics.commit_latency.add_to_counts(latencies.commits);
    latencies.occupancy.busy_microseconds += state->metrics.session_busy_microseconds.get_value();
    latencies.occupancy.idle_microseconds += state->metrics.session_idle_microseconds.get_value();
    latencies.occupancy.round_trip_microseconds += state->metrics.session_round_trip_microseconds.get_value();
    latencies.occupancy.transaction_count += state->metrics.transactions.get_value();
  }
  return latencies;
}

}  // namespace sidedb
