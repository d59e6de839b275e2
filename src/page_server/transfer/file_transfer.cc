#include "page_server/transfer/file_transfer.h"

namespace sidedb {
namespace {

constexpr size_t kPartsInFlight = 4;
constexpr Duration kPartTimeout = 10s;

}  // namespace

Task<Result<std::string>> FileTransfer::serve_file_part(ReadFilePart request) {
  if (!is_segment_file_name(request.file_name)) {
    co_return make_error(ErrorCode::kInvalidParameterValue, "file_name \"{}\" is not a segment", request.file_name);
  }
  co_return co_await run_blocking(pool_, [&]() -> Result<std::string> {
    SIDEDB_ASSIGN(const auto file, directory_.get_file_system().open_file(directory_.get_path(request.file_name),
                                                                          OpenMode::kRead, Caching::kDirect));
    return read_file_part(*file, request.part_index);
  });
}

Task<Result<SegmentPointer>> FileTransfer::fetch_segment(const NodeConfig& peer, Fetch fetch) {
  co_return co_await run_on_loop(loop_, [&] { return run_fetch(peer, fetch); });
}

Task<Result<SegmentPointer>> FileTransfer::run_fetch(const NodeConfig& peer, const Fetch& fetch) {
  const bool is_small = fetch.source.size_bytes <= kUploadPartBytes;
  const Semaphore::Permit permit = co_await (is_small ? small_fetches_ : large_fetches_).acquire();
  SegmentReceiver receiver(directory_, fetch.reserved_disk_bytes);
  const Status status = co_await fetch_parts(peer, fetch.source, receiver);
  co_return co_await run_blocking(pool_, [&]() -> Result<SegmentPointer> {
    const StoredSegment copy{fetch.local_file_name, fetch.source.size_bytes, fetch.source.footer_hash};
    Result<SegmentPointer> segment = status ? receiver.finish_segment(copy, fetch.object) : status.get_error();
    if (!segment) SIDEDB_TRY(receiver.discard_parts());
    return segment;
  });
}

Task<Status> FileTransfer::fetch_parts(const NodeConfig& peer, const StoredSegment& source, SegmentReceiver& receiver) {
  RpcChannel& channel = channels_.get_channel(peer.get_repair_address());
  const uint64_t part_count = (source.size_bytes + kUploadPartBytes - 1) / kUploadPartBytes;
  std::deque<Future<Result<std::string>>> responses;
  for (uint32_t part_index = 0; part_index < part_count; ++part_index) {
    while (responses.size() < kPartsInFlight && part_index + responses.size() < part_count) {
      const ReadFilePart request{source.file_name, static_cast<uint32_t>(part_index + responses.size())};
      responses.push_back(start_task(channel.call(request, kPartTimeout)));
    }
    Result<std::string> part = co_await responses.front();
    if (part.has_error(ErrorCode::kUndefinedFile)) {
      co_return make_error(ErrorCode::kDataCorrupted, "{} is missing on {}", source.file_name, peer.name);
    }
    SIDEDB_CO_ASSIGN(const std::string bytes, std::move(part));
    responses.pop_front();
    if (bytes.size() != std::min(kUploadPartBytes, source.size_bytes - uint64_t{part_index} * kUploadPartBytes)) {
      co_return make_error(ErrorCode::kDataCorrupted, "{} on {} does not have {} bytes", source.file_name, peer.name,
                           source.size_bytes);
    }
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&] { return receiver.write_part(part_index, bytes); }));
  }
  co_return Ok{};
}

}  // namespace sidedb
