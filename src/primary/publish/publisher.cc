#include "primary/publish/publisher.h"

#include <spdlog/spdlog.h>

#include "primary/publish/cache_prober.h"
#include "primary/publish/holder_drain.h"

namespace sidedb {
namespace {

constexpr Duration kBusyPollInterval = 5ms;

TimePoint get_deadline(uint64_t timeout_ms) { return get_monotonic_time() + std::chrono::milliseconds(timeout_ms); }

std::optional<Lsn> find_publish_lsn(const Catalog& catalog, LoadId load) {
  if (catalog.find_open_load(load) != nullptr) return std::nullopt;
  for (const auto& [label, published] : *catalog.published_loads) {
    if (published.id == load) return published.publish_lsn;
  }
  return std::nullopt;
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
    if (!is_any_table_busy(load.begin.tables)) co_return co_await stage_and_publish(request, *catalog);
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kLockNotAvailable, "another publish into a table of load \"{}\" is in progress",
                           load.begin.label);
    }
    co_await sleep_for(kBusyPollInterval);
  }
}

bool Publisher::is_any_table_busy(const std::vector<MapId>& tables) const {
  return std::ranges::any_of(tables, [&](MapId table) { return busy_tables_.contains(table); });
}

Task<Result<Lsn>> Publisher::stage_and_publish(const PublishLoad& request, const Catalog& catalog) {
  const OpenLoad& load = *catalog.find_open_load(request.load);
  std::vector<MapStatePointer> tables;
  for (const MapId table : load.begin.tables) {
    tables.push_back(shared_.sequencer.find_map(table));
    if (!tables.back()) co_return make_error(ErrorCode::kLoadAborted, "table {} was dropped", table);
  }
  const auto publish = std::make_shared<StagedPublish>(load);
  const LockOwnerPointer owner = shared_.owners.create_owner();
  for (const MapStatePointer& table : tables) {
    busy_tables_.insert(table->get_id());
    table->set_staged_publish(publish);
  }

  const TimePoint start_time = get_monotonic_time();
  Result<Lsn> result = co_await run_phases(request, catalog, *publish, tables, owner);
  // The primary's read lease has expired during a probe. The driver repeats the publish, which probes at a newer LSN.
  if (result.has_error(ErrorCode::kSnapshotTooOld))
    result = Error{ErrorCode::kLoadNotSealed, result.get_error().message};

  std::ignore = publish->set_phase(PublishPhase::kFinished);  // a cancelled publish has finished already
  shared_.table_locks.release_weak_locks(*owner);
  for (const MapStatePointer& table : tables) {
    table->set_staged_publish(nullptr);
    busy_tables_.erase(table->get_id());
  }
  loop_.metrics.publish_delayed_transactions.add(publish->get_delayed_transaction_count());
  spdlog::info("publish of load \"{}\" took {} ms and delayed {} transactions: {}", load.begin.label,
               (get_monotonic_time() - start_time) / 1ms, publish->get_delayed_transaction_count(),
               result ? fmt::format("LSN {}", *result) : result.get_error().message);
  co_return result;
}

Task<Result<Lsn>> Publisher::run_phases(const PublishLoad& request, const Catalog& catalog, StagedPublish& publish,
                                        const std::vector<MapStatePointer>& tables, const LockOwnerPointer& owner) {
  CacheProber prober(shared_, loop_, publish, tables, owner);
  co_await prober.probe_cached_keys(shared_.settings.publish_warmup_ms * 1ms);

  // DDL reads a table under its exclusive lock, for example to fill an index, and must not miss the loaded rows.
  const TimePoint deadline = get_deadline(shared_.settings.publish_timeout_ms);
  for (const MapStatePointer& table : tables) {
    const Status status =
        co_await shared_.table_locks.acquire(*owner, table->get_id(), TableLockMode::kRowExclusive, deadline);
    if (!status) {
      co_return make_error(ErrorCode::kLockNotAvailable, "the publish is blocked by DDL or LOCK on table \"{}\": {}",
                           catalog.find_table(table->get_id())->name, status.get_error().message);
    }
  }

  SIDEDB_CO_TRY(publish.set_phase(PublishPhase::kTracking));
  SIDEDB_CO_TRY(co_await prober.register_earlier_holders());
  SIDEDB_CO_TRY(co_await check_conflicts(publish.get_load()));
  SIDEDB_CO_TRY(co_await drain_holders(publish, shared_.wait_graph, catalog, deadline));
  // Every write to a key of the load has been appended by now.
  SIDEDB_CO_TRY(co_await check_conflicts(publish.get_load()));
  co_return shared_.sequencer.append_changes({request});
}

Task<Status> Publisher::check_conflicts(const OpenLoad& load) {
  if (load.begin.policy != ConflictPolicy::kFail) co_return Ok{};
  const std::shared_ptr<ConflictChecker> checker = checkers_.get_checker(load);
  co_return co_await checker->check_commits();
}

}  // namespace sidedb
