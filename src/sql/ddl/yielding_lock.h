// Locks for the short steps of online DDL.
#pragma once

#include <functional>

#include "sql/engine.h"

namespace sidedb {

// Locks table against writers, and the schema. Writers queue behind a waiting request, so each attempt is short, and
// is followed by a pause in which they run. An error of check_cancellation ends the attempts. The transaction has done
// nothing else.
Task<Status> lock_out_writers(EngineSession& engine, MapId table, std::function<Status()> check_cancellation);

}  // namespace sidedb
