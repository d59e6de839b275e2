#include "storage/scan_batch.h"

#include <absl/container/inlined_vector.h>

#include "common/serialization.h"
#include "storage/chunk_checksum.h"
#include "storage/column_chunk.h"
#include "storage/memory_prefetch.h"
#include "storage/scan_batch_format.h"
#include "storage/segment_metadata.h"

namespace sidedb {
namespace {

// The positions of the set bits of each byte.
constexpr auto kBitPositions = [] {
  std::array<std::array<uint16_t, 8>, 256> positions{};
  for (size_t byte = 0; byte < positions.size(); ++byte) {
    for (size_t bits = byte, count = 0; bits != 0; bits &= bits - 1) positions[byte][count++] = std::countr_zero(bits);
  }
  return positions;
}();
constexpr auto kBitCounts = [] {
  std::array<uint8_t, 256> counts{};
  for (size_t byte = 0; byte < counts.size(); ++byte) counts[byte] = std::popcount(byte);
  return counts;
}();
constexpr size_t kTypicalBlockPageCount = 16;

// The rows to decode of each page of a block, from its first page on.
using PageSelections = absl::InlinedVector<RowSelection, kTypicalBlockPageCount>;

Error make_batch_error(std::string_view description) {
  return make_error(ErrorCode::kDataCorrupted, "scan batch is corrupt: {}", description);
}

// Removes the directory and the trailer from bytes.
Result<BatchDirectory> parse_directory(std::string_view& bytes) {
  if (bytes.size() < sizeof(BatchTrailer)) return make_batch_error("it is shorter than its trailer");
  bytes.remove_suffix(sizeof(BatchTrailer));
  const auto trailer = load_fixed<BatchTrailer>(bytes.data() + bytes.size());
  if (trailer.format_version != kScanBatchFormatVersion) {
    return make_batch_error(
        fmt::format("format version is {}, expected {}", trailer.format_version, kScanBatchFormatVersion));
  }
  if (trailer.directory_bytes > bytes.size()) return make_batch_error("it is shorter than its directory");
  const std::string_view directory = bytes.substr(bytes.size() - trailer.directory_bytes);
  if (compute_checksum(directory) != trailer.directory_checksum) {
    return make_batch_error("the directory checksum differs");
  }
  bytes.remove_suffix(directory.size());
  return deserialize<BatchDirectory>(directory);
}

}  // namespace

struct ScanBatch::Contents {
  // Pages of one section.
  struct Block {
    size_t first_page = 0;
    size_t end_page = 0;
    size_t first_dictionary = 0;  // in section_dictionaries
    size_t row_count = 0;
  };
  struct Page {
    uint32_t number = 0;  // in its segment
    uint32_t row_count = 0;
    RowSelection rows;
  };

  std::string bytes;
  std::vector<ColumnId> columns;
  DictionaryMap dictionaries;
  std::vector<const Dictionary*> section_dictionaries;  // by section and column index
  std::vector<Block> blocks;
  std::vector<Page> pages;
  std::vector<size_t> chunk_offsets{0};       // in bytes, by page and column index; then the end of the last chunk
  std::unique_ptr<uint16_t[]> selected_rows;  // the storage of Page::rows
  size_t selected_row_count = 0;

  RowSelection read_selection(const BatchPage& page, ByteReader& reader) {
    if (!page.has_selection) return {nullptr, page.row_count};
    const std::string_view bitmap = reader.read_bytes(get_selection_bytes(page.row_count));
    if (reader.has_failed()) return {};
    uint16_t* const rows = selected_rows.get() + selected_row_count;
    size_t count = 0;
    for (size_t first_row = 0; first_row < page.row_count; first_row += 8) {
      const auto byte = static_cast<uint8_t>(bitmap[first_row / 8]);
      std::array<uint16_t, 8> positions = kBitPositions[byte];
      for (uint16_t& position : positions) position += first_row;
      std::memcpy(rows + count, positions.data(), sizeof positions);
      count += kBitCounts[byte];
    }
    while (count > 0 && rows[count - 1] >= page.row_count) --count;
    selected_row_count += count;
    return {rows, count};
  }

  Status add_section(const BatchSection& section, const DictionaryMap& available) {
    if (section.dictionary_ids.size() != columns.size() ||
        section.chunk_sizes.size() != columns.size() * section.pages.size()) {
      return make_batch_error("a section has the wrong number of columns");
    }
    const size_t first_dictionary = section_dictionaries.size();
    for (const uint64_t id : section.dictionary_ids) {
      const auto found = available.find(id);
      if (found == available.end()) {
        if (id != 0) return make_batch_error(fmt::format("dictionary {:x} is missing", id));
        section_dictionaries.push_back(nullptr);
      } else {
        section_dictionaries.push_back(dictionaries.insert(*found).first->second.get());
      }
    }
    ByteReader selection_reader(section.selections);
    for (const BatchPage& page : section.pages) {
      const RowSelection rows =
          page.row_count > kMaximumPageRows ? RowSelection() : read_selection(page, selection_reader);
      if (rows.count == 0) return make_batch_error("a row selection is invalid");
      if (&page == section.pages.data() || blocks.back().row_count + rows.count > kMaximumBlockRows) {
        blocks.push_back({pages.size(), pages.size(), first_dictionary});
      }
      pages.push_back({page.page, page.row_count, rows});
      blocks.back().end_page = pages.size();
      blocks.back().row_count += rows.count;
    }
    for (const uint32_t size : section.chunk_sizes) chunk_offsets.push_back(chunk_offsets.back() + size);
    return Ok{};
  }

  std::string_view get_chunk(size_t page, size_t column_index) const {
    const size_t* const offsets = &chunk_offsets[page * columns.size() + column_index];
    return {bytes.data() + offsets[0], bytes.data() + offsets[1]};
  }

  // Chunks are verified here rather than on receipt, so that their bytes enter the processor's cache only once.
  Status decode_pages(const Block& block, size_t column_index, const PageSelections& selections,
                      DecodedColumn& output) const {
    if (column_index >= columns.size()) return make_batch_error("it lacks a requested column");
    for (size_t i = 0; i < selections.size(); ++i) prefetch_bytes(get_chunk(block.first_page + i, column_index));
    absl::InlinedVector<std::optional<ColumnChunk>, kTypicalBlockPageCount> chunks;
    chunks.reserve(selections.size());
    absl::InlinedVector<ColumnChunk::Slice, kTypicalBlockPageCount> slices;
    for (size_t i = 0; i < selections.size(); ++i) {
      if (selections[i].count == 0) continue;
      const Page& page = pages[block.first_page + i];
      const std::string_view chunk_bytes = get_chunk(block.first_page + i, column_index);
      const std::optional<ColumnChunk>& chunk = chunks.emplace_back(ColumnChunk::parse_bytes(
          chunk_bytes, page.row_count, section_dictionaries[block.first_dictionary + column_index]));
      if (!chunk || (!chunk_bytes.empty() && !is_chunk_intact(chunk_bytes, page.number, columns[column_index]))) {
        return make_batch_error(fmt::format("column {} of page {} is invalid", columns[column_index], page.number));
      }
      slices.push_back({&*chunk, selections[i]});
    }
    if (!ColumnChunk::decode_slices(slices, output)) return make_batch_error("a chunk is malformed");
    return Ok{};
  }
};

ScanBatch::ScanBatch() : contents_(std::make_unique<Contents>()) {}
ScanBatch::~ScanBatch() = default;

Result<std::shared_ptr<const ScanBatch>> ScanBatch::parse_bytes(std::string bytes, DictionaryMap available) {
  std::shared_ptr<ScanBatch> batch(new ScanBatch());
  Contents& contents = *batch->contents_;
  contents.bytes = std::move(bytes);
  std::string_view chunk_bytes = contents.bytes;
  SIDEDB_ASSIGN(BatchDirectory directory, parse_directory(chunk_bytes));

  for (std::string& dictionary_bytes : directory.dictionaries) {
    const DictionaryPointer dictionary = Dictionary::parse_bytes(std::move(dictionary_bytes));
    if (dictionary == nullptr) return make_batch_error("a dictionary is malformed");
    available.emplace(dictionary->get_id(), dictionary);
  }
  size_t page_count = 0;
  size_t selection_bits = 0;
  for (const BatchSection& section : directory.sections) {
    page_count += section.pages.size();
    selection_bits += section.selections.size() * 8;
  }
  contents.columns = std::move(directory.columns);
  contents.selected_rows = std::make_unique_for_overwrite<uint16_t[]>(selection_bits);
  contents.pages.reserve(page_count);
  for (const BatchSection& section : directory.sections) SIDEDB_TRY(contents.add_section(section, available));
  if (contents.chunk_offsets.back() != chunk_bytes.size()) return make_batch_error("its chunk sizes do not add up");
  return batch;
}

std::vector<uint64_t> list_dictionary_ids(const DictionaryMap& dictionaries) {
  std::vector<uint64_t> ids;
  ids.reserve(dictionaries.size());
  for (const auto& [id, dictionary] : dictionaries) ids.push_back(id);
  return ids;
}

const DictionaryMap& ScanBatch::get_dictionaries() const { return contents_->dictionaries; }

size_t ScanBatch::get_block_count() const { return contents_->blocks.size(); }
size_t ScanBatch::get_row_count(size_t block) const { return contents_->blocks[block].row_count; }

Status ScanBatch::decode_column(size_t block, size_t column_index, DecodedColumn& output) const {
  const Contents::Block& pages = contents_->blocks[block];
  PageSelections selections;
  for (size_t page = pages.first_page; page < pages.end_page; ++page) selections.push_back(contents_->pages[page].rows);
  return contents_->decode_pages(pages, column_index, selections, output);
}

Status ScanBatch::decode_rows(size_t block, size_t column_index, std::span<const uint32_t> rows,
                              DecodedColumn& output) const {
  SIDEDB_CHECK(rows.size() <= get_row_count(block) && (rows.empty() || rows.back() < get_row_count(block)));
  if (rows.size() == get_row_count(block)) return decode_column(block, column_index, output);
  uint16_t page_row_indexes[kMaximumBlockRows];
  PageSelections selections;
  size_t first_row = 0;
  for (size_t page = contents_->blocks[block].first_page, position = 0; position < rows.size(); ++page) {
    const RowSelection page_rows = contents_->pages[page].rows;
    const size_t begin = position;
    const size_t end = std::lower_bound(rows.begin() + begin, rows.end(), first_row + page_rows.count) - rows.begin();
    for (; position < end; ++position) page_row_indexes[position] = page_rows.get_row(rows[position] - first_row);
    selections.push_back({&page_row_indexes[begin], end - begin});
    first_row += page_rows.count;
  }
  return contents_->decode_pages(contents_->blocks[block], column_index, selections, output);
}

}  // namespace sidedb
