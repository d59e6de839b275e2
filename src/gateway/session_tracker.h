// Splits both directions of a session into messages, and keeps what another primary needs to continue the session.
#pragma once

#include "common/result.h"
#include "pgwire/resumption/resumption_messages.h"
#include "pgwire/startup.h"

namespace sidedb {

// Not thread-safe.
class SessionTracker {
 public:
  // Larger requests, replies and state entries are forwarded without a copy, so the session cannot be resumed.
  static constexpr size_t kMaximumRetainedBytes = size_t{1} << 20;

  // The state is deducted from available_state_bytes, which sessions share and which outlives the tracker.
  explicit SessionTracker(int64_t& available_state_bytes) : available_state_bytes_(available_state_bytes) {}
  SessionTracker(const SessionTracker&) = delete;
  ~SessionTracker() { discard_state(); }

  void add_client_bytes(std::string_view bytes);
  bool has_unsent_requests() const { return sent_offset_ < sendable_offset_; }
  // Replaces output with the bytes that the server gets next.
  void take_unsent_requests(std::string& output);
  // Appends the part of bytes that the client gets to output.
  void add_server_bytes(std::string_view bytes, std::string& output);
  // The next server applies the cancel request to the requests that are pending now. False if key is not the session's.
  bool record_cancel_request(CancelKey key) {
    if (key == cancel_key_) canceled_offset_ = received_offset_;
    return key == cancel_key_;
  }

  // The remaining methods are for the time after the loss of the server's connection.

  // The client or the server has ended the session, or the client has a part of a message.
  bool has_ended() const { return has_ended_ || (streamed_reply_bytes_ > 0 && !is_discarding_reply_); }
  // False until the client has received a message. Another server can then start the session from the beginning.
  bool has_replied() const { return has_replied_; }
  bool has_pending_requests() const { return progress_.input_offset < received_offset_; }
  // The error with which the connection ends because of cause.
  Error make_termination_error(std::string_view cause) const;
  // Empty if another server can continue the session.
  std::string describe_resumption_obstacle() const;
  // What the next server needs. take_unsent_requests() then starts again at the first unanswered request.
  SessionResumption start_resumption();

 private:
  void release_requests();
  // message may lack the end of its body. Returns false if it is not for the client.
  bool add_reply(std::string_view message, bool is_whole);
  void apply_progress(std::string_view body);
  // A server may have executed the requests before it.
  uint64_t get_interrupted_offset() const {
    return std::max(interrupted_offset_, is_handed_off_ ? progress_.input_offset : sent_offset_);
  }
  void apply_state_change(std::string_view body);
  void discard_state();

  // Offsets in the client's stream. requests_ holds the bytes before received_offset_.
  std::string requests_;
  uint64_t received_offset_ = 0;
  uint64_t next_header_offset_ = 0;
  uint64_t sendable_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t interrupted_offset_ = 0;  // of the last resumption
  uint64_t canceled_offset_ = 0;
  SessionProgress progress_;
  std::optional<CancelKey> cancel_key_;

  std::string held_replies_;           // they wait for the rest of their message, or for their SessionProgress
  uint64_t streamed_reply_bytes_ = 0;  // the rest of a large message
  bool is_discarding_reply_ = false;
  bool is_at_progress_ = false;  // progress_ covers all that the client has received
  bool has_replied_ = false;
  bool has_started_ = false;
  bool is_handed_off_ = false;
  bool has_ended_ = false;

  int64_t& available_state_bytes_;
  std::optional<SessionStateEntries> state_{std::in_place};  // nullopt once it has exceeded a limit
};

}  // namespace sidedb
