// The check that nextval and setval share with loads that draw values for a session.
#pragma once

#include "sql/executor/execution_context.h"

namespace sidedb {

// A read-only transaction may change only temporary sequences. The error names command.
Status check_may_change_sequence(const SessionState& session, SequenceId sequence, std::string_view command);

}  // namespace sidedb
