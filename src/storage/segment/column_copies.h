// The columnar copies of a segment: one frame per stripe and copied column, with the column's chunks of the stripe's
// pages. The frames of one column are adjacent over many stripes, so a scan reads them at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "common/result.h"
#include "storage/scan/stripe_column.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

struct ChunkLocation;

// Which columns have a copy. The keys always have one.
struct ColumnCopyPolicy {
  // Integer columns, and others of at most 2 bytes per row, such as those with a dictionary.
  bool copies_narrow_columns = true;
  // The remaining columns are copied, narrowest first, while row blocks and copies together take at most this.
  uint32_t maximum_bytes_per_row = 108;
};

// Collects the chunks of a segment's pages until they are written. Not thread-safe.
class ColumnCopyWriter {
 public:
  using FrameWriter = absl::FunctionRef<Status(std::string_view)>;

  explicit ColumnCopyWriter(const ColumnCopyPolicy& policy) : policy_(policy) {}

  // chunks locates the chunks of the open stripe's next page in chunk_bytes.
  void add_page(std::span<const ChunkLocation> chunks, std::string_view chunk_bytes);
  // Chooses the copies of the last stripe of metadata, which is complete otherwise. Adds their sizes to the end_offset
  // of its pages.
  void end_stripe(SegmentMetadata& metadata);

  // The size of the frames that write_frames() would write.
  uint64_t get_pending_bytes() const { return pending_bytes_; }
  // Writes the copies of the ended stripes, starting at file_offset, and records them in metadata.
  Status write_frames(uint64_t file_offset, SegmentMetadata& metadata, FrameWriter write_frame);

 private:
  struct PendingCopy {
    size_t stripe;
    std::string frame;  // unsealed
  };

  std::vector<ColumnId> choose_columns(const StripeMetadata& stripe, uint64_t row_count, uint64_t block_bytes) const;

  ColumnCopyPolicy policy_;
  std::map<ColumnId, StripeColumn> open_columns_;
  size_t open_page_count_ = 0;
  std::map<ColumnId, std::vector<PendingCopy>> pending_copies_;
  uint64_t pending_bytes_ = 0;
};

// payload is that of an intact frame. Returns null if it is malformed.
StripeColumnPointer parse_column_copy(std::string_view payload, size_t page_count);

}  // namespace sidedb
