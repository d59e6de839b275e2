#include "pgwire/message_channel.h"

#include <absl/cleanup/cleanup.h>

#include "pgwire/message_io.h"

namespace sidedb {
namespace {

// A buffer that one large message has grown beyond this size is freed afterwards.
constexpr size_t kRetainedBufferBytes = 1 << 20;

Error make_closed_error() {
  return make_error(ErrorCode::kConnectionFailure, "the connection to the client is closed");
}

}  // namespace

MessageChannel::MessageChannel(std::unique_ptr<Stream> stream, size_t maximum_message_bytes)
    : stream_(std::move(stream)),
      maximum_message_bytes_(maximum_message_bytes),
      input_buffer_(kInitialInputBufferBytes) {}

Task<Status> MessageChannel::read_input() {
  if (unread_input_.size() >= kMessageHeaderBytes) {
    const size_t size = get_message_size(unread_input_);
    if (size < kMessageHeaderBytes || size > maximum_message_bytes_) {
      co_return make_error(ErrorCode::kProtocolViolation, "invalid message length {}: the maximum is {} bytes", size,
                           maximum_message_bytes_);
    }
  }
  is_reading_ = true;
  const absl::Cleanup end_read = [this] { is_reading_ = false; };
  if (background_read_) {
    co_await *background_read_;
    background_read_.reset();
  }
  if (is_closed_) co_return make_closed_error();
  const std::span<char> space = prepare_input_space(std::max<size_t>(background_input_.size(), 1));
  size_t size = background_input_.copy(space.data(), space.size());
  background_input_.clear();
  if (size == 0) {
    SIDEDB_CO_ASSIGN(size, co_await stream_->read_some(space));
  }
  unread_input_ = {input_buffer_.data(), unread_input_.size() + size};
  if (size == space.size() && input_buffer_.size() < kInputBufferBytes)
    prepare_input_space(kInputBufferBytes - unread_input_.size());
  co_return Ok{};
}

std::span<char> MessageChannel::prepare_input_space(size_t minimum_size) {
  const size_t unread_size = unread_input_.size();
  if (unread_size > 0 && unread_input_.data() != input_buffer_.data())
    std::memmove(input_buffer_.data(), unread_input_.data(), unread_size);
  // The buffer grows with the bytes received, not with the length that a header declares.
  const size_t required_size = unread_size + minimum_size;
  if (required_size > input_buffer_.size()) {
    input_buffer_.resize(std::max(required_size, std::min(2 * input_buffer_.size(), maximum_message_bytes_)));
  } else if (input_buffer_.size() > kRetainedBufferBytes && required_size <= kInputBufferBytes) {
    input_buffer_.resize(kInputBufferBytes);
    input_buffer_.shrink_to_fit();
  }
  unread_input_ = {input_buffer_.data(), unread_size};
  return std::span(input_buffer_).subspan(unread_size);
}

Task<Status> MessageChannel::write_output() {
  if (is_closed_) co_return make_closed_error();
  is_writing_ = true;
  const Status status = co_await stream_->write(output_);
  is_writing_ = false;
  if (!status) close();
  output_.clear();
  if (output_.capacity() > kRetainedBufferBytes) output_.shrink_to_fit();
  co_return status;
}

void MessageChannel::start_background_read() {
  if (is_closed_ || is_reading_ || background_input_.size() >= kRetainedBufferBytes) return;
  if (!background_read_ || background_read_->is_ready()) background_read_ = start_task(read_in_background());
}

Task<Ok> MessageChannel::read_in_background() {
  std::vector<char> buffer(std::min(input_buffer_.size(), kInputBufferBytes));
  if (const Result<size_t> size = co_await stream_->read_some(buffer)) {
    background_input_.append(buffer.data(), *size);
  } else {
    close();
  }
  co_return Ok{};
}

void MessageChannel::close(std::optional<Error> fatal_error) {
  if (!std::exchange(is_closed_, true) && fatal_error && !is_writing_) {
    fatal_error_write_ = start_task(send_error_and_close(*std::move(fatal_error)));
  } else {
    stream_->close();
  }
}

Task<Ok> MessageChannel::send_error_and_close(Error fatal_error) {
  co_await send_fatal_error(*stream_, std::move(fatal_error));
  stream_->close();
  co_return Ok{};
}

Task<> MessageChannel::wait_for_background_tasks() {
  if (fatal_error_write_) co_await *fatal_error_write_;
  if (background_read_) co_await *background_read_;
}

}  // namespace sidedb
