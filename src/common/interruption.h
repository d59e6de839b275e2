// Lets a long conversion of a value end early if its statement is canceled.
#pragma once

#include "common/result.h"

namespace sidedb {

// The error with which the calling thread's work should end, if any. It is Computation::check_current() in a program
// that has computations.
inline constinit Status (*check_interruption)() = [] { return Status(Ok{}); };

}  // namespace sidedb
