#include "loader/worker/partition_fetch.h"

#include <spdlog/spdlog.h>

#include <random>

#include "loader/worker/peer_call.h"
#include "loader/worker/shuffle_store.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr size_t kConcurrentFetchCount = 16;
// The responses of a partition that is sorted in spill files, from their request until they are decoded.
constexpr size_t kMaximumBufferedResponseCount = 16;
constexpr Duration kFetchTimeout = 60s;

// Responses are taken in the order of their arrival, and requests wait neither for a slow source nor for a thread.
class PartitionFetch {
 public:
  PartitionFetch(TaskResources& resources, RpcChannelPool& channels, ShuffleStore& shuffle_store,
                 const BuildPartition& request, bool fits_in_memory)
      : resources_(resources),
        channels_(channels),
        shuffle_store_(shuffle_store),
        request_(request),
        maximum_buffered_count_(fits_in_memory ? SIZE_MAX : kMaximumBufferedResponseCount) {
    for (uint32_t i = 0; i < request.sources.size(); ++i) waiting_fetches_.push_back({i, request.sources[i].outputs});
    // Consecutive sources are usually on one host.
    std::ranges::shuffle(waiting_fetches_, std::minstd_rand(request.task));
  }

  Task<Result<std::vector<FailedSource>>> run(PartitionSorter& sorter) {
    // The fetches use this object, so they are awaited after a failure too.
    for (start_fetches(); buffered_count_ > 0; start_fetches()) {
      if (responses_.empty()) {
        co_await has_fetch_ended_.wait_without_timeout();
        continue;
      }
      std::vector<Response> responses = std::exchange(responses_, {});
      if (status_ && failed_sources_.empty()) {
        std::vector<FailedSource> corrupt_sources;
        status_ = co_await run_blocking(resources_.compute_pool, [&]() -> Status {
          for (auto& [source, blocks] : responses) {
            SIDEDB_ASSIGN(const bool is_intact, add_blocks(std::move(blocks), sorter));
            if (!is_intact) corrupt_sources.push_back({source});
          }
          return Ok{};
        });
        std::ranges::copy(corrupt_sources, std::back_inserter(failed_sources_));
      }
      buffered_count_ -= responses.size();
    }
    SIDEDB_CO_TRY(status_);
    co_return std::move(failed_sources_);
  }

 private:
  struct Fetch {
    uint32_t source = 0;
    std::span<const MapOutputId> outputs;
    bool is_retry = false;
  };
  struct Response {
    uint32_t source = 0;
    ShuffleBlocks blocks;
  };

  // Starts none after a failure.
  void start_fetches() {
    while (status_ && failed_sources_.empty() && !waiting_fetches_.empty() && running_count_ < kConcurrentFetchCount &&
           buffered_count_ < maximum_buffered_count_) {
      ++running_count_;
      ++buffered_count_;
      const Fetch fetch = waiting_fetches_.front();
      waiting_fetches_.pop_front();
      spawn(run_fetch(fetch));
    }
  }

  Task<> run_fetch(Fetch fetch) {
    const NodeName& loader = request_.sources[fetch.source].loader;
    const bool is_local = loader == resources_.loader_name;
    FetchShuffleBlocks request{request_.load, request_.partition, {fetch.outputs.begin(), fetch.outputs.end()}};
    // Resident local blocks are copied without a suspension. This bounds the recursion, and lets other requests run.
    if (is_local) co_await yield_to_loop();
    Task<Result<ShuffleBlocks>> call =
        is_local ? shuffle_store_.read_blocks(std::move(request))
                 : call_peer(resources_.cluster, channels_, loader, std::move(request), kFetchTimeout);
    Result<ShuffleBlocks> blocks = co_await call;
    --running_count_;
    if (blocks && !blocks->block_sizes.empty() && blocks->block_sizes.size() <= fetch.outputs.size()) {
      if (!is_local) resources_.shuffled_bytes += blocks->bytes.size();
      const std::span remaining_outputs = fetch.outputs.subspan(blocks->block_sizes.size());
      if (!remaining_outputs.empty()) waiting_fetches_.push_back({fetch.source, remaining_outputs});
      responses_.push_back({fetch.source, *std::move(blocks)});
    } else {
      --buffered_count_;
      record_failure(fetch, blocks ? Error{ErrorCode::kProtocolViolation, "wrong block count"} : blocks.get_error());
    }
    start_fetches();
    has_fetch_ended_.notify();
  }

  // On a congested network, a connection attempt or a health check of a working source can time out.
  void record_failure(const Fetch& fetch, const Error& error) {
    spdlog::warn("task {} of load {} cannot fetch from {}: {}", request_.task, request_.load,
                 request_.sources[fetch.source].loader, error);
    const bool is_unreachable = error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable;
    if (is_unreachable && !fetch.is_retry) {
      waiting_fetches_.push_front({fetch.source, fetch.outputs, /*is_retry=*/true});
    } else {
      failed_sources_.push_back({fetch.source, is_unreachable});
    }
  }

  // Blocks. Returns false if a block is corrupt.
  static Result<bool> add_blocks(ShuffleBlocks blocks, PartitionSorter& sorter) {
    const auto response_buffer = std::make_shared<const std::string>(std::move(blocks.bytes));
    ByteReader reader(*response_buffer);
    for (const uint64_t block_size : blocks.block_sizes) {
      if (block_size == 0) continue;  // the output has no entry in this partition
      pace_bulk_thread();
      const auto decoded_buffer = std::make_shared<std::string>();
      const Result<std::string_view> entries = read_shuffle_block(reader.read_bytes(block_size), *decoded_buffer);
      if (!entries) return false;
      SIDEDB_TRY(sorter.add_entries(*entries, decoded_buffer->empty() ? response_buffer : decoded_buffer));
    }
    return true;
  }

  TaskResources& resources_;
  RpcChannelPool& channels_;
  ShuffleStore& shuffle_store_;
  const BuildPartition& request_;
  const size_t maximum_buffered_count_;
  std::deque<Fetch> waiting_fetches_;
  size_t running_count_ = 0;
  size_t buffered_count_ = 0;  // the running fetches, and the responses that have not been decoded
  std::vector<Response> responses_;
  Notifier has_fetch_ended_;
  std::vector<FailedSource> failed_sources_;
  Status status_ = Ok{};
};

}  // namespace

Task<Result<std::vector<FailedSource>>> fetch_partition(TaskResources& resources, RpcChannelPool& channels,
                                                        ShuffleStore& shuffle_store, const BuildPartition& request,
                                                        bool fits_in_memory, PartitionSorter& sorter) {
  PartitionFetch fetch(resources, channels, shuffle_store, request, fits_in_memory);
  co_return co_await fetch.run(sorter);
}

}  // namespace sidedb
