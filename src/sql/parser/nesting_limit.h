// libpg_query serializes a parse tree recursively and without a stack check, so the depth is bounded before parsing.
#pragma once

#include "sql/parser/tokens.h"

namespace sidedb {

// Fails with kStatementTooComplex if an upper bound of the query's tree depth, computed from its tokens, exceeds
// kMaximumNestingDepth.
Status check_nesting_limit(std::span<const Token> tokens);

}  // namespace sidedb
