// The counters of fragments that a scan worker reports in NodeStatus::metrics.
#pragma once

#include <atomic>
#include <map>
#include <string>

namespace sidedb {

// Thread-safe.
struct FragmentMetrics {
  std::atomic<uint64_t> active_fragments = 0;
  std::atomic<uint64_t> completed_fragments = 0;
  std::atomic<uint64_t> abandoned_fragments = 0;  // of this worker's queries
  std::atomic<uint64_t> moved_rows = 0;           // too
  std::atomic<uint64_t> exchanged_bytes = 0;      // the outputs of the completed ones
  std::atomic<uint64_t> held_outputs = 0;
  std::atomic<uint64_t> spilled_outputs = 0;  // counted when they are dropped

  std::map<std::string, uint64_t> list_values() const {
    return {{"active_fragments", active_fragments},       {"completed_fragments", completed_fragments},
            {"abandoned_fragments", abandoned_fragments}, {"moved_rows", moved_rows},
            {"exchanged_bytes", exchanged_bytes},         {"held_outputs", held_outputs},
            {"spilled_outputs", spilled_outputs}};
  }
};

}  // namespace sidedb
