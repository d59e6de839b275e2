// Reads one immutable segment file with direct I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>

#include "runtime/file_system.h"
#include "storage/cache/page_cache.h"
#include "storage/encoding/dictionary.h"
#include "storage/segment/segment_builder.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

class ChunkAssembler;
class ColumnChunk;
using PagePointer = std::shared_ptr<const Page>;

// Long operations call it after at most about 1 MiB of input, and stop with its error. It may block, to pace them.
using ProgressCallback = std::function<Status()>;

// The row selections of a stripe are cached as this column.
constexpr ColumnId kSelectionColumn = ColumnId::get_maximum();

// Where a row block or a plain page is.
struct BlockLocation {
  size_t page = 0;
  size_t first_row = 0;  // in the page
  size_t end_row = 0;
  uint64_t begin_offset = 0;  // in the file
  uint64_t end_offset = 0;
  uint32_t checksum = 0;
};

// The disk blocks that cover a range of a file.
struct FileBytes {
  uint64_t offset = 0;
  std::shared_ptr<AlignedBuffer> buffer;

  FileBytes() = default;
  FileBytes(uint64_t begin, uint64_t end)
      : offset(round_down_to_block(begin)), buffer(std::make_shared<AlignedBuffer>(end - offset)) {}

  bool contains_range(uint64_t begin, uint64_t end) const {
    return buffer != nullptr && begin >= offset && end <= offset + buffer->get_view().size();
  }
  std::string_view get_range(uint64_t begin, uint64_t end) const {
    return buffer->get_view().substr(begin - offset, end - begin);
  }
};

// kDataCorrupted, with path in Error::detail.
Error make_corrupt_segment_error(const std::string& path, std::string_view description);

// The footers of format 1 do not depend on all bytes of their files, so their hashes identify nothing.
inline uint64_t choose_content_id(uint32_t format_version, uint64_t file_id, const SegmentSummary& summary) {
  return format_version == 1 ? file_id : summary.footer_hash;
}

// A SegmentFile with its footer in memory. Thread-safe. Damage is reported as by make_corrupt_segment_error().
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  // Blocks. cache must outlive the segment. An unknown format version is kFeatureNotSupported.
  static Result<LoadedSegment> read_footer(std::string path, std::shared_ptr<File> file, uint64_t file_id,
                                           PageCache& cache);

  const std::string& get_path() const { return path_; }
  const SegmentSummary& get_summary() const { return summary_; }
  uint32_t get_format_version() const { return format_version_; }
  // An estimate, for MetadataCache.
  uint64_t get_memory_bytes() const { return memory_bytes_; }

  // Reads the whole file, bypassing the cache, and checks every checksum, the key order and the page index.
  Status verify_contents(const ProgressCallback& on_progress = {}) const;

  // ---- For the other parts of this library ----

  // Distinct among all segments that have used its PageCache, even those of one file: a cached page points into its
  // segment.
  uint64_t get_id() const { return id_; }
  // Equal for the copies of a file on all servers, and distinct otherwise.
  uint64_t get_content_id() const { return choose_content_id(format_version_, file_id_, summary_); }
  const SegmentMetadata& get_metadata() const { return metadata_; }
  PageCache& get_cache() const { return cache_; }
  // Null if the column has none.
  const Dictionary* find_dictionary(ColumnId column) const;

  // The first page whose last key is at least key, or the page count.
  size_t find_page(std::string_view key) const;
  size_t find_stripe_of_page(size_t page) const;
  size_t get_first_page(size_t stripe) const { return stripe == 0 ? 0 : metadata_.stripes[stripe - 1].end_page; }
  // The stored size of the preceding pages with their column copies, which is not a position in the file.
  uint64_t get_page_offset(size_t page) const { return page == 0 ? 0 : metadata_.pages[page - 1].end_offset; }
  uint64_t get_first_row(size_t page) const { return page == 0 ? 0 : metadata_.pages[page - 1].end_row; }
  uint32_t get_page_row_count(size_t page) const { return metadata_.pages[page].end_row - get_first_row(page); }

  // The first block whose last key is at least key, or the block count.
  size_t find_block(std::string_view key) const;
  size_t find_block_of_row(size_t page, size_t row_in_page) const;
  size_t get_first_block(size_t page) const { return page == 0 ? 0 : metadata_.pages[page - 1].end_block; }
  BlockLocation locate_block(size_t block) const;
  // The file offsets of the begin and the end of the stripe's blocks.
  std::pair<uint64_t, uint64_t> locate_stripe(size_t stripe) const;

  // Uses PageCache::pages. A Page must not be used after its segment is destroyed.
  Result<PagePointer> read_block(size_t block) const;
  // The two halves of read_block() for an event loop. find_cached_block() returns null if the block is not cached.
  PagePointer find_cached_block(size_t block) const;
  Task<Result<PagePointer>> fetch_block(size_t block) const;
  bool has_cached_block(size_t block) const { return cache_.pages.has_value({id_, static_cast<uint32_t>(block)}); }
  bool has_had_cached_index_block() const { return has_cached_index_page_; }
  // These two bypass the cache.
  Result<std::shared_ptr<Page>> read_uncached_block(size_t block) const;
  Result<std::vector<std::shared_ptr<Page>>> read_stripe_pages(size_t stripe) const;

  // These are the steps of the reads above, for readers that choose their own ranges of the file. read_block_bytes() is
  // read_bytes() that counts as a page read in the metrics. bytes must contain the blocks or the copy in question.
  Result<FileBytes> read_bytes(uint64_t begin, uint64_t end) const;
  Result<FileBytes> read_block_bytes(uint64_t begin, uint64_t end) const;
  Result<std::shared_ptr<Page>> parse_block(const FileBytes& bytes, const BlockLocation& location) const;
  Result<PagePointer> cache_block(const FileBytes& bytes, size_t block, const BlockLocation& location) const;
  // Resets assembler to the page, which must not be plain, and adds its row blocks.
  Status add_row_blocks(const FileBytes& bytes, size_t page, ChunkAssembler& assembler) const;
  Result<StripeColumnPointer> parse_copy(const FileBytes& bytes, size_t stripe, const ColumnCopy& copy) const;
  Result<std::string_view> get_frame_payload(std::string_view frame, uint64_t file_offset, uint32_t checksum) const;
  Status check_plain_page(size_t page, std::string_view page_bytes) const;

  // Adds a column to PageCache::stripe_columns. See stripe_reader.h for the reads of scans.
  void cache_column(size_t stripe, ColumnId column, StripeColumnPointer chunks, CachePriority priority) const;
  // The result points into chunks, which belongs to the page's stripe.
  Result<ColumnChunk> parse_chunk(const StripeColumn& chunks, ColumnId column, size_t page,
                                  size_t page_in_stripe) const;
  // The cache holds one entry of batch_selection.h per stripe. Null if there is none.
  StripeColumnPointer find_cached_selections(size_t stripe) const;
  void cache_selections(size_t stripe, StripeColumnPointer selections) const;

  Error make_corruption_error(std::string_view description) const;
  Error make_chunk_error(size_t page, ColumnId column) const {
    return make_corruption_error(fmt::format("column {} of page {} is invalid", column, page));
  }

 private:
  Segment(std::string path, std::shared_ptr<File> file, uint64_t file_id, PageCache& cache);
  Status read_metadata();
  bool has_checksums_in_footer() const { return format_version_ >= 3; }
  Status check_read_size(const FileBytes& bytes, size_t size, uint64_t end) const;
  void count_page_read(const FileBytes& bytes) const;
  BlockLocation locate_block(size_t page, size_t block) const;
  Result<std::vector<std::shared_ptr<Page>>> parse_stripe_pages(const FileBytes& bytes, size_t stripe) const;
  Status verify_stripe(size_t stripe, std::string& previous_key) const;
  Status verify_copies(const ProgressCallback& on_progress) const;

  std::string path_;
  std::shared_ptr<File> file_;
  uint64_t file_id_;
  PageCache& cache_;
  uint64_t id_;
  ColumnCache::SegmentLifetime lifetime_ = std::make_shared<bool>();
  mutable std::atomic<bool> has_cached_index_page_ = false;
  uint32_t format_version_ = 0;
  uint64_t memory_bytes_ = 0;
  SegmentSummary summary_;
  SegmentMetadata metadata_;
  std::vector<DictionaryPointer> dictionaries_;  // parallel to metadata_.dictionaries, whose bytes they take
};

}  // namespace sidedb
