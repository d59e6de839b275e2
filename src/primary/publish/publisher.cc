#include "primary/publish/publisher.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "bulk_load/constraints/constraint_messages.h"
#include "pgwire/scoped_timer.h"
#include "primary/publish/cache_prober.h"
#include "primary/publish/correction_writer.h"
#include "primary/publish/holder_drain.h"
#include "primary/publish/load_confirmer.h"

namespace sidedb {
namespace {

// After a hold has expired, so that holds take at most 1% of the time in the long run.
constexpr Duration kFirstHoldPause = 32ms;
constexpr Duration kMaximumHoldPause = 1s;
// While it holds a table lock, a publish waits this long for the other ones, and then this long for its turn to append.
constexpr Duration kTableLockTimeout = 2ms;
constexpr Duration kMaximumTableLockDuration = 6ms;
// A blocked publish lets the next one of its tables try after this time.
constexpr Duration kMinimumTurn = 500ms;
// The key filters of a load are fetched only if they are this much smaller than the cached rows. So the primary's work
// is bounded by its cache, whatever the load's size.
constexpr uint64_t kCacheBytesPerFilterByte = 32;
// A cache that is being filled counts as having this size.
constexpr uint64_t kSmallCacheBytes = uint64_t{8} << 20;

TimePoint get_deadline(uint64_t timeout_ms) { return get_monotonic_time() + std::chrono::milliseconds(timeout_ms); }

std::optional<Lsn> find_publish_lsn(const Catalog& catalog, LoadId load) {
  const RecentPublish* publish = catalog.find_recent_publish(load);
  return publish ? std::optional(publish->publish_lsn) : std::nullopt;
}

bool may_delete_rows(const BeginLoad& load) {
  return load.mode == LoadMode::kDelete || load.mode == LoadMode::kReplaceTable || !load.reverted_label.empty();
}

// A cached row that is first read later has to be fetched again.
Task<> retain_corrected_rows(std::shared_ptr<const CorrectedRows> /*rows*/) { co_await sleep_for(30s); }

}  // namespace

Task<Result<Lsn>> Publisher::publish_load(PublishLoad request, DisconnectCheck is_disconnected) {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  Result<Lsn> result = co_await try_to_publish(request, *catalog, is_disconnected);
  // An earlier or concurrent request for the same load may have succeeded.
  const std::optional<Lsn> lsn =
      result ? std::nullopt : find_publish_lsn(*shared_.sequencer.get_catalog().catalog, request.load);
  co_return lsn ? Result<Lsn>(*lsn) : std::move(result);
}

Task<Result<Lsn>> Publisher::try_to_publish(PublishLoad request, const Catalog& catalog,
                                            const DisconnectCheck& is_disconnected) {
  queue_.record_request(request.load);
  queue_.remove_closed_loads(catalog);
  SIDEDB_CO_TRY(check_preconditions(request));
  std::erase_if(starvation_detectors_,
                [&](const auto& entry) { return catalog.find_open_load(entry.first) == nullptr; });
  const TimePoint deadline = get_deadline(shared_.settings.publish_timeout_ms);
  const OpenLoad& load = *catalog.find_open_load(request.load);
  const std::shared_ptr<ConflictChecker> checker = checkers_.get_checker(load);
  SIDEDB_CO_ASSIGN(const LoadConstraints* constraints, co_await checker->read_constraints());
  Attempt attempt{request,
                  is_disconnected,
                  catalog,
                  load,
                  *checker,
                  *constraints,
                  {load.begin.tables.begin(), load.begin.tables.end()}};
  for (const auto& [id, table] : constraints->get_tables()) attempt.tables.insert(id);
  if (!load.begin.is_corrected) {
    SIDEDB_CO_ASSIGN(attempt.rows, co_await read_rows_for_other_loads(*loop_.page_client, catalog, load));
  }
  attempt.request.keeps_seals = attempt.rows != nullptr;

  // A turn that transactions block may end early, for the sake of other loads.
  for (std::optional<Error> blocked_error;;) {
    const PublishQueue::Ticket ticket(queue_, {load, attempt.tables});
    if (const Status turn = co_await ticket.wait_for_turn(deadline); !turn)
      co_return blocked_error.value_or(turn.get_error());
    attempt.ticket = &ticket;
    SIDEDB_CO_TRY(check_preconditions(request));
    SIDEDB_CO_TRY(co_await checker->check_commits());
    if (!attempt.rows) SIDEDB_CO_TRY(queue_.check_reservations(*shared_.sequencer.get_catalog().catalog, load));
    Result<Lsn> lsn = co_await stage_and_publish(attempt);
    if (!lsn.has_error(ErrorCode::kLockNotAvailable)) co_return lsn;
    // Other loads need not wait for one that transactions block.
    queue_.cancel_reservation(load.id);
    if (get_monotonic_time() >= deadline || is_disconnected() || has_reason(lsn.get_error(), kPublishStarved))
      co_return lsn;
    blocked_error = lsn.get_error();
  }
}

Status Publisher::check_preconditions(const PublishLoad& request) const {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  const CatalogChange change = request;
  SIDEDB_TRY(catalog->apply(std::span(&change, 1), Lsn(shared_.sequencer.get_visible_lsn().value + 1)));
  return Ok{};
}

Status Publisher::check_definitions(const Attempt& attempt) const {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  if (catalog->find_open_load(attempt.load.id) == nullptr) return Ok{};  // the append reports that
  return check_definitions_are_current(*catalog, attempt.load.begin, attempt.load.seal_lsn);
}

Task<Result<Lsn>> Publisher::stage_and_publish(const Attempt& attempt) {
  const OpenLoad& load = attempt.load;
  spdlog::info("trying to publish load \"{}\"", load.begin.label);
  const TimePoint start_time = get_monotonic_time();
  const Duration warmup_timeout = shared_.settings.publish_warmup_ms * 1ms;
  const uint64_t maximum_filter_bytes =
      std::max(shared_.cache.get_size_bytes(), std::min(shared_.settings.cache_bytes, kSmallCacheBytes)) /
      kCacheBytesPerFilterByte;
  const LoadKeyFiltersPointer key_filters = co_await LoadKeyFilters::fetch(*loop_.page_client, attempt.catalog, load,
                                                                           maximum_filter_bytes, warmup_timeout / 2);
  const LockOwnerPointer owner = shared_.owners.create_owner();
  std::optional<CorrectionWriter> corrections;
  if (load.begin.is_corrected) {
    std::shared_ptr<LoadCorrector> corrector = shared_.load_correctors.find_corrector(load.begin.label);
    if (!corrector) co_return make_missing_corrector_error(load);
    corrections.emplace(shared_, loop_, *owner, std::move(corrector));
  }
  const std::shared_ptr<const CorrectedRows> corrected_rows = corrections ? corrections->get_corrected_rows() : nullptr;
  const auto publish = std::make_shared<StagedPublish>(
      LoadFootprint(attempt.catalog, load, attempt.constraints, key_filters, corrected_rows),
      shared_.settings.publish_long_hold_ms * 1ms);
  std::vector<MapStatePointer> maps;
  for (const MapId id : publish->get_footprint().list_maps()) {
    maps.push_back(shared_.sequencer.find_map(id));
    if (!maps.back()) co_return make_error(ErrorCode::kLoadAborted, "table {} was dropped", id);
  }
  for (const MapStatePointer& map : maps) map->set_staged_publish(publish);

  CacheProber prober(shared_, loop_, *publish, maps, owner);
  co_await prober.probe_cached_keys(start_time + warmup_timeout - get_monotonic_time());
  const Duration warmup_time = get_monotonic_time() - start_time;
  Result<Lsn> result =
      co_await run_phases(attempt, *publish, prober, *owner, warmup_time, corrections ? &*corrections : nullptr);
  shared_.table_locks.release_weak_locks(*owner);
  if (result && !prober.has_checked_all_keys())
    spawn(restore_unchecked_entries(shared_, loop_, publish, *result, maps));
  if (result && key_filters) retain_key_filters(key_filters);
  if (result && corrected_rows) spawn(retain_corrected_rows(corrected_rows));
  // The primary's read lease has expired during a probe. The driver repeats the publish, which probes at a newer LSN.
  if (result.has_error(ErrorCode::kSnapshotTooOld))
    result = Error{ErrorCode::kLoadNotSealed, result.get_error().message};

  publish->finish();
  attempt.checker.set_priority(PreviewPriority::kCached);
  for (const MapStatePointer& map : maps) map->set_staged_publish(nullptr);
  loop_.metrics.publish_delayed_transactions.add(publish->get_delayed_transaction_count());
  spdlog::info("publish of load \"{}\" took {} ms ({} ms for cached keys) and delayed {} transactions: {}",
               load.begin.label, (get_monotonic_time() - start_time) / 1ms, warmup_time / 1ms,
               publish->get_delayed_transaction_count(),
               result ? fmt::format("LSN {}", *result) : result.get_error().message);
  co_return result;
}

Task<Result<Lsn>> Publisher::run_phases(const Attempt& attempt, StagedPublish& publish, CacheProber& prober,
                                        LockOwner& owner, Duration warmup_time, CorrectionWriter* corrections) {
  const TimePoint deadline = get_deadline(shared_.settings.publish_timeout_ms);
  // A long hold must first see a transaction of each session end. The next attempt repeats the warmup.
  const Duration long_hold = shared_.settings.publish_long_hold_ms * 1ms;
  const TimePoint turn_deadline = get_monotonic_time() + std::max({kMinimumTurn, 2 * warmup_time, 3 * long_hold});
  LoadConfirmer confirmer(shared_, *loop_.page_client, attempt.load);
  const auto should_stop = [&] {
    return get_monotonic_time() >= deadline || attempt.is_disconnected() || !confirmer.get_status() ||
           (get_monotonic_time() >= turn_deadline && attempt.ticket->has_waiters());
  };
  const auto report_blockers_and_check_stop = [&](const Blockers& blockers) {
    publish.set_table_lock_blockers(blockers);
    return should_stop();
  };
  const auto stop_at_once = [](const Blockers&) { return true; };
  const auto release_table_locks = [&] { shared_.table_locks.release_weak_locks(owner); };

  SIDEDB_CO_TRY(publish.start_tracking());
  SIDEDB_CO_TRY(co_await prober.register_earlier_holders());
  SIDEDB_CO_TRY(co_await attempt.checker.check_commits());
  attempt.checker.set_priority(PreviewPriority::kForeground);
  HolderDrain drain(publish, attempt.checker, shared_.wait_graph);
  for (Duration pause = kFirstHoldPause;; pause = std::min(2 * pause, kMaximumHoldPause)) {
    co_await confirmer.wait_for_confirmation(TimePoint::min(), [&] { return attempt.is_disconnected(); });
    SIDEDB_CO_TRY(confirmer.get_status());
    // Leaves little for the check within the hold.
    for (bool has_written = true; has_written;) {
      SIDEDB_CO_TRY(co_await attempt.checker.check_commits());
      if (corrections == nullptr || should_stop()) break;
      SIDEDB_CO_ASSIGN(has_written, co_await corrections->write_parts());
    }
    // A hold would delay transactions in vain while a table is locked.
    std::optional<LockConflict> conflict = co_await lock_tables(attempt, owner, report_blockers_and_check_stop);
    publish.set_table_lock_blockers(conflict ? conflict->blockers : Blockers());
    bool is_closed = false;
    if (!conflict) {
      ScopedTimer release_timer;
      release_timer.start_timer(kMaximumTableLockDuration, release_table_locks);
      SIDEDB_CO_ASSIGN(is_closed, co_await drain.try_close(should_stop));
      // While it delays no transaction, a new confirmation shrinks the window for a loss to one round trip.
      co_await confirmer.wait_for_confirmation(get_monotonic_time(),
                                               [&] { return !publish.is_closed_without_waiters(); });
      // Every write that can conflict with the load has been appended by now.
      if (is_closed) SIDEDB_CO_TRY(co_await attempt.checker.check_commits());
    }
    if (is_closed) conflict = co_await lock_tables(attempt, owner, stop_at_once);
    if (is_closed && !conflict && !attempt.is_disconnected() && confirmer.is_confirmed()) {
      SIDEDB_CO_ASSIGN(const std::optional<Lsn> lsn, append_publish(attempt, publish, corrections));
      if (lsn) co_return *lsn;
    }
    release_table_locks();
    SIDEDB_CO_TRY(check_preconditions(attempt.request));
    const TimePoint pause_deadline = get_monotonic_time() + pause;
    while (!should_stop() && get_monotonic_time() < pause_deadline) co_await sleep_for(kFirstHoldPause);
    SIDEDB_CO_TRY(confirmer.get_status());
    if (should_stop()) co_return make_blocked_error(attempt, publish, drain, conflict);
  }
}

Error Publisher::make_blocked_error(const Attempt& attempt, const StagedPublish& publish, const HolderDrain& drain,
                                    const std::optional<LockConflict>& conflict) {
  if (attempt.is_disconnected()) {
    return make_error(ErrorCode::kLockNotAvailable, "the driver has disconnected before the publish got its locks");
  }
  Error error = drain.make_blocked_error(attempt.catalog);
  Blockers blockers;
  if (conflict) {
    const auto& checked_tables = attempt.constraints.get_tables();
    const std::shared_ptr<const Table> table = checked_tables.contains(conflict->table)
                                                   ? checked_tables.at(conflict->table).definition
                                                   : attempt.catalog.find_table(conflict->table);
    blockers = conflict->blockers;
    error.message = fmt::format("the publish is blocked by DDL or LOCK on table \"{}\", in transaction {}", table->name,
                                fmt::join(blockers, ", "));
  }
  for (const StagedPublish::Holder& holder : publish.list_holders()) blockers.push_back(holder.transaction);
  const bool is_starved = starvation_detectors_[attempt.load.id].add_blocked_attempt(blockers);
  return is_starved ? add_reason(std::move(error), kPublishStarved) : error;
}

// DDL reads a table under its exclusive lock, for example to fill an index, and must not miss the loaded rows.
Task<std::optional<Publisher::LockConflict>> Publisher::lock_tables(
    const Attempt& attempt, LockOwner& owner, absl::FunctionRef<bool(const Blockers&)> should_stop) {
  TableLocks& locks = shared_.table_locks;
  const auto get_mode = [&](MapId table) {
    return std::ranges::count(attempt.load.begin.tables, table) > 0 ? TableLockMode::kRowExclusive
                                                                    : TableLockMode::kRowShare;
  };
  const auto contended_table = std::ranges::find_if(attempt.tables, [&](MapId table) {
    return !locks.try_acquire_weak(owner, table, get_mode(table)) && !locks.try_acquire(owner, table, get_mode(table));
  });
  if (contended_table == attempt.tables.end()) co_return std::nullopt;
  locks.release_weak_locks(owner);
  Blockers blockers =
      co_await locks.acquire_with_low_priority(owner, *contended_table, get_mode(*contended_table), should_stop);
  if (!blockers.empty()) co_return LockConflict{*contended_table, std::move(blockers)};

  const auto is_expired = [deadline = get_monotonic_time() + kTableLockTimeout](const Blockers&) {
    return get_monotonic_time() >= deadline;
  };
  for (const MapId table : attempt.tables) {
    blockers = co_await locks.acquire_with_low_priority(owner, table, get_mode(table), is_expired);
    if (blockers.empty()) continue;
    locks.release_weak_locks(owner);
    co_return LockConflict{table, std::move(blockers)};
  }
  co_return std::nullopt;
}

Result<std::optional<Lsn>> Publisher::append_publish(const Attempt& attempt, StagedPublish& publish,
                                                     CorrectionWriter* corrections) {
  SIDEDB_TRY(check_definitions(attempt));
  if (corrections != nullptr) {
    SIDEDB_ASSIGN(const bool is_complete, corrections->collect_last_mutations());
    if (!is_complete) return std::nullopt;
  }
  const CatalogPointer previous_catalog = shared_.sequencer.get_catalog().catalog;
  Result<Lsn> lsn = Lsn();
  const auto append_record = [&] {
    lsn = corrections != nullptr ? corrections->append_publish(attempt.request)
                                 : shared_.sequencer.append_changes({attempt.request});
    if (!lsn || !may_delete_rows(attempt.load.begin)) return;
    for (const MapId table : attempt.load.begin.tables) shared_.relocations.add_deleting_publish({table, *lsn});
  };
  if (!publish.finish_if_closed(append_record)) return std::nullopt;
  SIDEDB_TRY(lsn);
  record_publish(attempt, *previous_catalog, *lsn);
  return std::optional(*lsn);
}

void Publisher::retain_key_filters(LoadKeyFiltersPointer filters) {
  key_filter_bytes_ += key_filters_.emplace_back(std::move(filters))->get_size_bytes();
  for (; key_filters_.size() > 1 && key_filter_bytes_ > shared_.settings.cache_bytes / kCacheBytesPerFilterByte;
       key_filters_.pop_front()) {
    key_filter_bytes_ -= key_filters_.front()->get_size_bytes();
  }
}

void Publisher::record_publish(const Attempt& attempt, const Catalog& previous_catalog, Lsn lsn) {
  checkers_.add_publish({lsn, attempt.load.begin, attempt.rows});
  if (!attempt.rows) queue_.reserve_for_outdated_loads(previous_catalog, attempt.load);
}

}  // namespace sidedb
