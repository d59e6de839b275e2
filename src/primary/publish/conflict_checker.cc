#include "primary/publish/conflict_checker.h"

#include <absl/algorithm/container.h>

#include "loader/constraints/constraint_checker.h"

namespace sidedb {
namespace {

constexpr size_t kCommitsPerBatch = 1024;
constexpr size_t kConcurrentProbes = 128;
constexpr size_t kKeysPerConstraintCheck = 1024;
// Each part reads one shard at a time, so the parts of a check run concurrently.
constexpr size_t kKeysPerPart = 32;

Task<Status> check_keys(ConstraintChecker& checker, MapId table, std::vector<std::string> keys,
                        const PreviewReader& previous) {
  keys = sort_keys(std::move(keys));
  std::vector<Task<Status>> parts;
  for (size_t first = 0; first < keys.size(); first += kKeysPerPart) {
    const auto part = std::span(keys).subspan(first, std::min(kKeysPerPart, keys.size() - first));
    parts.push_back(checker.check_written_keys(table, {part.begin(), part.end()}, previous));
  }
  for (const Status& status : co_await wait_for_all(std::move(parts))) SIDEDB_CO_TRY(status);
  co_return Ok{};
}

Error make_unindexed_key_error(const LoadConstraints& constraints, const CheckedForeignKey& key) {
  Error error = make_error(ErrorCode::kSerializationFailure,
                           R"(transactions removed keys from table "{}" during each check of foreign key "{}")",
                           constraints.get_table(key.parent_key.table).definition->name, key.definition->name);
  error.hint = fmt::format(R"(Create an index on the columns of the foreign key in table "{}".)",
                           constraints.get_table(key.child).definition->name);
  return error;
}

}  // namespace

Task<Result<const LoadConstraints*>> ConflictChecker::read_constraints() {
  if (constraints_) co_return &*constraints_;
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  const Lsn lsn = shared_.sequencer.get_visible_lsn();
  SIDEDB_CO_ASSIGN(const UpdatedColumns columns,
                   co_await read_updated_columns(*loop_.page_client, *catalog, load_, lsn));
  if (!constraints_) constraints_.emplace(*catalog, load_.begin, columns);
  co_return &*constraints_;
}

Task<Status> ConflictChecker::check_commits() {
  const Lsn lsn = shared_.sequencer.get_visible_lsn();
  ++active_check_count_;
  const Semaphore::Permit permit = co_await check_mutex_.acquire();
  Status status = co_await check_commits_until(lsn);
  --active_check_count_;
  co_return status;
}

Task<Status> ConflictChecker::check_commits_until(Lsn lsn) {
  SIDEDB_CO_ASSIGN(const LoadConstraints* constraints, co_await read_constraints());
  while (needs_commits() && checked_lsn_ < lsn) {
    const std::vector<WriteSetPointer> commits = shared_.sequencer.list_commits_after(checked_lsn_, kCommitsPerBatch);
    if (shared_.sequencer.get_dropped_lsn() > checked_lsn_) {
      final_status_ = make_error(
          ErrorCode::kLoadNotSealed,
          "the writes after the seal of load \"{}\" exceeded memory_bytes before they were checked", load_.begin.label);
      break;
    }
    const std::vector<WrittenRow> rows = list_candidate_rows(commits);
    for (size_t first = 0; first < rows.size(); first += kConcurrentProbes) {
      SIDEDB_CO_TRY(
          co_await check_rows(std::span(rows).subspan(first, std::min(kConcurrentProbes, rows.size() - first))));
    }
    if (Status status = co_await check_constraints(*constraints, commits); !status) {
      // With outdated definitions, the error means nothing.
      final_status_ =
          constraints->check_seal_is_current(*shared_.sequencer.get_catalog().catalog, load_.begin, load_.seal_lsn);
      const ErrorCode code = status.get_error().code;
      if (final_status_ && is_retryable(code) && code != ErrorCode::kSerializationFailure) co_return status;
      if (final_status_) final_status_ = std::move(status);
      break;
    }
    checked_lsn_ = commits.empty() ? lsn : commits.back()->get_commit_lsn();
  }
  co_return final_status_;
}

Task<Status> ConflictChecker::check_constraints(const LoadConstraints& constraints,
                                                const std::vector<WriteSetPointer>& commits) {
  if (commits.empty()) co_return Ok{};
  PageClient& pages = *loop_.page_client;
  const PreviewReader previous(constraints, pages, {load_.id, checked_lsn_, /*is_urgent=*/true}, nullptr);
  ConstraintChecker checker(constraints, pages, {load_.id, commits.back()->get_commit_lsn(), true}, nullptr);
  for (const auto& [id, table] : constraints.get_tables()) {
    const std::optional<std::vector<MapId>> indexes = constraints.list_covering_indexes(id);
    const bool checks_deletions = constraints.checks_write(id, /*is_deletion=*/true);
    std::vector<std::string> keys;
    for (const WriteSetPointer& commit : commits) {
      const WriteSet::VersionMap* versions = commit->find_map_writes(id);
      if (versions == nullptr) continue;
      const auto is_written = [&](MapId index) { return commit->find_map_writes(index) != nullptr; };
      const bool checks_rows = constraints.checks_write(id, /*is_deletion=*/false) &&
                               (!indexes || std::ranges::any_of(*indexes, is_written));
      for (const auto& [key, version] : *versions) {
        if (version.row ? checks_rows : checks_deletions) keys.push_back(key);
        if (keys.size() < kKeysPerConstraintCheck) continue;
        SIDEDB_CO_TRY(co_await check_keys(checker, id, std::exchange(keys, {}), previous));
      }
    }
    SIDEDB_CO_TRY(co_await check_keys(checker, id, std::move(keys), previous));
  }
  if (checker.get_unscanned_keys().empty()) co_return Ok{};
  co_return make_unindexed_key_error(constraints, **checker.get_unscanned_keys().begin());
}

std::vector<ConflictChecker::WrittenRow> ConflictChecker::list_candidate_rows(
    const std::vector<WriteSetPointer>& commits) const {
  std::vector<WrittenRow> rows;
  if (load_.begin.policy != ConflictPolicy::kFail) return rows;
  for (const WriteSetPointer& commit : commits) {
    for (const auto& [map, versions] : commit->get_maps()) {
      if (!absl::c_linear_search(load_.begin.tables, map->get_id())) continue;
      for (const auto& [key, version] : versions) {
        if (version.row && may_contain_key(load_, map->get_id(), key))
          rows.push_back({map->get_id(), key, *version.row});
      }
    }
  }
  return rows;
}

Task<Status> ConflictChecker::check_rows(std::span<const WrittenRow> rows) {
  // Only the load's version is used, so the server need not wait for anything after the seal.
  const ReadPosition position{shared_.sequencer.get_visible_lsn(), load_.seal_lsn};
  std::vector<Task<Result<RowReadResult>>> probes;
  for (const WrittenRow& row : rows) {
    probes.push_back(
        loop_.page_client->read_row({row.table, std::string(row.key), position, load_.id, /*is_staged_only=*/true}));
  }
  loop_.metrics.publish_probes.add(rows.size());
  const std::vector<Result<RowReadResult>> results = co_await wait_for_all(std::move(probes));
  for (size_t i = 0; i < rows.size(); ++i) {
    SIDEDB_CO_TRY(results[i]);
    if (results[i]->staged_version) co_return final_status_ = make_conflict_error(rows[i]);
  }
  co_return Ok{};
}

Error ConflictChecker::make_conflict_error(const WrittenRow& written) const {
  const std::shared_ptr<const Table> table = shared_.sequencer.get_catalog().catalog->find_table(written.table);
  if (!table) return make_error(ErrorCode::kLoadAborted, "table {} was dropped", written.table);
  Error error = make_error(ErrorCode::kUniqueViolation, "a transaction wrote a key of load \"{}\" into table \"{}\"",
                           load_.begin.label, table->name);
  const TableCodec codec(*table);
  std::vector<Cell> cells(table->columns.size());
  if (codec.decode_row(written.row, cells)) {
    error.detail = fmt::format("Key {} already exists.", codec.get_primary_key_codec().format_key(cells));
  }
  error.hint = "--on-conflict replace overwrites existing rows; keep-newer keeps those written after --since.";
  return error;
}

std::shared_ptr<ConflictChecker> ConflictCheckers::get_checker(const OpenLoad& load) {
  std::shared_ptr<ConflictChecker>& checker = checkers_[load.seal_lsn];
  if (!checker) checker = std::make_shared<ConflictChecker>(shared_, loop_, load);
  return checker;
}

Lsn ConflictCheckers::advance_checkers() {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  std::map<Lsn, std::shared_ptr<ConflictChecker>> active_checkers;
  Lsn checked_lsn = Lsn::get_maximum();
  for (const auto& [id, load] : catalog->open_loads) {
    if (!load.seal_lsn) continue;
    const std::shared_ptr<ConflictChecker>& checker = active_checkers[load.seal_lsn] = get_checker(load);
    // The publish repeats a failed check and reports its error.
    if (checker->needs_commits() && !checker->is_checking()) {
      spawn([](std::shared_ptr<ConflictChecker> running) -> Task<> {
        std::ignore = co_await running->check_commits();
      }(checker));
    }
    checked_lsn = std::min(checked_lsn, checker->get_checked_lsn());
  }
  checkers_ = std::move(active_checkers);
  return checked_lsn;
}

}  // namespace sidedb
