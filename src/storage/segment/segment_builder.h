// Builds segment files (docs/storage-format.md) from sorted versions, for loads, flushes and compactions.
#pragma once

#include <memory>
#include <span>

#include "common/key_range.h"
#include "common/result.h"
#include "common/row.h"
#include "common/version.h"
#include "storage/encoding/shared_symbols.h"
#include "storage/segment/column_copies.h"
#include "storage/segment/decoded_page.h"

namespace sidedb {

struct VersionHeader;

constexpr size_t kSegmentPartBytes = size_t{256} << 10;

struct SegmentSummary {
  KeyRange range;          // from the first key to just after the last
  uint64_t row_count = 0;  // it counts versions
  uint64_t size_bytes = 0;
  uint64_t footer_hash = 0;  // identifies the file's contents
};

// Receives segment files, one after the other. Calls come from the thread that calls the builder, and may block.
class SegmentSink {
 public:
  virtual ~SegmentSink() = default;

  // Appends to the current segment; offset 0 starts a new one. Every part except a segment's last has
  // kSegmentPartBytes. The address and size of part are aligned for direct I/O; it is valid only during the call.
  virtual Status write_part(uint64_t offset, std::string_view part) = 0;
  virtual Status finish_segment(const SegmentSummary& summary) = 0;
};

// The reasons for the defaults are in journal/row-blocks.md.
struct SegmentOptions {
  // A segment ends at the first new key after this size.
  uint64_t target_segment_bytes = uint64_t{64} << 20;
  uint32_t target_page_bytes = 128 << 10;
  // The alignment of row blocks, and about the size of a plain page of rows without cells.
  uint32_t block_bytes = 4096;
  ColumnCopyPolicy copies;
  // Writes plain pages also for rows with cells, as format 1 did with a target_page_bytes of 16 KiB. That takes a fifth
  // less space, and is off because a row miss then reads a page and a scan reads all columns. It suits a table that is
  // rarely read. See journal/row-blocks.md.
  bool has_only_plain_pages = false;
};

// Writes one run: zero or more segments with disjoint key ranges. Not thread-safe, but it may move between threads.
// It holds about 10 MiB, the largest row, and 8 bytes per key of the current segment. After an error it is unusable.
class SegmentBuilder {
 public:
  // sink must outlive the builder.
  explicit SegmentBuilder(SegmentSink& sink, const SegmentOptions& options = {});
  ~SegmentBuilder();

  // The byte strings of these columns will be passed in the forms of shared_symbols.h. Call it before the first row.
  void set_coded_columns(CodedColumns columns) { coded_columns_ = std::move(columns); }
  // Other columns adopt these symbols if they suit them, which saves training. Call it before the first row.
  void suggest_symbols(CodedColumns columns) { suggested_symbols_ = std::move(columns); }

  // Keys must ascend, and the stamps of one key must strictly descend; any other order is kInternalError. A load
  // passes a zero stamp. row has the format of common/row.h and is copied.
  Status append_row(std::string_view key, VersionKind kind, VersionStamp stamp, std::string_view row);
  // As append_row(), for a row of a page. The builder may use page until finish().
  Status append_page_row(std::string_view key, VersionStamp stamp, const DecodedPagePointer& page, size_t row);
  // Completes the current segment, if it has a row. A later append starts another segment.
  Status finish();

 private:
  class SegmentWriter;

  Status begin_version(std::string_view key, VersionHeader header, bool has_cells);

  SegmentSink& sink_;
  SegmentOptions options_;
  CodedColumns coded_columns_;
  CodedColumns suggested_symbols_;
  std::unique_ptr<SegmentWriter> writer_;  // null between segments
  std::string last_key_;
  VersionStamp last_stamp_;
};

}  // namespace sidedb
