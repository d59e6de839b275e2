#include "storage/segment/segment.h"

#include <ranges>

#include "common/serialization.h"
#include "storage/segment/frame.h"
#include "storage/segment/page.h"
#include "storage/segment/row_blocks.h"

namespace sidedb {
namespace {

uint64_t count_heap_bytes(const std::string& text) {
  return text.capacity() > std::string().capacity() ? text.capacity() : 0;
}

// Frees the spare capacity of elements, and returns their size.
template <typename Element>
uint64_t shrink_vector(std::vector<Element>& elements) {
  elements.shrink_to_fit();
  return elements.size() * sizeof(Element);
}

// Returns the heap memory of metadata, without its dictionaries.
uint64_t shrink_metadata(SegmentMetadata& metadata) {
  uint64_t size_bytes = shrink_vector(metadata.pages) + shrink_vector(metadata.stripes) +
                        shrink_vector(metadata.blocks) + shrink_vector(metadata.sampled_keys) +
                        count_heap_bytes(metadata.block_keys) + count_heap_bytes(metadata.key_filter.bits);
  for (const PageMetadata& page : metadata.pages)
    size_bytes += count_heap_bytes(page.last_key) + count_heap_bytes(page.layout);
  for (StripeMetadata& stripe : metadata.stripes)
    size_bytes += count_heap_bytes(stripe.first_key) + shrink_vector(stripe.columns) + shrink_vector(stripe.copies);
  for (const std::string& key : metadata.sampled_keys) size_bytes += count_heap_bytes(key);
  return size_bytes;
}

uint64_t estimate_dictionary_bytes(const Dictionary& dictionary) {
  // A symbol is padded to 16 bytes in its table.
  constexpr uint64_t kTableBytesPerSymbolByte = 3;
  const uint64_t stored_bytes = dictionary.get_bytes().size();
  return stored_bytes + dictionary.get_values().size_bytes() +
         (dictionary.get_symbol_table() != nullptr ? stored_bytes * kTableBytesPerSymbolByte : 0);
}

}  // namespace

Error make_corrupt_segment_error(const std::string& path, std::string_view description) {
  return {ErrorCode::kDataCorrupted, fmt::format("segment {} is corrupt: {}", path, description), path};
}

Segment::Segment(std::string path, std::shared_ptr<File> file, uint64_t file_id, PageCache& cache)
    : path_(std::move(path)), file_(std::move(file)), file_id_(file_id), cache_(cache), id_(cache.next_segment_id++) {}

Result<LoadedSegment> Segment::read_footer(std::string path, std::shared_ptr<File> file, uint64_t file_id,
                                           PageCache& cache) {
  std::shared_ptr<Segment> segment(new Segment(std::move(path), std::move(file), file_id, cache));
  SIDEDB_TRY(segment->read_metadata());
  return segment;
}

Error Segment::make_corruption_error(std::string_view description) const {
  return make_corrupt_segment_error(path_, description);
}

Result<FileBytes> Segment::read_bytes(uint64_t begin, uint64_t end) const {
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
  format_version_ = trailer.format_version;
  if (format_version_ < kOldestSegmentFormatVersion || format_version_ > kSegmentFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "segment {} has format version {}, and this release reads versions {} to {}", path_,
                      format_version_, kOldestSegmentFormatVersion, kSegmentFormatVersion);
  }
  auto metadata = deserialize<SegmentMetadata>(footer.substr(0, trailer.metadata_bytes));
  if (metadata && format_version_ == 1) derive_plain_blocks(*metadata);
  if (!metadata || !is_metadata_valid(*metadata, trailer.metadata_offset)) {
    return make_corruption_error("the page index is invalid");
  }
  metadata_ = *std::move(metadata);
  memory_bytes_ = sizeof(Segment) + shrink_metadata(metadata_);
  for (StoredDictionary& stored : metadata_.dictionaries) {
    dictionaries_.push_back(cache_.dictionaries.parse_bytes(std::exchange(stored.bytes, {})));
    if (dictionaries_.back() == nullptr) {
      return make_corruption_error(fmt::format("the dictionary of column {} is invalid", stored.column));
    }
    // A shared dictionary is charged to the segment that loads it.
    if (dictionaries_.back().use_count() == 1) memory_bytes_ += estimate_dictionary_bytes(*dictionaries_.back());
  }
  summary_ = {get_key_range(metadata_), metadata_.pages.back().end_row, size, compute_checksum(footer)};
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

size_t Segment::find_block(std::string_view key) const {
  const size_t page = find_page(key);
  if (page == metadata_.pages.size()) return metadata_.blocks.size();
  // The page's last block needs no test, since its last key is the page's.
  const auto blocks =
      std::views::iota(static_cast<uint32_t>(get_first_block(page)), metadata_.pages[page].end_block - 1);
  const auto is_before = [&](uint32_t block) { return get_block_key(metadata_, block) < key; };
  return get_first_block(page) + (std::ranges::partition_point(blocks, is_before) - blocks.begin());
}

size_t Segment::find_block_of_row(size_t page, size_t row_in_page) const {
  const auto blocks = metadata_.blocks.begin();
  return std::ranges::upper_bound(blocks + get_first_block(page), blocks + get_first_block(page + 1), row_in_page, {},
                                  &BlockMetadata::end_row) -
         blocks;
}

BlockLocation Segment::locate_block(size_t page, size_t block) const {
  const BlockMetadata previous = block == get_first_block(page) ? BlockMetadata() : metadata_.blocks[block - 1];
  const uint64_t offset = metadata_.pages[page].file_offset;
  return {page,
          previous.end_row,
          metadata_.blocks[block].end_row,
          offset + previous.end_offset,
          offset + metadata_.blocks[block].end_offset,
          metadata_.blocks[block].checksum};
}

BlockLocation Segment::locate_block(size_t block) const {
  const auto page = std::ranges::upper_bound(metadata_.pages, block, {}, &PageMetadata::end_block);
  return locate_block(page - metadata_.pages.begin(), block);
}

std::pair<uint64_t, uint64_t> Segment::locate_stripe(size_t stripe) const {
  const size_t end_page = get_first_page(stripe + 1);
  return {metadata_.pages[get_first_page(stripe)].file_offset,
          locate_block(end_page - 1, get_first_block(end_page) - 1).end_offset};
}

Result<std::string_view> Segment::get_frame_payload(std::string_view frame, uint64_t file_offset,
                                                    uint32_t checksum) const {
  const std::optional<std::string_view> payload = verify_frame(frame, file_offset);
  if (payload && (!has_checksums_in_footer() || get_frame_checksum(frame) == checksum)) return *payload;
  return make_corruption_error(fmt::format("the frame at offset {} is invalid", file_offset));
}

Status Segment::check_plain_page(size_t page, std::string_view page_bytes) const {
  const uint32_t checksum = metadata_.blocks[get_first_block(page)].checksum;
  if (!has_checksums_in_footer() || compute_plain_page_checksum(page_bytes) == checksum) return Ok{};
  return make_corruption_error(fmt::format("the checksum of page {} differs", page));
}

Result<std::shared_ptr<Page>> Segment::parse_block(const FileBytes& bytes, const BlockLocation& location) const {
  return Page::parse_block(*this, location, bytes.get_range(location.begin_offset, location.end_offset), bytes.buffer);
}

PagePointer Segment::find_cached_block(size_t block) const {
  return cache_.pages.find_value({id_, static_cast<uint32_t>(block)});
}

void Segment::count_page_read(const FileBytes& bytes) const {
  cache_.page_read_count.fetch_add(1, std::memory_order_relaxed);
  cache_.page_read_bytes.fetch_add(bytes.buffer->get_view().size(), std::memory_order_relaxed);
}

Result<FileBytes> Segment::read_block_bytes(uint64_t begin, uint64_t end) const {
  SIDEDB_ASSIGN(FileBytes bytes, read_bytes(begin, end));
  count_page_read(bytes);
  return bytes;
}

Result<std::shared_ptr<Page>> Segment::read_uncached_block(size_t block) const {
  const BlockLocation location = locate_block(block);
  SIDEDB_ASSIGN(const FileBytes bytes, read_block_bytes(location.begin_offset, location.end_offset));
  return parse_block(bytes, location);
}

// Caches a copy, because bytes may be much larger than the block.
Result<PagePointer> Segment::cache_block(const FileBytes& bytes, size_t block, const BlockLocation& location) const {
  const auto copy = std::make_shared<const std::string>(bytes.get_range(location.begin_offset, location.end_offset));
  SIDEDB_ASSIGN(PagePointer result, Page::parse_block(*this, location, *copy, copy));
  if (!result->has_columns() && !has_cached_index_page_.exchange(true)) {
    cache_.track_index_segment(id_, metadata_.blocks.size(), lifetime_);
  }
  cache_.pages.insert_value({id_, static_cast<uint32_t>(block)}, result, copy->size() + result->get_memory_bytes(),
                            result->has_columns() ? CachePriority::kLow : CachePriority::kHigh);
  return result;
}

Result<PagePointer> Segment::read_block(size_t block) const {
  if (PagePointer cached = find_cached_block(block)) return cached;
  const BlockLocation location = locate_block(block);
  SIDEDB_ASSIGN(const FileBytes bytes, read_block_bytes(location.begin_offset, location.end_offset));
  return cache_block(bytes, block, location);
}

Task<Result<PagePointer>> Segment::fetch_block(size_t block) const {
  const BlockLocation location = locate_block(block);
  const FileBytes bytes(location.begin_offset, location.end_offset);
  SIDEDB_CO_ASSIGN(const size_t size, co_await file_->read_async(bytes.offset, bytes.buffer->get_span()));
  SIDEDB_CO_TRY(check_read_size(bytes, size, location.end_offset));
  count_page_read(bytes);
  co_return cache_block(bytes, block, location);
}

Status Segment::add_row_blocks(const FileBytes& bytes, size_t page, ChunkAssembler& assembler) const {
  bool is_valid = assembler.reset_page(metadata_.pages[page].layout);
  for (size_t block = get_first_block(page); is_valid && block < get_first_block(page + 1); ++block) {
    const BlockLocation location = locate_block(page, block);
    SIDEDB_ASSIGN(const std::string_view payload,
                  get_frame_payload(bytes.get_range(location.begin_offset, location.end_offset), location.begin_offset,
                                    location.checksum));
    is_valid = assembler.add_block(RowBlockPayload::parse_bytes(payload).cells, location.end_row);
  }
  if (is_valid) return Ok{};
  return make_corruption_error(fmt::format("the row blocks of page {} do not match its layout", page));
}

Result<StripeColumnPointer> Segment::parse_copy(const FileBytes& bytes, size_t stripe, const ColumnCopy& copy) const {
  const std::string_view frame = bytes.get_range(copy.file_offset, copy.file_offset + copy.size_bytes);
  SIDEDB_ASSIGN(const std::string_view payload, get_frame_payload(frame, copy.file_offset, copy.checksum));
  StripeColumnPointer chunks = parse_column_copy(payload, get_first_page(stripe + 1) - get_first_page(stripe));
  if (chunks == nullptr) return make_chunk_error(get_first_page(stripe), copy.column);
  return chunks;
}

Result<std::vector<std::shared_ptr<Page>>> Segment::parse_stripe_pages(const FileBytes& bytes, size_t stripe) const {
  StripeColumnPointer keys;  // null if the pages are plain
  if (const ColumnCopy* copy = find_column_entry(metadata_.stripes[stripe].copies, kKeyColumn)) {
    SIDEDB_ASSIGN(const FileBytes key_bytes, read_bytes(copy->file_offset, copy->file_offset + copy->size_bytes));
    SIDEDB_ASSIGN(keys, parse_copy(key_bytes, stripe, *copy));
  }
  std::vector<std::shared_ptr<Page>> pages;
  ChunkAssembler assembler;
  for (size_t page = get_first_page(stripe); page < get_first_page(stripe + 1); ++page) {
    if (keys == nullptr) {
      SIDEDB_ASSIGN(pages.emplace_back(), parse_block(bytes, locate_block(page, get_first_block(page))));
      continue;
    }
    SIDEDB_TRY(add_row_blocks(bytes, page, assembler));
    const std::string_view key_chunk = keys->get_chunk(page - get_first_page(stripe));
    SIDEDB_ASSIGN(pages.emplace_back(), Page::assemble_page(*this, page, key_chunk, assembler));
  }
  return pages;
}

Result<std::vector<std::shared_ptr<Page>>> Segment::read_stripe_pages(size_t stripe) const {
  const auto [begin, end] = locate_stripe(stripe);
  SIDEDB_ASSIGN(const FileBytes bytes, read_bytes(begin, end));
  return parse_stripe_pages(bytes, stripe);
}

void Segment::cache_column(size_t stripe, ColumnId column, StripeColumnPointer chunks, CachePriority priority) const {
  cache_.stripe_columns.insert_column({id_, static_cast<uint32_t>(stripe), column.value}, std::move(chunks), priority,
                                      lifetime_);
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
  cache_column(stripe, kSelectionColumn, std::move(selections), CachePriority::kHigh);
}

}  // namespace sidedb
