#include "gateway/session_tracker.h"

#include <absl/strings/match.h>

#include "common/serialization.h"
#include "pgwire/message_io.h"

namespace sidedb {
namespace {

// Frontend messages.
constexpr std::string_view kAnsweredTypes = "BCDEFPQS";
constexpr std::string_view kRequestEndTypes = "FQS";
constexpr char kTerminate = 'X';
// Backend messages. Each Parse, Bind, Close, Describe and Execute ends with one of kCompletionTypes.
constexpr std::string_view kCompletionTypes = "123TnCIs";
constexpr char kCopyInResponse = 'G';
constexpr char kErrorResponse = 'E';
constexpr char kReadyForQuery = 'Z';

constexpr size_t kRetainedCapacityBytes = size_t{64} << 10;

int64_t count_entry_bytes(std::string_view key, std::string_view value) {
  constexpr size_t kMapNodeBytes = 96;
  return kMapNodeBytes + key.size() + value.size();
}

void release_excess_capacity(std::string& buffer) {
  if (buffer.empty() && buffer.capacity() > kRetainedCapacityBytes) buffer.shrink_to_fit();
}

}  // namespace

void SessionTracker::add_client_bytes(std::string_view bytes) {
  requests_ += bytes;
  received_offset_ += bytes.size();
  while (next_header_offset_ + kMessageHeaderBytes <= received_offset_) {
    const auto message =
        std::string_view(requests_).substr(requests_.size() - (received_offset_ - next_header_offset_));
    // The server refuses a smaller size.
    const size_t size = std::max(get_message_size(message), kMessageHeaderBytes);
    // A server gets only whole messages, unless they are too large to keep.
    if (size > message.size() && size <= kMaximumRetainedBytes && has_started_) break;
    add_request_header(message.front(), size);
  }
  sendable_offset_ =
      has_started_ ? std::clamp(next_header_offset_, sendable_offset_, received_offset_) : received_offset_;
}

void SessionTracker::add_request_header(char type, uint64_t size) {
  next_header_offset_ += size;
  if (absl::StrContains(kAnsweredTypes, type)) awaited_offset_ = next_header_offset_;
  if (absl::StrContains(kRequestEndTypes, type)) request_ends_.push_back(next_header_offset_);
  if (type == kTerminate) has_ended_ = true;
}

void SessionTracker::take_unsent_requests(std::string& output) {
  output.assign(requests_, requests_.size() - (received_offset_ - sent_offset_), sendable_offset_ - sent_offset_);
  sent_offset_ = sendable_offset_;
  release_requests();
}

void SessionTracker::release_requests() {
  const bool is_inside_message = sent_offset_ == received_offset_ && sent_offset_ < next_header_offset_;
  if (awaited_offset_ <= request_offset_ && sent_offset_ == next_header_offset_) request_offset_ = sent_offset_;
  const bool keeps_sent_bytes =
      has_started_ && !is_inside_message && sent_offset_ <= request_offset_ + kMaximumRetainedBytes;
  const uint64_t kept_bytes =
      received_offset_ - std::min(keeps_sent_bytes ? request_offset_ : next_header_offset_, sent_offset_);
  if (kept_bytes < requests_.size()) requests_.erase(0, requests_.size() - kept_bytes);
  if (!has_pending_requests()) release_excess_capacity(requests_);
}

void SessionTracker::add_server_bytes(std::string_view bytes, std::string& output) {
  const bool is_buffered = !partial_reply_.empty();
  if (is_buffered) bytes = partial_reply_ += bytes;
  for (;;) {
    const size_t streamed_size = std::min<uint64_t>(streamed_reply_bytes_, bytes.size());
    if (!is_discarding_reply_) output += bytes.substr(0, streamed_size);
    bytes.remove_prefix(streamed_size);
    streamed_reply_bytes_ -= streamed_size;
    if (bytes.size() < kMessageHeaderBytes) break;
    const size_t size = std::max(get_message_size(bytes), kMessageHeaderBytes);
    if (size > bytes.size() && size <= kMaximumRetainedBytes) break;
    is_discarding_reply_ = !add_reply(bytes.substr(0, size), size <= bytes.size());
    streamed_reply_bytes_ = size;
  }
  if (is_buffered) {
    partial_reply_.erase(0, partial_reply_.size() - bytes.size());
    release_excess_capacity(partial_reply_);
  } else {
    partial_reply_ = bytes;
  }
  release_requests();
}

bool SessionTracker::add_reply(std::string_view message, bool is_whole) {
  const char type = message.front();
  const std::string_view body = message.substr(kMessageHeaderBytes);
  if (type == kSessionStateMessage) {
    is_whole ? apply_state_change(body) : discard_state();
    return false;
  }
  if (type == kIgnoredSyncMessage) {
    if (!request_ends_.empty()) request_ends_.pop_front();
    return false;
  }
  if (type == kErrorResponse && !add_error(body)) return false;
  if (type == kReadyForQuery && !body.empty()) add_ready_for_query(body.front());
  if (type == kCopyInResponse) is_copying_ = true;
  if (absl::StrContains(kCompletionTypes, type)) ++progress_.answered_message_count;
  has_replied_ = true;
  return true;
}

bool SessionTracker::add_error(std::string_view fields) {
  std::string_view severity;
  std::string_view code;
  for (ByteReader reader(fields); !reader.is_at_end() && !reader.has_failed() && code.empty();) {
    const std::string_view field = read_terminated_string(reader);
    if (field.starts_with('V')) severity = field.substr(1);
    if (field.starts_with('C')) code = field.substr(1);
  }
  if (severity != "FATAL") {
    progress_.has_failed = true;
  } else if (code == format_sqlstate(kHandOffCode)) {
    is_handed_off_ = true;
  } else {
    has_ended_ = true;
  }
  return !is_handed_off_;
}

void SessionTracker::add_ready_for_query(char transaction_status) {
  // No other server could continue in the middle of a message.
  if (!has_started_ && sendable_offset_ != next_header_offset_) discard_state();
  progress_ = {.transaction_status = transaction_status};
  is_copying_ = false;
  if (std::exchange(has_started_, true) && !request_ends_.empty()) {
    request_offset_ = request_ends_.front();
    request_ends_.pop_front();
  }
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
  const bool may_have_executed = request_offset_ < (is_handed_off_ ? interrupted_offset_ : sent_offset_);
  return make_error(may_have_executed ? ErrorCode::kOutcomeUnknown : ErrorCode::kAdminShutdown,
                    "terminating connection because its primary is gone and {}", cause);
}

std::string SessionTracker::describe_resumption_obstacle() const {
  if (!has_started_) return has_replied_ || sent_offset_ > 0 ? "its login is incomplete" : "";
  if (!state_) return "its prepared statements and settings exceed the gateway's memory limit";
  if (const auto entry = state_->find(kUnrestorableStateKey); entry != state_->end()) return "it has " + entry->second;
  if (is_copying_) return "it is in COPY FROM STDIN";
  if (received_offset_ - request_offset_ > requests_.size()) {
    return fmt::format("its pending requests exceed {} bytes", kMaximumRetainedBytes);
  }
  return "";
}

SessionResumption SessionTracker::start_resumption() {
  if (std::exchange(is_handed_off_, false)) sent_offset_ = std::max(request_offset_, interrupted_offset_);
  interrupted_offset_ = sent_offset_;
  partial_reply_.clear();
  streamed_reply_bytes_ = 0;
  SessionResumption resumption{state_.value_or(SessionStateEntries()), progress_};
  resumption.requests.messages = requests_.substr(0, sent_offset_ - request_offset_);
  return resumption;
}

}  // namespace sidedb
