// Verifies the checksums of the plain pages and frames of a segment file while its bytes arrive, which saves reading
// the file back.
#pragma once

#include <cstdint>

#include "storage/segment/segment_metadata.h"

namespace sidedb {

// Not thread-safe. It holds at most one incomplete page or frame, and gives up on one of over 1 MiB.
class PageStreamVerifier {
 public:
  // The next bytes of the file.
  void append_bytes(std::string_view bytes);
  // False if a page of metadata is corrupt or has not been verified.
  bool has_verified_pages(const SegmentMetadata& metadata) const;

 private:
  // Verifies the complete pages and frames at the start of bytes, and returns the rest.
  std::string_view verify_prefix(std::string_view bytes);

  std::string pending_bytes_;  // after verified_bytes_
  uint64_t verified_bytes_ = 0;
  std::vector<uint64_t> page_end_offsets_;  // of the plain pages, which precede all frames
  bool has_stopped_ = false;
};

}  // namespace sidedb
