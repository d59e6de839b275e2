#include "primary/publish/publisher.h"

#include <spdlog/spdlog.h>

#include "primary/publish/cache_prober.h"
#include "primary/publish/holder_drain.h"

namespace sidedb {
namespace {

constexpr Duration kBusyPollInterval = 5ms;
// Transactions are held back for the last check of the constraints, so the check before it must have been short.
constexpr Duration kMaximumCatchUpTime = 100ms;
constexpr Duration kLastCheckTimeout = 500ms;

TimePoint get_deadline(uint64_t timeout_ms) { return get_monotonic_time() + std::chrono::milliseconds(timeout_ms); }

std::optional<Lsn> find_publish_lsn(const Catalog& catalog, LoadId load) {
  const RecentPublish* publish = catalog.find_recent_publish(load);
  return publish ? std::optional(publish->publish_lsn) : std::nullopt;
}

Error make_slow_check_error(const OpenLoad& load) {
  return make_error(ErrorCode::kLockNotAvailable,
                    "the check of transactions against the constraints of load \"{}\" has not caught up",
                    load.begin.label);
}

// The check continues after timeout.
Task<Status> check_commits_within(std::shared_ptr<ConflictChecker> checker, const OpenLoad& load, Duration timeout) {
  const auto check_commits = [](std::shared_ptr<ConflictChecker> running) -> Task<Status> {
    co_return co_await running->check_commits();
  };
  const Future<Status> check = start_task(check_commits(std::move(checker)));
  const std::optional<Status> status = co_await check.wait_for(timeout);
  co_return status.value_or(make_slow_check_error(load));
}

Task<Status> catch_up_with_commits(ConflictChecker& checker, const OpenLoad& load, TimePoint deadline) {
  for (;;) {
    const TimePoint start_time = get_monotonic_time();
    SIDEDB_CO_TRY(co_await checker.check_commits());
    if (get_monotonic_time() - start_time <= kMaximumCatchUpTime) co_return Ok{};
    if (get_monotonic_time() >= deadline) co_return make_slow_check_error(load);
  }
}

}  // namespace

Task<Result<Lsn>> Publisher::publish_load(PublishLoad request) {
  const TimePoint deadline = get_deadline(shared_.settings.publish_timeout_ms);
  for (;;) {
    const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
    if (const std::optional<Lsn> lsn = find_publish_lsn(*catalog, request.load)) co_return *lsn;
    const CatalogChange change = request;
    SIDEDB_CO_TRY(catalog->apply(std::span(&change, 1), Lsn(shared_.sequencer.get_visible_lsn().value + 1)));
    const OpenLoad& load = *catalog->find_open_load(request.load);
    const std::shared_ptr<ConflictChecker> checker = checkers_.get_checker(load);
    SIDEDB_CO_ASSIGN(const LoadConstraints* constraints, co_await checker->read_constraints());
    Attempt attempt{request, *catalog,     load,
                    checker, *constraints, {load.begin.tables.begin(), load.begin.tables.end()}};
    for (const auto& [id, table] : constraints->get_tables()) attempt.tables.insert(id);
    SIDEDB_CO_TRY(check_seal_is_current(attempt));
    if (std::ranges::none_of(attempt.tables, [&](MapId table) { return busy_tables_.contains(table); })) {
      co_return co_await stage_and_publish(attempt);
    }
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kLockNotAvailable, "another publish into a table of load \"{}\" is in progress",
                           load.begin.label);
    }
    co_await sleep_for(kBusyPollInterval);
  }
}

Status Publisher::check_seal_is_current(const Attempt& attempt) const {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  if (catalog->find_open_load(attempt.load.id) == nullptr) return Ok{};  // the append reports that
  return attempt.constraints.check_seal_is_current(*catalog, attempt.load.begin, attempt.load.seal_lsn);
}

Task<Result<Lsn>> Publisher::stage_and_publish(const Attempt& attempt) {
  const OpenLoad& load = attempt.load;
  std::set<MapId> map_ids = attempt.constraints.list_guarded_maps();
  const auto publish = std::make_shared<StagedPublish>(load, map_ids);
  map_ids.insert(load.begin.tables.begin(), load.begin.tables.end());
  std::vector<MapStatePointer> maps;
  for (const MapId id : map_ids) {
    maps.push_back(shared_.sequencer.find_map(id));
    if (!maps.back()) co_return make_error(ErrorCode::kLoadAborted, "table {} was dropped", id);
  }
  const LockOwnerPointer owner = shared_.owners.create_owner();
  busy_tables_.insert(attempt.tables.begin(), attempt.tables.end());
  for (const MapStatePointer& map : maps) map->set_staged_publish(publish);

  const TimePoint start_time = get_monotonic_time();
  Result<Lsn> result = co_await run_phases(attempt, *publish, maps, owner);
  // The primary's read lease has expired during a probe. The driver repeats the publish, which probes at a newer LSN.
  if (result.has_error(ErrorCode::kSnapshotTooOld))
    result = Error{ErrorCode::kLoadNotSealed, result.get_error().message};

  std::ignore = publish->set_phase(PublishPhase::kFinished);  // a cancelled publish has finished already
  shared_.table_locks.release_weak_locks(*owner);
  for (const MapStatePointer& map : maps) map->set_staged_publish(nullptr);
  for (const MapId table : attempt.tables) busy_tables_.erase(table);
  loop_.metrics.publish_delayed_transactions.add(publish->get_delayed_transaction_count());
  spdlog::info("publish of load \"{}\" took {} ms and delayed {} transactions: {}", load.begin.label,
               (get_monotonic_time() - start_time) / 1ms, publish->get_delayed_transaction_count(),
               result ? fmt::format("LSN {}", *result) : result.get_error().message);
  co_return result;
}

Task<Result<Lsn>> Publisher::run_phases(const Attempt& attempt, StagedPublish& publish,
                                        const std::vector<MapStatePointer>& maps, const LockOwnerPointer& owner) {
  CacheProber prober(shared_, loop_, publish, maps, owner);
  co_await prober.probe_cached_keys(shared_.settings.publish_warmup_ms * 1ms);

  // DDL reads a table under its exclusive lock, for example to fill an index, and must not miss the loaded rows.
  const TimePoint deadline = get_deadline(shared_.settings.publish_timeout_ms);
  for (const MapId table : attempt.tables) {
    const bool is_loaded = std::ranges::count(attempt.load.begin.tables, table) > 0;
    const TableLockMode mode = is_loaded ? TableLockMode::kRowExclusive : TableLockMode::kRowShare;
    const Status status = co_await shared_.table_locks.acquire(*owner, table, mode, deadline);
    if (!status) {
      co_return make_error(ErrorCode::kLockNotAvailable, "the publish is blocked by DDL or LOCK on table \"{}\": {}",
                           attempt.catalog.find_table(table)->name, status.get_error().message);
    }
  }

  SIDEDB_CO_TRY(publish.set_phase(PublishPhase::kTracking));
  SIDEDB_CO_TRY(co_await prober.register_earlier_holders());
  const bool has_constraints = !attempt.constraints.is_empty();
  SIDEDB_CO_TRY(co_await attempt.checker->check_commits());
  if (has_constraints) SIDEDB_CO_TRY(co_await catch_up_with_commits(*attempt.checker, attempt.load, deadline));
  SIDEDB_CO_TRY(co_await drain_holders(publish, shared_.wait_graph, attempt.catalog, deadline));
  // Every write that can conflict with the load has been appended by now.
  if (has_constraints) {
    SIDEDB_CO_TRY(co_await check_commits_within(attempt.checker, attempt.load, kLastCheckTimeout));
  } else {
    SIDEDB_CO_TRY(co_await attempt.checker->check_commits());
  }
  SIDEDB_CO_TRY(check_seal_is_current(attempt));
  co_return shared_.sequencer.append_changes({attempt.request});
}

}  // namespace sidedb
