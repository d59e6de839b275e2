// PostgreSQL calls the set-returning functions of a select list after it has sorted the rows and applied DISTINCT ON,
// unless a key has such a function. So the rows of one call stay together and in order.
#pragma once

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

// Removes the set-returning calls from the first output_count targets, and appends their operands as targets. Returns
// the output columns, in which slot i stands for targets[i].
std::vector<Target> postpone_set_calls(TranslationContext& context, std::vector<Target>& targets, size_t output_count);

// SELECT outputs FROM sorted_rows, followed by row_limits. sorted_rows has a column for each target.
Subquery project_postponed_targets(TranslationContext& context, std::vector<Target> outputs,
                                   const Subquery& sorted_rows, std::string_view row_limits);

}  // namespace sidedb
