// Refuses the input of an extract that has failed. A pipe does not show its writer's exit code.
#pragma once

#include "bulk_load/driver/input_listing.h"

namespace sidedb {

// Fails if listed may have been truncated inside its last line, or is an empty stream in kReplaceTable. listed has been
// decoded.
Status check_input_is_complete(const LoadContext& context, const ListedFile& listed);

// kCardinalityViolation if the input lacks rows that options require. split_row_counts is parallel to plan.splits.
Status check_row_counts(const LoadOptions& options, const LoadPlan& plan, std::span<const uint64_t> split_row_counts);

}  // namespace sidedb
