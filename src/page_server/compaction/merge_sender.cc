#include "page_server/compaction/merge_sender.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

// A receiver flushes the shard before it answers.
constexpr Duration kBeginTimeout = 5s;
// A step of the merge ends after this many parts or keys. The second limit keeps the receivers from timing out while
// the merge drops most keys.
constexpr size_t kPartsPerStep = 4;
constexpr size_t kKeysPerStep = 256 << 10;

// Passes each part to another sink, and keeps a copy for the receivers.
class CopyingSink : public SegmentSink {
 public:
  explicit CopyingSink(SegmentSink& base) : base_(base) {}

  Status write_part(uint64_t offset, std::string_view part) override {
    checksum_ = extend_object_checksum(offset == 0 ? 0 : checksum_, part);
    parts_.push_back({static_cast<uint32_t>(offset / kUploadPartBytes), std::string(part)});
    return base_.write_part(offset, part);
  }

  Status finish_segment(const SegmentSummary& summary) override {
    parts_.back().segment = {.range = summary.range,
                             .row_count = summary.row_count,
                             .size_bytes = summary.size_bytes,
                             .checksum = checksum_,
                             .footer_hash = summary.footer_hash};
    return base_.finish_segment(summary);
  }

  size_t get_part_count() const { return parts_.size(); }
  // The last part stays until it is known whether it ends its segment.
  std::vector<MergeOutputPart> take_parts() {
    std::vector<MergeOutputPart> parts = std::exchange(parts_, {});
    if (!parts.empty() && !parts.back().segment) {
      parts_.push_back(std::move(parts.back()));
      parts.pop_back();
    }
    return parts;
  }

 private:
  SegmentSink& base_;
  std::vector<MergeOutputPart> parts_;
  uint64_t checksum_ = 0;
};
static_assert(kUploadPartBytes == kSegmentPartBytes);

}  // namespace

MergeSender::~MergeSender() {
  for (Address& receiver : receivers_) cancel_merge(std::move(receiver));
}

// A receiver that does not get this request times out.
void MergeSender::cancel_merge(Address receiver) {
  spawn_on(channels_.loop, [&pool = channels_.pool, receiver = std::move(receiver), merge_id = merge_id_]() -> Task<> {
    std::ignore = co_await pool.get_channel(receiver).call(CancelSharedMerge{merge_id}, kSharedMergeTimeout);
  });
}

template <typename Request>
Task<std::vector<Result<typename Request::Response>>> MergeSender::call_receivers(Request request, Duration timeout) {
  request.merge_id = merge_id_;
  co_return co_await run_on_loop(channels_.loop, [&] {
    std::vector<Task<Result<typename Request::Response>>> calls;
    calls.reserve(receivers_.size());
    for (const Address& receiver : receivers_)
      calls.push_back(channels_.pool.get_channel(receiver).call(request, timeout));
    return wait_for_all(std::move(calls));
  });
}

template <typename Request>
Task<Ok> MergeSender::send_to_receivers(Request request) {
  const std::vector<Status> statuses = co_await call_receivers(std::move(request), kSharedMergeTimeout);
  std::vector<Address> receivers = std::exchange(receivers_, {});
  for (size_t i = 0; i < receivers.size(); ++i) {
    if (statuses[i]) {
      receivers_.push_back(std::move(receivers[i]));
      continue;
    }
    spdlog::info("a shared merge continues without {}: {}", receivers[i], statuses[i].get_error());
    cancel_merge(std::move(receivers[i]));
  }
  co_return Ok{};
}

Task<Result<std::optional<Lsn>>> MergeSender::begin_merge(std::vector<Address> peers, BeginSharedMerge request) {
  receivers_ = peers;
  const std::vector<Result<Lsn>> responses = co_await call_receivers(std::move(request), kBeginTimeout);
  receivers_.clear();
  std::optional<Lsn> cutoff_lsn;
  for (size_t i = 0; i < peers.size(); ++i) {
    const Result<Lsn>& response = responses[i];
    if (response.has_error(ErrorCode::kTimeout)) cancel_merge(peers[i]);
    if (!response) continue;
    receivers_.push_back(std::move(peers[i]));
    cutoff_lsn = std::max(cutoff_lsn.value_or(Lsn()), *response);
  }
  for (const Result<Lsn>& response : responses) {
    if (response.has_error(ErrorCode::kLockNotAvailable)) co_return response.get_error();
  }
  co_return cutoff_lsn;
}

Task<Result<SortedRun>> MergeSender::write_run(DataDirectory& directory, const ShardView& inputs,
                                               const ShardView& others, const RetentionHorizons& horizons,
                                               Executor& pool) {
  RunFiles files(directory);
  CopyingSink sink(files.get_sink());
  std::optional<SegmentBuilder> builder(std::in_place, sink);
  std::optional<VersionMerger> merger(std::in_place, inputs, others, horizons, *builder);
  const auto merge_step = [&] {
    size_t key_count = 0;
    return merger->merge_keys([&] { return sink.get_part_count() > kPartsPerStep || ++key_count == kKeysPerStep; });
  };
  Result<bool> is_finished = co_await run_blocking(pool, merge_step);
  while (is_finished) {
    const Future<> sent = start_task(send_to_receivers(WriteMergeOutput{.parts = sink.take_parts()}));
    const bool is_last_step = *is_finished;
    if (!is_last_step) is_finished = co_await run_blocking(pool, merge_step);
    co_await sent;
    if (is_last_step) break;
  }
  co_return co_await run_blocking(pool, [&] {
    merger.reset();  // frees its buffers on this thread
    builder.reset();
    return files.open_run(is_finished ? Status(Ok{}) : is_finished.get_error());
  });
}

Task<Ok> MergeSender::finish_merge(FinishSharedMerge request) {
  co_await send_to_receivers(std::move(request));
  receivers_.clear();
  co_return Ok{};
}

}  // namespace sidedb
