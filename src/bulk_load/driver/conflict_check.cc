#include "bulk_load/driver/conflict_check.h"

#include "bulk_load/input/record_encoder.h"
#include "catalog/extract_order.h"
#include "page_client/read_lease.h"

namespace sidedb {
namespace {

constexpr uint64_t kConcurrentCheckCount = 32;
constexpr Duration kLeaseRenewalInterval = 1s;
constexpr Duration kLeaseRenewalTimeout = 500ms;

Task<Status> check_range(PageClient& page_client, std::shared_ptr<Semaphore> concurrency, const Table& table,
                         const OpenLoad& load, FindLoadConflict request) {
  const Semaphore::Permit permit = co_await concurrency->acquire();
  const Result<std::optional<KeyedVersion>> conflict = co_await page_client.find_load_conflict(request);
  SIDEDB_CO_TRY(conflict);
  if (!*conflict) co_return Ok{};
  if (request.precedences && request.precedences->first > get_last_explicit_precedence(load.extract_lsn)) {
    Error error = make_ambiguous_since_error(load.extract_lsn, request.precedences->second);
    error.detail = fmt::format(
        "One of them, or an extract of their positions, wrote a row of table \"{}\" whose key the load has.",
        table.name);
    co_return error;
  }
  if (request.precedences) {
    Error error = make_error(ErrorCode::kInvalidParameterValue,
                             "another extract of table \"{}\" has the same log position {} and some of the same keys, "
                             "and this one cannot be ordered with it",
                             table.name, load.extract_lsn);
    error.hint =
        fmt::format("Nothing was loaded. Load the extracts from this one on in their order, each with --since {}.",
                    get_last_explicit_precedence(load.extract_lsn));
    // An LSN may be inside a record, so a higher one may follow a commit.
    if (load.begin.since_unix_microseconds == kTimeOfLsnExtract) error.hint = "Nothing was loaded. Take a new extract.";
    co_return error;
  }
  co_return add_policy_explanation(make_error(ErrorCode::kUniqueViolation, "key {} already exists in table \"{}\"",
                                              format_primary_key(table, (*conflict)->version.row), table.name));
}

// A conflict takes precedence over other errors.
Task<Status> combine_checks(std::vector<Task<Status>> checks) {
  Status result = Ok{};
  for (const Status& status : co_await wait_for_all(std::move(checks))) {
    if (status.has_error(ErrorCode::kUniqueViolation)) co_return status;
    if (!status) result = status;
  }
  co_return result;
}

// The precedences of the published extracts of table whose time has bounds on both sides of lsn, or nullopt.
Task<Result<std::optional<std::pair<Lsn, Lsn>>>> find_uncertain_extracts(ClusterClients& clients,
                                                                         const Catalog& catalog, MapId table, Lsn lsn) {
  const Extract* previous = nullptr;
  for (const Extract& extract : catalog.published_extracts) {
    if (extract.table == table && extract.unix_microseconds != kTimeOfLsnExtract &&
        get_last_explicit_precedence(extract.lsn) < lsn) {
      previous = &extract;
    }
  }
  if (previous == nullptr) co_return std::nullopt;
  const Result<LsnBounds> bounds = co_await clients.find_lsn_at_time(previous->unix_microseconds);
  if (bounds.has_error(ErrorCode::kInvalidParameterValue)) co_return std::nullopt;  // the clock was set back since
  SIDEDB_CO_TRY(bounds);
  if (!bounds->is_between_records || bounds->lower >= previous->lsn || lsn >= bounds->upper) co_return std::nullopt;
  co_return std::optional(std::pair(previous->lsn, get_last_explicit_precedence(previous->lsn)));
}

}  // namespace

Task<Status> check_for_conflicts(LoadContext& context, const Catalog& catalog, const LoadManifest& manifest,
                                 Lsn seal_lsn) {
  const OpenLoad& load = *catalog.find_open_load(context.load);
  PageClient& page_client = context.resources.clients.get_page_client();
  const auto concurrency = std::make_shared<Semaphore>(kConcurrentCheckCount);
  std::vector<Task<Status>> checks;
  for (const PlannedTable& planned : context.plan.tables) {
    const Table& table = *planned.table;
    std::vector<std::optional<std::pair<Lsn, Lsn>>> precedence_ranges;
    if (const auto range = find_unordered_precedence(catalog, load, table.id);
        range || load.begin.policy == ConflictPolicy::kFail) {
      precedence_ranges.push_back(range);
    }
    if (context.since_upper_bound) {
      const Lsn first_lsn(get_last_explicit_precedence(load.extract_lsn).value + 1);
      precedence_ranges.emplace_back(std::pair(first_lsn, context.since_upper_bound));
    }
    SIDEDB_CO_ASSIGN(const auto uncertain_range, co_await find_uncertain_extracts(context.resources.clients, catalog,
                                                                                  table.id, context.options.since_lsn));
    if (uncertain_range) precedence_ranges.push_back(uncertain_range);
    if (precedence_ranges.empty()) continue;
    const auto objects = std::ranges::equal_range(manifest.objects, table.id, {}, &LoadObject::map);
    for (const Shard& shard : catalog.find_map(table.id)->shards) {
      if (std::ranges::none_of(objects, [&](const LoadObject& object) { return object.range.overlaps(shard.range); })) {
        continue;
      }
      for (const auto& precedences : precedence_ranges) {
        checks.push_back(check_range(page_client, concurrency, table, load,
                                     {context.load, table.id, shard.range, seal_lsn, precedences}));
      }
    }
  }
  if (checks.empty()) co_return Ok{};
  co_return co_await run_check_at_seal(context, seal_lsn, combine_checks(std::move(checks)));
}

Error make_ambiguous_since_error(Lsn lower, Lsn upper) {
  Error error =
      make_error(ErrorCode::kInvalidParameterValue,
                 "it is not known which of the commits between LSN {} and LSN {} precede --since", lower, upper);
  error.hint = fmt::format(
      "Pass --since {} to keep their rows, or --since {} to overwrite them. A whole second of the last 48 hours has an "
      "exact position, except around a stop of the primary or a step of its clock. An LSN overwrites the other "
      "extracts of its position, so load later ones again, in order, with the same LSN.",
      lower, upper);
  return error;
}

Task<Status> run_check_at_seal(LoadContext& context, Lsn seal_lsn, Task<Status> check) {
  PageClient& page_client = context.resources.clients.get_page_client();
  // A page server that the lease does not reach in time answers kSnapshotTooOld at worst, so nothing waits for it.
  const uint64_t lease_holder = get_environment().draw_random();
  const Future<Status> running_check = start_task(std::move(check));
  std::optional<Status> status;
  while (!status) {
    start_task(page_client.renew_read_lease(make_lease_request(lease_holder, {seal_lsn}), kLeaseRenewalTimeout));
    status = co_await running_check.wait_for(kLeaseRenewalInterval);
  }
  start_task(page_client.renew_read_lease({lease_holder, Lsn{}}, kLeaseRenewalTimeout));
  // A new seal is at a position whose history and maps exist.
  if (status->has_error(ErrorCode::kSnapshotTooOld) || status->has_error(ErrorCode::kUndefinedTable)) {
    co_return Error{ErrorCode::kLoadNotSealed, status->get_error().message};
  }
  co_return *status;
}

Error add_policy_explanation(Error error) {
  error.hint =
      "Nothing was loaded. --on-conflict replace overwrites existing rows; --on-conflict keep-newer overwrites only "
      "those that have not changed since --since (default: the start of the command).";
  return error;
}

}  // namespace sidedb
