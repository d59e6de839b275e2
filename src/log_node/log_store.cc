#include "log_node/log_store.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr std::string_view kCheckpointFileName = "checkpoint";
constexpr size_t kMaximumWriteBytes = size_t{2} << 20;
constexpr uint64_t kMaximumUnwrittenBytes = uint64_t{64} << 20;
constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kMaximumFileCheckInterval = 1s;

bool is_well_formed(const LogEntry& entry) {
  return !entry.bytes.empty() && entry.bytes.size() <= kMaximumLogEntryBytes && entry.previous_term <= entry.term &&
         (entry.ends_record() || entry.boundary_lsn <= entry.start_lsn);
}

// True if the truncated part of the log contained position, or may have: the ends of very old terms are unknown.
bool may_precede_checkpoint(LogPosition position, const LogCheckpoint& checkpoint) {
  const std::vector<LogPosition>& term_ends = checkpoint.earlier_term_ends;
  if (position.term > checkpoint.position.term) return false;
  if (position.term == checkpoint.position.term || term_ends.empty() || position.term < term_ends.front().term) {
    return position.lsn < checkpoint.position.lsn;
  }
  const auto term_end = std::ranges::find(term_ends, position.term, &LogPosition::term);
  return term_end != term_ends.end() && position.lsn <= term_end->lsn;
}

Error make_truncation_error(Lsn from_lsn, Lsn start_lsn) {
  return make_error(ErrorCode::kLogTruncated, "LSN {} is before the log's start at {}", from_lsn, start_lsn);
}

}  // namespace

LogStore::LogStore(LogDirectory& directory, const Settings& settings)
    : directory_(directory),
      cache_limit_bytes_(settings.log_file_bytes),
      file_check_interval_(std::min<Duration>(settings.scrub_interval_ms * 1ms, kMaximumFileCheckInterval)),
      write_thread_(get_environment().create_thread_pool("log-write", 1, Priority::kInteractive)),
      read_pool_(get_environment().create_thread_pool("log-disk-read", 2, Priority::kForeground)) {}

Task<Result<LogStore::RecoveryResult>> LogStore::recover_log() {
  const auto checkpoint = co_await directory_.read_metadata<LogCheckpoint>(kCheckpointFileName);
  if (checkpoint) {
    checkpoint_ = *checkpoint;
  } else if (checkpoint.has_error(ErrorCode::kDataCorrupted)) {
    spdlog::error("the log's checkpoint is damaged: {}", checkpoint.get_error());
  } else if (!checkpoint.has_error(ErrorCode::kUndefinedFile)) {
    co_return checkpoint.get_error();
  }
  const LogPosition start = checkpoint_.position;
  history_ = TermHistory(start);
  boundary_ = start;
  RecoveryResult result{.highest_term = start.term, .highest_boundary = start};
  SIDEDB_CO_ASSIGN(const LogDirectory::WriteEvidence evidence, co_await run_blocking(write_thread_, [&] {
                     return directory_.open_files([&](ScannedEntry scanned, const auto& file) {
                       replay_entry(std::move(scanned), file, result);
                     });
                   }));
  result.mark = evidence.mark;
  result.has_unlisted_file = evidence.has_unlisted_file;
  if (evidence.mark && evidence.mark->position > result.highest_boundary) {
    result.lost_position = std::max(result.lost_position, evidence.mark->position);
  }
  if (checkpoint.has_error(ErrorCode::kDataCorrupted) && !result.lost_position.lsn && !boundary_.lsn) {
    result.lost_position = kUnknownPosition;
  }
  if (evidence.tail.last_write_end > result.highest_boundary) result.uncertain_position = *evidence.tail.last_write_end;
  if (evidence.tail.has_unreadable_tail || evidence.lacks_file) result.uncertain_position = kUnknownPosition;
  flushed_ = boundary_;
  advance_commit(start);

  // The last write may be readable without being durable, and if its fsync failed, another fsync would not help. So it
  // is written again, and the node's recovery ends only after that. The flush mark proves the fsync, which saves the
  // space for that copy on a full disk.
  if (directory_.is_space_short() && evidence.mark && evidence.mark->position == history_.get_end()) co_return result;
  batch_ = cache_.list_entries(start.lsn, std::numeric_limits<size_t>::max());
  unwritten_entries_.assign(batch_.begin(), batch_.end());
  for (const LogEntryPointer& entry : batch_) appended_bytes_ += entry->bytes.size();
  co_return result;
}

// Leaves in cache_ the entries of the last write that changed the log.
void LogStore::replay_entry(ScannedEntry scanned, const std::shared_ptr<const LogFile>& file, RecoveryResult& result) {
  const LogEntry& entry = scanned.entry;
  if (!is_well_formed(entry)) return;  // like an entry with a wrong checksum
  result.highest_term = std::max(result.highest_term, entry.term);
  last_written_sequence_ = file->name.sequence;
  if (entry.start_lsn < checkpoint_.position.lsn) {
    history_ = TermHistory(checkpoint_.position);
    boundary_ = checkpoint_.position;
    extents_ = {};
    cache_ = {};
    result.lost_position = {};
  } else if (!history_.contains(entry.get_start())) {
    result.lost_position = entry.get_boundary();
  } else if (!history_.contains(entry.get_end())) {
    history_.add_entry(entry);
    boundary_ = entry.get_boundary();
    result.highest_boundary = std::max(result.highest_boundary, boundary_);
    extents_.add_entry(entry, file, scanned.offset);
    if (scanned.starts_write) cache_ = {};
    cache_.add_entry(std::make_shared<LogEntry>(std::move(scanned.entry)));
    result.lost_position = {};
  }
}

Task<> LogStore::run_maintenance(std::function<bool()> may_release_files) {
  TimePoint file_check_time = get_monotonic_time();
  for (bool was_disk_full = false;;) {
    if (get_monotonic_time() >= file_check_time + file_check_interval_) {
      file_check_time = get_monotonic_time();
      co_await directory_.verify_log_files();
    }
    uint64_t first_needed_sequence = 0;
    if (may_release_files()) {
      const std::scoped_lock lock(mutex_);
      extents_.remove_extents_before(checkpoint_.position.lsn);
      first_needed_sequence = extents_.find_first_file_sequence().value_or(last_written_sequence_);
    }
    const Status status = terminate_on_io_error(co_await directory_.maintain_files(first_needed_sequence));
    if (!status && !was_disk_full) spdlog::warn("cannot preallocate a log file: {}", status.get_error());
    was_disk_full = !status;
    {
      const std::scoped_lock lock(mutex_);
      schedule_write();
    }
    co_await directory_.wait_for_file_switch(kMaintenanceInterval);
  }
}

LogPositions LogStore::get_positions() const {
  const std::scoped_lock lock(mutex_);
  return {checkpoint_.position, committed_, std::max(flushed_, checkpoint_.position), boundary_, history_.get_end()};
}

TermHistory LogStore::get_history() const {
  const std::scoped_lock lock(mutex_);
  return history_;
}

LogCheckpoint LogStore::get_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return checkpoint_;
}

std::vector<LogPosition> LogStore::list_term_ends() const {
  const std::scoped_lock lock(mutex_);
  std::vector<LogPosition> term_ends = checkpoint_.earlier_term_ends;
  std::ranges::copy(history_.get_term_ends(), std::back_inserter(term_ends));
  return term_ends;
}

Result<LogPosition> LogStore::find_position(Lsn lsn) const {
  const std::scoped_lock lock(mutex_);
  if (lsn < checkpoint_.position.lsn) return make_truncation_error(lsn, checkpoint_.position.lsn);
  return LogPosition{history_.find_term(lsn), lsn};
}

Result<bool> LogStore::has_committed(LogPosition position) const {
  const std::scoped_lock lock(mutex_);
  const LogPosition start = checkpoint_.position;
  const LogPosition committed = std::max(committed_, start);
  if (position.lsn > committed.lsn && position.term >= committed.term) return false;
  if (may_precede_checkpoint(position, checkpoint_)) return true;
  if (position.lsn <= committed.lsn && history_.contains(position)) return true;
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the log, committed up to LSN {} of term {}, does not contain LSN {} of term {}", committed.lsn,
                    committed.term, position.lsn, position.term);
}

bool LogStore::append_entries(const LogEntries& entries) {
  const std::scoped_lock lock(mutex_);
  const bool is_accepted = std::ranges::all_of(entries, [this](const auto& entry) { return append_entry(entry); });
  schedule_write();
  return is_accepted;
}

bool LogStore::append_entry(const LogEntryPointer& entry) {
  if (!is_well_formed(*entry)) return false;
  if (entry->get_end().lsn <= checkpoint_.position.lsn || history_.contains(entry->get_end())) return true;
  if (!history_.contains(entry->get_start()) || entry->start_lsn < committed_.lsn ||
      appended_bytes_ - written_bytes_.get_lsn().value > kMaximumUnwrittenBytes) {
    return false;
  }
  history_.add_entry(*entry);
  boundary_ = entry->get_boundary();
  cache_.add_entry(entry);
  unwritten_entries_.push_back(entry);
  appended_bytes_ += entry->bytes.size();
  return true;
}

void LogStore::schedule_write() {
  if (unwritten_entries_.empty() || std::exchange(is_write_scheduled_, true)) return;
  // A write on the loop would save two wake-ups, but delay the confirmations of reads.
  write_thread_.post([this] { write_batch(); });
}

void LogStore::write_batch() {
  if (batch_.empty()) {
    const std::scoped_lock lock(mutex_);
    for (size_t bytes = 0; batch_.size() < unwritten_entries_.size() && bytes < kMaximumWriteBytes;) {
      batch_.push_back(unwritten_entries_[batch_.size()]);
      bytes += batch_.back()->bytes.size();
    }
  }
  const auto location = directory_.write_entries(batch_);
  std::unique_lock lock(mutex_);
  is_write_scheduled_ = false;
  if (!location) return;  // the disk is full; run_maintenance() schedules the batch again
  const uint64_t written_bytes = finish_write(*location);
  schedule_write();
  lock.unlock();  // the waiters need it as soon as they wake
  written_bytes_.advance_to(Lsn(written_bytes));
}

uint64_t LogStore::finish_write(const LogDirectory::WriteLocation& location) {
  uint64_t offset = location.offset;
  uint64_t written_bytes = written_bytes_.get_lsn().value;
  for (const LogEntryPointer& entry : batch_) {
    extents_.add_entry(*entry, location.file, offset);
    offset += get_stored_size(*entry);
    written_bytes += entry->bytes.size();
    unwritten_entries_.pop_front();
  }
  last_written_sequence_ = location.file->name.sequence;
  flushed_ = batch_.back()->get_boundary();
  batch_.clear();
  while (cache_.get_memory_bytes() > cache_limit_bytes_ && cache_.get_entry_count() > unwritten_entries_.size()) {
    cache_.remove_first_entry();
  }
  return written_bytes;
}

Task<bool> LogStore::wait_for_flush(Duration timeout) {
  const std::scoped_lock lock(mutex_);
  return written_bytes_.wait_until(Lsn(appended_bytes_), timeout);
}

void LogStore::advance_commit(LogPosition committed) {
  {
    const std::scoped_lock lock(mutex_);
    if (committed.term == boundary_.term) committed = std::min(committed, boundary_);
    if (committed.lsn <= committed_.lsn || !history_.contains(committed)) return;
    committed_ = committed;
  }
  commit_watermark_.advance_to(committed.lsn);
}

Task<Result<LogEntries>> LogStore::read_entries(Lsn from_lsn, size_t maximum_bytes) {
  LogExtent extent;
  {
    const std::scoped_lock lock(mutex_);
    if (from_lsn < checkpoint_.position.lsn) co_return make_truncation_error(from_lsn, checkpoint_.position.lsn);
    const Lsn cache_lsn = cache_.get_entry_count() > 0 ? cache_.get_first_entry().start_lsn : history_.get_end().lsn;
    if (from_lsn >= cache_lsn) co_return cache_.list_entries(from_lsn, maximum_bytes);
    const LogExtent* found_extent = extents_.find_extent(from_lsn);
    SIDEDB_CHECK(found_extent != nullptr, "LSN {} is neither in memory nor on disk", from_lsn);
    extent = *found_extent;
    extent.end_lsn = std::min(extent.end_lsn, cache_lsn);
  }
  co_return co_await read_stored_entries(std::move(extent), from_lsn);
}

Task<std::optional<Lsn>> LogStore::verify_extent(Lsn lsn) {
  LogExtent extent;
  {
    const std::scoped_lock lock(mutex_);
    lsn = std::max(lsn, checkpoint_.position.lsn);
    const LogExtent* found_extent = extents_.find_extent(lsn);
    if (!found_extent) co_return std::nullopt;
    extent = *found_extent;
  }
  std::ignore = co_await read_stored_entries(extent, lsn);
  co_return extent.end_lsn;
}

Task<Result<LogEntries>> LogStore::read_stored_entries(LogExtent extent, Lsn from_lsn) {
  auto entries = co_await run_blocking(read_pool_, [&] { return read_extent(extent, from_lsn); });
  if (entries) co_return entries;
  // The file may have been recycled during the read.
  if (const Lsn start_lsn = get_positions().start.lsn; from_lsn < start_lsn)
    co_return make_truncation_error(from_lsn, start_lsn);
  if (!has_damaged_entry_.exchange(true)) spdlog::error("cannot read the log: {}", entries.get_error());
  co_return entries;
}

std::optional<LogPosition> LogStore::find_checkpoint_position(Lsn limit_lsn) const {
  const std::scoped_lock lock(mutex_);
  // Extents describe the disk, which may not reflect the latest truncation yet.
  const std::optional<LogPosition> position = extents_.find_checkpoint_position(limit_lsn);
  return position && position->lsn > checkpoint_.position.lsn && history_.contains(*position) ? position : std::nullopt;
}

Task<Status> LogStore::repair_checkpoint() {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  if (co_await directory_.verify_metadata(kCheckpointFileName)) co_return Ok{};
  co_return co_await directory_.write_metadata(kCheckpointFileName, get_checkpoint());
}

Task<Status> LogStore::restart_with_checkpoint(LogCheckpoint checkpoint, std::string_view reason) {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  SIDEDB_CO_TRY(co_await directory_.write_metadata(kCheckpointFileName, std::move(checkpoint)));
  get_environment().restart_node(reason);
  co_return Ok{};
}

Task<Status> LogStore::install_checkpoint(LogCheckpoint checkpoint) {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  const LogPosition position = checkpoint.position;
  if (position.lsn <= get_positions().start.lsn) co_return Ok{};
  SIDEDB_CO_TRY(co_await directory_.write_metadata(kCheckpointFileName, checkpoint));
  {
    const std::scoped_lock lock(mutex_);
    if (!history_.contains(position) && committed_.lsn > position.lsn) {
      // An operator has accepted the loss of these commits. Only a restart lowers the commit position.
      get_environment().restart_node("the peers have continued without entries that were committed");
      co_return make_error(ErrorCode::kUnavailable, "the log node is restarting");
    }
    if (!history_.contains(position)) {
      cache_ = {};
      extents_ = {};
      boundary_ = position;
      flushed_ = position;
    }
    history_.advance_start(position);
    checkpoint_ = std::move(checkpoint);
  }
  advance_commit(position);
  co_return Ok{};
}

}  // namespace sidedb
