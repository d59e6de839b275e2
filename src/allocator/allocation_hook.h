// Lets a thread stop library code that has no cancellation points of its own. Sanitizer builds replace operator new,
// and never call the hook.
#pragma once

namespace sidedb {

// If it is set, operator new calls it first, and passes its exceptions on.
inline constinit thread_local void (*allocation_hook)() = nullptr;

}  // namespace sidedb
