#include "primary/publish/conflict_checker.h"

#include "bulk_load/constraints/constraint_checker.h"
#include "bulk_load/driver/conflict_check.h"
#include "primary/publish/load_corrector.h"

namespace sidedb {
namespace {

constexpr size_t kCommitsPerBatch = 1024;
constexpr size_t kConcurrentProbes = 128;
constexpr size_t kKeysPerConstraintCheck = 1024;
// Each part reads one shard at a time, so the parts of a check run concurrently.
constexpr size_t kKeysPerPart = 32;

Task<Status> check_keys(ConstraintChecker& checker, MapId table, std::span<const std::string> keys,
                        const PreviewReader& previous) {
  std::vector<Task<Status>> parts;
  for (size_t first = 0; first < keys.size(); first += kKeysPerPart) {
    const auto part = keys.subspan(first, std::min(kKeysPerPart, keys.size() - first));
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

// A statement takes effect at its commit, and a later write may remove the violation until then. After
// kSerializationFailure the driver checks at a new seal, which reports the violation if it still exists.
Error defer_violation(Error error) {
  if (!format_sqlstate(error.code).starts_with("23")) return error;
  return {ErrorCode::kSerializationFailure, "could not serialize access due to concurrent update",
          "Other transactions wrote conflicting rows during each check of a large write's constraints.",
          "Nothing was written. Retry the transaction."};
}

}  // namespace

Task<Result<const LoadConstraints*>> ConflictChecker::read_constraints() {
  if (constraints_) co_return &*constraints_;
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  if (catalog->find_open_load(load_.id) == nullptr) {
    co_return make_error(ErrorCode::kLoadNotSealed, "load \"{}\" is not open", load_.begin.label);
  }
  SIDEDB_CO_ASSIGN(const UpdatedColumns columns, co_await read_updated_columns(*loop_.page_client, *catalog, load_));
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

Task<Result<SortedKeys>> ConflictChecker::list_staged_entries(MapId index, std::vector<std::string> prefixes) {
  SIDEDB_CO_ASSIGN(const LoadConstraints* constraints, co_await read_constraints());
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  const ShardMap* map = catalog->find_map(index);
  if (map == nullptr) co_return make_error(ErrorCode::kLoadNotSealed, "index {} was dropped", index);
  std::map<ShardId, SortedKeys> shard_prefixes;
  for (std::string& prefix : sort_keys(std::move(prefixes))) {
    shard_prefixes[map->find_shard_for_key(prefix).id].push_back(std::move(prefix));
  }
  std::vector<std::string> keys;
  const auto add_keys = [&](std::vector<PreviewRow>& entries) -> Task<Status> {
    for (PreviewRow& entry : entries) keys.push_back(std::move(entry.key));
    co_return Ok{};
  };
  const PreviewReader reader(*constraints, *loop_.page_client, {load_.id, load_.seal_lsn, priority_}, nullptr);
  std::vector<Task<Status>> reads;
  reads.reserve(shard_prefixes.size());
  for (const auto& [shard, part] : shard_prefixes) {
    reads.push_back(reader.read_prefixes(index, PreviewRows::kStaged, part, /*are_whole_keys=*/false, add_keys));
  }
  for (const Status& status : co_await wait_for_all(std::move(reads))) SIDEDB_CO_TRY(status);
  co_return sort_keys(std::move(keys));
}

void ConflictChecker::add_publish(const PublishedRows& publish) {
  if (needs_commits()) publishes_.push_back(publish);
}

Task<Status> ConflictChecker::check_commits_until(Lsn lsn) {
  SIDEDB_CO_ASSIGN(const LoadConstraints* constraints, co_await read_constraints());
  while (needs_commits() && checked_lsn_ < lsn) {
    const Status status = co_await check_next_writes(*constraints, lsn);
    if (status) continue;
    // With outdated definitions, the error means nothing.
    final_status_ =
        check_definitions_are_current(*shared_.sequencer.get_catalog().catalog, load_.begin, load_.seal_lsn);
    if (!final_status_) break;
    Error error = status.get_error();
    if (error.code == ErrorCode::kSnapshotTooOld) error.code = ErrorCode::kLoadNotSealed;
    if (load_.begin.statement) error = defer_violation(std::move(error));
    const bool needs_seal = (error.code == ErrorCode::kLoadNotSealed && !has_reason(error, kLoadFilesMissing)) ||
                            error.code == ErrorCode::kSerializationFailure;
    if (is_retryable(error.code) && !needs_seal) co_return error;
    final_status_ = std::move(error);
  }
  if (!needs_commits()) publishes_.clear();
  co_return final_status_;
}

// The statement changes no column of a constraint across rows, and the corrector checks the others.
Task<Status> ConflictChecker::probe_corrected_rows(Lsn lsn) {
  const std::shared_ptr<LoadCorrector> corrector = shared_.load_correctors.find_corrector(load_.begin.label);
  if (!corrector) co_return make_missing_corrector_error(load_);
  SIDEDB_CO_TRY(co_await corrector->probe_changed_keys(loop_, load_));
  checked_lsn_ = lsn;
  publishes_.clear();  // after one of the same table, the catalog refuses this load
  co_return Ok{};
}

Task<Status> ConflictChecker::check_next_writes(const LoadConstraints& constraints, Lsn lsn) {
  if (load_.begin.is_corrected) co_return co_await probe_corrected_rows(lsn);
  // One publish at a time bounds the size of a batch.
  if (!publishes_.empty()) lsn = std::min(lsn, publishes_.front().lsn);
  std::vector<WriteSetPointer> commits = shared_.sequencer.list_commits_after(checked_lsn_, kCommitsPerBatch);
  if (shared_.sequencer.get_dropped_lsn() > checked_lsn_) {
    co_return make_error(ErrorCode::kLoadNotSealed,
                         "the writes after the seal of load \"{}\" exceeded memory_bytes before they were checked",
                         load_.begin.label);
  }
  if (commits.size() == kCommitsPerBatch) lsn = std::min(lsn, commits.back()->get_commit_lsn());
  std::erase_if(commits, [&](const WriteSetPointer& commit) { return commit->get_commit_lsn() > lsn; });
  WriteBatch batch(load_, constraints);
  for (const WriteSetPointer& commit : commits) SIDEDB_CO_TRY(batch.add_commit(*commit));
  const bool has_publish = !publishes_.empty() && publishes_.front().lsn == lsn;
  if (has_publish) SIDEDB_CO_TRY(add_published_rows(batch, publishes_.front()));

  for (std::span<const WrittenRow> rows = batch.rows_with_forbidden_keys; !rows.empty();) {
    const size_t row_count = std::min(kConcurrentProbes, rows.size());
    SIDEDB_CO_TRY(co_await check_keys_are_not_loaded(rows.first(row_count)));
    rows = rows.subspan(row_count);
  }
  SIDEDB_CO_TRY(co_await check_constraints(constraints, batch, lsn));
  checked_lsn_ = lsn;
  if (has_publish) publishes_.pop_front();
  co_return Ok{};
}

Status ConflictChecker::add_published_rows(WriteBatch& batch, const PublishedRows& publish) {
  if (publish.rows) return batch.add_publish(publish);
  // The catalog has removed the seal of a kFail load of the same table.
  const auto is_checked = [&](MapId table) { return constraints_->get_tables().contains(table); };
  if (std::ranges::none_of(publish.load.tables, is_checked)) return Ok{};
  return make_error(ErrorCode::kLoadNotSealed, R"(load "{}" was published after the seal of load "{}")",
                    publish.load.label, load_.begin.label);
}

Task<Status> ConflictChecker::check_keys_are_not_loaded(std::span<const WrittenRow> rows) {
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
    if (results[i]->staged_version) co_return make_conflict_error(rows[i]);
  }
  co_return Ok{};
}

Task<Status> ConflictChecker::check_constraints(const LoadConstraints& constraints, WriteBatch& batch, Lsn lsn) {
  for (const auto& [index, values] : batch.unique_values) {
    std::vector<std::string> prefixes(values.size());
    std::ranges::transform(values, prefixes.begin(), &WriteBatch::UniqueValue::value);
    SIDEDB_CO_ASSIGN(const SortedKeys entries, co_await list_staged_entries(index, std::move(prefixes)));
    for (const auto& [table, key, value] : values) {
      const auto has_other_key = [&](std::string_view entry) { return entry.substr(value.size()) != key; };
      if (std::ranges::any_of(find_keys_with_prefix(entries, value), has_other_key)) {
        batch.previewed_keys[table].emplace_back(key);
      }
    }
  }
  PageClient& pages = *loop_.page_client;
  const PreviewReader previous(constraints, pages, {load_.id, checked_lsn_, priority_}, nullptr);
  ConstraintChecker checker(constraints, pages, {load_.id, lsn, priority_}, nullptr);
  for (auto& [table, keys] : batch.previewed_keys) {
    keys = sort_keys(std::move(keys));
    for (size_t first = 0; first < keys.size(); first += kKeysPerConstraintCheck) {
      const auto part = std::span(keys).subspan(first, std::min(kKeysPerConstraintCheck, keys.size() - first));
      SIDEDB_CO_TRY(co_await check_keys(checker, table, part, previous));
    }
  }
  if (checker.get_unscanned_keys().empty()) co_return Ok{};
  co_return make_unindexed_key_error(constraints, **checker.get_unscanned_keys().begin());
}

Error ConflictChecker::make_conflict_error(const WrittenRow& written) const {
  // The driver's check then finds out whether the row exists.
  if (written.is_published) {
    return make_error(ErrorCode::kLoadNotSealed, "another load has published a key of load \"{}\"", load_.begin.label);
  }
  const std::shared_ptr<const Table> table = shared_.sequencer.get_catalog().catalog->find_table(written.table);
  if (!table) return make_error(ErrorCode::kLoadAborted, "table {} was dropped", written.table);
  if (load_.begin.snapshot_lsn) return make_concurrent_write_error(*table);
  Error error = make_error(ErrorCode::kUniqueViolation, "a transaction wrote a key of load \"{}\" into table \"{}\"",
                           load_.begin.label, table->name);
  const TableCodec codec(*table);
  std::vector<Cell> cells(table->columns.size());
  if (codec.decode_row(written.row, cells))
    error.detail = fmt::format("Key {} already exists.", codec.get_primary_key_codec().format_key(cells));
  error.hint = "--on-conflict replace overwrites existing rows; keep-newer keeps those written after --since.";
  return error;
}

std::shared_ptr<ConflictChecker> ConflictCheckers::get_checker(const OpenLoad& load) {
  std::shared_ptr<ConflictChecker>& checker = checkers_[load.seal_lsn];
  if (!checker) checker = std::make_shared<ConflictChecker>(shared_, loop_, load);
  return checker;
}

void ConflictCheckers::add_publish(const PublishedRows& publish) {
  for (const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
       const auto& [id, load] : catalog->open_loads) {
    if (load.seal_lsn) get_checker(load)->add_publish(publish);
  }
}

Lsn ConflictCheckers::advance_checkers() {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  std::map<Lsn, std::shared_ptr<ConflictChecker>> active_checkers;
  for (const auto& [id, load] : catalog->open_loads) {
    if (!load.seal_lsn) continue;
    const std::shared_ptr<ConflictChecker>& checker = active_checkers[load.seal_lsn] = get_checker(load);
    // The publish repeats a failed check and reports its error.
    if (checker->needs_commits() && !checker->is_checking()) {
      spawn([](std::shared_ptr<ConflictChecker> running) -> Task<> {
        std::ignore = co_await running->check_commits();
      }(checker));
    }
  }
  checkers_ = std::move(active_checkers);
  return std::min(get_checked_lsn(), shared_.load_correctors.collect_commits());
}

Lsn ConflictCheckers::get_checked_lsn() const {
  Lsn checked_lsn = Lsn::get_maximum();
  for (const auto& [seal_lsn, checker] : checkers_) checked_lsn = std::min(checked_lsn, checker->get_checked_lsn());
  return checked_lsn;
}

}  // namespace sidedb
