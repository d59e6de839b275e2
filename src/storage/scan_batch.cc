#include "storage/scan_batch.h"

#include <absl/container/inlined_vector.h>

#include "common/serialization.h"
#include "storage/chunk_checksum.h"
#include "storage/column_chunk.h"
#include "storage/scan_batch_format.h"
#include "storage/segment_metadata.h"

namespace sidedb {
namespace {

using SliceList = absl::InlinedVector<ColumnChunk::Slice, 16>;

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

Status decode_slices(const SliceList& slices, DecodedColumn& output) {
  if (!ColumnChunk::decode_slices(slices, output)) return make_batch_error("a chunk is malformed");
  return Ok{};
}

}  // namespace

struct ScanBatch::Contents {
  struct Block {
    size_t first_page = 0;
    size_t end_page = 0;
    size_t row_count = 0;
  };

  std::string bytes;
  std::vector<ColumnId> columns;
  DictionaryMap dictionaries;
  std::vector<Block> blocks;
  std::vector<RowSelection> page_rows;
  std::vector<std::vector<ColumnChunk>> chunks;  // by column index and page
  std::unique_ptr<uint16_t[]> selected_rows;     // the storage of page_rows
  size_t selected_row_count = 0;

  RowSelection read_selection(const BatchPage& page, ByteReader& reader) {
    if (!page.has_selection) return {nullptr, page.row_count};
    uint16_t* const rows = selected_rows.get() + selected_row_count;
    size_t count = 0;
    for (size_t first_row = 0; first_row < page.row_count; first_row += 64) {
      auto word = reader.read_fixed<uint64_t>();
      if (page.row_count - first_row < 64) word &= (uint64_t{1} << (page.row_count - first_row)) - 1;
      for (; word != 0; word &= word - 1) rows[count++] = first_row + std::countr_zero(word);
    }
    selected_row_count += count;
    return {rows, count};
  }

  Status add_section(const BatchSection& section, const DictionaryMap& available, ByteReader& chunk_reader) {
    if (section.dictionary_ids.size() != columns.size() ||
        section.chunk_sizes.size() != columns.size() * section.pages.size()) {
      return make_batch_error("a section has the wrong number of columns");
    }
    std::vector<const Dictionary*> section_dictionaries;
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
    auto chunk_size = section.chunk_sizes.begin();
    for (const BatchPage& page : section.pages) {
      const RowSelection rows =
          page.row_count > kMaximumPageRows ? RowSelection() : read_selection(page, selection_reader);
      if (rows.count == 0) return make_batch_error("a row selection is invalid");
      if (&page == section.pages.data() || blocks.back().row_count + rows.count > kMaximumBlockRows) {
        blocks.push_back({page_rows.size()});
      }
      page_rows.push_back(rows);
      blocks.back().end_page = page_rows.size();
      blocks.back().row_count += rows.count;
      for (size_t i = 0; i < columns.size(); ++i) {
        const std::string_view chunk_bytes = chunk_reader.read_bytes(*chunk_size++);
        const auto chunk = ColumnChunk::parse_bytes(chunk_bytes, page.row_count, section_dictionaries[i]);
        if (!chunk || (!chunk_bytes.empty() && !is_chunk_intact(chunk_bytes, page.page, columns[i]))) {
          return make_batch_error(fmt::format("column {} of page {} is invalid", columns[i], page.page));
        }
        chunks[i].push_back(*chunk);
      }
    }
    if (selection_reader.has_failed() || chunk_reader.has_failed()) return make_batch_error("a section is truncated");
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
  contents.chunks.resize(contents.columns.size());
  for (std::vector<ColumnChunk>& chunks : contents.chunks) chunks.reserve(page_count);
  ByteReader chunk_reader(chunk_bytes);
  for (const BatchSection& section : directory.sections) {
    SIDEDB_TRY(contents.add_section(section, available, chunk_reader));
  }
  if (!chunk_reader.is_at_end()) return make_batch_error("it has bytes that belong to no chunk");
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
  if (column_index >= contents_->columns.size()) return make_batch_error("it lacks a requested column");
  SliceList slices;
  for (size_t page = contents_->blocks[block].first_page; page < contents_->blocks[block].end_page; ++page) {
    slices.push_back({&contents_->chunks[column_index][page], contents_->page_rows[page]});
  }
  return decode_slices(slices, output);
}

Status ScanBatch::decode_rows(size_t block, size_t column_index, std::span<const uint32_t> rows,
                              DecodedColumn& output) const {
  SIDEDB_CHECK(rows.size() <= get_row_count(block) && (rows.empty() || rows.back() < get_row_count(block)));
  if (rows.size() == get_row_count(block)) return decode_column(block, column_index, output);
  if (column_index >= contents_->columns.size()) return make_batch_error("it lacks a requested column");
  uint16_t page_row_indexes[kMaximumBlockRows];
  SliceList slices;
  size_t first_row = 0;
  for (size_t page = contents_->blocks[block].first_page, position = 0; position < rows.size(); ++page) {
    const RowSelection page_rows = contents_->page_rows[page];
    const size_t begin = position;
    const size_t end = std::lower_bound(rows.begin() + begin, rows.end(), first_row + page_rows.count) - rows.begin();
    for (; position < end; ++position) page_row_indexes[position] = page_rows.get_row(rows[position] - first_row);
    slices.push_back({&contents_->chunks[column_index][page], {&page_row_indexes[begin], end - begin}});
    first_row += page_rows.count;
  }
  return decode_slices(slices, output);
}

}  // namespace sidedb
