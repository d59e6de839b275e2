// Tells a cluster from a copy of its directories that runs beside it. Both have the same cluster id and secret, and the
// log of the copy still has the addresses of the nodes that were added to the original.
//
// Each log node reports a hash of the address on which it listens. A process sends the hashes that it has learned on
// every new connection. Unlike the addresses in its cluster file, they do not depend on host aliases or proxies.
// The state belongs to the process, and the functions are thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace sidedb {

// Until then nothing is recorded, because a process of a test may run the nodes of several clusters.
void enable_log_locations();
void record_log_location(size_t node_index, uint64_t location_hash);

// Empty if none is known.
std::string encode_log_locations();
// True if encoded_locations contradicts this process about every log node that both know, and there is such a node.
bool follows_other_log_nodes(std::string_view encoded_locations);

}  // namespace sidedb
