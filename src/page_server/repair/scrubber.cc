#include "page_server/repair/scrubber.h"

namespace sidedb {
namespace {

constexpr uint64_t kScrubBytesPerMillisecond = 8 << 10;
// A segment that took long has competed with other bulk work, so the pause after it grows, up to this factor.
constexpr int kMaximumPauseFactor = 6;
constexpr int kPausePerScrubbingTime = 20;

// It does not keep a segment's disk space in use after a compaction has replaced the segment.
std::map<std::string, std::weak_ptr<const Segment>> list_segments(const ReplicaStore& store,
                                                                  const std::vector<SegmentPointer>& staged_segments) {
  std::map<std::string, std::weak_ptr<const Segment>> segments;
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

Task<bool> scrub_segment(ReplicaStore& store, DataDirectory& directory, Executor& pool, const Segment& segment) {
  const Status status = co_await run_blocking(pool, [&] { return directory.verify_segment(segment); });
  if (!status && !status.has_error(ErrorCode::kInsufficientResources)) {
    store.report_damaged_file(get_file_name(segment), status.get_error().message);
  }
  co_return status.is_ok();
}

Task<> scrub_segments(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool,
                      StagedSegmentLister list_staged_segments) {
  for (;;) {
    co_await sleep_for(std::chrono::milliseconds(store.get_config().settings.scrub_interval_ms));
    co_await checkpointer.verify_checkpoint();
    const auto segments = list_segments(store, co_await list_staged_segments());
    for (const auto& [file_name, weak_segment] : segments) {
      SegmentPointer segment = weak_segment.lock();
      if (!segment) continue;
      const TimePoint start_time = get_monotonic_time();
      co_await scrub_segment(store, directory, pool, *segment);
      const Duration pause = segment->get_summary().size_bytes / kScrubBytesPerMillisecond * 1ms;
      segment.reset();
      co_await sleep_for(
          std::clamp(kPausePerScrubbingTime * (get_monotonic_time() - start_time), pause, kMaximumPauseFactor * pause));
    }
  }
}

}  // namespace sidedb
