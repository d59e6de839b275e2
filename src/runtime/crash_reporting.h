// Lets the callers of a node distinguish a crash, which their request may have caused, from a kill or a network fault.
#pragma once

#include <set>

#include "common/result.h"
#include "runtime/environment.h"
#include "runtime/node.h"

namespace sidedb {

// After a fatal signal, all threads but the calling one stop, and the process ends kCrashReportDuration later.
// Meanwhile the calling thread must answer GetNodeStatus with get_crash_status().
void enable_crash_reporting();
constexpr Duration kCrashReportDuration = 3s;

// Makes a stack overflow of the calling thread reportable. It does nothing before enable_crash_reporting().
void install_signal_stack();

// nullopt unless this process has received a fatal signal.
std::optional<NodeStatus> get_crash_status();

// By the caller's clock, for a status that has just arrived. nullopt if its node has not crashed.
std::optional<TimePoint> find_crash_time(const NodeStatus& status);

// The scan workers that have crashed while they ran one statement.
class CrashedWorkers {
 public:
  // kInternalError once the statement must not start on another worker.
  Status add_worker(const std::string& name);

 private:
  std::set<std::string> names_;
};

}  // namespace sidedb
