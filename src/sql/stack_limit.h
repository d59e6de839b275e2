// The parser bounds the depth of one query text, but views and WITH queries nest several.
#pragma once

#include "common/result.h"

namespace sidedb {

// kStatementTooComplex if the calling thread has used more than a quarter of its stack.
Status check_stack_depth();

}  // namespace sidedb
