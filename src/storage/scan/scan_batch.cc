#include "storage/scan/scan_batch.h"

#include "common/serialization.h"
#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/column_chunk.h"
#include "storage/encoding/memory_prefetch.h"
#include "storage/encoding/vectorization.h"
#include "storage/scan/cell_filter.h"
#include "storage/scan/scan_batch_format.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {
namespace {

// Removes the first `count` elements and returns them. Returns fewer if there are not that many.
template <typename T>
std::span<T> take_elements(std::span<T>& elements, size_t count) {
  const std::span<T> taken = elements.first(std::min(count, elements.size()));
  elements = elements.subspan(taken.size());
  return taken;
}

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
  // One column of one page.
  struct PageChunk {
    const ChunkSpan* span = nullptr;  // null if the column is constant
    int64_t constant = 0;
  };

  std::shared_ptr<const std::string> bytes;
  std::string_view unassigned_bytes;  // the chunks of the sections that have not been added
  BatchDirectory directory;
  DictionaryMap dictionaries;
  std::vector<const Dictionary*> section_dictionaries;  // by section and column index
  std::vector<Block> blocks;
  std::vector<Page> pages;
  std::vector<PageChunk> page_chunks;  // by page and column index
  std::vector<ChunkSpanPointer> segment_spans;
  std::vector<ChunkSpanPointer> row_spans;    // of the pages that were encoded from single rows
  std::unique_ptr<uint16_t[]> selected_rows;  // the storage of Page::rows
  size_t selected_row_count = 0;

  RowSelection read_selection(const BatchPage& page, ByteReader& reader) {
    if (!page.has_selection) return {nullptr, page.row_count};
    const std::string_view bitmap = reader.read_bytes(get_selection_bytes(page.row_count));
    if (reader.has_failed()) return {};
    uint16_t* const rows = selected_rows.get() + selected_row_count;
    size_t count = list_set_bits(bitmap, rows);
    while (count > 0 && rows[count - 1] >= page.row_count) --count;
    selected_row_count += count;
    return {rows, count};
  }

  Status add_dictionaries(const BatchSection& section, const DictionaryMap& available) {
    if (section.dictionary_ids.size() != directory.columns.size()) {
      return make_batch_error("a section has the wrong number of dictionaries");
    }
    for (const uint64_t id : section.dictionary_ids) {
      const auto found = available.find(id);
      if (found == available.end()) {
        if (id != 0) return make_batch_error(fmt::format("dictionary {:x} is missing", id));
        section_dictionaries.push_back(nullptr);
      } else {
        section_dictionaries.push_back(dictionaries.insert(*found).first->second.get());
      }
    }
    return Ok{};
  }

  // Omits the pages without a selected row.
  Status add_pages(const BatchStripe& stripe, std::span<const BatchPage> stripe_pages, ByteReader& selection_reader) {
    if (stripe_pages.empty() || stripe_pages.size() < stripe.page_count ||
        stripe.first_page > UINT32_MAX - stripe.page_count) {
      return make_batch_error("a stripe lacks pages");
    }
    const size_t first_dictionary = section_dictionaries.size() - directory.columns.size();
    for (uint32_t i = 0; i < stripe.page_count; ++i) {
      const BatchPage& page = stripe_pages[i];
      if (page.row_count == 0) continue;
      const RowSelection rows =
          page.row_count > kMaximumPageRows ? RowSelection() : read_selection(page, selection_reader);
      if (rows.count == 0) return make_batch_error("a row selection is invalid");
      if (blocks.empty() || blocks.back().first_dictionary != first_dictionary ||
          blocks.back().row_count + rows.count > kMaximumBlockRows) {
        blocks.push_back({pages.size(), pages.size(), first_dictionary});
      }
      pages.emplace_back(stripe.first_page + i, page.row_count, rows);
      blocks.back().end_page = pages.size();
      blocks.back().row_count += rows.count;
    }
    page_chunks.resize(pages.size() * directory.columns.size());
    return Ok{};
  }

  Result<ChunkSpanPointer> take_sent_chunks(const BatchSection& section, size_t column_index, const BatchStripe& stripe,
                                            std::span<const uint32_t> sizes) {
    const auto span = std::make_shared<ChunkSpan>();
    uint64_t offset = 0;
    span->end_offsets.reserve(sizes.size());
    for (const uint32_t size : sizes) span->end_offsets.push_back(offset += size);
    if (sizes.size() < stripe.page_count || offset > std::min<uint64_t>(unassigned_bytes.size(), UINT32_MAX)) {
      return make_batch_error("a stripe lacks chunks");
    }
    span->id = {section.segment_id.value_or(0), directory.columns[column_index]};
    span->first_page = stripe.first_page;
    span->buffer = bytes;
    span->data = unassigned_bytes.data();
    if (const uint64_t id = section.dictionary_ids[column_index]; id != 0) span->dictionary = dictionaries.at(id);
    unassigned_bytes.remove_prefix(offset);
    return (section.segment_id ? segment_spans : row_spans).emplace_back(span);
  }

  // Sets the chunks of the pages from first_page on.
  Status find_known_chunks(const KnownChunks& known_chunks, uint64_t segment_id, size_t column_index,
                           size_t first_page) {
    const auto column = known_chunks.find({segment_id, directory.columns[column_index]});
    const std::span spans = column == known_chunks.end() ? std::span<const ChunkSpanPointer>() : column->second;
    const ChunkSpan* span = nullptr;
    for (size_t page = first_page; page < pages.size(); ++page) {
      const uint32_t number = pages[page].number;
      if (span == nullptr || number >= span->get_end_page()) {
        const auto next = std::ranges::upper_bound(spans, number, {}, &ChunkSpan::first_page);
        if (next == spans.begin() || number >= next[-1]->get_end_page()) {
          return make_batch_error(
              fmt::format("column {} of page {} is not cached", directory.columns[column_index], number));
        }
        span = segment_spans.emplace_back(next[-1]).get();
      }
      get_page_chunk(page, column_index).span = span;
    }
    return Ok{};
  }

  // Call it after add_dictionaries().
  Status add_stripes(const BatchSection& section, const KnownChunks& known_chunks) {
    if (section.sources.size() != directory.columns.size() * section.stripes.size() ||
        std::ranges::count(section.sources, ChunkSource::kConstant) != std::ssize(section.constants)) {
      return make_batch_error("a section has the wrong number of columns");
    }
    ByteReader selection_reader(section.selections);
    std::span remaining_pages = section.pages;
    std::span sizes = section.chunk_sizes;
    auto source = section.sources.begin();
    auto constant = section.constants.begin();
    for (const BatchStripe& stripe : section.stripes) {
      const size_t first_page = pages.size();
      SIDEDB_TRY(add_pages(stripe, take_elements(remaining_pages, stripe.page_count), selection_reader));
      for (size_t column_index = 0; column_index < directory.columns.size(); ++column_index, ++source) {
        if (*source == ChunkSource::kKnownColumn && section.segment_id) {
          SIDEDB_TRY(find_known_chunks(known_chunks, *section.segment_id, column_index, first_page));
          continue;
        }
        PageChunk chunk;
        if (*source == ChunkSource::kConstant) {
          chunk.constant = *constant++;
        } else {
          SIDEDB_ASSIGN(const ChunkSpanPointer span,
                        take_sent_chunks(section, column_index, stripe, take_elements(sizes, stripe.page_count)));
          chunk.span = span.get();
        }
        for (size_t page = first_page; page < pages.size(); ++page) get_page_chunk(page, column_index) = chunk;
      }
    }
    return Ok{};
  }

  PageChunk& get_page_chunk(size_t page, size_t column_index) {
    return page_chunks[page * directory.columns.size() + column_index];
  }

  // Chunks are verified here rather than on receipt, so that their bytes enter the processor's cache only once.
  Status parse_chunk(const Block& block, size_t page_index, size_t column_index, ColumnChunk& chunk) {
    if (column_index >= directory.columns.size()) return make_batch_error("it lacks a requested column");
    const Page& page = pages[page_index];
    const auto [span, constant] = get_page_chunk(page_index, column_index);
    if (span == nullptr) {
      chunk = ColumnChunk(constant);
      return Ok{};
    }
    prefetch_bytes(span->get_chunk(page.number));
    if (!span->verify_chunks() || !chunk.assign_bytes(span->get_chunk(page.number), page.row_count,
                                                      section_dictionaries[block.first_dictionary + column_index])) {
      return make_batch_error(fmt::format("column {} near page {} is invalid", span->id.column, page.number));
    }
    return Ok{};
  }

  Status decode_pages(const Block& block, size_t column_index, std::span<const RowSelection> selections,
                      DecodedColumn& output) {
    absl::InlinedVector<ColumnChunk, LocatedRows::kTypicalPageCount> chunks;
    chunks.reserve(selections.size());
    absl::InlinedVector<ColumnChunk::Slice, LocatedRows::kTypicalPageCount> slices;
    for (size_t i = 0; i < selections.size(); ++i) {
      if (selections[i].count == 0) continue;
      SIDEDB_TRY(parse_chunk(block, block.first_page + i, column_index, chunks.emplace_back()));
      slices.push_back({&chunks.back(), selections[i]});
    }
    if (!ColumnChunk::decode_slices(slices, output)) return make_batch_error("a chunk is malformed");
    return Ok{};
  }
};

ScanBatch::ScanBatch() : contents_(std::make_unique<Contents>()) {}
ScanBatch::~ScanBatch() = default;

Result<std::shared_ptr<const ScanBatch>> ScanBatch::parse_bytes(std::string bytes, DictionaryMap available,
                                                                const KnownChunks& known_chunks) {
  std::shared_ptr<ScanBatch> batch(new ScanBatch());
  Contents& contents = *batch->contents_;
  contents.bytes = std::make_shared<const std::string>(std::move(bytes));
  contents.unassigned_bytes = *contents.bytes;
  BatchDirectory& directory = contents.directory;
  SIDEDB_ASSIGN(directory, parse_directory(contents.unassigned_bytes));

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
  contents.selected_rows = std::make_unique_for_overwrite<uint16_t[]>(selection_bits);
  contents.pages.reserve(page_count);
  for (const BatchSection& section : directory.sections) {
    SIDEDB_TRY(contents.add_dictionaries(section, available));
    SIDEDB_TRY(contents.add_stripes(section, known_chunks));
  }
  if (!contents.unassigned_bytes.empty()) return make_batch_error("its chunk sizes do not add up");
  return batch;
}

std::vector<uint64_t> list_dictionary_ids(const DictionaryMap& dictionaries) {
  std::vector<uint64_t> ids;
  ids.reserve(dictionaries.size());
  for (const auto& [id, dictionary] : dictionaries) ids.push_back(id);
  return ids;
}

void declare_known_chunks(const KnownChunks& chunks, DictionaryMap& dictionaries, ScanRequest& request) {
  request.known_columns.clear();
  for (const auto& [id, spans] : chunks) {
    std::vector<PageRange>& pages = request.known_columns.emplace_back(id).pages;
    for (const ChunkSpanPointer& span : spans) {
      if (pages.empty() || pages.back().end < span->first_page) pages.push_back({span->first_page});
      pages.back().end = span->get_end_page();
    }
    if (const DictionaryPointer& dictionary = spans.front()->dictionary) {
      dictionaries.emplace(dictionary->get_id(), dictionary);
    }
  }
  request.known_dictionaries = list_dictionary_ids(dictionaries);
}

const DictionaryMap& ScanBatch::get_dictionaries() const { return contents_->dictionaries; }

size_t ScanBatch::get_block_count() const { return contents_->blocks.size(); }
size_t ScanBatch::get_row_count(size_t block) const { return contents_->blocks[block].row_count; }

Status ScanBatch::decode_column(size_t block, size_t column_index, DecodedColumn& output) const {
  const Contents::Block& pages = contents_->blocks[block];
  decltype(LocatedRows::pages) selections;
  for (size_t page = pages.first_page; page < pages.end_page; ++page) selections.push_back(contents_->pages[page].rows);
  return contents_->decode_pages(pages, column_index, selections, output);
}

void ScanBatch::locate_rows(size_t block, std::span<const uint32_t> rows, LocatedRows& output) const {
  SIDEDB_CHECK(rows.size() <= get_row_count(block) && (rows.empty() || rows.back() < get_row_count(block)));
  output.block = block;
  output.pages.clear();
  uint16_t* indexes = output.indexes.data();
  uint32_t first_row = 0;
  for (size_t page = contents_->blocks[block].first_page; !rows.empty(); ++page) {
    const RowSelection page_rows = contents_->pages[page].rows;
    // Counting is faster than a binary search, whose branches are unpredictable.
    const uint32_t count = run_vectorized([=, candidates = rows.first(std::min(rows.size(), page_rows.count))] {
      uint32_t inside_count = 0;
      for (size_t i = 0; i < candidates.size(); ++i) {
        indexes[i] = candidates[i] - first_row;
        inside_count += candidates[i] - first_row < static_cast<uint32_t>(page_rows.count);
      }
      return inside_count;
    });
    if (page_rows.indexes != nullptr && count > 0) {
      run_vectorized([=] {
        uint32_t stored_rows[kMaximumPageRows + kSelectionPadding];
        std::copy_n(page_rows.indexes, indexes[count - 1] + 1, stored_rows);
        select_values(stored_rows, indexes, count);
        std::copy_n(stored_rows, count, indexes);
      });
    }
    output.pages.push_back({indexes, count});
    indexes += count;
    rows = rows.subspan(count);
    first_row += page_rows.count;
  }
}

Status ScanBatch::decode_rows(const LocatedRows& rows, size_t column_index, DecodedColumn& output) const {
  return contents_->decode_pages(contents_->blocks[rows.block], column_index, rows.pages, output);
}

Status ScanBatch::screen_rows(size_t block, size_t column_index, CellFilter& filter, uint8_t* flags) const {
  const Contents::Block& pages = contents_->blocks[block];
  for (size_t index = pages.first_page; index < pages.end_page; ++index) {
    const Contents::Page& page = contents_->pages[index];
    ColumnChunk chunk;
    SIDEDB_TRY(contents_->parse_chunk(pages, index, column_index, chunk));
    if (!filter.try_screen_rows(chunk, page.rows, flags)) std::fill_n(flags, page.rows.count, 1);
    flags += page.rows.count;
  }
  return Ok{};
}

std::optional<int64_t> ScanBatch::find_constant(size_t block, size_t column_index) const {
  if (column_index >= contents_->directory.columns.size()) return std::nullopt;
  const Contents::Block& pages = contents_->blocks[block];
  const int64_t constant = contents_->get_page_chunk(pages.first_page, column_index).constant;
  for (size_t page = pages.first_page; page < pages.end_page; ++page) {
    const Contents::PageChunk& chunk = contents_->get_page_chunk(page, column_index);
    if (chunk.span != nullptr || chunk.constant != constant) return std::nullopt;
  }
  return constant;
}

std::span<const ChunkSpanPointer> ScanBatch::get_segment_spans() const { return contents_->segment_spans; }

}  // namespace sidedb
