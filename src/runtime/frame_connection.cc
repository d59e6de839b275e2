#include "runtime/frame_connection.h"

#include <absl/strings/resize_and_overwrite.h>

#include "common/bytes.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr uint16_t kFrameMagic = 0xdb51;
constexpr uint8_t kRpcFormatVersion = 1;
constexpr size_t kCongestionBytes = size_t{64} << 20;
constexpr size_t kMaximumCopiedPayloadBytes = size_t{128} << 10;
// A payload's buffer grows with the bytes received, not with the size that its header declares.
constexpr size_t kInitialPayloadBytes = size_t{2} << 20;
constexpr size_t kPayloadGrowthFactor = 8;
constexpr size_t kRetainedOutputBytes = size_t{64} << 10;

struct FrameHeader {
  uint16_t magic = kFrameMagic;
  uint8_t version = kRpcFormatVersion;
  uint8_t is_error = 0;
  uint32_t payload_size = 0;
  uint64_t call_id = 0;
  uint32_t method_id = 0;
  uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 24);

uint32_t compute_frame_checksum(const Frame& frame) {
  const uint64_t seed = (frame.call_id << 1 | frame.is_error) ^ uint64_t { frame.method_id } << 32;
  return static_cast<uint32_t>(compute_checksum(frame.payload, seed));
}

}  // namespace

void FrameConnection::attach_stream(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  if (is_closed_) stream_->close();
  start_writer();
}

void FrameConnection::queue_frame(Frame frame) {
  if (is_closed_) return;
  append_fixed(queued_output_, FrameHeader{.is_error = frame.is_error,
                                           .payload_size = static_cast<uint32_t>(frame.payload.size()),
                                           .call_id = frame.call_id,
                                           .method_id = frame.method_id,
                                           .checksum = compute_frame_checksum(frame)});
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
  }
  co_return Ok{};
}

Task<Result<Frame>> FrameConnection::read_frame() {
  FrameHeader header;
  SIDEDB_CO_TRY(co_await read_exactly({reinterpret_cast<char*>(&header), sizeof header}));
  if (header.magic != kFrameMagic || header.version != kRpcFormatVersion ||
      header.payload_size > kMaximumRpcMessageBytes) {
    co_return make_error(ErrorCode::kProtocolViolation, "the peer does not speak version {} of the RPC protocol",
                         kRpcFormatVersion);
  }
  Frame frame{header.call_id, header.method_id, header.is_error != 0};
  while (frame.payload.size() < header.payload_size) {
    const size_t received_size = frame.payload.size();
    const size_t maximum_size = std::max(kInitialPayloadBytes, received_size * kPayloadGrowthFactor);
    absl::StringResizeAndOverwrite(frame.payload, std::min<size_t>(header.payload_size, maximum_size),
                                   [](char*, size_t size) { return size; });
    SIDEDB_CO_TRY(co_await read_exactly(std::span(frame.payload).subspan(received_size)));
  }
  if (header.checksum != compute_frame_checksum(frame)) {
    co_return make_error(ErrorCode::kProtocolViolation, "an RPC message of {} bytes has a wrong checksum",
                         header.payload_size);
  }
  co_return frame;
}

}  // namespace sidedb
