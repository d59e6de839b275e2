#include "page_server/repair/scrubber.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr uint64_t kScrubBytesPerMillisecond = 8 << 10;
// A segment that took long has competed with other bulk work, so the pause after it grows, up to this factor.
constexpr int kMaximumPauseFactor = 6;
constexpr int kPausePerScrubbingTime = 20;
// A restart repeats the verification of about this many bytes. The first pass of a process saves often, so that a
// server that keeps restarting makes progress. Later ones save rarely, so that a small idle server writes nothing.
constexpr uint64_t kFirstPassSaveIntervalBytes = 1 << 20;
constexpr uint64_t kLaterPassSaveIntervalBytes = 256 << 20;

// Blocks. Empty if no pass is unfinished, or if the file is damaged.
std::string read_scrub_position(DataDirectory& directory) {
  const Result<std::string> file_name =
      read_metadata_file(directory.get_file_system(), directory.get_scrub_position_path(), kPageServerFormatVersion);
  return file_name ? *file_name : std::string();
}

Task<> save_scrub_position(DataDirectory& directory, Executor& pool, std::string file_name) {
  const Status status = co_await run_blocking(pool, [&] {
    return write_metadata_file(directory.get_file_system(), directory.get_scrub_position_path(),
                               kPageServerFormatVersion, file_name);
  });
  if (!status) spdlog::debug("cannot save the position of the scrubber: {}", status.get_error());
}

// It does not keep a segment's disk space in use after a compaction has replaced the segment.
std::map<std::string, std::weak_ptr<const SegmentFile>> list_segments(
    const ReplicaStore& store, const std::vector<SegmentPointer>& staged_segments) {
  std::map<std::string, std::weak_ptr<const SegmentFile>> segments;
  const ServerViewPointer view = store.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) segments.emplace(get_file_name(*segment), segment);
    }
  }
  for (const SegmentPointer& segment : staged_segments) segments.emplace(get_file_name(*segment), segment);
  return segments;
}

}  // namespace

Task<bool> scrub_segment(ReplicaStore& store, DataDirectory& directory, Executor& pool, const SegmentFile& segment) {
  const Status status = co_await run_blocking(pool, [&] { return directory.verify_segment(segment); });
  if (!status && !status.has_error(ErrorCode::kInsufficientResources)) {
    store.report_damaged_file(get_file_name(segment), status.get_error().message);
  }
  co_return status.is_ok();
}

Task<> scrub_segments(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool,
                      ScrubProgress& progress, StagedSegmentLister list_staged_segments) {
  std::string saved_position = co_await run_blocking(pool, [&] { return read_scrub_position(directory); });
  for (uint64_t save_interval_bytes = kFirstPassSaveIntervalBytes;; save_interval_bytes = kLaterPassSaveIntervalBytes) {
    co_await sleep_for(std::chrono::milliseconds(store.get_config().settings.scrub_interval_ms));
    co_await checkpointer.verify_checkpoint();
    const auto segments = list_segments(store, co_await list_staged_segments());
    uint64_t unsaved_bytes = 0;
    progress.remaining_segment_count = segments.size();
    for (const auto& [file_name, weak_segment] : segments) {
      --progress.remaining_segment_count;
      SegmentPointer segment = weak_segment.lock();
      if (!segment || file_name <= saved_position) continue;
      const TimePoint start_time = get_monotonic_time();
      co_await scrub_segment(store, directory, pool, *segment);
      progress.scrubbed_bytes += segment->get_summary().size_bytes;
      const Duration pause = segment->get_summary().size_bytes / kScrubBytesPerMillisecond * 1ms;
      const Duration scrubbing_time = get_monotonic_time() - start_time;
      unsaved_bytes += std::exchange(segment, nullptr)->get_summary().size_bytes;
      if (unsaved_bytes >= save_interval_bytes) {
        unsaved_bytes = 0;
        saved_position = file_name;
        co_await save_scrub_position(directory, pool, saved_position);
      }
      co_await sleep_for(std::clamp(kPausePerScrubbingTime * scrubbing_time, pause, kMaximumPauseFactor * pause));
    }
    ++progress.finished_pass_count;
    if (!std::exchange(saved_position, {}).empty()) co_await save_scrub_position(directory, pool, {});
  }
}

}  // namespace sidedb
