// Decides what a client is told about the requests that a lost primary has not answered. Nothing is executed.
#pragma once

#include <absl/functional/function_ref.h>

#include "pgwire/resumption/restorable_session.h"
#include "pgwire/resumption/resumption_messages.h"

namespace sidedb {

// kSerializationFailure.
Error make_lost_transaction_error();

struct InterruptionOutcome {
  std::string replies;
  bool is_in_block = false;  // the block stays aborted until the client ends it
  bool is_skipping_until_sync = false;
  bool is_loss_unreported = false;  // the client awaits no reply, so its next statement must fail
};

// find_statement_text returns the text of a statement that was prepared earlier, if it is known.
InterruptionOutcome answer_interrupted_requests(
    const InterruptedRequests& requests, const RestorableSession& session,
    absl::FunctionRef<std::optional<std::string_view>(std::string_view name)> find_statement_text);

}  // namespace sidedb
