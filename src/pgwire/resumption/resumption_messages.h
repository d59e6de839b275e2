// How a gateway moves a session to a new primary. See journal/sessions-across-failover.md.
//
// The primary reports the session's state to the gateway, as entries that only primaries interpret. The gateway passes
// them to the next primary, with the requests that have no complete answer.
#pragma once

#include <map>
#include <optional>

#include "common/error_code.h"

namespace sidedb {

// The type of a backend message that holds a SessionStateChange. Clients never receive it.
constexpr char kSessionStateMessage = 'y';
// The type of an empty one for each Sync that gets no ReadyForQuery, because it arrived during COPY FROM STDIN.
constexpr char kIgnoredSyncMessage = 'z';

// As a FATAL error, it promises that the server has executed nothing since its last ReadyForQuery.
constexpr ErrorCode kHandOffCode = ErrorCode::kCannotConnectNow;

struct SessionStateChange {
  std::string key;
  std::optional<std::string> value;  // nullopt erases the entry
};

// While the state has this entry, the session cannot be resumed. Its value names the cause.
constexpr std::string_view kUnrestorableStateKey = "unrestorable";

using SessionStateEntries = std::map<std::string, std::string, std::less<>>;

struct InterruptedRequests {
  char transaction_status = 'I';  // of the last ReadyForQuery
  std::string messages;           // the client's whole messages since then, which a primary may have executed
  // Of the replies since then: how many messages they have completed, and whether one was an error.
  uint32_t answered_message_count = 0;
  bool has_failed = false;
};

struct SessionResumption {
  SessionStateEntries state;
  InterruptedRequests requests;
};

}  // namespace sidedb
