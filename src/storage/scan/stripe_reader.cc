#include "storage/scan/stripe_reader.h"

#include "runtime/bulk_pacing.h"
#include "storage/encoding/chunk_checksum.h"
#include "storage/segment/page.h"
#include "storage/segment/row_blocks.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumCopyReadBytes = 2 << 20;
// A disk request delays transactions by about the same time whatever its size, so one read skips up to this many bytes
// between two copies. See journal/night-scan-reads.md.
constexpr uint64_t kMaximumSkippedBytes = 128 << 10;
constexpr uint64_t kNarrowColumnBytesPerRow = 5;

CacheKey make_column_key(const Segment& segment, size_t stripe, ColumnId column) {
  return {segment.get_id(), static_cast<uint32_t>(stripe), column.value};
}

const ColumnCopy* find_copy(const Segment& segment, size_t stripe, ColumnId column) {
  return find_column_entry(segment.get_metadata().stripes[stripe].copies, column);
}

// Whether the statistics give every cell: the column is absent from all rows, or constant.
bool is_column_implied(const StripeMetadata& stripe, ColumnId column) {
  return column != kKeyColumn && (find_statistics(stripe, column) == nullptr || find_constant(stripe, column));
}

bool needs_disk_read(const Segment& segment, size_t stripe, ColumnId column) {
  return !is_column_implied(segment.get_metadata().stripes[stripe], column) &&
         !segment.get_cache().stripe_columns.contains_column(make_column_key(segment, stripe, column));
}

bool is_narrow_column(const Segment& segment, size_t stripe, uint64_t size_bytes) {
  const uint64_t row_count =
      segment.get_first_row(segment.get_first_page(stripe + 1)) - segment.get_first_row(segment.get_first_page(stripe));
  return size_bytes <= row_count * kNarrowColumnBytesPerRow;
}

// The cache prefers the columns that save the most disk reads per cached byte. Beside copies, those are the columns
// that have none, because rereading one reads whole rows. Without copies they are the narrow columns. Narrow keys are
// small, and cost a request to reread.
CachePriority choose_priority(const Segment& segment, size_t stripe, ColumnId column, uint64_t size_bytes) {
  const bool is_preferred = segment.get_metadata().stripes[stripe].copies.empty() || column == kKeyColumn
                                ? is_narrow_column(segment, stripe, size_bytes)
                                : find_copy(segment, stripe, column) == nullptr;
  return is_preferred ? CachePriority::kHigh : CachePriority::kLow;
}

// These two append a page's chunks of columns to the parallel elements of output.
Status append_plain_chunks(const Segment& segment, const FileBytes& bytes, size_t page,
                           std::span<const ColumnId> columns, std::span<StripeColumn> output) {
  const BlockLocation location = segment.locate_block(segment.get_first_block(page));
  const std::string_view page_bytes = bytes.get_range(location.begin_offset, location.end_offset);
  SIDEDB_ASSIGN(const std::vector<ChunkLocation> directory, parse_page_directory(segment, page, page_bytes));
  for (size_t i = 0; i < columns.size(); ++i) {
    const ChunkLocation* entry = find_column_entry(directory, columns[i]);
    if (entry == nullptr) continue;
    const std::string_view chunk = page_bytes.substr(entry->offset, entry->size);
    if (!is_chunk_intact(chunk, page, columns[i])) return segment.make_chunk_error(page, columns[i]);
    output[i].bytes += chunk;
  }
  return Ok{};
}

Status append_assembled_chunks(const Segment& segment, const FileBytes& bytes, size_t page, ChunkAssembler& assembler,
                               std::span<const ColumnId> columns, std::span<StripeColumn> output) {
  SIDEDB_TRY(segment.add_row_blocks(bytes, page, assembler));
  const std::span<const ChunkLayout> chunks = assembler.get_chunks();
  for (size_t i = 0; i < columns.size(); ++i) {
    const ChunkLayout* chunk = find_column_entry(chunks, columns[i]);
    if (chunk == nullptr) continue;
    const size_t offset = output[i].bytes.size();
    assembler.append_chunk(chunk - chunks.data(), output[i].bytes);
    append_chunk_checksum(output[i].bytes, offset, page, columns[i]);
  }
  return Ok{};
}

Result<FileBytes> read_scan_bytes(const Segment& segment, uint64_t begin, uint64_t end) {
  SIDEDB_ASSIGN(FileBytes bytes, segment.read_bytes(begin, end));
  segment.get_cache().scan_read_bytes.fetch_add(bytes.buffer->get_view().size(), std::memory_order_relaxed);
  return bytes;
}

}  // namespace

bool is_column_known(const ScanRequest& request, const Segment& segment, size_t stripe, ColumnId column) {
  if (request.known_columns.empty()) return false;
  const std::vector<PageMetadata>& pages = segment.get_metadata().pages;
  size_t begin_page = segment.get_first_page(stripe);
  size_t end_page = segment.get_first_page(stripe + 1);
  while (begin_page + 1 < end_page && pages[begin_page].last_key < request.range.begin) ++begin_page;
  while (begin_page + 1 < end_page && !request.range.is_before_end(pages[end_page - 2].last_key)) --end_page;
  return request.has_known_pages({segment.get_content_id(), column}, begin_page, end_page);
}

std::vector<ColumnId> list_uncached_columns(const ScanRequest& request, const Segment& segment, size_t stripe) {
  std::vector<ColumnId> columns;
  for (const ColumnId column : request.columns) {
    if (!is_column_known(request, segment, stripe, column) && needs_disk_read(segment, stripe, column)) {
      columns.push_back(column);
    }
  }
  return columns;
}

uint64_t estimate_read_bytes(const Segment& segment, size_t stripe, std::span<const ColumnId> columns) {
  uint64_t size_bytes = 0;
  for (const ColumnId column : columns) {
    const ColumnCopy* copy = find_copy(segment, stripe, column);
    if (copy == nullptr) {
      const auto [begin, end] = segment.locate_stripe(stripe);
      return end - begin;
    }
    size_bytes += copy->size_bytes;
  }
  return size_bytes;
}

bool StripeReader::find_columns(const Segment& segment, size_t stripe, std::span<const ColumnId> columns,
                                std::span<StripeColumnPointer> output) const {
  const StripeMetadata& metadata = segment.get_metadata().stripes[stripe];
  for (size_t i = 0; i < columns.size(); ++i) {
    if (output[i] != nullptr) continue;
    if (is_column_implied(metadata, columns[i])) {
      StripeColumn implied{.constant = find_constant(metadata, columns[i])};
      if (!implied.constant) implied.end_offsets.resize(metadata.end_page - segment.get_first_page(stripe));
      output[i] = std::make_shared<StripeColumn>(std::move(implied));
    } else if (const auto found = read_columns_.find(make_column_key(segment, stripe, columns[i]));
               found != read_columns_.end()) {
      output[i] = found->second;
    }
  }
  return std::ranges::count(output, nullptr) == 0 ||
         segment.get_cache().stripe_columns.find_columns(segment.get_id(), stripe, columns, output);
}

void StripeReader::keep_column(const Segment& segment, size_t stripe, ColumnId column, StripeColumnPointer chunks) {
  segment.cache_column(stripe, column, chunks, choose_priority(segment, stripe, column, chunks->bytes.size()));
  read_columns_[make_column_key(segment, stripe, column)] = std::move(chunks);
}

Status StripeReader::read_copies(const Segment& segment, size_t first_stripe, size_t readahead_end,
                                 std::span<const ColumnId> columns) {
  const ColumnCopy* const first = find_copy(segment, first_stripe, columns.front());
  std::vector<std::pair<const ColumnCopy*, size_t>> copies{{first, first_stripe}};  // and their stripes
  for (size_t stripe = first_stripe; stripe < readahead_end; ++stripe) {
    for (const ColumnId column : columns) {
      const ColumnCopy* copy = find_copy(segment, stripe, column);
      if (copy != nullptr && copy->file_offset > first->file_offset &&
          copy->file_offset < first->file_offset + kMaximumCopyReadBytes &&
          !is_column_known(request_, segment, stripe, column) &&
          !read_columns_.contains(make_column_key(segment, stripe, column)) && needs_disk_read(segment, stripe, column))
        copies.emplace_back(copy, stripe);
    }
  }
  std::ranges::sort(copies, {}, [](const auto& entry) { return entry.first->file_offset; });
  uint64_t end_offset = first->file_offset;
  size_t count = 0;
  for (; count < copies.size() && copies[count].first->file_offset <= end_offset + kMaximumSkippedBytes; ++count)
    end_offset = copies[count].first->file_offset + copies[count].first->size_bytes;
  SIDEDB_ASSIGN(const FileBytes bytes, read_scan_bytes(segment, first->file_offset, end_offset));
  for (const auto& [copy, stripe] : std::span(copies).first(count)) {
    SIDEDB_ASSIGN(StripeColumnPointer chunks, segment.parse_copy(bytes, stripe, *copy));
    keep_column(segment, stripe, copy->column, std::move(chunks));
  }
  return Ok{};
}

std::vector<ColumnId> StripeReader::choose_extracted_columns(const Segment& segment, size_t stripe,
                                                             std::span<const ColumnId> required_columns) const {
  const StripeMetadata& metadata = segment.get_metadata().stripes[stripe];
  std::vector<ColumnId> columns = list_uncached_columns(request_, segment, stripe);
  for (const auto [column, is_in_use] : prefetched_columns_) {
    const ColumnStatistics* statistics = find_statistics(metadata, column);
    if (statistics == nullptr || find_copy(segment, stripe, column) != nullptr) continue;
    if (!is_in_use && !is_narrow_column(segment, stripe, statistics->size_bytes)) continue;
    if (needs_disk_read(segment, stripe, column)) columns.push_back(column);
  }
  // A later flush or load may overlap the stripe, and scans then need its keys.
  if (metadata.copies.empty() && needs_disk_read(segment, stripe, kKeyColumn)) columns.push_back(kKeyColumn);
  std::erase_if(columns, [&](ColumnId id) { return read_columns_.contains(make_column_key(segment, stripe, id)); });
  for (const ColumnId column : required_columns) {
    if (column != kKeyColumn || metadata.copies.empty()) columns.push_back(column);
  }
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  return columns;
}

Status StripeReader::read_rows(const Segment& segment, size_t stripe, std::span<const ColumnId> required_columns) {
  const StripeMetadata& metadata = segment.get_metadata().stripes[stripe];
  const std::vector<ColumnId> columns = choose_extracted_columns(segment, stripe, required_columns);
  const auto [begin, end] = segment.locate_stripe(stripe);
  SIDEDB_ASSIGN(const FileBytes bytes, read_scan_bytes(segment, begin, end));
  std::vector<StripeColumn> extracted(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    if (const auto* statistics = find_statistics(metadata, columns[i]))
      extracted[i].bytes.reserve(statistics->size_bytes);
  }
  ChunkAssembler assembler;
  for (size_t page = segment.get_first_page(stripe); page < metadata.end_page; ++page) {
    SIDEDB_TRY(metadata.copies.empty() ? append_plain_chunks(segment, bytes, page, columns, extracted)
                                       : append_assembled_chunks(segment, bytes, page, assembler, columns, extracted));
    for (StripeColumn& column : extracted) column.end_offsets.push_back(column.bytes.size());
  }
  for (size_t i = 0; i < columns.size(); ++i) {
    keep_column(segment, stripe, columns[i], std::make_shared<StripeColumn>(std::move(extracted[i])));
  }
  return Ok{};
}

Status StripeReader::read_columns(const Segment& segment, size_t stripe, size_t readahead_end,
                                  std::span<const ColumnId> columns, std::span<StripeColumnPointer> output) {
  if (find_columns(segment, stripe, columns, output)) return Ok{};
  std::unique_lock lock(segment.get_cache().get_stripe_mutex(segment.get_id(), stripe), std::defer_lock);
  {
    const BulkThreadWait wait;  // the holder may be paused
    lock.lock();
  }
  while (!find_columns(segment, stripe, columns, output)) {
    std::vector<ColumnId> missing_columns;
    for (size_t i = 0; i < columns.size(); ++i) {
      if (output[i] == nullptr) missing_columns.push_back(columns[i]);
    }
    const auto has_copy = [&](ColumnId column) { return find_copy(segment, stripe, column) != nullptr; };
    std::ranges::sort(missing_columns);  // the order of their copies
    SIDEDB_TRY(std::ranges::all_of(missing_columns, has_copy)
                   ? read_copies(segment, stripe, readahead_end, missing_columns)
                   : read_rows(segment, stripe, missing_columns));
  }
  return Ok{};
}

}  // namespace sidedb
