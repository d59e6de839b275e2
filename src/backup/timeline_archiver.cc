#include "backup/timeline_archiver.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <set>

#include "archive/archiver_status.h"
#include "archive/record_clock.h"
#include "backup/archive_ownership.h"
#include "bulk_load/memory_budget.h"
#include "catalog/skipped_positions.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr Duration kChunkInterval = 2s;
constexpr uint64_t kChunkBytes = uint64_t{16} << 20;
// Each batch costs a log node several wake-ups, so a smaller one is followed by a pause.
constexpr uint64_t kFullBatchBytes = uint64_t{128} << 10;
constexpr Duration kBatchPause = 50ms;
constexpr Duration kWatchInterval = 250ms;
constexpr Duration kArchiverRetryDelay = 1s;
// An idle cluster then gets no records of progress.
constexpr uint64_t kProgressBytes = uint64_t{1} << 20;
constexpr uint64_t kMaximumCheckpointLogBytes = uint64_t{128} << 20;
constexpr int64_t kCheckpointsPerRetention = 8;
constexpr int64_t kMaximumCheckpointIntervalMicroseconds = 1h / 1us;

// The log between two checkpoints. A loader keeps its rows in memory, which take as much if they do not compress.
uint64_t choose_checkpoint_log_bytes(const ClusterConfig& cluster) {
  uint64_t log_bytes = kMaximumCheckpointLogBytes;
  for (const NodeConfig* loader : cluster.list_active_nodes(Role::kLoader))
    log_bytes = std::min(log_bytes, MemoryBudget(loader->settings).working_bytes);
  return std::max(log_bytes, kChunkBytes);
}

// One timeline under one epoch. Its tasks share its ownership, and end soon after is_stopped_ is set.
class TimelineArchiver : public std::enable_shared_from_this<TimelineArchiver> {
 public:
  TimelineArchiver(ArchiverResources& resources, Timeline timeline, std::shared_ptr<const BackupState> state)
      : resources_(resources), timeline_(std::move(timeline)), state_(std::move(state)), epoch_(state_->epoch) {}

  // Returns why the timeline cannot be continued, or an empty string if this archiver was replaced.
  Task<Result<std::string>> run_tasks() {
    const Status status = co_await read_archive();
    if (status.has_error(ErrorCode::kDataCorrupted) || status.has_error(ErrorCode::kObjectNotInPrerequisiteState))
      co_return status.get_error().message;
    SIDEDB_CO_TRY(status);
    const Future<Ok> log_end = start_task(repeat_step(shared_from_this(), "log", &TimelineArchiver::archive_chunk));
    start_task(repeat_step(shared_from_this(), "checkpoints", &TimelineArchiver::maintain_archive));
    for (; !is_stopped_; co_await sleep_for(kWatchInterval)) {
      if (!co_await refresh_state()) continue;
      start_images();
      std::ignore = co_await record_progress();
    }
    co_await log_end;  // the log reader serves one timeline at a time
    co_return end_reason_;
  }

 private:
  using Self = std::shared_ptr<TimelineArchiver>;

  static Task<Ok> repeat_step(Self self, std::string activity, Task<Status> (TimelineArchiver::*run_step)()) {
    while (!self->is_stopped_) co_await self->record_outcome(activity, co_await (*self.*run_step)());
    co_return Ok{};
  }

  Task<> record_outcome(std::string activity, Status status) {
    if (status) errors_.erase(activity);
    if (status || is_stopped_) co_return;
    has_seen_error_ = true;
    if (!errors_.contains(activity))
      spdlog::warn("backup of the {} will be repeated: {}", activity, status.get_error());
    errors_.try_emplace(activity, status.get_error().message);
    co_await sleep_for(kArchiverRetryDelay);
  }

  void end_timeline(std::string reason) {
    if (!std::exchange(is_stopped_, true)) end_reason_ = std::move(reason);
  }

  Task<Result<TimelineHead>> read_stored_head() {
    co_return co_await run_blocking(resources_.log_pool,
                                    [this, state = state_] { return read_own_head(timeline_, *state); });
  }

  Task<Status> read_archive() {
    SIDEDB_CO_ASSIGN(head_, co_await read_stored_head());
    SIDEDB_CO_TRY(co_await read_checkpoint_names());
    report_restorable_time();
    first_position_ = head_.first;
    // The base's record is in the catalog of the present log, so it needs no confirmation.
    log_end_ = {head_.log_end.term, std::max(head_.log_end.lsn, state_->base_lsn)};
    SIDEDB_CO_TRY(check_head_has_log(log_end_.lsn, state_->archived_lsn));
    SIDEDB_CO_TRY(co_await check_finished_images_exist());
    chunk_ = {log_end_.lsn, log_end_.lsn};
    chunk_clock_ = archived_clock_ = head_.clock;
    std::erase_if(head_.segments, [&](const LogSegment& segment) { return segment.begin_lsn >= log_end_.lsn; });
    head_.segments.push_back({state_->claim_ids.back(), log_end_.lsn});
    co_return co_await confirm_log_end(resources_, head_);
  }

  // These three fail after the store was set back to an earlier state.
  static Status check_head_has_log(Lsn head_lsn, Lsn archived_lsn) {
    if (head_lsn >= archived_lsn) return Ok{};
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "its head ends at LSN {}, but LSN {} was archived",
                      head_lsn, archived_lsn);
  }

  Status check_head_is_latest(const TimelineHead& stored) const {
    SIDEDB_TRY(check_head_has_log(stored.log_end.lsn, head_.log_end.lsn));
    if (stored.write_time >= minimum_head_time_) return Ok{};
    return Error{ErrorCode::kObjectNotInPrerequisiteState, "its head is older than the last one that was written"};
  }

  // An image begins only after a head lists it.
  Task<Status> check_finished_images_exist() {
    std::vector<std::string> names;
    for (const PendingImage& image : head_.pending_images) {
      if (std::ranges::count(state_->pending_images, image.lsn, &PendingImage::lsn) > 0 &&
          !finished_images_.contains(image.lsn))
        continue;
      for (const auto& [table, kind] : image.tables)
        names.push_back(timeline_.format_index_name({image.lsn, table, kind}));
    }
    co_return co_await run_blocking(resources_.log_pool, [&]() -> Status {
      for (const std::string& name : names) {
        const Result<ObjectInfo> index = timeline_.archive.get_store().get_object_info(name);
        if (index) continue;
        SIDEDB_TRY(timeline_.archive.check_identity());
        if (!index.has_error(ErrorCode::kUndefinedFile)) return index.get_error();
        return make_error(ErrorCode::kObjectNotInPrerequisiteState, "it lacks {}, which was written", name);
      }
      return Ok{};
    });
  }

  void report_restorable_time() const {
    std::atomic<int64_t>& time = get_archiver_status().restorable_time;
    if (head_.is_restorable()) {
      time = head_.last.unix_microseconds;
    } else {
      // The id of a timeline is the time at which it began.
      time = state_->follows_gap ? std::min<int64_t>(time, timeline_.id.value) : get_unix_microseconds();
    }
  }

  Task<Status> read_checkpoint_names() {
    SIDEDB_CO_ASSIGN(checkpoints_,
                     co_await run_blocking(resources_.pool, [&] { return timeline_.list_checkpoints(); }));
    co_return Ok{};
  }

  // Afterwards state_ includes every record that was committed before the call.
  Task<Status> refresh_state() {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await resources_.clients.read_latest_catalog());
    if (catalog->backup->epoch != epoch_ || catalog->backup->timeline != timeline_.id) is_stopped_ = true;
    if (is_stopped_) co_return make_error(ErrorCode::kQueryCanceled, "the archiver has stopped");
    state_ = catalog->backup;
    const auto is_released = [&](Lsn lsn) {
      return std::ranges::count(state_->pending_images, lsn, &PendingImage::lsn) == 0;
    };
    std::erase_if(started_images_, is_released);
    std::erase_if(finished_images_, is_released);
    co_return Ok{};
  }

  Task<Status> record_progress() {
    RecordBackupProgress progress{head_.log_end.lsn, {finished_images_.begin(), finished_images_.end()}};
    if (!errors_.empty()) progress.error = errors_.begin()->second;
    if (progress.finished_images.empty() && progress.error == state_->error &&
        progress.archived_lsn.value < state_->archived_lsn.value + kProgressBytes)
      co_return Ok{};
    SIDEDB_CO_TRY(co_await resources_.clients.propose_change(ChangeBackup{std::move(progress), epoch_}));
    co_return Ok{};
  }

  // ---- The log ----

  Task<Status> read_batch() {
    Result<LogBatch> batch = co_await resources_.log_reader->read_batch(chunk_.end_lsn);
    if (batch.has_error(ErrorCode::kLogTruncated) || batch.has_error(ErrorCode::kObjectNotInPrerequisiteState))
      end_timeline(batch.get_error().message);
    SIDEDB_CO_TRY(batch);
    if (batch->end_lsn <= chunk_.end_lsn) co_return Ok{};
    for (FilteredRecord& record : batch->records) {
      add_record_time(chunk_clock_, record.lsn, record.unix_microseconds);  // an empty record marks a step
      if (record.mutations.empty() && (record.lsn != batch->end_lsn || batch->catalog_changes.empty())) continue;
      chunk_.records.push_back({record.lsn, record.unix_microseconds, std::move(record.mutations)});
      chunk_bytes_ += chunk_.records.back().mutations.size();
    }
    if (!batch->catalog_changes.empty()) {
      if (chunk_.records.empty() || chunk_.records.back().lsn != batch->end_lsn)
        co_return make_error(ErrorCode::kProtocolViolation, "a log node omitted the record at LSN {}", batch->end_lsn);
      chunk_.records.back().catalog_changes = std::move(batch->catalog_changes);
    }
    chunk_.end_lsn = batch->end_lsn;
    chunk_term_ = batch->end_term;
    co_return Ok{};
  }

  bool is_chunk_full() const {
    return std::max(chunk_bytes_, chunk_.end_lsn.value - chunk_.begin_lsn.value) >= kChunkBytes;
  }

  // Returns the end of the chunk, and a time before which every acknowledged record is in it.
  Task<Result<ArchivePosition>> fill_chunk() {
    const TimePoint deadline = get_monotonic_time() + kChunkInterval;
    while (!is_stopped_ && !is_chunk_full() && !needs_early_head_ && get_monotonic_time() < deadline) {
      const Lsn previous_lsn = chunk_.end_lsn;
      SIDEDB_CO_TRY(co_await read_batch());
      if (chunk_.end_lsn.value - previous_lsn.value < kFullBatchBytes) co_await sleep_for(kBatchPause);
    }
    needs_early_head_ = false;
    const int64_t now = get_unix_microseconds();
    SIDEDB_CO_ASSIGN(const Lsn latest_lsn, co_await resources_.clients.read_latest_lsn());
    while (!is_stopped_ && !is_chunk_full() && chunk_.end_lsn < latest_lsn) SIDEDB_CO_TRY(co_await read_batch());
    co_return ArchivePosition{chunk_.end_lsn, chunk_.end_lsn >= latest_lsn ? now : chunk_clock_.latest_time - 1};
  }

  Task<Status> archive_chunk() {
    SIDEDB_CO_ASSIGN(const ArchivePosition end, co_await fill_chunk());
    const Result<TimelineHead> stored = co_await read_stored_head();
    // Shows that these records belong to the timeline, and so have requested their images. It precedes the upload, so
    // that a stopped backup gets no chunk without a head.
    SIDEDB_CO_TRY(co_await refresh_state());
    Status continuity = stored ? check_head_is_latest(*stored) : stored.get_error();
    // After an outage, the store may be a copy that has the last head but not the objects since.
    if (continuity && std::exchange(has_seen_error_, false)) continuity = co_await check_finished_images_exist();
    if (continuity.has_error(ErrorCode::kObjectNotInPrerequisiteState)) end_timeline(continuity.get_error().message);
    if (!continuity.has_error(ErrorCode::kDataCorrupted)) SIDEDB_CO_TRY(continuity);  // the next head replaces it
    // A chunk that does not fit must not hold back the head, which expiry needs.
    const Status chunk_status = co_await write_chunk(end);
    const Status head_status = co_await write_head();
    is_store_full_ = head_status.has_error(ErrorCode::kDiskFull);
    co_return chunk_status ? head_status : chunk_status;
  }

  Task<Status> write_chunk(ArchivePosition end) {
    if (chunk_.end_lsn > chunk_.begin_lsn) {
      const std::string name =
          timeline_.format_name(ChunkName{chunk_.begin_lsn, chunk_.end_lsn, state_->claim_ids.back()});
      SIDEDB_CO_TRY(
          co_await run_blocking(resources_.log_pool, [&] { return timeline_.archive.write_value(name, chunk_); }));
      log_end_ = {chunk_term_, chunk_.end_lsn};
      archived_clock_ = chunk_clock_;
      chunk_ = {log_end_.lsn, log_end_.lsn};
      chunk_bytes_ = 0;
    }
    if (!chunk_ends_.empty() && chunk_ends_.back().lsn == end.lsn) chunk_ends_.pop_back();
    chunk_ends_.push_back(end);
    co_return Ok{};
  }

  // The first record whose rows the archive lacks.
  Lsn find_incomplete_lsn() const {
    for (const PendingImage& image : state_->pending_images) {
      if (!image.is_optional && !finished_images_.contains(image.lsn)) return image.lsn;
    }
    return state_->gap_lsn ? state_->gap_lsn : Lsn::get_maximum();
  }

  TimelineHead make_next_head() const {
    const int64_t now = get_unix_microseconds();
    TimelineHead head = head_;
    head.epoch = epoch_;
    head.claim_id = state_->claim_ids.back();
    head.write_time = now;
    head.clock = archived_clock_;
    if (log_end_.term) head.log_end = log_end_;
    if (!checkpoints_.empty()) head.checkpoint_lsn = checkpoints_.back().position.lsn;
    // A time that is later than now comes from a clock that was ahead.
    head.last = {std::max(head.last.lsn, complete_position_.lsn),
                 std::min(now, std::max(head.last.unix_microseconds, complete_position_.unix_microseconds))};
    const int64_t first_time = first_position_.unix_microseconds;
    if (head.last.lsn >= first_position_.lsn && (head.last.unix_microseconds >= first_time || first_time > now))
      head.first = first_position_;
    while (head.segments.size() > 1 && head.segments[1].begin_lsn <= head.first.lsn)
      head.segments.erase(head.segments.begin());
    head.pending_images = state_->pending_images;
    std::erase_if(head.pending_images,
                  [&](const PendingImage& image) { return image.is_optional || finished_images_.contains(image.lsn); });
    std::erase_if(head.clock.steps, [&](const ClockStep& step) { return step.lsn <= head.first.lsn; });
    return head;
  }

  Task<Status> write_head() {
    const Lsn incomplete_lsn = find_incomplete_lsn();
    if (!first_position_.lsn && incomplete_lsn > state_->base_lsn) {
      SIDEDB_CO_TRY(co_await read_checkpoint_names());
      if (checkpoints_.empty()) end_timeline("its first checkpoint is missing");
      if (!checkpoints_.empty()) first_position_ = checkpoints_.front().position;
    }
    for (; !chunk_ends_.empty() && chunk_ends_.front().lsn < incomplete_lsn; chunk_ends_.pop_front())
      complete_position_ = chunk_ends_.front();
    const TimelineHead head = make_next_head();
    minimum_head_time_ = std::min(minimum_head_time_, head.write_time);  // a write that fails may still take effect
    SIDEDB_CO_TRY(co_await run_blocking(resources_.log_pool, [&]() -> Status {
      SIDEDB_TRY(timeline_.write_head(head));
      if (head.epoch != head_.epoch) std::ignore = timeline_.delete_heads_before(head.epoch);  // readers skip them
      return Ok{};
    }));
    if (!head_.is_restorable() && head.is_restorable()) maintenance_time_ = 0;  // earlier timelines can now expire
    head_ = head;
    minimum_head_time_ = head.write_time;
    report_restorable_time();
    get_archiver_status().head_time = get_unix_microseconds();
    ++get_archiver_status().head_count;
    if (incomplete_lsn == state_->gap_lsn && log_end_.lsn >= incomplete_lsn)
      end_timeline("too many loads were waiting for their images");
    co_return Ok{};
  }

  // ---- Images ----

  void start_images() {
    for (const PendingImage& image : state_->pending_images) {
      // If the log loses a record that the head does not cover, another record can get its LSN and so its layer's name.
      if (image.lsn > std::max(head_.log_end.lsn, state_->base_lsn)) {
        needs_early_head_ = true;
      } else if (started_images_.insert(image.lsn).second) {
        spawn(archive_image(shared_from_this(), image));
      }
    }
  }

  static Task<> archive_image(Self self, PendingImage image) {
    const std::string activity = fmt::format("rows at LSN {}", image.lsn);
    while (!self->is_stopped_) {
      const Status status =
          co_await write_image(self->resources_, self->timeline_, image, self->state_->base_lsn, self->is_stopped_);
      const bool is_lost = status.has_error(ErrorCode::kSnapshotTooOld);
      if (is_lost && !image.is_optional) self->end_timeline(status.get_error().message);
      co_await self->record_outcome(activity, is_lost ? Ok{} : status);
      if (status && image.is_optional) {
        self->written_optional_image_ = image;
      } else if (status || (is_lost && image.is_optional)) {
        self->finished_images_.insert(image.lsn);
        self->needs_early_head_ = true;
      }
      if (status || is_lost) co_return;
    }
  }

  // ---- Checkpoints and expiry ----

  int64_t get_retention_microseconds() const { return static_cast<int64_t>(state_->retention_seconds) * (1s / 1us); }

  Task<Status> maintain_archive() {
    co_await sleep_for(kWatchInterval);
    if (is_stopped_) co_return Ok{};
    const int64_t now = get_unix_microseconds();
    const int64_t interval =
        std::min(get_retention_microseconds() / kCheckpointsPerRetention, kMaximumCheckpointIntervalMicroseconds);
    const bool is_due = std::abs(now - maintenance_time_) >= interval;
    // Expiry makes the space that a checkpoint may lack.
    Status status = Ok{};
    if (head_.is_restorable() && !checkpoints_.empty()) {
      const ArchivePosition previous = checkpoints_.back().position;
      const bool is_outdated = is_due && std::abs(now - previous.unix_microseconds) >= interval;
      const uint64_t log_bytes = choose_checkpoint_log_bytes(resources_.clients.get_cluster());
      const Lsn lsn = std::min(head_.last.lsn, pass_skipped_positions(*resources_.clients.get_cached_catalog(),
                                                                      Lsn(previous.lsn.value + log_bytes)));
      const bool has_full_layers = written_optional_image_ && written_optional_image_->lsn <= lsn;
      if (lsn > previous.lsn && (is_outdated || has_full_layers || lsn < head_.last.lsn))
        status = co_await add_checkpoint(lsn, has_full_layers);
    }
    if (is_due) SIDEDB_CO_TRY(co_await expire_objects(now - get_retention_microseconds()));
    if (is_due && status) maintenance_time_ = now;
    co_return status;
  }

  Task<Status> add_checkpoint(Lsn lsn, bool has_full_layers) {
    SIDEDB_CO_TRY(co_await refresh_state());  // so that every successor reads a head that covers lsn
    WriteCheckpoint request{timeline_.archive.get_url(), timeline_.id, checkpoints_.back(), lsn};
    request.maximum_time = std::max(get_unix_microseconds(), archived_clock_.latest_time);
    if (has_full_layers) {
      for (const auto& [table, kind] : written_optional_image_->tables)
        request.full_layers.push_back({written_optional_image_->lsn, table, kind});
    }
    Result<CheckpointResult> result = co_await request_checkpoint(resources_, std::move(request));
    // No later position of the timeline could be restored.
    if (result.has_error(ErrorCode::kDataCorrupted)) end_timeline(result.get_error().message);
    SIDEDB_CO_TRY(result);
    // The loader may have mounted a copy of the archive.
    SIDEDB_CO_TRY(co_await run_blocking(resources_.pool, [&] {
      return timeline_.archive.get_store().get_object_info(timeline_.format_name(result->name));
    }));
    checkpoints_.push_back(result->name);
    if (has_full_layers) finished_images_.insert(std::exchange(written_optional_image_, std::nullopt)->lsn);
    if (result->fragmented_tables.empty() || std::ranges::any_of(state_->pending_images, &PendingImage::is_optional))
      co_return Ok{};
    // After a failure, the next checkpoint finds the same tables.
    std::ignore = co_await resources_.clients.propose_change(
        ChangeBackup{RequestFullLayers{std::move(result->fragmented_tables)}, epoch_});
    co_return Ok{};
  }

  Task<Status> expire_objects(int64_t oldest_time) {
    const bool is_restorable = head_.is_restorable();
    if (is_restorable) first_position_ = find_first_retained_position(checkpoints_, first_position_, oldest_time);
    // The head goes first, so that the deletions do not look like damage. In a full store it needs their space.
    while (is_restorable && head_.first != first_position_ && !is_store_full_ && !is_stopped_)
      co_await sleep_for(kWatchInterval);
    SIDEDB_CO_TRY(co_await refresh_state());  // so that every successor reads that head
    const Lsn first_lsn = is_restorable ? first_position_.lsn : Lsn();
    SIDEDB_CO_TRY(co_await run_blocking(resources_.pool, [&]() -> Status {
      SIDEDB_TRY(timeline_.archive.check_identity());
      SIDEDB_TRY(expire_earlier_timelines(timeline_, is_restorable, oldest_time));
      return is_restorable ? delete_objects_before(timeline_, first_lsn) : Ok{};
    }));
    std::erase_if(checkpoints_, [&](const CheckpointName& name) { return name.position.lsn < first_lsn; });
    co_return Ok{};
  }

  ArchiverResources& resources_;
  const Timeline timeline_;
  std::shared_ptr<const BackupState> state_;
  const Lsn epoch_;
  bool is_stopped_ = false;
  std::string end_reason_;
  std::map<std::string, std::string> errors_;  // by activity
  bool has_seen_error_ = false;                // since the last check of the finished images

  TimelineHead head_;              // as it was last written, and with the segment of this claim
  int64_t minimum_head_time_ = 0;  // the least write_time that the stored head can have
  bool is_store_full_ = false;     // the last head did not fit
  LogPosition log_end_;
  LogChunk chunk_;  // the records after log_end_
  uint64_t chunk_bytes_ = 0;
  Term chunk_term_;
  RecordClock archived_clock_;              // at log_end_
  RecordClock chunk_clock_;                 // at the end of chunk_
  std::deque<ArchivePosition> chunk_ends_;  // those after complete_position_
  ArchivePosition complete_position_;
  ArchivePosition first_position_;  // for the next head
  bool needs_early_head_ = false;

  std::set<Lsn> started_images_;
  std::set<Lsn> finished_images_;
  std::optional<PendingImage> written_optional_image_;  // finished once a checkpoint has its layers

  std::vector<CheckpointName> checkpoints_;
  int64_t maintenance_time_ = 0;
};

Task<Status> begin_timeline(ArchiverResources& resources, const Archive& archive, const BackupState& state) {
  TimelineHead head{.epoch = state.epoch, .claim_id = state.claim_ids.back()};
  SIDEDB_CO_ASSIGN(head.last_shared_lsn, co_await find_last_shared_lsn(resources, archive, state));
  SIDEDB_CO_ASSIGN(const TimelineId id, co_await run_blocking(resources.pool, [&]() -> Result<TimelineId> {
                     SIDEDB_ASSIGN(const std::vector<TimelineId> earlier, archive.list_timelines());
                     const TimelineId last = std::max(state.timeline, earlier.empty() ? TimelineId() : earlier.back());
                     const Timeline timeline{archive,
                                             TimelineId(std::max<uint64_t>(get_unix_microseconds(), last.value + 1))};
                     SIDEDB_TRY(timeline.write_head(head));
                     return timeline.id;
                   }));
  const BeginTimeline action{id, /*follows_gap=*/state.timeline != TimelineId()};
  SIDEDB_CO_TRY(co_await resources.clients.propose_change(ChangeBackup{action, state.epoch}));
  co_return Ok{};
}

Error make_other_writer_error(const Archive& archive) {
  return make_error(ErrorCode::kObjectInUse,
                    "another cluster with the same id writes to {}; run `sidedb backup stop --force` here, and give "
                    "the original and its copy different URLs",
                    archive.get_url());
}

// ended_timeline is the last one that cannot be continued.
Task<Status> continue_backup(ArchiverResources& resources, std::shared_ptr<const BackupState> state,
                             TimelineId& ended_timeline) {
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_for_writing(state->url));
  if (state->has_other_writer) co_return make_other_writer_error(archive);
  SIDEDB_CO_ASSIGN(const bool has_other_writer, co_await detect_other_writer(resources, archive, *state));
  if (has_other_writer) {
    const RecordBackupProgress progress{.error = make_other_writer_error(archive).message, .has_other_writer = true};
    SIDEDB_CO_TRY(co_await resources.clients.propose_change(ChangeBackup{progress, state->epoch}));
    spdlog::error("the backup has ended: {}", progress.error);
    co_return Ok{};
  }
  if (state->timeline <= ended_timeline) co_return co_await begin_timeline(resources, archive, *state);
  const auto archiver = std::make_shared<TimelineArchiver>(resources, Timeline{archive, state->timeline}, state);
  SIDEDB_CO_ASSIGN(const std::string reason, co_await archiver->run_tasks());
  if (reason.empty()) {
    while (archiver.use_count() > 1) co_await sleep_for(kBatchPause);  // its other tasks may still write
    co_return Ok{};
  }
  spdlog::warn("timeline {} of the backup ends, and a new base follows: {}", state->timeline, reason);
  ended_timeline = state->timeline;
  co_return Ok{};
}

}  // namespace

Task<Ok> archive_until_replaced(ArchiverResources& resources, Lsn epoch) {
  for (TimelineId ended_timeline;;) {
    const Result<CatalogPointer> catalog = co_await resources.clients.read_latest_catalog();
    if (catalog) {
      const std::shared_ptr<const BackupState> state = (*catalog)->backup;
      if (state->epoch != epoch) co_return Ok{};
      const Status status = co_await continue_backup(resources, state, ended_timeline);
      if (status) continue;
      if (const std::string& message = status.get_error().message; state->error.empty()) {
        spdlog::warn("the backup cannot continue: {}", message);
        std::ignore =
            co_await resources.clients.propose_change(ChangeBackup{RecordBackupProgress{.error = message}, epoch});
      }
    }
    co_await sleep_for(kArchiverRetryDelay);
  }
}

}  // namespace sidedb
