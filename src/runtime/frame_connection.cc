#include "runtime/frame_connection.h"

#include <absl/strings/resize_and_overwrite.h>
#include <lz4.h>

#include "common/bytes.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr uint16_t kFrameMagic = 0xdb51;
constexpr uint8_t kRpcFormatVersion = 2;
constexpr size_t kCongestionBytes = size_t{64} << 20;
constexpr size_t kMaximumCopiedPayloadBytes = size_t{128} << 10;
// A payload's buffer grows with the bytes received, not with the size that its header declares.
constexpr size_t kInitialPayloadBytes = size_t{2} << 20;
constexpr size_t kPayloadGrowthFactor = 8;
constexpr size_t kRetainedOutputBytes = size_t{64} << 10;
constexpr size_t kMinimumCompressedPayloadBytes = 512;
constexpr size_t kMaximumCompressedPayloadBytes = size_t{2} << 20;

enum class FrameKind : uint8_t { kPlain, kError, kCompressed /* the payload's size as uint32_t, then an LZ4 block */ };

struct FrameHeader {
  uint16_t magic = kFrameMagic;
  uint8_t version = kRpcFormatVersion;
  FrameKind kind = FrameKind::kPlain;
  uint32_t payload_size = 0;
  uint64_t call_id = 0;
  uint32_t method_id = 0;
  uint32_t checksum = 0;
  LogIdentity sender;
};
static_assert(sizeof(FrameHeader) == 48);

uint32_t compute_frame_checksum(const Frame& frame) {
  const uint64_t seed = (frame.call_id << 1 | frame.is_error) ^ uint64_t { frame.method_id } << 32;
  const std::string_view sender(reinterpret_cast<const char*>(&frame.sender), sizeof frame.sender);
  return static_cast<uint32_t>(compute_checksum(frame.payload, compute_checksum(sender, seed)));
}

// Returns false, and leaves payload unchanged, if that gains nothing.
bool try_compress_payload(std::string& payload) {
  if (payload.size() < kMinimumCompressedPayloadBytes || payload.size() > kMaximumCompressedPayloadBytes) return false;
  const auto size = static_cast<uint32_t>(payload.size());
  std::string output(size, '\0');
  store_fixed(output.data(), size);
  const int block_size = LZ4_compress_default(payload.data(), output.data() + sizeof size, static_cast<int>(size),
                                              static_cast<int>(size - sizeof size));
  if (block_size == 0) return false;
  output.resize(sizeof size + block_size);
  payload = std::move(output);
  return true;
}

Result<std::string> decompress_payload(std::string_view compressed) {
  ByteReader reader(compressed);
  const auto size = reader.read_fixed<uint32_t>();
  if (!reader.has_failed() && size <= kMaximumCompressedPayloadBytes) {
    const std::string_view block = reader.get_remaining();
    std::string payload(size, '\0');
    const int decoded_size =
        LZ4_decompress_safe(block.data(), payload.data(), static_cast<int>(block.size()), static_cast<int>(size));
    if (std::cmp_equal(decoded_size, size)) return payload;
  }
  return make_error(ErrorCode::kProtocolViolation, "a compressed RPC message of {} bytes is corrupt",
                    compressed.size());
}

}  // namespace

void FrameConnection::attach_stream(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  is_remote_ = !stream_->is_local();
  if (is_closed_) stream_->close();
  start_writer();
}

void FrameConnection::queue_frame(Frame frame, bool is_compressible) {
  if (is_closed_) return;
  const uint32_t checksum = compute_frame_checksum(frame);
  FrameKind kind = frame.is_error ? FrameKind::kError : FrameKind::kPlain;
  if (is_compressible && is_remote_ && try_compress_payload(frame.payload)) kind = FrameKind::kCompressed;
  append_fixed(queued_output_, FrameHeader{.kind = kind,
                                           .payload_size = static_cast<uint32_t>(frame.payload.size()),
                                           .call_id = frame.call_id,
                                           .method_id = frame.method_id,
                                           .checksum = checksum,
                                           .sender = frame.sender});
  if (frame.payload.size() <= kMaximumCopiedPayloadBytes) {
    queued_output_ += frame.payload;
  } else {
    queued_buffer_bytes_ += queued_output_.size() + frame.payload.size();
    queued_buffers_.push_back(std::exchange(queued_output_, {}));
    queued_buffers_.push_back(std::move(frame.payload));
  }
  start_writer();
}

bool FrameConnection::is_congested() const {
  return !is_closed_ && queued_buffer_bytes_ + queued_output_.size() > kCongestionBytes;
}

void FrameConnection::close() {
  is_closed_ = true;
  if (stream_) stream_->close();
}

void FrameConnection::start_writer() {
  if (is_writing_ || !stream_ || !has_queued_output()) return;
  is_writing_ = true;
  spawn(write_queued_frames(shared_from_this()));
}

Task<> FrameConnection::write_queued_frames(std::shared_ptr<FrameConnection> self) {
  co_await yield_to_loop();
  std::string output;
  while (!self->is_closed_ && self->has_queued_output()) {
    if (self->queued_buffers_.empty()) {
      output.clear();
      output.swap(self->queued_output_);
    } else {
      output = std::move(self->queued_buffers_.front());
      self->queued_buffers_.pop_front();
      self->queued_buffer_bytes_ -= output.size();
    }
    if (!co_await self->stream_->write(output)) self->close();
  }
  // Keep a small buffer for the next frames; a process has too many connections to keep large ones.
  output.clear();
  if (output.capacity() > kRetainedOutputBytes) output.shrink_to_fit();
  output.swap(self->queued_output_);
  self->is_writing_ = false;
}

Task<Status> FrameConnection::read_exactly(std::span<char> destination) {
  while (!destination.empty()) {
    size_t size = 0;
    if (!unread_input_.empty()) {
      size = unread_input_.copy(destination.data(), destination.size());
      unread_input_.remove_prefix(size);
    } else if (destination.size() >= input_buffer_.size()) {
      SIDEDB_CO_ASSIGN(size, co_await stream_->read_some(destination));
    } else {
      SIDEDB_CO_ASSIGN(const size_t buffered_size, co_await stream_->read_some(input_buffer_));
      unread_input_ = {input_buffer_.data(), buffered_size};
    }
    destination = destination.subspan(size);
    received_bytes_ += size;
  }
  co_return Ok{};
}

Task<Result<Frame>> FrameConnection::read_frame() {
  FrameHeader header;
  SIDEDB_CO_TRY(co_await read_exactly({reinterpret_cast<char*>(&header), sizeof header}));
  if (header.magic != kFrameMagic || header.version != kRpcFormatVersion || header.kind > FrameKind::kCompressed ||
      header.payload_size > kMaximumRpcMessageBytes) {
    co_return make_error(ErrorCode::kProtocolViolation, "the peer does not speak version {} of the RPC protocol",
                         kRpcFormatVersion);
  }
  Frame frame{header.call_id, header.method_id, header.kind == FrameKind::kError, {}, header.sender};
  incoming_call_id_ = header.call_id;
  while (frame.payload.size() < header.payload_size) {
    const size_t received_size = frame.payload.size();
    const size_t maximum_size = std::max(kInitialPayloadBytes, received_size * kPayloadGrowthFactor);
    absl::StringResizeAndOverwrite(frame.payload, std::min<size_t>(header.payload_size, maximum_size),
                                   [](char*, size_t size) { return size; });
    SIDEDB_CO_TRY(co_await read_exactly(std::span(frame.payload).subspan(received_size)));
  }
  incoming_call_id_.reset();
  if (header.kind == FrameKind::kCompressed) {
    SIDEDB_CO_ASSIGN(frame.payload, decompress_payload(frame.payload));
  }
  if (header.checksum != compute_frame_checksum(frame)) {
    co_return make_error(ErrorCode::kProtocolViolation, "an RPC message of {} bytes has a wrong checksum",
                         header.payload_size);
  }
  co_return frame;
}

}  // namespace sidedb
