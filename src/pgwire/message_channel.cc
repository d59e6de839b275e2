#include "pgwire/message_channel.h"

#include <absl/cleanup/cleanup.h>

#include "pgwire/message_io.h"
#include "pgwire/probe_messages.h"
#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumTransferBytes = 256 << 10;  // of one read or write
// A buffer that one large message has grown beyond this size is freed afterwards.
constexpr size_t kRetainedBufferBytes = 256 << 10;
// A session needs several times the size of its message. These limits apply while MemoryAccount::is_pool_busy().
constexpr AdmissionLimits kLargeMessageLimits{.permits_per_loop = 32, .permit_timeout = 250ms};
// This much of the size that a header declares counts as session memory before it has arrived.
constexpr size_t kMaximumReservedInputBytes = 1 << 20;
// A larger output buffer counts as session memory, and is freed before the session waits for input.
constexpr size_t kRetainedOutputBytes = 32 << 10;
constexpr size_t kMaximumBackgroundInputBytes = 256 << 10;
// Clients print a notice, so only a COPY that has consumed no input for this long sends one.
constexpr Duration kCopyProbeInterval = 5s;
// A client reads the error for an oversized message only after it has sent the rest, and a busy one may pause.
constexpr Duration kDiscardTimeout = 2s;

Error make_closed_error() {
  return make_error(ErrorCode::kConnectionFailure, "the connection to the client is closed");
}

}  // namespace

MessageChannel::MessageChannel(std::unique_ptr<Stream> stream, size_t maximum_message_bytes, MemoryAccount& memory)
    : stream_(std::move(stream)),
      maximum_message_bytes_(maximum_message_bytes),
      memory_(memory),
      input_buffer_(kInitialInputBufferBytes) {}

Task<Status> MessageChannel::read_input(size_t minimum_space_bytes) {
  if (unread_input_.size() >= kMessageHeaderBytes) {
    const size_t size = get_message_size(unread_input_);
    if (size < kMessageHeaderBytes || size > maximum_message_bytes_) {
      refused_message_bytes_ = size;
      co_return make_error(ErrorCode::kProtocolViolation, "invalid message length {}: the maximum is {} bytes", size,
                           maximum_message_bytes_);
    }
    if (size > kInputBufferBytes && input_memory_.get_size_bytes() == 0) co_await admit_large_message(size);
  }
  shrink_output_buffer(kRetainedOutputBytes);
  is_reading_ = true;
  const absl::Cleanup end_read = [this] { is_reading_ = false; };
  // The input that has arrived may be the client's last before it waits for a response.
  if (background_read_ && background_input_.empty()) {
    co_await *background_read_;
    background_read_.reset();
  }
  if (is_closed_) co_return make_closed_error();
  SIDEDB_CO_ASSIGN(const std::span<char> space,
                   prepare_input_space(std::max(background_input_.size(), minimum_space_bytes)));
  size_t size = background_input_.copy(space.data(), space.size());
  background_input_.erase(0, size);  // a pending read may have added more during prepare_input_space()
  if (size == 0) {
    SIDEDB_CO_ASSIGN(size, co_await stream_->read_some(space.first(std::min(space.size(), kMaximumTransferBytes))));
  }
  unread_input_ = {input_buffer_.data(), unread_input_.size() + size};
  read_offset_ += size;
  if (size == space.size() && input_buffer_.size() < kInputBufferBytes)
    SIDEDB_CO_TRY(prepare_input_space(kInputBufferBytes - unread_input_.size()));
  co_return Ok{};
}

Task<> MessageChannel::admit_large_message(size_t size_bytes) {
  if (memory_.is_pool_busy())
    co_await input_ticket_.emplace(kLargeMessageLimits).wait_for_permit([this] { return is_closed_; });
  std::ignore = input_memory_.set_bytes(memory_, std::min(size_bytes, kMaximumReservedInputBytes));
}

Task<bool> MessageChannel::wait_for_input() {
  shrink_output_buffer(kRetainedOutputBytes);
  if (background_input_.empty() && !is_closed_ && !is_wakeup_requested_) {
    input_event_.emplace();
    start_background_read();
    co_await *input_event_;
    input_event_.reset();
  }
  co_return !std::exchange(is_wakeup_requested_, false);
}

void MessageChannel::request_wakeup() {
  is_wakeup_requested_ = true;
  if (input_event_) input_event_->set_value({});
}

Result<std::span<char>> MessageChannel::prepare_input_space(size_t minimum_size) {
  const size_t unread_size = unread_input_.size();
  const DetachableSection section(input_buffer_.size() > kInputBufferBytes ? input_buffer_.size() : 0);
  if (unread_size > 0 && unread_input_.data() != input_buffer_.data())
    std::memmove(input_buffer_.data(), unread_input_.data(), unread_size);
  // The buffer grows with the bytes received, not with the length that a header declares.
  const size_t required_size = unread_size + minimum_size;
  if (required_size > input_buffer_.size()) {
    const size_t message_size =
        unread_size < kMessageHeaderBytes ? 0 : get_message_size({input_buffer_.data(), unread_size});
    const size_t size = std::max(required_size, std::min(2 * input_buffer_.size(), message_size + kInputBufferBytes));
    if (const Status status = size > kInputBufferBytes
                                  ? input_memory_.set_bytes(memory_, std::max(size, input_memory_.get_size_bytes()))
                                  : Ok{};
        !status) {
      refused_message_bytes_ = message_size;
      input_buffer_ = std::vector<char>();
      unread_input_ = {};
      input_memory_.release_bytes();
      return status.get_error();
    }
    input_buffer_.reserve(size);
    input_buffer_.resize(size);
  } else if (input_buffer_.size() > (unread_size == 0 ? kInputBufferBytes : kRetainedBufferBytes) &&
             required_size <= kInputBufferBytes) {
    input_buffer_.resize(kInputBufferBytes);
    input_buffer_.shrink_to_fit();
    input_ticket_.reset();
    input_memory_.release_bytes();
  }
  unread_input_ = {input_buffer_.data(), unread_size};
  return std::span(input_buffer_).subspan(unread_size);
}

void MessageChannel::charge_output() {
  if (output_.capacity() > kRetainedOutputBytes) std::ignore = output_memory_.set_bytes(memory_, output_.capacity());
}

Task<Status> MessageChannel::write_output() {
  if (is_closed_) co_return make_closed_error();
  is_writing_ = true;
  if (is_writing_in_background()) co_await *background_write_;
  if (probe_write_) co_await *probe_write_;
  Status status = co_await stream_->write(std::string_view(output_).substr(0, kMaximumTransferBytes));
  for (size_t offset = kMaximumTransferBytes; status && offset < output_.size(); offset += kMaximumTransferBytes) {
    co_await yield_to_foreground();  // writes to a fast client never suspend
    status = co_await stream_->write(std::string_view(output_).substr(offset, kMaximumTransferBytes));
    written_large_output_bytes_ += kMaximumTransferBytes;
  }
  is_writing_ = false;
  if (!status) close();
  output_.clear();
  shrink_output_buffer(kRetainedBufferBytes);
  co_return status;
}

void MessageChannel::shrink_output_buffer(size_t retained_bytes) {
  if (output_.capacity() <= retained_bytes || !output_.empty()) return;
  output_.shrink_to_fit();
  output_memory_.release_bytes();
}

void MessageChannel::write_output_in_background(Task<Status> wait) {
  background_output_ += output_;
  output_.clear();
  background_output_wait_ = std::move(wait);
  if (!is_writing_in_background()) background_write_ = start_task(write_in_background());
}

Task<Ok> MessageChannel::write_in_background() {
  co_await yield_to_loop();  // the requests that do not suspend then share one wait and one write
  if (probe_write_) co_await *probe_write_;
  while (background_output_wait_) {
    const std::string output = std::exchange(background_output_, {});
    Task<Status> wait = *std::exchange(background_output_wait_, std::nullopt);
    Status status = co_await wait;
    if (status) status = co_await stream_->write(output);
    if (status) continue;
    // No later reply and no error message may follow the lost replies.
    is_closed_ = true;
    stream_->close();
    break;
  }
  co_return Ok{};
}

void MessageChannel::start_background_read() {
  if (is_closed_ || is_reading_) return;
  if (background_input_.size() >= kMaximumBackgroundInputBytes) return start_probe();
  if (!background_read_ || background_read_->is_ready()) background_read_ = start_task(read_in_background());
}

Task<Ok> MessageChannel::read_in_background() {
  std::vector<char> buffer(std::min(input_buffer_.size(), kInputBufferBytes));
  while (!is_closed_ && !is_reading_ && background_input_.size() < kMaximumBackgroundInputBytes) {
    if (const Result<size_t> size = co_await stream_->read_some(buffer)) {
      background_input_.append(buffer.data(), *size);
    } else {
      close();
    }
    if (input_event_) input_event_->set_value({});
  }
  co_return Ok{};
}

void MessageChannel::start_probe() {
  if (is_writing_ || is_writing_in_background() || (probe_write_ && !probe_write_->is_ready())) return;
  if (is_receiving_copy_data_) {
    const TimePoint now = get_monotonic_time();
    const bool has_progress = std::exchange(probed_offset_, read_offset_) != read_offset_;
    if (!has_progress && now < next_copy_probe_time_) return;
    next_copy_probe_time_ = now + kCopyProbeInterval;
    if (has_progress) return;
  }
  probe_write_ = start_task(write_probe());
}

Task<Ok> MessageChannel::write_probe() {
  const ProbeMessages& probes = get_probe_messages();
  if (!co_await stream_->write(is_receiving_copy_data_ ? probes.notice : probes.parameter_status)) close();
  co_return Ok{};
}

void MessageChannel::close(std::optional<Error> fatal_error) {
  if (!std::exchange(is_closed_, true) && fatal_error && !is_writing_) {
    fatal_error_write_ = start_task(send_error_and_close(*std::move(fatal_error)));
  } else if (get_monotonic_time() >= discard_deadline_) {
    stream_->close();
  }
}

Task<Ok> MessageChannel::send_error_and_close(Error fatal_error) {
  if (is_writing_in_background()) co_await *background_write_;
  if (probe_write_) co_await *probe_write_;
  co_await send_fatal_error(*stream_, std::move(fatal_error));
  if (refused_message_bytes_ > 0) co_await discard_refused_message();
  stream_->close();
  co_return Ok{};
}

Task<> MessageChannel::discard_refused_message() {
  if (background_read_) co_await *background_read_;
  std::vector<char> buffer(kMaximumTransferBytes);
  // The margin is for the messages that follow in the same request.
  for (size_t discarded_bytes = 0; discarded_bytes < refused_message_bytes_ + buffer.size();) {
    discard_deadline_ = get_monotonic_time() + kDiscardTimeout;
    const Result<size_t> size = co_await stream_->read_some(buffer);
    if (!size) break;
    discarded_bytes += *size;
    co_await yield_to_foreground();
  }
}

Task<> MessageChannel::wait_for_background_tasks() {
  if (fatal_error_write_) co_await *fatal_error_write_;
  if (is_writing_in_background()) co_await *background_write_;
  if (probe_write_) co_await *probe_write_;
  if (background_read_) co_await *background_read_;
}

}  // namespace sidedb
