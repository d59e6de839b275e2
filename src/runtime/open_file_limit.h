// The shares of the process's limit of open files. Internal to this library.
#pragma once

#include <unistd.h>

namespace sidedb {

inline int get_open_file_limit() { return getdtablesize(); }

// Accepted connections have only descriptors below this number. So however many there are, the last quarter remains for
// files and for the node's own connections.
inline int get_accepted_descriptor_limit() { return get_open_file_limit() - get_open_file_limit() / 4; }
// The capacity of the DescriptorCache.
inline int get_cached_descriptor_limit() { return get_open_file_limit() / 8; }
// Removed files that wait for their gradual release.
inline int get_released_descriptor_limit() { return get_open_file_limit() / 32; }

}  // namespace sidedb
