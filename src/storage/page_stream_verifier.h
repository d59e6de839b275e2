// Verifies the page checksums of a segment file while its bytes arrive, which saves reading the file back.
#pragma once

#include <cstdint>

#include "storage/segment_metadata.h"

namespace sidedb {

// Not thread-safe. It holds at most one incomplete page, and gives up on a page of over 1 MiB.
class PageStreamVerifier {
 public:
  // The next bytes of the file.
  void append_bytes(std::string_view bytes);
  // False if a page of metadata is corrupt or has not been verified.
  bool has_verified_pages(const SegmentMetadata& metadata) const;

 private:
  std::string pending_bytes_;  // after the last verified page
  std::vector<uint64_t> page_end_offsets_;
  bool has_stopped_ = false;
};

}  // namespace sidedb
