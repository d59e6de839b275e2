// How a gateway moves a session to a new primary. See journal/sessions-across-failover.md.
//
// The primary ends each write to the gateway with a SessionProgress. The gateway passes the replies of a write to the
// client, and applies its state changes, only once it has that message. So the last SessionProgress describes exactly
// what the client has seen, and the gateway need not know which reply answers which request. The next primary gets that
// progress, the state, and the client's input from the progress on.
#pragma once

#include <map>
#include <optional>

#include "common/error_code.h"

namespace sidedb {

// The types of the backend messages that hold a SessionStateChange and a SessionProgress. Clients never receive them.
constexpr char kSessionStateMessage = 'y';
constexpr char kSessionProgressMessage = 'z';

// As a FATAL error, it promises that the server has executed nothing since its last SessionProgress.
constexpr ErrorCode kHandOffCode = ErrorCode::kCannotConnectNow;

struct SessionStateChange {
  std::string key;
  std::optional<std::string> value;  // nullopt erases the entry
};

// While the state has this entry, the session cannot be resumed. Its value names the cause.
constexpr std::string_view kUnrestorableStateKey = "unrestorable";

using SessionStateEntries = std::map<std::string, std::string, std::less<>>;

// The open transaction, as the client has been told.
enum class ClientTransaction : uint8_t { kNone, kImplicit, kBlock, kFailedBlock };

// Offsets count the bytes that the client has sent after its startup packet.
struct SessionProgress {
  uint64_t input_offset = 0;  // the messages before it have all their replies, and the other fields hold there
  ClientTransaction transaction = ClientTransaction::kNone;
  bool has_uncommitted_state = false;  // the commit of transaction would change the session
  bool is_skipping_until_sync = false;
  bool is_partially_answered = false;  // the message at input_offset may have replies
  bool is_copying = false;             // that message has begun a COPY FROM STDIN
  bool has_bound_command = false;      // a portal that has not run may be a COMMIT
  bool may_have_committed = false;     // as InterruptedRequests::may_have_committed, while those are being answered
  bool has_bound_begin = false;        // outside a block, such a portal is a BEGIN

  bool operator==(const SessionProgress&) const = default;
};

struct SessionResumption {
  SessionStateEntries state;
  SessionProgress progress;
  uint64_t interrupted_offset = 0;  // an earlier primary may have executed the messages that end at or before it
  uint64_t canceled_offset = 0;     // the end of the input at the client's last cancel request
};

}  // namespace sidedb
