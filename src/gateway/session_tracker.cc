#include "gateway/session_tracker.h"

#include "common/serialization.h"
#include "gateway/proxy_buffer.h"
#include "pgwire/message_io.h"
#include "pgwire/probe_messages.h"

namespace sidedb {
namespace {

constexpr char kTerminate = 'X';
constexpr char kErrorResponse = 'E';
constexpr char kBackendKeyData = 'K';

// Of the message whose header starts bytes. The receiver refuses one that declares less than its header.
size_t get_framed_size(std::string_view bytes) { return std::max(get_message_size(bytes), kMessageHeaderBytes); }

// The SQLSTATE of message, if that is a FATAL error.
std::optional<std::string_view> find_fatal_code(std::string_view message) {
  if (message.front() != kErrorResponse) return std::nullopt;
  std::string_view severity;
  std::string_view code;
  for (ByteReader reader(message.substr(kMessageHeaderBytes));
       !reader.is_at_end() && !reader.has_failed() && code.empty();) {
    const std::string_view field = read_terminated_string(reader);
    if (field.starts_with('V')) severity = field.substr(1);
    if (field.starts_with('C')) code = field.substr(1);
  }
  return severity == "FATAL" ? std::optional(code) : std::nullopt;
}

// Whether the replies at the start of bytes are followed by their SessionProgress, or need none. A server writes a
// FATAL error by itself, and also the messages with which it probes the client.
bool has_whole_write(std::string_view bytes) {
  if (starts_with_probe(bytes) || find_fatal_code(bytes.substr(0, get_framed_size(bytes)))) return true;
  for (; bytes.size() >= kMessageHeaderBytes && get_framed_size(bytes) <= bytes.size();
       bytes.remove_prefix(get_framed_size(bytes))) {
    if (bytes.front() == kSessionProgressMessage) return true;
  }
  return false;
}

int64_t count_entry_bytes(std::string_view key, std::string_view value) {
  constexpr size_t kMapNodeBytes = 96;
  return kMapNodeBytes + key.size() + value.size();
}

}  // namespace

void SessionTracker::add_client_bytes(std::string_view bytes) {
  requests_ += bytes;
  received_offset_ += bytes.size();
  while (next_header_offset_ + kMessageHeaderBytes <= received_offset_) {
    const auto message =
        std::string_view(requests_).substr(requests_.size() - (received_offset_ - next_header_offset_));
    const size_t size = get_framed_size(message);
    // A server gets only whole messages, unless they are too large to keep.
    if (size > message.size() && size <= kMaximumRetainedBytes && has_started_) break;
    next_header_offset_ += size;
    if (message.front() == kTerminate) has_ended_ = true;
  }
  sendable_offset_ =
      has_started_ ? std::clamp(next_header_offset_, sendable_offset_, received_offset_) : received_offset_;
}

void SessionTracker::take_unsent_requests(std::string& output) {
  output.assign(requests_, requests_.size() - (received_offset_ - sent_offset_), sendable_offset_ - sent_offset_);
  sent_offset_ = sendable_offset_;
  release_requests();
}

void SessionTracker::release_requests() {
  const bool is_inside_message = sent_offset_ == received_offset_ && sent_offset_ < next_header_offset_;
  const bool keeps_sent_bytes =
      has_started_ && !is_inside_message && sent_offset_ <= progress_.input_offset + kMaximumRetainedBytes;
  const uint64_t kept_bytes =
      received_offset_ - std::min(keeps_sent_bytes ? progress_.input_offset : next_header_offset_, sent_offset_);
  if (kept_bytes < requests_.size()) requests_.erase(0, requests_.size() - kept_bytes);
  if (!has_pending_requests()) release_excess_capacity(requests_);
}

void SessionTracker::add_server_bytes(std::string_view bytes, std::string& output) {
  const bool is_buffered = !held_replies_.empty();
  if (is_buffered) bytes = held_replies_ += bytes;
  for (;;) {
    const size_t streamed_size = std::min<uint64_t>(streamed_reply_bytes_, bytes.size());
    if (!is_discarding_reply_) output += bytes.substr(0, streamed_size);
    bytes.remove_prefix(streamed_size);
    streamed_reply_bytes_ -= streamed_size;
    if (bytes.size() < kMessageHeaderBytes) break;
    const size_t size = get_framed_size(bytes);
    if (size > bytes.size() && size <= kMaximumRetainedBytes) break;
    if (is_at_progress_ && bytes.size() <= kMaximumRetainedBytes && !has_whole_write(bytes)) break;
    is_discarding_reply_ = !add_reply(bytes.substr(0, size), size <= bytes.size());
    streamed_reply_bytes_ = size;
  }
  if (is_buffered) {
    held_replies_.erase(0, held_replies_.size() - bytes.size());
    release_excess_capacity(held_replies_);
  } else {
    held_replies_ = bytes;
  }
  release_requests();
}

bool SessionTracker::add_reply(std::string_view message, bool is_whole) {
  const char type = message.front();
  const std::string_view body = message.substr(kMessageHeaderBytes);
  if (const std::optional<std::string_view> code = find_fatal_code(message)) {
    is_handed_off_ = *code == format_sqlstate(kHandOffCode);
    if (is_handed_off_) return false;
    has_ended_ = true;
  }
  if (!starts_with_probe(message)) is_at_progress_ = false;
  if (type == kSessionStateMessage) {
    is_whole ? apply_state_change(body) : discard_state();
    return false;
  }
  if (type == kSessionProgressMessage) {
    apply_progress(body);
    return false;
  }
  if (type == kBackendKeyData && body.size() == sizeof(CancelKey))
    cancel_key_ = {load_big_endian<uint32_t>(body.data()), load_big_endian<uint32_t>(&body[sizeof(uint32_t)])};
  has_replied_ = true;
  return true;
}

void SessionTracker::apply_progress(std::string_view body) {
  const Result<SessionProgress> progress = deserialize<SessionProgress>(body);
  if (!progress || progress->input_offset < progress_.input_offset || progress->input_offset > sent_offset_)
    return discard_state();
  // No other server could continue in the middle of a message.
  if (!std::exchange(has_started_, true) && sendable_offset_ != next_header_offset_) discard_state();
  progress_ = *progress;
  is_at_progress_ = true;
}

void SessionTracker::apply_state_change(std::string_view body) {
  Result<SessionStateChange> change = deserialize<SessionStateChange>(body);
  if (!change || !state_) return discard_state();
  if (const auto entry = state_->extract(change->key))
    available_state_bytes_ += count_entry_bytes(entry.key(), entry.mapped());
  if (!change->value) return;
  available_state_bytes_ -= count_entry_bytes(change->key, *change->value);
  state_->emplace(std::move(change->key), *std::move(change->value));
  if (available_state_bytes_ < 0) discard_state();
}

void SessionTracker::discard_state() {
  if (!state_) return;
  for (const auto& [key, value] : *state_) available_state_bytes_ += count_entry_bytes(key, value);
  state_.reset();
}

Error SessionTracker::make_termination_error(std::string_view cause) const {
  const bool may_have_executed = progress_.input_offset < get_interrupted_offset();
  return make_error(may_have_executed ? ErrorCode::kOutcomeUnknown : ErrorCode::kAdminShutdown,
                    "terminating connection because its primary is gone and {}", cause);
}

std::string SessionTracker::describe_resumption_obstacle() const {
  if (!has_started_) return has_replied_ || sent_offset_ > 0 ? "its login is incomplete" : "";
  if (!state_) return "its prepared statements and settings exceed the gateway's memory limit";
  if (const auto entry = state_->find(kUnrestorableStateKey); entry != state_->end()) return "it has " + entry->second;
  if (progress_.is_copying) return "it is in COPY FROM STDIN";
  if (!is_at_progress_) return fmt::format("it is receiving a reply of over {} bytes", kMaximumRetainedBytes);
  if (received_offset_ - progress_.input_offset > requests_.size()) {
    return fmt::format("its pending requests exceed {} bytes", kMaximumRetainedBytes);
  }
  return "";
}

SessionResumption SessionTracker::start_resumption() {
  interrupted_offset_ = get_interrupted_offset();
  is_handed_off_ = false;
  sent_offset_ = progress_.input_offset;
  held_replies_.clear();
  streamed_reply_bytes_ = 0;
  return {state_.value_or(SessionStateEntries()), progress_, interrupted_offset_, canceled_offset_};
}

}  // namespace sidedb
