// An open segment file, of which only an outline stays in memory. Its footer takes about 3 bytes per row, and is loaded
// on demand as a Segment. See journal/segment-metadata.md.
#pragma once

#include "storage/segment/segment.h"

namespace sidedb {

// As the first fields of PageMetadata.
struct PageBoundary {
  uint64_t end_offset = 0;
  uint64_t end_row = 0;
  std::string last_key;
};

// What the planning of reads, merges and splits needs, in a bounded size. SegmentMetadata explains the fields.
// Stored: see common/serialization.h before changing it.
struct SegmentOutline {
  SegmentSummary summary;
  uint32_t format_version = 0;
  uint64_t key_count = 0;
  uint64_t tombstone_count = 0;
  uint64_t superseded_bytes = 0;
  VersionStamp minimum_stamp;
  VersionStamp maximum_stamp;
  Lsn minimum_visibility;
  Lsn maximum_visibility;
  uint64_t largest_page_bytes = 0;
  std::vector<PageBoundary> pages;  // evenly spaced ones, and the last
  std::vector<LsnRange> superseded_lifetimes;

  uint64_t get_data_bytes() const { return pages.back().end_offset; }
  uint64_t get_footer_bytes() const { return summary.size_bytes - get_data_bytes(); }
};

class SegmentFile;
using SegmentPointer = std::shared_ptr<const SegmentFile>;

// Thread-safe. It keeps the file open, so it stays readable after the file is removed. Errors are those of Segment.
class SegmentFile {
 public:
  // Reads the footer. cache must outlive the result. An unknown format version is kFeatureNotSupported.
  static Result<SegmentPointer> open_file(FileSystem& file_system, const std::string& path, PageCache& cache);
  // Reads nothing. If the file has the size of outline but another footer, load_segment() fails.
  static Result<SegmentPointer> open_with_outline(FileSystem& file_system, const std::string& path, PageCache& cache,
                                                  SegmentOutline outline);

  const std::string& get_path() const { return path_; }
  const SegmentOutline& get_outline() const { return outline_; }
  const SegmentSummary& get_summary() const { return outline_.summary; }
  uint32_t get_format_version() const { return outline_.format_version; }
  // For copying the segment. Reads must be aligned for direct I/O.
  File& get_file() const { return *file_; }
  // Distinct among all files that have used its PageCache.
  uint64_t get_id() const { return id_; }
  // As Segment::get_content_id().
  uint64_t get_content_id() const { return choose_content_id(outline_.format_version, id_, outline_.summary); }

  // Blocks unless the footer is cached.
  Result<LoadedSegment> load_segment() const;
  // These two never block, and return null if the footer is not cached. A peek does not count as a use.
  LoadedSegment find_loaded_segment() const;
  LoadedSegment peek_loaded_segment() const { return slot_->find_segment(); }

  // As Segment::verify_contents(). It does not add the footer to the cache.
  Status verify_contents() const;
  // kDataCorrupted if this is another segment than the one described. A footer_hash of zero is unknown.
  Status check_identity(uint64_t size_bytes, uint64_t footer_hash) const;

 private:
  SegmentFile(std::string path, std::unique_ptr<File> file, PageCache& cache);
  static Result<std::shared_ptr<SegmentFile>> open_path(FileSystem& file_system, const std::string& path,
                                                        PageCache& cache);
  Result<LoadedSegment> read_uncached_segment() const;

  std::string path_;
  std::shared_ptr<File> file_;
  PageCache& cache_;
  uint64_t id_;
  SegmentOutline outline_;
  std::shared_ptr<MetadataCache::Slot> slot_;
};

// How a read gets footers and blocks. It does not own its function.
class PageLoader {
 public:
  // Returns a block of a segment, which is a row block or a plain page, by its index.
  using BlockFunction = absl::FunctionRef<Result<PagePointer>(const Segment&, size_t)>;

  template <std::invocable<const Segment&, size_t> Function>
    requires(!std::same_as<Function, PageLoader>)
  PageLoader(const Function& load_block, bool may_block = true)  // NOLINT(google-explicit-constructor)
      : load_block_(load_block), may_block_(may_block) {}

  Result<PagePointer> operator()(const Segment& segment, size_t block) const { return load_block_(segment, block); }
  // kProgramLimitExceeded if the footer is not cached and the loader may not block.
  Result<LoadedSegment> load_segment(const SegmentFile& file) const;
  bool may_block() const { return may_block_; }

 private:
  BlockFunction load_block_;
  bool may_block_;
};

}  // namespace sidedb
