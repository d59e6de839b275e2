#include "primary/publish/conflict_checker.h"

#include <absl/algorithm/container.h>

#include "types/table_codec.h"

namespace sidedb {
namespace {

constexpr size_t kCommitsPerBatch = 256;
constexpr size_t kConcurrentProbes = 128;

}  // namespace

Task<Status> ConflictChecker::check_commits() {
  const Lsn lsn = shared_.sequencer.get_visible_lsn();
  ++active_check_count_;
  const Semaphore::Permit permit = co_await check_mutex_.acquire();
  Status status = co_await check_commits_until(lsn);
  --active_check_count_;
  co_return status;
}

Task<Status> ConflictChecker::check_commits_until(Lsn lsn) {
  while (final_status_ && checked_lsn_ < lsn) {
    if (shared_.sequencer.get_dropped_lsn() > checked_lsn_) {
      final_status_ = make_error(
          ErrorCode::kLoadNotSealed,
          "the writes after the seal of load \"{}\" exceeded memory_bytes before they were checked", load_.begin.label);
      break;
    }
    const std::vector<WriteSetPointer> commits = shared_.sequencer.list_commits_after(checked_lsn_, kCommitsPerBatch);
    const std::vector<WrittenRow> rows = list_candidate_rows(commits);
    for (size_t first = 0; first < rows.size(); first += kConcurrentProbes) {
      SIDEDB_CO_TRY(
          co_await check_rows(std::span(rows).subspan(first, std::min(kConcurrentProbes, rows.size() - first))));
    }
    checked_lsn_ = commits.empty() ? lsn : commits.back()->get_commit_lsn();
  }
  co_return final_status_;
}

std::vector<ConflictChecker::WrittenRow> ConflictChecker::list_candidate_rows(
    const std::vector<WriteSetPointer>& commits) const {
  std::vector<WrittenRow> rows;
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
    if (!load.seal_lsn || load.begin.policy != ConflictPolicy::kFail) continue;
    const std::shared_ptr<ConflictChecker>& checker = active_checkers[load.seal_lsn] = get_checker(load);
    // The publish repeats a failed check and reports its error.
    if (!checker->is_checking()) {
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
