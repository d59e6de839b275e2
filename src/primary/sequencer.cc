#include "primary/sequencer.h"

#include "catalog/log_record.h"
#include "catalog/skipped_positions.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumConditionCommits = 32;
constexpr uint64_t kUsableReserveBytes = uint64_t{1} << 20;
// The space that a sync of one small record takes on a log disk.
constexpr uint64_t kMinimumWriteBytes = 4096;
// After a smaller step back of the clock, records keep the latest time until the clock reaches it again.
constexpr int64_t kMaximumIgnoredStepMicroseconds = 1'000'000;

bool is_server_removal(const CatalogChange& change) {
  const auto* put = std::get_if<PutMember>(&change);
  return put != nullptr && put->member.role == Role::kPageServer && put->member.state == MemberState::kRemoved;
}

std::string make_empty_record() {
  std::string record;
  begin_log_record(record, {});
  return record;
}

}  // namespace

Sequencer::Sequencer(LogWriter& log) : log_(log), catalog_{log.get_initial_catalog()} {
  const Lsn term_start_lsn = catalog_.catalog->lsn;
  catalog_lsn_ = term_start_lsn;
  visible_lsn_ = term_start_lsn;
  for (const auto& [id, shard_map] : catalog_.catalog->maps) {
    maps_.emplace(id, std::make_shared<MapState>(id, shard_map->table, term_start_lsn));
  }
}

CatalogSnapshot Sequencer::get_catalog() const {
  const std::scoped_lock lock(catalog_mutex_);
  return catalog_;
}

MapStatePointer Sequencer::find_map(MapId map) const {
  const std::scoped_lock lock(catalog_mutex_);
  const auto found = maps_.find(map);
  return found == maps_.end() ? nullptr : found->second;
}

Status Sequencer::check_log_space(uint64_t record_bytes) const {
  if (has_log_space(record_bytes)) return Ok{};
  Error error = make_error(ErrorCode::kDiskFull, "the disks of the log nodes have no space for the commit");
  error.hint =
      "The log is truncated once every page server has flushed it. Start those that are down, use smaller "
      "transactions, or enlarge the disks.";
  return error;
}

bool Sequencer::try_use_log_reserve(uint64_t record_bytes, bool is_repeatable) {
  const std::scoped_lock lock(append_mutex_);
  const uint64_t used_bytes = used_reserve_bytes_ + record_bytes + kMinimumWriteBytes;
  if (used_bytes > (is_repeatable ? kUsableReserveBytes / 2 : kUsableReserveBytes)) return false;
  used_reserve_bytes_ = used_bytes;
  return true;
}

Result<Lsn> Sequencer::append_record(AppendRequest request) {
  const std::scoped_lock lock(append_mutex_);
  const int64_t now = collect_commit_advances();
  const uint64_t skipped_count = request.changes.empty() ? 0 : count_skipped_positions(request.changes);
  const Lsn lsn(visible_lsn_.load(std::memory_order_relaxed).value + compute_report_bytes() + request.record.size() +
                skipped_count);
  if (request.condition != nullptr) SIDEDB_TRY(check_condition(*request.condition));
  CatalogPointer catalog;
  if (!request.changes.empty()) {
    SIDEDB_ASSIGN(catalog, apply_changes(request, lsn));
  }
  if (request.writes) {
    request.writes->set_commit_lsn(lsn);
    request.owner->set_commit_lsn(lsn);
    const bool is_large = is_large_commit(*request.writes);
    const uint64_t memory_bytes = request.writes->estimate_memory_bytes();
    (is_large ? large_commit_bytes_ : small_commit_bytes_).fetch_add(memory_bytes, std::memory_order_relaxed);
    (is_large ? appended_bytes_.large_bytes : appended_bytes_.small_bytes) += memory_bytes;
    commits_.push_back(std::move(request.writes));
  }
  if (catalog) {
    install_catalog(std::move(catalog), request);
  } else {
    visible_lsn_ = lsn;
  }
  if (used_reserve_bytes_ > 0 && has_log_space(0)) used_reserve_bytes_ = 0;
  // Last, because from here on a scan may read the commit, and every later snapshot must then include it.
  append_with_time(request.record, now, skipped_count);
  return lsn;
}

bool Sequencer::is_clock_set_back(int64_t unix_microseconds) const {
  return latest_unix_microseconds_ - unix_microseconds > kMaximumIgnoredStepMicroseconds;
}

int64_t Sequencer::collect_commit_advances() {
  while (true) {
    const int64_t now = get_unix_microseconds();
    if (!log_.take_commit_advances(unreported_advances_)) return now;
  }
}

uint64_t Sequencer::compute_report_bytes() const {
  return unreported_advances_.size() > 1 ? (unreported_advances_.size() - 1) * make_empty_record().size() : 0;
}

void Sequencer::append_with_time(std::string& record, int64_t now, uint64_t skipped_count) {
  // A commit precedes a --since from the time at which it became durable. A record can report only one such time, so
  // each earlier advance gets an empty record, which is dated to that advance.
  for (const DurablePosition& advance : unreported_advances_) {
    reported_advance_ = advance;
    if (&advance == &unreported_advances_.back()) break;
    std::string report = make_empty_record();
    finish_log_record(report, advance.unix_microseconds, advance);
    log_.append(report);
  }
  unreported_advances_.clear();
  const auto append = [&](std::string& bytes, int64_t unix_microseconds) {
    finish_log_record(bytes, unix_microseconds, reported_advance_);
    const Lsn lsn =
        skipped_count == 0 ? log_.append(bytes) : log_.append_with_skip(bytes, std::exchange(skipped_count, 0));
    SIDEDB_CHECK(lsn == get_visible_lsn(), "record has LSN {} instead of {}", lsn, get_visible_lsn());
  };
  if (!is_clock_set_back(now)) {
    latest_unix_microseconds_ = std::max(latest_unix_microseconds_, now);
    return append(record, latest_unix_microseconds_);
  }
  // This record gets the time before the step, which followed the last sample, and an empty one the time after it.
  append(record, std::exchange(latest_unix_microseconds_, now) + 2 * kClockSampleInterval / 1us);
  std::string empty_record = make_empty_record();
  visible_lsn_ = Lsn(get_visible_lsn().value + empty_record.size());
  append(empty_record, now);
}

void Sequencer::sample_clock() {
  {
    const std::scoped_lock lock(append_mutex_);
    const int64_t now = get_unix_microseconds();
    latest_unix_microseconds_ = std::max(latest_unix_microseconds_, now);
    if (!is_clock_set_back(now)) return;
  }
  std::ignore = append_changes({});  // cannot fail without changes
}

Result<Lsn> Sequencer::append_changes(const std::vector<CatalogChange>& changes, Lsn controller_epoch) {
  std::string record;
  begin_log_record(record, changes);
  return append_record({.record = record, .changes = changes, .controller_epoch = controller_epoch});
}

std::shared_ptr<const void> Sequencer::defer_server_removals() const {
  const std::scoped_lock lock(append_mutex_);
  return removal_guard_;
}

Result<CatalogPointer> Sequencer::apply_changes(const AppendRequest& request, Lsn lsn) const {
  const Catalog& catalog = *catalog_.catalog;
  if (request.controller_epoch && request.controller_epoch != catalog.controller_epoch) {
    return make_error(ErrorCode::kPreconditionFailed, "controller epoch {} was replaced by epoch {}",
                      request.controller_epoch, catalog.controller_epoch);
  }
  if (removal_guard_.use_count() > 1 && std::ranges::any_of(request.changes, is_server_removal)) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "a transaction that may place shards on the server is committing");
  }
  return catalog.apply(request.changes, lsn);
}

void Sequencer::add_new_maps(const Catalog& catalog, const AppendRequest& request) {
  for (const MapStatePointer& map : request.new_maps) maps_.emplace(map->get_id(), map);
  for (const CatalogChange& change : request.changes) {
    const auto* put = std::get_if<PutTable>(&change);
    if (put == nullptr) continue;
    for (const MapId id : put->table.list_maps()) {
      MapStatePointer& map = maps_[id];
      if (!map) map = std::make_shared<MapState>(id, put->table.id, Lsn());
      map->set_table(put->table.id);
      if (!map->is_private()) continue;
      map->set_created_lsn(catalog.lsn);
      if (catalog_.catalog->find_table(put->table.get_object_id())) map->set_first_complete_lsn(catalog.lsn);
    }
  }
}

void Sequencer::install_catalog(CatalogPointer catalog, const AppendRequest& request) {
  const Lsn lsn = catalog->lsn;
  const CatalogPointer previous_catalog = catalog_.catalog;
  for (const CatalogChange& change : request.changes) {
    const auto* publish = std::get_if<PublishLoad>(&change);
    if (publish == nullptr) continue;
    const OpenLoad& load = *previous_catalog->find_open_load(publish->load);
    for (const MapId table : load.begin.tables) {
      for (const MapId map : catalog->find_table(table)->list_maps()) {
        maps_.at(map)->apply_publish(load, lsn);
        if (catalog->find_table(table)->is_staging) maps_.at(map)->set_first_complete_lsn(lsn);
      }
    }
    last_publish_record_bytes_ = request.record.size();
  }
  const std::scoped_lock lock(catalog_mutex_);
  if (catalog->access != previous_catalog->access) catalog_.schema_lsn = lsn;
  if (catalog->schema_version != previous_catalog->schema_version) {
    catalog_.schema_lsn = lsn;
    add_new_maps(*catalog, request);
    for (const auto& [id, map] : maps_) {
      if (catalog->find_map(id) == nullptr) map->mark_dropped();
    }
    std::erase_if(maps_, [](const auto& map) { return map.second->is_dropped(); });
  }
  catalog_.catalog = std::move(catalog);
  // In this order and under the mutex, whoever sees one of the catalog and the snapshot also sees the other.
  catalog_lsn_ = lsn;
  visible_lsn_ = lsn;
}

std::pair<Lsn, CommitBytes> Sequencer::get_appended_bytes() const {
  const std::scoped_lock lock(append_mutex_);
  return {get_visible_lsn(), appended_bytes_};
}

std::vector<WriteSetPointer> Sequencer::list_commits_after(Lsn lsn, size_t limit) const {
  const std::scoped_lock lock(append_mutex_);
  return copy_commits_after(lsn, limit);
}

std::vector<WriteSetPointer> Sequencer::copy_commits_after(Lsn lsn, size_t limit) const {
  const auto first = std::ranges::upper_bound(commits_, lsn, {}, &WriteSet::get_commit_lsn);
  return {first, first + std::min<ptrdiff_t>(limit, commits_.end() - first)};
}

Status Sequencer::check_condition(const AppendCondition& condition) const {
  const std::vector<WriteSetPointer> commits = copy_commits_after(condition.checked_lsn, kMaximumConditionCommits + 1);
  if (commits.size() <= kMaximumConditionCommits) return condition.check_commits(commits);
  return make_error(ErrorCode::kPreconditionFailed, "more than {} commits follow LSN {}", kMaximumConditionCommits,
                    condition.checked_lsn);
}

Sequencer::CommitPin Sequencer::pin_commits() {
  const std::scoped_lock lock(pin_mutex_);
  return CommitPin(this, {*pinned_lsns_.insert(get_visible_lsn())});
}

void Sequencer::CommitUnpinner::operator()(Sequencer* sequencer) const {
  const std::scoped_lock lock(sequencer->pin_mutex_);
  sequencer->pinned_lsns_.erase(sequencer->pinned_lsns_.find(lsn));
}

Lsn Sequencer::get_pinned_lsn() const {
  const std::scoped_lock lock(pin_mutex_);
  return pinned_lsns_.empty() ? Lsn::get_maximum() : *pinned_lsns_.begin();
}

size_t Sequencer::drop_commits_until(Lsn lsn, size_t limit) {
  std::vector<WriteSetPointer> dropped;
  dropped.reserve(limit);
  {
    const std::scoped_lock lock(append_mutex_);
    // The caller's loop also accepts connections, and removing this much takes about 0.3 ms.
    constexpr uint64_t kMaximumDroppedBytes = uint64_t{128} << 10;
    uint64_t dropped_bytes = 0;
    while (dropped.size() < limit && dropped_bytes < kMaximumDroppedBytes && !commits_.empty() &&
           commits_.front()->get_commit_lsn() <= lsn) {
      dropped.push_back(std::move(commits_.front()));
      commits_.pop_front();
      dropped_bytes += dropped.back()->estimate_memory_bytes();
    }
    // Under the mutex, so that whoever lists the commits and then reads it notices a gap.
    if (!dropped.empty()) dropped_lsn_ = dropped.back()->get_commit_lsn();
  }
  // The bytes leave the counts first, so that other commits do not wait for the removal.
  uint64_t small_bytes = 0;
  for (const WriteSetPointer& commit : dropped) {
    if (is_large_commit(*commit)) {
      large_commit_bytes_ -= commit->estimate_memory_bytes();
    } else {
      small_bytes += commit->estimate_memory_bytes();
    }
  }
  small_commit_bytes_ -= small_bytes;
  for (WriteSetPointer& commit : dropped) std::exchange(commit, nullptr)->remove_recent_versions();
  return dropped.size();
}

}  // namespace sidedb
