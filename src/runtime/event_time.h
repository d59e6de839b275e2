// When the events that the current loop is handling occurred. A busy loop polls late, and that wait is part of a
// request's latency.
#pragma once

#include "runtime/environment.h"

namespace sidedb {

// The end of the loop's sleep, or its previous poll if it did not sleep. TimePoint::max() in the simulator.
inline constinit thread_local TimePoint earliest_event_time = TimePoint::max();

}  // namespace sidedb
