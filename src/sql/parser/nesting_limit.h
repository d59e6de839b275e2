// libpg_query serializes a parse tree recursively and without a stack check, so the depth is bounded before parsing.
#pragma once

#include <string>

#include "common/result.h"

namespace sidedb {

// Fails with kStatementTooComplex if an upper bound of the query's tree depth, computed from its tokens, exceeds
// kMaximumNestingDepth, or if it has more than kMaximumQueryTokens tokens.
Status check_nesting_limit(const std::string& query);

}  // namespace sidedb
