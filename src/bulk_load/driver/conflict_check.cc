#include "bulk_load/driver/conflict_check.h"

#include "bulk_load/driver/extract_position.h"
#include "bulk_load/input/record_encoder.h"
#include "catalog/extract_order.h"
#include "page_client/read_lease.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {
namespace {

constexpr uint64_t kConcurrentCheckCount = 32;
constexpr Duration kLeaseRenewalInterval = 1s;
constexpr Duration kLeaseRenewalTimeout = 500ms;

std::string_view describe_lost_effect(const OpenLoad& load, const ExtractConflict& conflict) {
  if (conflict.cause == ExtractConflict::Cause::kIgnoredKey)
    return "which had no row then, so the rows that this load inserts would lack its values";
  return load.begin.mode == LoadMode::kDelete ? "whose rows this load would fail to delete"
                                              : "but not all columns of this load, whose values would be lost";
}

Error make_extract_error(const Table& table, const OpenLoad& load, const ExtractConflict& conflict) {
  const ExtractPosition position = get_extract_position(load);
  if (conflict.cause == ExtractConflict::Cause::kAmbiguousCommits) {
    Error error = make_ambiguous_since_error(position.lower_lsn, position.upper_lsn);
    error.detail = fmt::format(
        "One of them, or an extract of their positions, wrote a row of table \"{}\" whose key the load has.",
        table.name);
    return error;
  }
  if (conflict.cause == ExtractConflict::Cause::kExcludedRow) {
    return {ErrorCode::kInvalidParameterValue,
            fmt::format("this extract was taken while a large write of table \"{}\" ran, and it is unknown whether "
                        "that write changed some of its rows",
                        table.name),
            fmt::format("This extract has position {}, and the write was committed by position {}.", load.extract_lsn,
                        conflict.precedences.second),
            "Nothing was loaded. Take a new extract, or pass --on-ambiguous keep to leave those rows as they are."};
  }
  Error error = conflict.cause == ExtractConflict::Cause::kUnorderedExtract
                    ? make_error(ErrorCode::kInvalidParameterValue,
                                 "a published extract of table \"{}\" has some of the same keys, and this one cannot "
                                 "be ordered with it",
                                 table.name)
                    : make_error(ErrorCode::kInvalidParameterValue,
                                 "an update of table \"{}\" from a later extract is already published. It has some of "
                                 "the same keys, {}",
                                 table.name, describe_lost_effect(load, conflict));
  error.detail = fmt::format("This extract has position {}. The rows of the other count as written by position {}.",
                             load.extract_lsn, conflict.precedences.second);
  error.hint = "Nothing was loaded. Take a new extract, and give it a new label.";
  return error;
}

// Without an extract_conflict or a snapshot, any existing key is a conflict.
Task<Status> check_range(PageClient& page_client, std::shared_ptr<Semaphore> concurrency, const Table& table,
                         const OpenLoad& load, FindLoadConflict request,
                         std::optional<ExtractConflict> extract_conflict) {
  const Semaphore::Permit permit = co_await concurrency->acquire();
  if (extract_conflict) {
    request.precedences = extract_conflict->precedences;
    request.required_kind = extract_conflict->get_conflicting_kind();
    request.includes_first_commit = extract_conflict->cause == ExtractConflict::Cause::kExcludedRow;
  }
  if (load.begin.snapshot_lsn) request.precedences = {load.begin.snapshot_lsn, request.lsn};
  const Result<std::optional<KeyedVersion>> conflict = co_await page_client.find_load_conflict(request);
  SIDEDB_CO_TRY(conflict);
  if (!*conflict) co_return Ok{};
  if (load.begin.snapshot_lsn) co_return make_concurrent_write_error(table);
  if (extract_conflict) co_return make_extract_error(table, load, *extract_conflict);
  const std::string key_text = format_primary_key(table, (*conflict)->version.row);
  if (load.begin.statement) co_return make_unique_error(table, table.primary_key_name, key_text);
  co_return add_policy_explanation(
      make_error(ErrorCode::kUniqueViolation, "key {} already exists in table \"{}\"", key_text, table.name));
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

// The catalog lacks the upper bound of a legacy extract, so log nodes tell whether it has bounds on both sides of lsn.
Task<Result<std::optional<ExtractConflict>>> find_legacy_conflict(ClusterClients& clients, const Catalog& catalog,
                                                                  MapId table, Lsn lsn) {
  const LegacyExtract* previous = nullptr;
  for (const LegacyExtract& extract : catalog.legacy_extracts) {
    if (extract.table == table && extract.unix_microseconds != kTimeOfLsnExtract &&
        extract.lsn.value + kPrecedencesPerPosition <= lsn.value) {
      previous = &extract;
    }
  }
  if (previous == nullptr) co_return std::nullopt;
  const Result<LsnBounds> bounds = co_await clients.find_lsn_at_time(previous->unix_microseconds);
  if (bounds.has_error(ErrorCode::kInvalidParameterValue)) co_return std::nullopt;  // the clock was set back since
  SIDEDB_CO_TRY(bounds);
  if (!bounds->is_between_records || bounds->lower >= previous->lsn || lsn >= bounds->upper) co_return std::nullopt;
  co_return std::optional(
      ExtractConflict{.precedences = {previous->lsn, Lsn(previous->lsn.value + kPrecedencesPerPosition - 1)}});
}

}  // namespace

Task<Status> check_for_conflicts(LoadContext& context, const Catalog& prepared_catalog, const LoadManifest& manifest,
                                 Lsn seal_lsn) {
  if (!context.options.reverted_label.empty()) co_return Ok{};
  if (context.options.policy == ConflictPolicy::kReplace &&
      (!context.options.snapshot_lsn || context.options.is_corrected))
    co_return Ok{};
  ClusterClients& clients = context.resources.clients;
  CatalogPointer sealed_catalog;
  if (context.options.policy == ConflictPolicy::kKeepNewer) {
    // The seal has chosen the precedence, and other extracts may have been published just before it.
    SIDEDB_CO_ASSIGN(sealed_catalog, co_await clients.read_latest_catalog());
    SIDEDB_CO_TRY(context.check_is_open(*sealed_catalog));
    if (sealed_catalog->find_open_load(context.load)->seal_lsn != seal_lsn)
      co_return make_error(ErrorCode::kLoadNotSealed, "the seal at {} was invalidated", seal_lsn);
  }
  const Catalog& catalog = sealed_catalog ? *sealed_catalog : prepared_catalog;
  const OpenLoad& load = *catalog.find_open_load(context.load);
  const auto concurrency = std::make_shared<Semaphore>(kConcurrentCheckCount);
  std::vector<Task<Status>> checks;
  for (const PlannedTable& planned : context.plan.tables) {
    const Table& table = *planned.table;
    std::vector<std::optional<ExtractConflict>> conflicts;
    if (load.begin.policy != ConflictPolicy::kKeepNewer) {
      conflicts.emplace_back();
    } else {
      std::ranges::copy(list_extract_conflicts(catalog, load, table.id), std::back_inserter(conflicts));
      SIDEDB_CO_ASSIGN(const auto legacy_conflict,
                       co_await find_legacy_conflict(clients, catalog, table.id, context.options.since_lsn));
      if (legacy_conflict) conflicts.push_back(legacy_conflict);
    }
    if (conflicts.empty()) continue;
    const auto objects = std::ranges::equal_range(manifest.objects, table.id, {}, &LoadObject::map);
    for (const Shard& shard : catalog.find_map(table.id)->shards) {
      if (std::ranges::none_of(objects, [&](const LoadObject& object) { return object.range.overlaps(shard.range); })) {
        continue;
      }
      for (const auto& conflict : conflicts) {
        checks.push_back(check_range(clients.get_page_client(), concurrency, table, load,
                                     {context.load, table.id, shard.range, seal_lsn}, conflict));
      }
    }
  }
  if (checks.empty()) co_return Ok{};
  co_return co_await run_check_at_seal(context, seal_lsn, combine_checks(std::move(checks)));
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

Error make_concurrent_write_error(const Table& table) {
  return {ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update",
          fmt::format("Another transaction wrote one of the rows of table \"{}\" while a large write ran.", table.name),
          "Nothing was written. Retry the transaction, or divide the statement into parts within the row budget."};
}

Error add_policy_explanation(Error error) {
  error.hint =
      "Nothing was loaded. --on-conflict replace overwrites existing rows; --on-conflict keep-newer overwrites only "
      "those that have not changed since --since.";
  return error;
}

}  // namespace sidedb
