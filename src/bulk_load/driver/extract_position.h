// Finds the log position of a keep-newer load's extract from --since.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// Sets the fields of begin that describe the extract.
Task<Status> describe_extract(LoadContext& context, BeginLoad& begin);

// The arguments name the options of a command, or the parameters of a session.
Error make_missing_since_error(std::string_view policy_name, std::string_view since_name);

// For a --since that the commits after lower_lsn and up to upper_lsn may or may not precede.
Error make_ambiguous_since_error(Lsn lower_lsn, Lsn upper_lsn);

}  // namespace sidedb
