#include "archive/record_clock.h"

#include <fmt/ranges.h>

#include "archive/restore_point.h"

namespace sidedb {
namespace {

// The clocks of two primaries differ slightly.
constexpr int64_t kMinimumStepMicroseconds = 1'000'000;
constexpr size_t kMaximumClockStepCount = 64;

// The last position from begin_lsn to end_lsn that follows no record later than a time. The clock has no step there.
Result<Lsn> find_lsn_at_time(const Timeline& timeline, Lsn begin_lsn, Lsn end_lsn, int64_t unix_microseconds) {
  SIDEDB_ASSIGN(const std::vector<CheckpointName> checkpoints, timeline.list_checkpoints());
  SIDEDB_ASSIGN(const std::vector<ChunkName> chunks, timeline.list_chunks());
  Lsn lsn = begin_lsn;
  for (const auto& [position, previous_lsn] : checkpoints) {
    if (position.lsn <= end_lsn && position.unix_microseconds <= unix_microseconds) lsn = std::max(lsn, position.lsn);
  }
  while (lsn < end_lsn) {
    SIDEDB_ASSIGN(const ChunkName name, timeline.find_chunk_after(chunks, lsn));
    SIDEDB_ASSIGN(const LogChunk chunk, timeline.archive.read_value<LogChunk>(timeline.format_name(name)));
    for (const ArchivedRecord& record : chunk.records) {
      if (record.lsn <= lsn) continue;
      if (record.lsn > end_lsn || record.unix_microseconds > unix_microseconds) return lsn;
      lsn = record.lsn;
    }
    lsn = std::min(chunk.end_lsn, end_lsn);
  }
  return lsn;
}

// The heads of release 405b6710 list no steps, so this reads the rest of its log after the time. That log lacks the
// record that marks a step, which may therefore have happened at any time since the clock first passed the given one.
Result<std::optional<ClockStep>> find_unlisted_step(const Timeline& timeline, const TimelineHead& head,
                                                    int64_t unix_microseconds) {
  const Lsn listed_lsn = head.segments.empty() ? head.last.lsn : head.segments.front().begin_lsn;
  if (listed_lsn <= head.first.lsn) return std::nullopt;
  SIDEDB_ASSIGN(Lsn lsn, find_lsn_at_time(timeline, head.first.lsn, listed_lsn, unix_microseconds));
  SIDEDB_ASSIGN(const std::vector<ChunkName> chunks, timeline.list_chunks());
  std::optional<int64_t> first_later_time;
  const auto is_step = [&](int64_t time) {
    return first_later_time && time > 0 && *first_later_time - time > kMinimumStepMicroseconds;
  };
  while (lsn < head.last.lsn) {
    SIDEDB_ASSIGN(const ChunkName name, timeline.find_chunk_after(chunks, lsn));
    SIDEDB_ASSIGN(const LogChunk chunk, timeline.archive.read_value<LogChunk>(timeline.format_name(name)));
    for (const ArchivedRecord& record : chunk.records) {
      if (record.lsn <= lsn || record.lsn > head.last.lsn) continue;
      const int64_t time = record.unix_microseconds;
      if (is_step(time))
        return ClockStep{Lsn(record.lsn.value - 1), *first_later_time, std::min(time, unix_microseconds)};
      if (record.lsn > listed_lsn) return std::nullopt;
      if (!first_later_time && time > unix_microseconds) first_later_time = time;
    }
    lsn = chunk.end_lsn;
  }
  if (!is_step(head.last.unix_microseconds)) return std::nullopt;
  return ClockStep{head.last.lsn, *first_later_time, unix_microseconds};
}

}  // namespace

void add_record_time(RecordClock& clock, Lsn lsn, int64_t time) {
  if (time <= 0) return;
  if (clock.latest_time - time <= kMinimumStepMicroseconds) {
    clock.latest_time = std::max(clock.latest_time, time);
    return;
  }
  std::vector<ClockStep>& steps = clock.steps;
  steps.push_back({lsn, std::exchange(clock.latest_time, time), time});
  if (steps.size() <= kMaximumClockStepCount) return;
  steps[1].time_before = std::max(steps[0].time_before, steps[1].time_before);
  steps[1].time_after = std::min(steps[0].time_after, steps[1].time_after);
  steps.erase(steps.begin());
}

Status check_time_is_unambiguous(const Timeline& timeline, const TimelineHead& head, int64_t unix_microseconds) {
  std::vector<ClockStep> steps = head.clock.steps;
  SIDEDB_ASSIGN(const std::optional<ClockStep> unlisted_step, find_unlisted_step(timeline, head, unix_microseconds));
  if (unlisted_step) steps.insert(steps.begin(), *unlisted_step);
  const auto repeating = std::ranges::find_if(steps, [&](const ClockStep& step) {
    return step.time_after <= unix_microseconds && unix_microseconds < step.time_before;
  });
  if (repeating == steps.end()) return Ok{};
  Error error = make_error(ErrorCode::kInvalidParameterValue,
                           "the time {} is ambiguous: at LSN {} the primary's clock went back from {} to {}",
                           format_archive_time(unix_microseconds), repeating->lsn,
                           format_archive_time(repeating->time_before), format_archive_time(repeating->time_after));
  std::vector<Lsn> candidates;
  for (size_t i = 0; i <= steps.size(); ++i) {
    const bool is_last = i == steps.size();
    if (i > 0 && unix_microseconds < steps[i - 1].time_after) continue;
    if (!is_last && unix_microseconds >= steps[i].time_before) continue;
    const Lsn begin_lsn = i == 0 ? head.first.lsn : std::max(head.first.lsn, steps[i - 1].lsn);
    const Lsn end_lsn = is_last ? head.last.lsn : std::min(head.last.lsn, Lsn(steps[i].lsn.value - 1));
    if (begin_lsn > end_lsn) continue;
    SIDEDB_ASSIGN(candidates.emplace_back(), find_lsn_at_time(timeline, begin_lsn, end_lsn, unix_microseconds));
  }
  error.hint = fmt::format("The clock has passed that time at LSN {}. Pass one of them as --lsn.",
                           fmt::join(candidates, " and at LSN "));
  return error;
}

}  // namespace sidedb
