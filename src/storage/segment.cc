#include "storage/segment.h"

#include "common/serialization.h"
#include "runtime/bulk_pacing.h"
#include "storage/chunk_checksum.h"
#include "storage/page.h"

namespace sidedb {
namespace {

// Rereading a column costs a whole stripe however narrow the column is, so narrow columns save the most disk reads
// per cached byte.
constexpr uint64_t kNarrowColumnBytesPerRow = 5;

// Checks what the readers rely on to stay within bounds.
bool is_metadata_valid(const SegmentMetadata& metadata, uint64_t metadata_offset) {
  const PageMetadata origin;
  const PageMetadata* previous = &origin;
  for (const PageMetadata& page : metadata.pages) {
    if (page.end_offset <= previous->end_offset || page.end_row <= previous->end_row ||
        page.end_row - previous->end_row > kMaximumPageRows || page.last_key < previous->last_key) {
      return false;
    }
    previous = &page;
  }
  size_t end_page = 0;
  for (const StripeMetadata& stripe : metadata.stripes) {
    if (stripe.end_page <= std::exchange(end_page, stripe.end_page) || stripe.first_key.empty()) return false;
    for (const ColumnStatistics& column : stripe.columns) {
      if (column.size_bytes > metadata_offset) return false;
    }
  }
  return end_page > 0 && end_page == metadata.pages.size() && previous->end_offset == metadata_offset;
}

std::optional<int64_t> find_constant(const StripeMetadata& stripe, ColumnId column) {
  const ColumnStatistics* statistics = find_statistics(stripe, column);
  if (statistics == nullptr || statistics->kind_mask != get_kind_bit(CellKind::kInteger) ||
      statistics->minimum != statistics->maximum) {
    return std::nullopt;
  }
  return static_cast<int64_t>(statistics->minimum ^ get_sort_prefix(int64_t{0}));
}

}  // namespace

// The blocks that cover a range of the file.
struct Segment::FileBytes {
  uint64_t offset;
  std::shared_ptr<AlignedBuffer> buffer;

  FileBytes(uint64_t begin, uint64_t end)
      : offset(round_down_to_block(begin)), buffer(std::make_shared<AlignedBuffer>(end - offset)) {}

  std::string_view get_range(uint64_t begin, uint64_t end) const {
    return buffer->get_view().substr(begin - offset, end - begin);
  }
};

Segment::Segment(std::string path, std::unique_ptr<File> file, PageCache& cache)
    : path_(std::move(path)), file_(std::move(file)), cache_(cache), id_(cache.next_segment_id++) {}

Result<SegmentPointer> Segment::open_file(FileSystem& file_system, const std::string& path, PageCache& cache) {
  SIDEDB_ASSIGN(std::unique_ptr<File> file, file_system.open_file(path, OpenMode::kRead, Caching::kDirect));
  std::shared_ptr<Segment> segment(new Segment(path, std::move(file), cache));
  SIDEDB_TRY(segment->read_metadata());
  return segment;
}

Error Segment::make_corruption_error(std::string_view description) const {
  return {ErrorCode::kDataCorrupted, fmt::format("segment {} is corrupt: {}", path_, description), path_};
}

Result<Segment::FileBytes> Segment::read_bytes(uint64_t begin, uint64_t end) const {
  FileBytes bytes(begin, end);
  SIDEDB_ASSIGN(const size_t size, file_->read(bytes.offset, bytes.buffer->get_span()));
  SIDEDB_TRY(check_read_size(bytes, size, end));
  return bytes;
}

Status Segment::check_read_size(const FileBytes& bytes, size_t size, uint64_t end) const {
  if (bytes.offset + size >= end) return Ok{};
  return make_corruption_error(fmt::format("the file ends before offset {}", end));
}

Status Segment::read_metadata() {
  SIDEDB_ASSIGN(const uint64_t size, file_->get_size());
  if (size == 0 || size % kBlockSize != 0) {
    return make_corruption_error(fmt::format("size {} is not a positive multiple of {}", size, kBlockSize));
  }
  const uint64_t trailer_offset = size - sizeof(SegmentTrailer);
  SIDEDB_ASSIGN(FileBytes bytes, read_bytes(trailer_offset, size));
  const auto trailer = load_fixed<SegmentTrailer>(bytes.get_range(trailer_offset, size).data());
  if (trailer.magic != kSegmentMagic || trailer.metadata_bytes > trailer_offset ||
      trailer_offset - trailer.metadata_bytes - trailer.metadata_offset >= kBlockSize ||
      trailer.metadata_offset > trailer_offset) {
    return make_corruption_error("the trailer is invalid");
  }
  if (trailer.metadata_offset < bytes.offset) {
    SIDEDB_ASSIGN(bytes, read_bytes(trailer.metadata_offset, size));
  }
  const std::string_view footer = bytes.get_range(trailer.metadata_offset, size);
  if (compute_footer_checksum(footer) != trailer.checksum) return make_corruption_error("the footer checksum differs");
  if (trailer.format_version != kSegmentFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported, "segment {} has format version {}, expected {}", path_,
                      trailer.format_version, kSegmentFormatVersion);
  }
  auto metadata = deserialize<SegmentMetadata>(footer.substr(0, trailer.metadata_bytes));
  if (!metadata || !is_metadata_valid(*metadata, trailer.metadata_offset)) {
    return make_corruption_error("the page index is invalid");
  }
  metadata_ = *std::move(metadata);
  footer_hash_ = compute_checksum(footer);
  for (StoredDictionary& stored : metadata_.dictionaries) {
    dictionaries_.push_back(Dictionary::parse_bytes(std::exchange(stored.bytes, {})));
    if (dictionaries_.back() == nullptr) {
      return make_corruption_error(fmt::format("the dictionary of column {} is invalid", stored.column));
    }
  }
  summary_ = {get_key_range(metadata_), metadata_.pages.back().end_row, size};
  return Ok{};
}

const Dictionary* Segment::find_dictionary(ColumnId column) const {
  const StoredDictionary* stored = find_column_entry(metadata_.dictionaries, column);
  return stored == nullptr ? nullptr : dictionaries_[stored - metadata_.dictionaries.data()].get();
}

size_t Segment::find_page(std::string_view key) const {
  return std::ranges::lower_bound(metadata_.pages, key, {}, &PageMetadata::last_key) - metadata_.pages.begin();
}

size_t Segment::find_stripe_of_page(size_t page) const {
  return std::ranges::upper_bound(metadata_.stripes, page, {}, &StripeMetadata::end_page) - metadata_.stripes.begin();
}

std::string_view Segment::get_page_bytes(const FileBytes& bytes, size_t page) const {
  return bytes.get_range(get_page_offset(page), get_page_offset(page + 1));
}

Result<std::shared_ptr<Page>> Segment::parse_page(const FileBytes& bytes, size_t page) const {
  return Page::parse_bytes(*this, page, get_page_bytes(bytes, page), bytes.buffer);
}

PagePointer Segment::find_cached_page(size_t page) const {
  return cache_.pages.find_value({id_, static_cast<uint32_t>(page)});
}

void Segment::count_page_read(const FileBytes& bytes) const {
  cache_.page_read_count.fetch_add(1, std::memory_order_relaxed);
  cache_.page_read_bytes.fetch_add(bytes.buffer->get_view().size(), std::memory_order_relaxed);
}

Result<std::shared_ptr<Page>> Segment::read_uncached_page(size_t page) const {
  SIDEDB_ASSIGN(const FileBytes bytes, read_bytes(get_page_offset(page), get_page_offset(page + 1)));
  count_page_read(bytes);
  return parse_page(bytes, page);
}

// Caches a copy, because the whole blocks around a page are a quarter larger.
Result<PagePointer> Segment::cache_page(const FileBytes& bytes, size_t page) const {
  count_page_read(bytes);
  const auto copy = std::make_shared<const std::string>(get_page_bytes(bytes, page));
  SIDEDB_ASSIGN(PagePointer result, Page::parse_bytes(*this, page, *copy, copy));
  if (!result->has_columns() && !has_cached_index_page_.exchange(true)) {
    cache_.track_index_segment(id_, metadata_.pages.size(), lifetime_);
  }
  cache_.pages.insert_value({id_, static_cast<uint32_t>(page)}, result, result->get_memory_bytes(),
                            result->has_columns() ? CachePriority::kLow : CachePriority::kHigh);
  return result;
}

Result<PagePointer> Segment::read_page(size_t page) const {
  if (PagePointer cached = find_cached_page(page)) return cached;
  SIDEDB_ASSIGN(const FileBytes bytes, read_bytes(get_page_offset(page), get_page_offset(page + 1)));
  return cache_page(bytes, page);
}

Task<Result<PagePointer>> Segment::fetch_page(size_t page) const {
  const FileBytes bytes(get_page_offset(page), get_page_offset(page + 1));
  SIDEDB_CO_ASSIGN(const size_t size, co_await file_->read_async(bytes.offset, bytes.buffer->get_span()));
  SIDEDB_CO_TRY(check_read_size(bytes, size, get_page_offset(page + 1)));
  co_return cache_page(bytes, page);
}

Result<Segment::FileBytes> Segment::read_stripe_bytes(size_t stripe) const {
  return read_bytes(get_page_offset(get_first_page(stripe)), get_page_offset(get_first_page(stripe + 1)));
}

Result<std::vector<std::shared_ptr<Page>>> Segment::read_stripe_pages(size_t stripe) const {
  SIDEDB_ASSIGN(const FileBytes bytes, read_stripe_bytes(stripe));
  std::vector<std::shared_ptr<Page>> pages;
  for (size_t page = get_first_page(stripe); page < get_first_page(stripe + 1); ++page) {
    SIDEDB_ASSIGN(pages.emplace_back(), parse_page(bytes, page));
  }
  return pages;
}

struct Segment::StripePage {
  size_t index;
  std::string_view bytes;
  std::vector<ChunkLocation> directory;
};

size_t Segment::count_column_bytes(std::span<const StripePage> pages, ColumnId column) {
  size_t size_bytes = 0;
  for (const StripePage& page : pages) {
    if (const ChunkLocation* location = find_column_entry(page.directory, column)) size_bytes += location->size;
  }
  return size_bytes;
}

uint64_t Segment::get_narrow_column_bytes(size_t stripe) const {
  return (get_first_row(get_first_page(stripe + 1)) - get_first_row(get_first_page(stripe))) * kNarrowColumnBytesPerRow;
}

Result<StripeColumnPointer> Segment::cache_column(size_t stripe, ColumnId column,
                                                  std::span<const StripePage> pages) const {
  const size_t size_bytes = count_column_bytes(pages, column);
  auto result = std::make_shared<StripeColumn>();
  result->bytes.reserve(size_bytes);
  result->end_offsets.reserve(pages.size());
  for (const StripePage& page : pages) {
    if (const ChunkLocation* location = find_column_entry(page.directory, column)) {
      const std::string_view chunk = page.bytes.substr(location->offset, location->size);
      if (!is_chunk_intact(chunk, page.index, column)) return make_chunk_error(page.index, column);
      result->bytes += chunk;
    }
    result->end_offsets.push_back(result->bytes.size());
  }
  cache_.stripe_columns.insert_column(
      {id_, static_cast<uint32_t>(stripe), column.value}, result,
      size_bytes <= get_narrow_column_bytes(stripe) ? CachePriority::kHigh : CachePriority::kLow, lifetime_);
  return StripeColumnPointer(std::move(result));
}

// Fills the null entries of output from the disk.
Status Segment::extract_columns(size_t stripe, std::span<const ColumnId> columns,
                                std::span<const PrefetchedColumn> prefetched_columns,
                                std::span<StripeColumnPointer> output) const {
  SIDEDB_ASSIGN(const FileBytes bytes, read_stripe_bytes(stripe));
  cache_.scan_read_bytes.fetch_add(bytes.buffer->get_view().size(), std::memory_order_relaxed);
  std::vector<StripePage> pages;
  for (size_t index = get_first_page(stripe); index < get_first_page(stripe + 1); ++index) {
    StripePage& page = pages.emplace_back(index, get_page_bytes(bytes, index));
    SIDEDB_ASSIGN(page.directory, parse_page_directory(*this, index, page.bytes));
  }
  for (size_t i = 0; i < columns.size(); ++i) {
    if (output[i] != nullptr) continue;
    SIDEDB_ASSIGN(output[i], cache_column(stripe, columns[i], pages));
  }
  const auto prefetch_column = [&](ColumnId column, bool is_in_use) -> Status {
    if (!is_in_use && count_column_bytes(pages, column) > get_narrow_column_bytes(stripe)) return Ok{};
    if (!has_cached_columns(stripe, {&column, 1})) SIDEDB_TRY(cache_column(stripe, column, pages));
    return Ok{};
  };
  for (const auto [column, is_in_use] : prefetched_columns) SIDEDB_TRY(prefetch_column(column, is_in_use));
  // A later flush or load may overlap the stripe, and scans then need its keys.
  return prefetch_column(kKeyColumn, /*is_in_use=*/false);
}

Status Segment::read_stripe_columns(size_t stripe, std::span<const ColumnId> columns,
                                    std::span<const PrefetchedColumn> prefetched_columns,
                                    std::span<StripeColumnPointer> output) const {
  if (find_cached_columns(stripe, columns, output)) return Ok{};
  std::unique_lock lock(cache_.get_stripe_mutex(id_, stripe), std::defer_lock);
  {
    const BulkThreadWait wait;  // the holder may be paused
    lock.lock();
  }
  if (find_cached_columns(stripe, columns, output)) return Ok{};
  return extract_columns(stripe, columns, prefetched_columns, output);
}

bool Segment::find_cached_columns(size_t stripe, std::span<const ColumnId> columns,
                                  std::span<StripeColumnPointer> output) const {
  if (cache_.stripe_columns.find_columns(id_, stripe, columns, output)) return true;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (output[i] != nullptr) continue;
    if (const std::optional<int64_t> constant = find_constant(metadata_.stripes[stripe], columns[i])) {
      output[i] = std::make_shared<StripeColumn>(StripeColumn{.constant = constant});
    }
  }
  return std::ranges::count(output, nullptr) == 0;
}

bool Segment::has_cached_columns(size_t stripe, std::span<const ColumnId> columns) const {
  return std::ranges::all_of(columns, [&](ColumnId column) {
    return cache_.stripe_columns.contains_column({id_, static_cast<uint32_t>(stripe), column.value}) ||
           find_constant(metadata_.stripes[stripe], column);
  });
}

Result<ColumnChunk> Segment::parse_chunk(const StripeColumn& chunks, ColumnId column, size_t page,
                                         size_t page_in_stripe) const {
  if (chunks.constant) return ColumnChunk(*chunks.constant);
  const auto chunk =
      ColumnChunk::parse_bytes(chunks.get_chunk(page_in_stripe), get_page_row_count(page), find_dictionary(column));
  if (!chunk) return make_chunk_error(page, column);
  return *chunk;
}

StripeColumnPointer Segment::find_cached_selections(size_t stripe) const {
  StripeColumnPointer selections;
  cache_.stripe_columns.find_columns(id_, stripe, {&kSelectionColumn, 1}, {&selections, 1});
  return selections;
}

void Segment::cache_selections(size_t stripe, StripeColumnPointer selections) const {
  cache_.stripe_columns.insert_column({id_, static_cast<uint32_t>(stripe), kSelectionColumn.value},
                                      std::move(selections), CachePriority::kHigh, lifetime_);
}

Status Segment::verify_contents(const ProgressCallback& on_progress) const {
  SIDEDB_ASSIGN(const FileBytes footer, read_bytes(metadata_.pages.back().end_offset, summary_.size_bytes));
  if (compute_checksum(footer.get_range(metadata_.pages.back().end_offset, summary_.size_bytes)) != footer_hash_) {
    return make_corruption_error("the footer changed after the file was opened");
  }
  std::string previous_key;
  KeyBuffer buffer;
  size_t page = 0;
  for (size_t stripe = 0; stripe < metadata_.stripes.size(); ++stripe) {
    if (on_progress) SIDEDB_TRY(on_progress());
    SIDEDB_ASSIGN(const auto pages, read_stripe_pages(stripe));
    bool is_valid = pages[0]->get_keys().get_key(0, buffer) == metadata_.stripes[stripe].first_key;
    for (const auto& contents : pages) {
      for (size_t row = 0; row < contents->get_keys().get_row_count(); ++row) {
        const std::string_view key = contents->get_keys().get_key(row, buffer);
        is_valid &= previous_key <= key;
        previous_key = key;
      }
      if (!is_valid || previous_key != metadata_.pages[page].last_key) {
        return make_corruption_error(fmt::format("the keys of page {} do not match the page index", page));
      }
      ++page;
    }
  }
  return Ok{};
}

}  // namespace sidedb
