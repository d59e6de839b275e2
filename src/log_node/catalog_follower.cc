#include "log_node/catalog_follower.h"

#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// A busy log is applied in batches of this duration.
constexpr Duration kApplyInterval = 5ms;
constexpr Duration kIdleInterval = 200ms;
// A reader that is further behind gets the whole catalog.
constexpr size_t kMaximumRecentRecords = 1024;
constexpr size_t kMaximumRecentRecordBytes = size_t{1} << 20;
// Ranges of catalog changes that are closer are joined. Reading the records between them costs no further extent.
constexpr uint64_t kMinimumChangeRangeGapBytes = uint64_t{256} << 10;
// The directory's fixed reserve covers a checkpoint of up to this size.
constexpr uint64_t kUnreservedCheckpointBytes = uint64_t{1} << 20;
// The catalog is measured again once it may have grown by this fraction.
constexpr uint64_t kCatalogGrowthDivisor = 8;
constexpr uint32_t kMaximumLabelPageSize = 1000;
constexpr ptrdiff_t kMaximumEarlierTerms = 1000;
// Of the client that has supplied a time.
constexpr int64_t kMaximumClockErrorMicroseconds = 5'000'000;

// A checkpoint rewrites all labels and record times on the log's disk. If there are many, it waits for enough new log
// that it adds only a small part to the bytes written.
bool is_checkpoint_due(const LogCheckpoint& previous, Lsn lsn) {
  constexpr uint64_t kBytesPerLabel = 100;
  constexpr uint64_t kSmallCheckpointBytes = uint64_t{1} << 20;
  constexpr uint64_t kLogBytesPerCheckpointByte = 16;
  const uint64_t label_count = previous.catalog->published_loads.size() + previous.catalog->expiring_loads.size();
  const uint64_t size_bytes = label_count * kBytesPerLabel + previous.record_times->size() * sizeof(RecordInterval);
  return size_bytes <= kSmallCheckpointBytes ||
         lsn.value >= previous.position.lsn.value + size_bytes * kLogBytesPerCheckpointByte;
}

}  // namespace

Task<> CatalogFollower::follow_log() {
  LsnWatermark& commit_watermark = store_.get_commit_watermark();
  spawn(advance_checkpoints());
  for (;;) {
    const Status status = co_await apply_next_records();
    checkpoint_notifier_.notify();
    if (!status) {
      // A damaged entry or a checkpoint from a peer.
      co_await sleep_for(kIdleInterval);
    } else if (applied_watermark_.get_lsn().value + kMaximumLogEntryBytes < commit_watermark.get_lsn().value) {
      co_await yield_to_loop();
    } else {
      co_await sleep_for(kApplyInterval);
      co_await commit_watermark.wait_until(Lsn(applied_watermark_.get_lsn().value + 1), kIdleInterval);
    }
  }
}

Task<Status> CatalogFollower::apply_next_records() {
  if (const LogCheckpoint checkpoint = store_.get_checkpoint();
      checkpoint.position.lsn > applied_watermark_.get_lsn()) {
    record_times_.restore_intervals(*checkpoint.record_times, checkpoint.abandoned_times);
    spans_.discard_open_transactions();
    publish_catalog(checkpoint.catalog, checkpoint.position.lsn);
    measure_catalog();
  }
  CatalogPointer catalog = catalog_;
  const auto apply_record = [&](Lsn lsn, std::string_view catalog_changes) -> Status {
    SIDEDB_ASSIGN(const std::vector<CatalogChange> changes, parse_catalog_changes(catalog_changes));
    if (std::holds_alternative<StartTerm>(changes.front())) spans_.discard_open_transactions();
    unmeasured_bytes_ += catalog_changes.size();
    const Lsn previous_catalog_lsn = catalog->lsn;
    SIDEDB_ASSIGN(catalog, catalog->apply(changes, lsn));
    remember_record({previous_catalog_lsn, lsn, std::string(catalog_changes)});
    return Ok{};
  };
  const int64_t current_time = get_unix_microseconds();
  Lsn visited_lsn = applied_watermark_.get_lsn();
  const auto visit_record = [&](Lsn lsn, const LogRecord& record) {
    const Lsn begin_lsn = std::exchange(visited_lsn, lsn);
    record_times_.add_record(lsn, record.size, record.unix_microseconds, current_time, record.durable);
    if (const std::optional<TransactionPart> part = parse_transaction_part(record, lsn)) spans_.add_part(*part, lsn);
    if (record.catalog_changes.empty()) return true;
    add_change_range(begin_lsn, lsn);
    const Status applied = apply_record(lsn, record.catalog_changes);
    if (!applied) {
      get_environment().terminate_node(
          fmt::format("the committed record at LSN {} does not apply to the catalog: {}", lsn, applied.get_error()));
    }
    return applied.is_ok();
  };
  SIDEDB_CO_ASSIGN(const Lsn applied_lsn, co_await scanner_.scan_records(applied_watermark_.get_lsn(), visit_record));
  publish_catalog(std::move(catalog), applied_lsn);
  if (unmeasured_bytes_ > std::max(kUnreservedCheckpointBytes, catalog_bytes_ / kCatalogGrowthDivisor)) {
    measure_catalog();
  }
  reserve_checkpoint_space();
  co_return Ok{};
}

void CatalogFollower::measure_catalog() {
  catalog_bytes_ = serialize(catalog_).size();
  unmeasured_bytes_ = 0;
}

void CatalogFollower::reserve_checkpoint_space() {
  const uint64_t size_bytes = catalog_bytes_ + record_times_.estimate_stored_bytes();
  const uint64_t maximum_bytes = size_bytes + catalog_bytes_ / kCatalogGrowthDivisor;
  directory_.reserve_checkpoint_space(size_bytes > kUnreservedCheckpointBytes ? maximum_bytes : 0);
}

void CatalogFollower::add_change_range(Lsn begin_lsn, Lsn end_lsn) {
  if (!change_ranges_.empty()) {
    const auto last = std::prev(change_ranges_.end());
    if (last->first >= end_lsn) return;  // a failed scan is repeated
    if (last->first.value + kMinimumChangeRangeGapBytes >= begin_lsn.value) {
      begin_lsn = last->second;
      change_ranges_.erase(last);
    }
  }
  change_ranges_.emplace(end_lsn, begin_lsn);
}

Task<> CatalogFollower::advance_checkpoints() {
  for (;;) {
    co_await checkpoint_notifier_.wait_without_timeout();
    Status status = co_await advance_checkpoint();
    if (status) status = co_await update_first_readable_checkpoint();
    // A full disk, a damaged entry or a checkpoint from a peer.
    if (!status) co_await sleep_for(kIdleInterval);
  }
}

Task<Status> CatalogFollower::advance_checkpoint() {
  const Lsn read_lsn = std::min(acceptor_.get_truncation_lsn(), applied_watermark_.get_lsn());
  const std::optional<LogPosition> position = store_.find_checkpoint_position(spans_.limit_truncation(read_lsn));
  if (!position) co_return Ok{};
  LogCheckpoint checkpoint = store_.get_checkpoint();
  const bool is_space_short = directory_.get_available_bytes() < directory_.get_disk_bytes();
  if (!is_space_short && !is_checkpoint_due(checkpoint, position->lsn)) co_return Ok{};
  change_ranges_.erase(change_ranges_.begin(), change_ranges_.upper_bound(checkpoint.position.lsn));
  SIDEDB_CO_ASSIGN(checkpoint.catalog, co_await compute_catalog(checkpoint, position->lsn));
  checkpoint.position = *position;
  std::vector<LogPosition> term_ends = store_.list_term_ends();
  std::erase_if(term_ends, [&](LogPosition end) { return end.term >= position->term; });
  checkpoint.earlier_term_ends.assign(term_ends.end() - std::min(std::ssize(term_ends), kMaximumEarlierTerms),
                                      term_ends.end());
  checkpoint.record_times = record_times_.copy_stored_intervals();
  checkpoint.abandoned_times = record_times_.copy_abandoned_times();
  co_return co_await store_.install_checkpoint(std::move(checkpoint));
}

Task<Result<CatalogPointer>> CatalogFollower::compute_catalog(const LogCheckpoint& checkpoint, Lsn lsn) {
  CatalogPointer catalog = checkpoint.catalog;
  for (Lsn replayed_lsn = checkpoint.position.lsn; replayed_lsn < lsn;) {
    const auto range = change_ranges_.upper_bound(replayed_lsn);
    if (range == change_ranges_.end() || range->second >= lsn) break;
    const Lsn begin_lsn = std::max(range->second, replayed_lsn);
    replayed_lsn = std::min(range->first, lsn);
    SIDEDB_CO_ASSIGN(catalog, co_await replay_changes(std::move(catalog), begin_lsn, replayed_lsn));
  }
  co_return catalog;
}

Task<Result<CatalogPointer>> CatalogFollower::replay_changes(CatalogPointer catalog, Lsn begin_lsn, Lsn end_lsn) {
  Result<CatalogPointer> result = std::move(catalog);
  const auto visit_record = [&](Lsn lsn, const LogRecord& record) {
    if (!record.catalog_changes.empty()) {
      const auto changes = parse_catalog_changes(record.catalog_changes);
      result = changes ? (*result)->apply(*changes, lsn) : changes.get_error();
    }
    return result && lsn < end_lsn;
  };
  Lsn lsn = begin_lsn;
  for (; lsn < end_lsn; co_await yield_to_loop()) {
    SIDEDB_CO_ASSIGN(const Lsn next_lsn, co_await scanner_.scan_records(lsn, visit_record, end_lsn));
    SIDEDB_CO_TRY(result);
    if (std::exchange(lsn, next_lsn) == next_lsn) break;  // the log's tail was replaced
  }
  if (lsn != end_lsn)
    co_return make_error(ErrorCode::kUnavailable, "the log has no record that ends at LSN {}", end_lsn);
  co_return result;
}

Task<Status> CatalogFollower::update_first_readable_checkpoint() {
  const LogCheckpoint checkpoint = store_.get_checkpoint();
  spans_.remove_spans_until(checkpoint.position.lsn);
  const Lsn lsn = spans_.find_first_readable_lsn(checkpoint.position.lsn);
  if (lsn <= first_readable_checkpoint_.position.lsn) co_return Ok{};
  SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await compute_catalog(checkpoint, lsn));
  const std::scoped_lock lock(mutex_);
  first_readable_checkpoint_.position.lsn = lsn;
  first_readable_checkpoint_.catalog = std::move(catalog);
  co_return Ok{};
}

LogCheckpoint CatalogFollower::get_first_readable_checkpoint() {
  LogCheckpoint checkpoint = store_.get_checkpoint();
  const std::scoped_lock lock(mutex_);
  return first_readable_checkpoint_.position.lsn > checkpoint.position.lsn ? first_readable_checkpoint_ : checkpoint;
}

void CatalogFollower::remember_record(RecentRecord record) {
  const std::scoped_lock lock(mutex_);
  // A checkpoint from a peer skips records, and a failed scan repeats them.
  if (!recent_records_.empty() && recent_records_.back().lsn != record.previous_catalog_lsn) {
    recent_records_.clear();
    recent_record_bytes_ = 0;
  }
  recent_record_bytes_ += record.changes.size();
  recent_records_.push_back(std::move(record));
  while (recent_records_.size() > kMaximumRecentRecords || recent_record_bytes_ > kMaximumRecentRecordBytes) {
    recent_record_bytes_ -= recent_records_.front().changes.size();
    recent_records_.pop_front();
  }
}

void CatalogFollower::publish_catalog(CatalogPointer catalog, Lsn applied_lsn) {
  {
    const std::scoped_lock lock(mutex_);
    catalog_.swap(catalog);
  }
  applied_watermark_.advance_to(applied_lsn);
  if (catalog_->members == catalog->members) return;
  acceptor_.learn_configuration(*catalog_->members);
  for (const auto& [name, member] : *catalog_->members) membership_watermark_.advance_to(member->version);
}

Task<Result<CatalogPointer>> CatalogFollower::wait_for_catalog(Lsn minimum_lsn, uint32_t timeout_ms) {
  if (!co_await applied_watermark_.wait_until(minimum_lsn, timeout_ms * 1ms)) {
    co_return make_error(ErrorCode::kTimeout, "the log node's catalog is at LSN {}, before minimum_lsn {}",
                         applied_watermark_.get_lsn(), minimum_lsn);
  }
  const std::scoped_lock lock(mutex_);
  co_return catalog_;
}

Task<Result<CatalogUpdate>> CatalogFollower::read_catalog(ReadCatalog request) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await wait_for_catalog(request.minimum_lsn, request.timeout_ms));
  CatalogUpdate update;
  if (catalog->lsn <= request.known_lsn) co_return update;
  const std::scoped_lock lock(mutex_);
  auto record = std::ranges::find(recent_records_, request.known_lsn, &RecentRecord::previous_catalog_lsn);
  if (!request.known_lsn || record == recent_records_.end() || recent_records_.back().lsn < catalog->lsn) {
    co_return CatalogUpdate{omit_labels(catalog)};
  }
  for (; record != recent_records_.end(); ++record) update.changes.emplace_back(record->lsn, record->changes);
  co_return update;
}

Task<Result<LabelPage>> CatalogFollower::read_labels(ReadLabels request) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await wait_for_catalog(request.minimum_lsn, request.timeout_ms));
  const uint32_t limit = std::min(request.limit, kMaximumLabelPageSize);
  LabelPage page{.term = catalog->term, .last_expired_label = catalog->last_expired_label};
  for (const PublishedLoads* loads : {&catalog->published_loads, &catalog->expiring_loads}) {
    const PublishedLoads::Iterator first = loads->find_lower_bound(request.first_label);
    page.loads.insert(first, first + std::min<ptrdiff_t>(limit, loads->end() - first));
  }
  while (page.loads.size() > limit) page.loads.erase(std::prev(page.loads.end()));
  co_return page;
}

Task<Result<LsnBounds>> CatalogFollower::find_lsn_at_time(FindLsnAtTime request) {
  if (request.unix_microseconds > get_unix_microseconds() + kMaximumClockErrorMicroseconds) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "--since is in the future, by the clock of the cluster");
  }
  SIDEDB_CO_TRY(co_await wait_for_catalog(request.minimum_lsn, request.timeout_ms));
  co_return record_times_.find_position(request.unix_microseconds);
}

Task<Result<Members>> CatalogFollower::read_members(ReadMembers request) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await wait_for_catalog(request.minimum_lsn, request.timeout_ms));
  co_return *catalog->members;
}

Task<Result<SettingOverrides>> CatalogFollower::read_setting_overrides() {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await wait_for_catalog(Lsn(), 0));
  co_return catalog->settings;
}

Task<Result<CatalogPointer>> CatalogFollower::read_stored_catalog(Lsn end_lsn) {
  const LogCheckpoint checkpoint = store_.get_checkpoint();
  return replay_changes(checkpoint.catalog, checkpoint.position.lsn, end_lsn);
}

Task<Result<Members>> CatalogFollower::wait_for_members(WaitForMembers request) {
  if (!co_await membership_watermark_.wait_until(Lsn(request.known_version.value + 1), request.timeout_ms * 1ms)) {
    co_return Members();
  }
  SIDEDB_CO_ASSIGN(Members members, co_await read_members({}));
  std::erase_if(members, [&](const auto& entry) {
    return entry.second->version <= request.known_version && !is_quorum_role(entry.second->role);
  });
  co_return members;
}

Task<Result<PlacementSummary>> CatalogFollower::summarize_placement(SummarizePlacement request) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await wait_for_catalog(request.minimum_lsn, request.timeout_ms));
  co_return sidedb::summarize_placement(*catalog, request.servers);
}

}  // namespace sidedb
