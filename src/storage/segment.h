// Reads one immutable segment file with direct I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>

#include "runtime/file_system.h"
#include "storage/dictionary.h"
#include "storage/page_cache.h"
#include "storage/segment_builder.h"
#include "storage/segment_metadata.h"

namespace sidedb {

class ColumnChunk;
class Segment;
using SegmentPointer = std::shared_ptr<const Segment>;
using PagePointer = std::shared_ptr<const Page>;
// Returns a page of a segment, by its index.
using PageLoader = absl::FunctionRef<Result<PagePointer>(const Segment&, size_t)>;

// Long operations call it after about every 256 KiB of input, and stop with its error. It may block, to pace them.
using ProgressCallback = std::function<Status()>;

// The row selections of a stripe are cached as this column.
constexpr ColumnId kSelectionColumn = ColumnId::get_maximum();

// A column that a disk read caches for other scans.
struct PrefetchedColumn {
  ColumnId column;
  bool is_in_use = false;  // by a running scan; otherwise it is cached only where it is narrow

  bool operator==(const PrefetchedColumn&) const = default;
};

// Thread-safe. It keeps the file open and its footer in memory, so it stays readable after the file is removed.
// Damage is kDataCorrupted, with the file's path in Error::detail.
class Segment {
 public:
  // cache must outlive the segment. An unknown format version is kFeatureNotSupported.
  static Result<SegmentPointer> open_file(FileSystem& file_system, const std::string& path, PageCache& cache);

  const std::string& get_path() const { return path_; }
  const SegmentSummary& get_summary() const { return summary_; }
  // For copying the segment. Reads must be aligned for direct I/O.
  File& get_file() const { return *file_; }

  // Reads the whole file, bypassing the cache, and checks every checksum, the key order and the page index.
  Status verify_contents(const ProgressCallback& on_progress = {}) const;

  // ---- For the other parts of this library ----

  // Distinct among all segments that have used its PageCache.
  uint64_t get_id() const { return id_; }
  const SegmentMetadata& get_metadata() const { return metadata_; }
  // Null if the column has none.
  const Dictionary* find_dictionary(ColumnId column) const;
  // The first page whose last key is at least key, or the page count.
  size_t find_page(std::string_view key) const;
  size_t find_stripe_of_page(size_t page) const;
  size_t get_first_page(size_t stripe) const { return stripe == 0 ? 0 : metadata_.stripes[stripe - 1].end_page; }
  uint64_t get_page_offset(size_t page) const { return page == 0 ? 0 : metadata_.pages[page - 1].end_offset; }
  uint64_t get_first_row(size_t page) const { return page == 0 ? 0 : metadata_.pages[page - 1].end_row; }
  uint32_t get_page_row_count(size_t page) const { return metadata_.pages[page].end_row - get_first_row(page); }

  // Uses PageCache::pages. A page must not be used after its segment is destroyed.
  Result<PagePointer> read_page(size_t page) const;
  // The two halves of read_page() for an event loop. find_cached_page() returns null if the page is not cached.
  PagePointer find_cached_page(size_t page) const;
  Task<Result<PagePointer>> fetch_page(size_t page) const;
  // These two bypass the cache.
  Result<std::shared_ptr<Page>> read_uncached_page(size_t page) const;
  Result<std::vector<std::shared_ptr<Page>>> read_stripe_pages(size_t stripe) const;
  // Fills the null elements of output, which is parallel to columns. It uses PageCache::stripe_columns, and reads the
  // disk at most once; concurrent calls share that read. That read also caches prefetched_columns, and the keys where
  // they are narrow. A column that the stripe's statistics show to be constant needs neither the cache nor the disk.
  Status read_stripe_columns(size_t stripe, std::span<const ColumnId> columns,
                             std::span<const PrefetchedColumn> prefetched_columns,
                             std::span<StripeColumnPointer> output) const;
  // As read_stripe_columns(), from the cache only. Returns true if no null element is left.
  bool find_cached_columns(size_t stripe, std::span<const ColumnId> columns,
                           std::span<StripeColumnPointer> output) const;
  bool has_cached_columns(size_t stripe, std::span<const ColumnId> columns) const;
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
  struct FileBytes;
  struct StripePage;

  Segment(std::string path, std::unique_ptr<File> file, PageCache& cache);
  Status read_metadata();
  Result<FileBytes> read_bytes(uint64_t begin, uint64_t end) const;
  Status check_read_size(const FileBytes& bytes, size_t size, uint64_t end) const;
  Result<PagePointer> cache_page(const FileBytes& bytes, size_t page) const;
  void count_page_read(const FileBytes& bytes) const;
  Result<FileBytes> read_stripe_bytes(size_t stripe) const;
  std::string_view get_page_bytes(const FileBytes& bytes, size_t page) const;
  Result<std::shared_ptr<Page>> parse_page(const FileBytes& bytes, size_t page) const;
  static size_t count_column_bytes(std::span<const StripePage> pages, ColumnId column);
  uint64_t get_narrow_column_bytes(size_t stripe) const;
  Result<StripeColumnPointer> cache_column(size_t stripe, ColumnId column, std::span<const StripePage> pages) const;
  Status extract_columns(size_t stripe, std::span<const ColumnId> columns,
                         std::span<const PrefetchedColumn> prefetched_columns,
                         std::span<StripeColumnPointer> output) const;

  std::string path_;
  std::unique_ptr<File> file_;
  PageCache& cache_;
  uint64_t id_;
  ColumnCache::SegmentLifetime lifetime_ = std::make_shared<bool>();
  mutable std::atomic<bool> has_cached_index_page_ = false;
  uint64_t footer_hash_ = 0;
  SegmentSummary summary_;
  SegmentMetadata metadata_;
  std::vector<DictionaryPointer> dictionaries_;  // parallel to metadata_.dictionaries, whose bytes they take
};

}  // namespace sidedb
