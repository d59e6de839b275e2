#include "page_server/persistence/checkpointer.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kCheckpointInterval = 1s;
// A checkpoint describes all replicas. So that thousands of them cost no more, a periodic one waits until its size has
// been earned: at this rate, and by this fraction of the log's and the server's other writes.
constexpr uint64_t kEarnedBytesPerMillisecond = 32;
constexpr uint64_t kWrittenBytesPerEarnedByte = 32;
constexpr uint64_t kTypicalBytesPerReplica = 200;

}  // namespace

Checkpointer::Checkpointer(ReplicaStore& store, DataDirectory& directory, LabelStore& labels, Executor& pool,
                           FileNameSet orphan_files)
    : store_(store),
      directory_(directory),
      labels_(labels),
      pool_(pool),
      flushed_lsn_(store.compute_flushed_lsn()),
      tracked_files_(list_file_names(store.get_view()->replicas)),
      orphan_files_(std::move(orphan_files)) {
  record_file_ranges();
}

Task<> Checkpointer::write_checkpoints() {
  for (;;) {
    co_await request_notifier_.wait_for(kCheckpointInterval);
    std::erase_if(pins_, [](const auto& pin) { return pin.second.expiration_time <= get_monotonic_time(); });
    if (!is_recovering()) release_orphan_files();
    const bool has_write_error = directory_.get_file_system().clear_write_error();
    // A restart replays catalog changes far more slowly than mutations.
    const bool has_same_catalog = store_.get_view()->catalog->lsn == durable_catalog_lsn_;
    if (!has_write_error && has_same_catalog && is_durable(requested_number_) &&
        measure_earned_bytes() < due_earned_bytes_)
      continue;
    store_.advance_idle_replicas();
    if (!has_write_error && is_durable(requested_number_) && durable_view_.lock() == store_.get_view() &&
        durable_position_ == store_.get_catalog_position() && list_unused_files().empty()) {
      continue;
    }
    Status status = co_await write_next_checkpoint();
    if (status && has_write_error) {
      status = co_await run_blocking(pool_, [&] { return directory_.check_writability(); });
    }
    is_unwritable_ = status.has_error(ErrorCode::kIoError);
    if (!status) {
      spdlog::warn("checkpoint failed: {}", status.get_error());
      // A file that cannot be removed stays tracked, for the next attempt.
      if (status.has_error(ErrorCode::kDiskFull)) std::ignore = co_await remove_files_of_removed_shards();
      request_checkpoint();
      co_await sleep_for(kCheckpointInterval);
    }
  }
}

uint64_t Checkpointer::measure_earned_bytes() const {
  const uint64_t written_bytes = directory_.get_file_system().get_written_bytes() + store_.get_applied_lsn().value;
  return (get_monotonic_time() - start_time_) / 1ms * kEarnedBytesPerMillisecond +
         written_bytes / kWrittenBytesPerEarnedByte;
}

Task<Status> Checkpointer::write_next_checkpoint() {
  const Semaphore::Permit permit = co_await file_mutex_.acquire();
  const uint64_t number = ++started_number_;
  record_file_ranges();
  const ServerCheckpoint checkpoint = make_checkpoint(store_);
  const std::weak_ptr<const ServerView> view = store_.get_view();
  const Lsn catalog_lsn = store_.get_view()->catalog->lsn;
  const Lsn flushed_lsn = store_.compute_flushed_lsn();
  const std::vector<std::string> unused_files = list_unused_files();
  SIDEDB_CO_TRY(co_await labels_.write_labels());
  SIDEDB_CO_ASSIGN(durable_checksum_,
                   co_await run_blocking(pool_, [&] { return write_checkpoint(directory_, checkpoint); }));
  due_earned_bytes_ = measure_earned_bytes() + checkpoint.replicas.size() * kTypicalBytesPerReplica;
  durable_catalog_lsn_ = catalog_lsn;
  durable_number_ = number;
  durable_view_ = view;
  durable_position_ = checkpoint.catalog_position;
  flushed_lsn_ = flushed_lsn;

  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&] { return directory_.remove_files(unused_files); }));
  for (const std::string& file_name : unused_files) tracked_files_.erase(file_name);
  while (!collection_waiters_.empty() && collection_waiters_.begin()->first <= number) {
    collection_waiters_.extract(collection_waiters_.begin()).mapped().set_value({});
  }
  co_return Ok{};
}

Task<bool> Checkpointer::verify_checkpoint() {
  const Semaphore::Permit permit = co_await file_mutex_.acquire();
  if (!durable_checksum_) co_return true;
  const Result<uint64_t> checksum = co_await run_blocking(pool_, [&] { return read_checkpoint_checksum(directory_); });
  if (checksum && *checksum == *durable_checksum_) co_return true;
  spdlog::warn("{} is missing, corrupt or outdated; writing it again", directory_.get_checkpoint_path());
  request_checkpoint();
  co_return false;
}

std::vector<std::string> Checkpointer::list_unused_files() const {
  FileNameSet used_files = list_file_names(store_.get_view()->replicas);
  for (const auto& [pin_id, pin] : pins_) used_files.insert(pin.file_names.begin(), pin.file_names.end());
  std::vector<std::string> unused_files;
  std::ranges::set_difference(tracked_files_, used_files, std::back_inserter(unused_files));
  return unused_files;
}

void Checkpointer::record_file_ranges() {
  std::erase_if(file_ranges_, [&](const auto& entry) {
    return !tracked_files_.contains(entry.first) && !orphan_files_.contains(entry.first);
  });
  for (const ServerViewPointer view = store_.get_view(); const ReplicaPointer& replica : view->replicas) {
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) {
        file_ranges_.try_emplace(get_file_name(*segment), replica->map, segment->get_summary().range);
      }
    }
  }
}

Task<Status> Checkpointer::remove_files_of_removed_shards() {
  std::vector<std::string> file_names = list_unused_files();
  std::ranges::copy_if(orphan_files_, std::back_inserter(file_names),
                       [&](const std::string& file_name) { return !is_file_in_use(file_name); });
  std::erase_if(file_names, [&, view = store_.get_view()](const std::string& file_name) {
    const auto found = file_ranges_.find(file_name);
    if (found == file_ranges_.end()) return true;
    const auto& [map, range] = found->second;
    return !std::ranges::all_of(view->find_overlapping_replicas(map, range), &Replica::is_abandoned);
  });
  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&] { return directory_.remove_files(file_names); }));
  for (const std::string& file_name : file_names) {
    tracked_files_.erase(file_name);
    orphan_files_.erase(file_name);
  }
  co_return Ok{};
}

uint64_t Checkpointer::request_checkpoint() {
  request_notifier_.notify();
  return requested_number_ = started_number_ + 1;
}

void Checkpointer::track_file(std::string file_name) { tracked_files_.insert(std::move(file_name)); }

void Checkpointer::track_run(const SortedRun& run) {
  for (const SegmentPointer& segment : run.segments) track_file(get_file_name(*segment));
}

Task<Ok> Checkpointer::collect_files(std::vector<std::string> file_names) {
  for (std::string& file_name : file_names) track_file(std::move(file_name));
  const Future<> collected;
  collection_waiters_.emplace(request_checkpoint(), collected);
  co_return co_await collected;
}

void Checkpointer::add_pin(uint64_t pin_id, FileNameSet file_names, Duration duration) {
  pins_[pin_id] = {std::move(file_names), get_monotonic_time() + duration};
}

void Checkpointer::release_pin(uint64_t pin_id) { pins_.erase(pin_id); }

bool Checkpointer::is_file_in_use(const std::string& file_name) const {
  return std::ranges::any_of(pins_, [&](const auto& pin) { return pin.second.file_names.contains(file_name); }) ||
         std::ranges::any_of(store_.get_view()->replicas, [&](const ReplicaPointer& replica) {
           return replica->find_segment(file_name) != nullptr;
         });
}

void Checkpointer::orphan_all_files() {
  orphan_files_.merge(list_file_names(store_.get_view()->replicas));
  orphan_files_.merge(std::exchange(tracked_files_, {}));
}

}  // namespace sidedb
