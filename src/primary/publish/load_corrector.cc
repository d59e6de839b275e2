#include "primary/publish/load_corrector.h"

#include "bulk_load/driver/conflict_check.h"
#include "common/row_update.h"
#include "primary/engine_state.h"
#include "primary/publish/load_footprint.h"

namespace sidedb {
namespace {

constexpr size_t kCollectedCommitCount = 1024;
// Fewer keys use the page servers' foreground path, because transactions may be waiting for the result.
constexpr size_t kIndividualProbeCount = 128;
constexpr size_t kBulkProbeKeyCount = 512;
constexpr size_t kConcurrentBulkProbeCount = 4;
constexpr size_t kRecheckedRowsPerStep = 256;
constexpr uint64_t kCorrectorMemoryDivisor = 4;
constexpr uint64_t kChangedRowOverheadBytes = 128;

}  // namespace

LoadCorrector::LoadCorrector(SharedState& shared, std::unique_ptr<RowRecheck> recheck, Lsn snapshot_lsn)
    : shared_(shared),
      recheck_(std::move(recheck)),
      snapshot_lsn_(snapshot_lsn),
      history_owner_(shared.owners.create_owner()),
      collected_lsn_(snapshot_lsn) {
  history_owner_->set_snapshot(snapshot_lsn);
}

Lsn LoadCorrector::collect_commits() {
  const MapId table = recheck_->get_table().id;
  for (const Lsn end_lsn = shared_.sequencer.get_visible_lsn(); status_ && collected_lsn_ < end_lsn;) {
    const auto commits = shared_.sequencer.list_commits_after(collected_lsn_, kCollectedCommitCount);
    if (shared_.sequencer.get_dropped_lsn() > collected_lsn_ ||
        memory_bytes_ > shared_.settings.memory_bytes / kCorrectorMemoryDivisor) {
      Error error = make_concurrent_write_error(recheck_->get_table());
      error.detail = "The rows that other transactions wrote during a large write exceed a quarter of memory_bytes.";
      status_ = std::move(error);
      break;
    }
    for (const WriteSetPointer& commit : commits) {
      collected_lsn_ = commit->get_commit_lsn();
      for (const auto& [map, key] : commit->get_reused_keys()) {
        if (map == table) record_write(*key, nullptr);
      }
      if (const WriteSet::VersionMap* versions = commit->find_map_writes(table)) {
        for (const auto& [key, version] : *versions) record_write(key, version.row);
      }
    }
    if (commits.size() < kCollectedCommitCount) collected_lsn_ = std::max(collected_lsn_, end_lsn);
  }
  return status_ ? collected_lsn_ : Lsn::get_maximum();
}

void LoadCorrector::record_write(const std::string& key, const RowPointer& row) {
  const auto [entry, is_new] = rows_.try_emplace(key);
  ChangedRow& changed = entry->second;
  if (changed.membership == ChangedRow::Membership::kOutside) return;
  if (is_new) {
    unknown_rows_.push_back(&*entry);
    memory_bytes_ += key.size() + kChangedRowOverheadBytes;
  }
  replace_row(changed.current, row);
  changed.commit_lsn = collected_lsn_;
  changed.was_deleted |= !row;
  if (changed.membership == ChangedRow::Membership::kLoaded) mark_as_pending(*entry);
}

void LoadCorrector::replace_row(RowPointer& destination, RowPointer row) {
  memory_bytes_ += (*row).size() - (*destination).size();
  destination = std::move(row);
}

void LoadCorrector::mark_as_pending(Entry& entry) {
  if (!std::exchange(entry.second.is_pending, true)) pending_rows_.push_back(&entry);
}

Task<Status> LoadCorrector::probe_changed_keys(LoopState& loop, const OpenLoad& load) {
  const Semaphore::Permit permit = co_await probe_mutex_.acquire();
  // After the failure of a worker, another load may have other rows.
  if (probed_load_ && probed_load_ != load.id && !rows_.empty())
    status_ = make_concurrent_write_error(recheck_->get_table());
  probed_load_ = load.id;
  collect_commits();
  SIDEDB_CO_TRY(status_);
  std::vector<Entry*> entries;
  for (Entry* entry : std::exchange(unknown_rows_, {})) {
    if (may_contain_key(load, recheck_->get_table().id, entry->first)) {
      entries.push_back(entry);
    } else {
      entry->second.membership = ChangedRow::Membership::kOutside;
      replace_row(entry->second.current, nullptr);
    }
  }
  std::ranges::sort(entries, {}, &Entry::first);
  const auto probe =
      entries.size() > kIndividualProbeCount ? &LoadCorrector::probe_in_bulk : &LoadCorrector::probe_individually;
  // Each task has its own key range, so they mostly ask different servers.
  const auto probe_range = [&](std::span<Entry* const> rest) -> Task<Status> {
    while (!rest.empty()) {
      const Result<size_t> probed_count = co_await (this->*probe)(loop, load, rest);
      if (!probed_count) unknown_rows_.insert(unknown_rows_.end(), rest.begin(), rest.end());
      SIDEDB_CO_TRY(probed_count);
      loop.metrics.publish_probes.add(*probed_count);
      rest = rest.subspan(*probed_count);
    }
    co_return Ok{};
  };
  std::vector<Task<Status>> ranges;
  for (size_t i = 0; i < kConcurrentBulkProbeCount; ++i) {
    const size_t begin = entries.size() * i / kConcurrentBulkProbeCount;
    const size_t end = entries.size() * (i + 1) / kConcurrentBulkProbeCount;
    ranges.push_back(probe_range(std::span(entries).subspan(begin, end - begin)));
  }
  for (const Status& status : co_await wait_for_all(std::move(ranges))) SIDEDB_CO_TRY(status);
  co_return status_;
}

Task<Result<size_t>> LoadCorrector::probe_in_bulk(LoopState& loop, const OpenLoad& load,
                                                  std::span<Entry* const> entries) {
  ProbeLoad request{load.id, load.seal_lsn, recheck_->get_table().id};
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  const ShardMap* map = catalog->find_map(request.map);
  if (map == nullptr) co_return make_error(ErrorCode::kLoadAborted, "table {} was dropped", request.map);
  const KeyRange& range = map->find_shard_for_key(entries.front()->first).range;
  for (const Entry* entry : entries.first(std::min(entries.size(), kBulkProbeKeyCount))) {
    if (range.contains(entry->first)) request.keys.push_back(entry->first);
  }
  SIDEDB_CO_ASSIGN(ProbeLoad::Response results, co_await loop.page_client->probe_load(request));
  std::vector<std::optional<RowVersion>> versions;
  for (size_t i = 0; i < std::min(results.size(), request.keys.size()) && results[i].is_known; ++i)
    versions.push_back(std::move(results[i].version));
  if (versions.empty()) co_return co_await probe_individually(loop, load, entries);
  SIDEDB_CO_TRY(co_await store_probe_results(loop, entries, versions));
  co_return versions.size();
}

Task<Result<size_t>> LoadCorrector::probe_individually(LoopState& loop, const OpenLoad& load,
                                                       std::span<Entry* const> entries) {
  // Only the load's version is used, so the server need not wait for anything after the seal.
  const ReadPosition position{shared_.sequencer.get_visible_lsn(), load.seal_lsn};
  std::vector<Task<Result<RowReadResult>>> probes;
  for (const Entry* entry : entries.first(std::min(entries.size(), kIndividualProbeCount))) {
    probes.push_back(loop.page_client->read_row(
        {recheck_->get_table().id, entry->first, position, load.id, /*is_staged_only=*/true}));
  }
  std::vector<std::optional<RowVersion>> versions;
  for (Result<RowReadResult>& result : co_await wait_for_all(std::move(probes))) {
    SIDEDB_CO_TRY(result);
    versions.push_back(std::move(result->staged_version));
  }
  SIDEDB_CO_TRY(co_await store_probe_results(loop, entries, versions));
  co_return versions.size();
}

// After an error, the membership of entries is still unknown.
Task<Status> LoadCorrector::store_probe_results(LoopState& loop, std::span<Entry* const> entries,
                                                std::span<const std::optional<RowVersion>> versions) {
  std::vector<Task<Result<RowReadResult>>> reads;
  for (size_t i = 0; i < versions.size() && !recheck_->can_evaluate(); ++i) {
    if (!versions[i]) continue;
    reads.push_back(
        loop.page_client->read_row({recheck_->get_table().id, entries[i]->first, {snapshot_lsn_, snapshot_lsn_}}));
  }
  const std::vector<Result<RowReadResult>> snapshot_rows = co_await wait_for_all(std::move(reads));
  for (const Result<RowReadResult>& result : snapshot_rows) {
    if (result.has_error(ErrorCode::kSnapshotTooOld)) status_ = make_concurrent_write_error(recheck_->get_table());
    SIDEDB_CO_TRY(status_);
    SIDEDB_CO_TRY(result);
  }
  auto snapshot_row = snapshot_rows.begin();
  for (size_t i = 0; i < versions.size(); ++i) {
    ChangedRow& changed = entries[i]->second;
    changed.membership = versions[i] ? ChangedRow::Membership::kLoaded : ChangedRow::Membership::kOutside;
    if (!versions[i]) {
      replace_row(changed.current, nullptr);
      continue;
    }
    if (versions[i]->kind == VersionKind::kRow) replace_row(changed.loaded, RowPointer(versions[i]->row));
    if (!recheck_->can_evaluate()) replace_row(changed.at_snapshot, RowPointer((*snapshot_row++)->version.row));
    mark_as_pending(*entries[i]);
  }
  co_return Ok{};
}

void LoadCorrector::reset_mutations() {
  for (const auto& [key, row] : corrected_rows_->rows) mark_as_pending(*rows_.find(key));
  corrected_rows_ = std::make_shared<CorrectedRows>();
}

Status LoadCorrector::append_mutations(std::string& output, size_t maximum_bytes) {
  for (; status_ && !pending_rows_.empty() && output.size() < maximum_bytes; pending_rows_.pop_front()) {
    pending_rows_.front()->second.is_pending = false;
    status_ = append_correction(output, *pending_rows_.front());
  }
  if (status_ && pending_rows_.empty()) status_ = check_no_row_has_moved();
  return status_;
}

Result<RowRecheck::Outcome> LoadCorrector::recheck_row(ChangedRow& changed) {
  RowRecheck::Outcome outcome;
  if (!changed.was_deleted) {
    SIDEDB_ASSIGN(outcome, recheck_->recheck_row({*changed.current, *changed.at_snapshot, *changed.loaded}));
  }
  excluded_row_count_->add_rows(int64_t{!outcome.is_selected} -
                                std::exchange(changed.is_excluded, !outcome.is_selected));
  return outcome;
}

Task<Status> LoadCorrector::count_excluded_rows(LoopState& loop, std::string label) {
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  const OpenLoad* load = catalog->find_open_load(label);
  if (load == nullptr || !load->seal_lsn) co_return Ok{};
  // The publish repeats a probe or a recheck that fails here, perhaps for a later version of the row.
  std::ignore = co_await probe_changed_keys(loop, *load);
  for (size_t i = 0, row_count = pending_rows_.size(); i < std::min(row_count, pending_rows_.size()); ++i) {
    std::ignore = recheck_row(pending_rows_[i]->second);
    if ((i + 1) % kRecheckedRowsPerStep == 0) co_await yield_to_loop();
  }
  co_return status_;
}

Status LoadCorrector::check_row_count() const {
  if (excluded_row_count_->matches_report()) return Ok{};
  Error error = make_concurrent_write_error(recheck_->get_table());
  error.detail = "A concurrent transaction has changed the number of rows that the large write has reported.";
  error.hint = "Nothing was written. Retry the transaction, or run the statement outside a transaction block.";
  return error;
}

Status LoadCorrector::append_correction(std::string& output, Entry& entry) {
  auto& [key, changed] = entry;
  SIDEDB_ASSIGN(const RowRecheck::Outcome outcome, recheck_row(changed));
  const RowPointer row = outcome.is_selected ? outcome.row : changed.current;
  const bool is_load_correct =
      changed.current && changed.loaded ? row && *row == update_row_columns(*changed.current, *changed.loaded) : !row;
  // An excluded row always gets a mutation, by whose stamp a keep-newer load tells it from the rows of this load.
  if (outcome.is_selected && is_load_correct && !corrected_rows_->rows.contains(key)) return Ok{};
  if (!outcome.is_selected && (!first_excluded_lsn_ || changed.commit_lsn < first_excluded_lsn_))
    first_excluded_lsn_ = changed.commit_lsn;
  replace_row(corrected_rows_->rows[key], row);
  append_mutation(output, {recheck_->get_table().id, row ? VersionKind::kRow : VersionKind::kTombstone, key, *row});
  if (!outcome.row) return Ok{};
  // As with the load's own rows, the replaced entries remain until a sweep.
  return recheck_->list_added_entries(key, *changed.current, *row, [&](MapId index, std::string_view index_entry) {
    append_mutation(output, {index, VersionKind::kRow, index_entry, {}});
  });
}

Status LoadCorrector::check_no_row_has_moved() const {
  SIDEDB_ASSIGN(const std::vector<std::string> keys,
                shared_.relocations.list_changed_keys(recheck_->get_table().id, snapshot_lsn_));
  for (const std::string& key : keys) {
    const auto entry = rows_.find(key);
    if (entry != rows_.end() && entry->second.membership == ChangedRow::Membership::kLoaded)
      return make_concurrent_write_error(recheck_->get_table());
  }
  return Ok{};
}

Error make_missing_corrector_error(const OpenLoad& load) {
  return make_error(ErrorCode::kLoadAborted, "the statement of load \"{}\" is not running on this primary",
                    load.begin.label);
}

}  // namespace sidedb
