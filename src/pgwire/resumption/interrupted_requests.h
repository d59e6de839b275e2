// What a lost primary may have done with the requests that it has not answered.
//
// The next primary processes those requests like any others, but each statement that is not repeatable fails instead of
// running. So the client gets the messages that it would get after any other error.
#pragma once

#include "pgwire/portal_store.h"
#include "pgwire/resumption/restorable_session.h"
#include "pgwire/resumption/resumption_messages.h"

namespace sidedb {

// kSerializationFailure.
Error make_lost_transaction_error();
// kOutcomeUnknown.
Error make_unknown_outcome_error();

struct InterruptedRequests {
  uint64_t end_offset = 0;
  bool has_unrepeatable_statement = false;
  bool may_have_committed = false;
  bool changes_session = false;  // if they have committed
  // By the end offset of each message that executes statements: whether the client has asked for an open transaction
  // block by then. It may already have sent later requests that rely on that.
  std::map<uint64_t, bool> block_states;
};

// messages is the input from progress.input_offset on. portals has the session's prepared statements.
InterruptedRequests analyze_interrupted_requests(const SessionProgress& progress, std::string_view messages,
                                                 const RestorableSession& session, const PortalStore& portals);

}  // namespace sidedb
