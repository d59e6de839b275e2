// The shares of the process's limit of open files.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace sidedb {

inline int get_open_file_limit() { return getdtablesize(); }

// Accepted connections have only descriptors below this number. So however many there are, the last quarter remains for
// files and for the node's own connections.
inline int get_accepted_descriptor_limit() { return get_open_file_limit() - get_open_file_limit() / 4; }
// Each listener accepts so many at a time beyond that number, so that a client learns why it is refused even if the
// node's own descriptors have taken all lower ones.
inline int get_excess_connection_limit() { return get_open_file_limit() / 128; }
// The clients that a server admits. The remaining accepted descriptors let it tell further ones why they are refused,
// and cover those that the node has opened itself.
inline int get_client_descriptor_limit() {
  constexpr int kSpareDescriptorCount = 128;
  return std::max(get_accepted_descriptor_limit() - kSpareDescriptorCount, get_accepted_descriptor_limit() / 2);
}
// Whether a server must refuse clients below that limit, because its own descriptors have taken most of the spare ones.
// A new descriptor gets the lowest free number.
inline bool lacks_spare_descriptors() {
  const int descriptor = open("/", O_PATH | O_CLOEXEC);
  if (descriptor < 0) return true;
  close(descriptor);
  return descriptor >= get_accepted_descriptor_limit() - get_open_file_limit() / 16;
}
// The capacity of the DescriptorCache.
inline int get_cached_descriptor_limit() { return get_open_file_limit() / 8; }
// Removed files that wait for their gradual release.
inline int get_released_descriptor_limit() { return get_open_file_limit() / 32; }

}  // namespace sidedb
