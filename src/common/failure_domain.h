// How likely two page servers are to fail together.
#pragma once

#include <string>

namespace sidedb {

struct Location {
  std::string host;
  std::string zone;  // empty if unknown

  bool operator==(const Location&) const = default;
};

// Placement minimizes the sum of this cost over the pairs of a shard's replicas. A shared host outweighs any number of
// shared zones. Zones also count within one host, so that a cluster on one machine can try them.
inline int compute_colocation_cost(const Location& left, const Location& right) {
  constexpr int kSharedHostCost = 1000;
  return (left.host == right.host ? kSharedHostCost : 0) + (!left.zone.empty() && left.zone == right.zone ? 1 : 0);
}

}  // namespace sidedb
