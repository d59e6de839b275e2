#include "backup/archive_ownership.h"

#include <ranges>

#include "catalog/skipped_positions.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// A running archiver writes a head every 2 s.
constexpr Duration kIdleArchiveTimeout = 6s;
constexpr Duration kLogReadTimeout = 10s;
constexpr Duration kHeadPollInterval = 500ms;
// A replaced archiver of this cluster writes at most one more head, and there may be two of them.
constexpr int kOtherWriterHeadCount = 3;

struct NewestHead {
  TimelineId timeline;  // zero if the archive has no head
  TimelineHead head;
};

// Skips the empty and the damaged heads of timelines other than current.
Result<NewestHead> read_newest_head(const Archive& archive, TimelineId current) {
  SIDEDB_ASSIGN(const auto heads, archive.list_heads());
  for (const auto& [id, epochs] : heads | std::views::reverse) {
    const Timeline timeline{archive, id};
    Result<TimelineHead> head = archive.read_value<TimelineHead>(timeline.format_head_name(*epochs.rbegin()));
    if (id != current && (head ? head->is_empty() : head.has_error(ErrorCode::kDataCorrupted))) continue;
    SIDEDB_TRY(head);
    return NewestHead{id, *std::move(head)};
  }
  return NewestHead{};
}

// After a restore of volume snapshots without `accept-data-loss`, only the archive shows that positions were used.
Task<Status> skip_lost_positions(ArchiverResources& resources, Lsn archived_lsn) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await resources.clients.read_latest_catalog());
  if (catalog->lsn.value >= archived_lsn.value + choose_skipped_count(0) / 2) co_return Ok{};
  const uint64_t lost_count = std::max(archived_lsn, catalog->lsn).value - catalog->lsn.value;
  const SkipPositions skip{lost_count + choose_skipped_count(get_environment().draw_random())};
  SIDEDB_CO_TRY(co_await resources.clients.propose_change(skip));
  co_return Ok{};
}

}  // namespace

bool has_claim(const BackupState& state, ClaimId claim_id) {
  return !claim_id || std::ranges::count(state.claim_ids, claim_id) > 0;
}

Result<TimelineHead> read_own_head(const Timeline& timeline, const BackupState& state) {
  SIDEDB_TRY(timeline.archive.check_identity());
  SIDEDB_ASSIGN(NewestHead newest, read_newest_head(timeline.archive, timeline.id));
  if (newest.timeline == timeline.id && has_claim(state, newest.head.claim_id)) return std::move(newest.head);
  SIDEDB_TRY(timeline.archive.check_identity());
  if (newest.timeline < timeline.id)
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the head of timeline {} is missing", timeline.id);
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the head of timeline {} belongs to another history of this cluster's log", newest.timeline);
}

Task<Status> confirm_log_end(ArchiverResources& resources, const TimelineHead& head) {
  // A head has only committed records. A log node would wait for a later position, which a restored log may never
  // reach.
  SIDEDB_CO_ASSIGN(const Lsn commit_lsn, co_await resources.clients.read_latest_lsn());
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await resources.clients.read_latest_catalog());
  if (head.log_end.lsn > commit_lsn || head.log_end.term > catalog->term) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "it has LSN {} of term {}, but the log ends at LSN {} of term {}", head.log_end.lsn,
                         head.log_end.term, commit_lsn, catalog->term);
  }
  SIDEDB_CO_TRY(co_await resources.log_reader->confirm_follower(
      {get_environment().log_identity.get_identity().cluster_id, head.log_end}, kLogReadTimeout));
  co_return Ok{};
}

Task<Result<std::optional<Lsn>>> find_last_shared_lsn(ArchiverResources& resources, const Archive& archive,
                                                      const BackupState& state) {
  SIDEDB_CO_ASSIGN(const NewestHead newest,
                   co_await run_blocking(resources.pool, [&] { return read_newest_head(archive, {}); }));
  // A stop discards the claim ids.
  if (!state.timeline || has_claim(state, newest.head.claim_id)) {
    const Status status = co_await confirm_log_end(resources, newest.head);
    // A timeline that never became restorable is deleted before the earlier ones.
    if (status) co_return newest.head.is_restorable() ? std::nullopt : newest.head.last_shared_lsn;
    if (!status.has_error(ErrorCode::kObjectNotInPrerequisiteState)) co_return status.get_error();
  }
  SIDEDB_CO_TRY(co_await skip_lost_positions(resources, newest.head.log_end.lsn));
  co_return std::optional(state.archived_lsn);
}

Task<Result<bool>> detect_other_writer(ArchiverResources& resources, const Archive& archive, const BackupState& state) {
  std::optional<int64_t> write_time;
  TimePoint deadline;
  for (int change_count = 0;; co_await sleep_for(kHeadPollInterval)) {
    const TimePoint read_time = get_monotonic_time();
    const Result<NewestHead> newest = co_await run_blocking(resources.pool, [&]() -> Result<NewestHead> {
      SIDEDB_TRY(archive.check_identity());
      return read_newest_head(archive, {});
    });
    SIDEDB_CO_TRY(newest);
    const TimelineHead& head = newest->head;
    if (head.write_time == 0 || head.claim_id == state.claim_ids.back()) co_return false;
    if (write_time == head.write_time) {
      if (read_time >= deadline) co_return false;
      continue;
    }
    if (write_time && ++change_count == kOtherWriterHeadCount) co_return true;
    deadline = get_monotonic_time() + kIdleArchiveTimeout;
    // This shortens a takeover. The clock of an unknown claim is not trusted.
    if (!write_time && has_claim(state, head.claim_id))
      deadline -= std::clamp<int64_t>(get_unix_microseconds() - head.write_time, 0, kIdleArchiveTimeout / 1us) * 1us;
    write_time = head.write_time;
  }
}

}  // namespace sidedb
