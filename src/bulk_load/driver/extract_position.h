// Finds the log position of a keep-newer load's extract, from --since or from the first run under its label.
#pragma once

#include "bulk_load/driver/load_context.h"
#include "common/error_reason.h"

namespace sidedb {

// The run could not record its default position. That is not retryable: another host would take a later one.
constexpr ErrorReason kDefaultPositionUnrecorded{"record_default_position"};
// The table's changes since the first run under the label are no longer known.
constexpr ErrorReason kFirstPositionTooOld{"explain_refused_begin"};

// Call it before any input is read. For a keep-newer load without --since, it sets LoadContext::default_since_lsn and
// records that position under the label, for later runs. Until that record is durable, a marker on this host has the
// run's start time.
Task<Status> record_default_position(LoadContext& context);

// Call it when a run has ended in state. It removes the markers and the recorded position of a published label.
Task<Ok> forget_default_position(LoadContext& context, LoadState state);

// Sets the fields of begin that describe the extract. labels were read for the load's label.
Task<Status> describe_extract(LoadContext& context, const LabelPage& labels, BeginLoad& begin);

// Adds a hint to the error of begin if that was refused for the position of an earlier run.
Error explain_refused_begin(const LoadContext& context, const BeginLoad& begin, Error error);

// For a --since that the commits after lower_lsn and up to upper_lsn may or may not precede.
Error make_ambiguous_since_error(Lsn lower_lsn, Lsn upper_lsn);

}  // namespace sidedb
