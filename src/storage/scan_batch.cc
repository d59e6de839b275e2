#include "storage/scan_batch.h"

#include "common/serialization.h"
#include "storage/bit_unpacking.h"
#include "storage/chunk_checksum.h"
#include "storage/column_chunk.h"
#include "storage/memory_prefetch.h"
#include "storage/scan_batch_format.h"
#include "storage/segment_metadata.h"
#include "storage/vectorization.h"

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
    uint32_t stripe = 0;  // in stripes
    uint32_t page_in_stripe = 0;
    RowSelection rows;
  };
  struct Stripe {
    BatchStripe location;
    std::optional<uint64_t> segment_id;
    bool has_all_pages = true;
  };
  // One column of one stripe.
  struct Chunks {
    const char* data = nullptr;  // null if the column is constant
    const uint32_t* end_offsets = nullptr;
    int64_t constant = 0;

    std::string_view get_chunk(size_t page_in_stripe) const {
      return {data + (page_in_stripe == 0 ? 0 : end_offsets[page_in_stripe - 1]), data + end_offsets[page_in_stripe]};
    }
  };

  std::string bytes;
  std::string_view unassigned_bytes;  // the chunks of the sections that have not been added
  BatchDirectory directory;           // its chunk sizes become Chunks::end_offsets
  DictionaryMap dictionaries;
  std::vector<const Dictionary*> section_dictionaries;  // by section and column index
  std::vector<Block> blocks;
  std::vector<Page> pages;
  std::vector<Stripe> stripes;
  std::vector<Chunks> stripe_chunks;  // by stripe and column index
  std::vector<StripeColumnPointer> known_columns;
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
      count += std::popcount(byte);
    }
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

  // Call it after add_dictionaries().
  Status add_pages(const BatchSection& section) {
    const size_t first_dictionary = section_dictionaries.size() - directory.columns.size();
    const size_t first_page = pages.size();
    ByteReader selection_reader(section.selections);
    std::span remaining_pages = section.pages;
    for (const BatchStripe& stripe : section.stripes) {
      const std::span stripe_pages = take_elements(remaining_pages, stripe.page_count);
      if (stripe_pages.empty() || stripe_pages.size() < stripe.page_count)
        return make_batch_error("a stripe lacks pages");
      stripes.push_back({stripe, section.segment_id});
      for (uint32_t i = 0; i < stripe.page_count; ++i) {
        const BatchPage& page = stripe_pages[i];
        stripes.back().has_all_pages &= page.row_count > 0;
        if (page.row_count == 0) continue;
        const RowSelection rows =
            page.row_count > kMaximumPageRows ? RowSelection() : read_selection(page, selection_reader);
        if (rows.count == 0) return make_batch_error("a row selection is invalid");
        if (pages.size() == first_page || blocks.back().row_count + rows.count > kMaximumBlockRows) {
          blocks.push_back({pages.size(), pages.size(), first_dictionary});
        }
        pages.emplace_back(stripe.first_page + i, page.row_count, stripes.size() - 1, i, rows);
        blocks.back().end_page = pages.size();
        blocks.back().row_count += rows.count;
      }
    }
    return Ok{};
  }

  Status add_sent_chunks(std::span<uint32_t> sizes, const BatchStripe& stripe) {
    uint64_t offset = 0;
    for (uint32_t& size : sizes) size = offset += size;
    if (sizes.size() < stripe.page_count || offset > std::min<uint64_t>(unassigned_bytes.size(), UINT32_MAX)) {
      return make_batch_error("a stripe lacks chunks");
    }
    stripe_chunks.push_back({unassigned_bytes.data(), sizes.data()});
    unassigned_bytes.remove_prefix(offset);
    return Ok{};
  }

  Status add_known_chunks(const KnownChunks& known_chunks, const SegmentColumnId& id, const BatchStripe& stripe) {
    if (const auto column = known_chunks.find(id); column != known_chunks.end()) {
      const auto found = column->second->find(stripe.index);
      if (found != column->second->end() && found->second->end_offsets.size() == stripe.page_count) {
        const StripeColumn& chunks = *known_columns.emplace_back(found->second);
        stripe_chunks.push_back({chunks.bytes.data(), chunks.end_offsets.data()});
        return Ok{};
      }
    }
    return make_batch_error(fmt::format("column {} of stripe {} is not cached", id.column, stripe.index));
  }

  Status add_chunks(BatchSection& section, const KnownChunks& known_chunks) {
    if (section.sources.size() != directory.columns.size() * section.stripes.size() ||
        std::ranges::count(section.sources, ChunkSource::kConstant) != std::ssize(section.constants)) {
      return make_batch_error("a section has the wrong number of columns");
    }
    std::span sizes = section.chunk_sizes;
    auto source = section.sources.begin();
    auto constant = section.constants.begin();
    for (const BatchStripe& stripe : section.stripes) {
      for (const ColumnId column : directory.columns) {
        if (*source == ChunkSource::kConstant) {
          stripe_chunks.push_back({.constant = *constant++});
        } else if (*source == ChunkSource::kKnownColumn && section.segment_id) {
          SIDEDB_TRY(add_known_chunks(known_chunks, {*section.segment_id, column}, stripe));
        } else {
          SIDEDB_TRY(add_sent_chunks(take_elements(sizes, stripe.page_count), stripe));
        }
        ++source;
      }
    }
    return Ok{};
  }

  const Chunks& get_chunks(size_t stripe, size_t column_index) const {
    return stripe_chunks[stripe * directory.columns.size() + column_index];
  }

  // Chunks are verified here rather than on receipt, so that their bytes enter the processor's cache only once.
  Status decode_pages(const Block& block, size_t column_index, std::span<const RowSelection> selections,
                      DecodedColumn& output) const {
    if (column_index >= directory.columns.size()) return make_batch_error("it lacks a requested column");
    const ColumnId column = directory.columns[column_index];
    for (const Page& page : std::span(pages).subspan(block.first_page, selections.size())) {
      const Chunks& source = get_chunks(page.stripe, column_index);
      if (source.data != nullptr) prefetch_bytes(source.get_chunk(page.page_in_stripe));
    }
    absl::InlinedVector<ColumnChunk, LocatedRows::kTypicalPageCount> chunks;
    chunks.reserve(selections.size());
    absl::InlinedVector<ColumnChunk::Slice, LocatedRows::kTypicalPageCount> slices;
    for (size_t i = 0; i < selections.size(); ++i) {
      if (selections[i].count == 0) continue;
      const Page& page = pages[block.first_page + i];
      const Chunks& source = get_chunks(page.stripe, column_index);
      if (source.data == nullptr) {
        slices.push_back({&chunks.emplace_back(source.constant), selections[i]});
        continue;
      }
      const std::string_view chunk = source.get_chunk(page.page_in_stripe);
      if (!chunks.emplace_back().assign_bytes(chunk, page.row_count,
                                              section_dictionaries[block.first_dictionary + column_index]) ||
          (!chunk.empty() && !is_chunk_intact(chunk, page.number, column))) {
        return make_batch_error(fmt::format("column {} of page {} is invalid", column, page.number));
      }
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
  contents.bytes = std::move(bytes);
  contents.unassigned_bytes = contents.bytes;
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
  for (BatchSection& section : directory.sections) {
    SIDEDB_TRY(contents.add_dictionaries(section, available));
    SIDEDB_TRY(contents.add_pages(section));
    SIDEDB_TRY(contents.add_chunks(section, known_chunks));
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

std::optional<int64_t> ScanBatch::find_constant(size_t block, size_t column_index) const {
  const Contents& contents = *contents_;
  if (column_index >= contents.directory.columns.size()) return std::nullopt;
  const size_t last_stripe = contents.pages[contents.blocks[block].end_page - 1].stripe;
  const int64_t constant = contents.get_chunks(last_stripe, column_index).constant;
  for (size_t stripe = contents.pages[contents.blocks[block].first_page].stripe; stripe <= last_stripe; ++stripe) {
    const Contents::Chunks& chunks = contents.get_chunks(stripe, column_index);
    if (chunks.data != nullptr || chunks.constant != constant) return std::nullopt;
  }
  return constant;
}

void ScanBatch::visit_stripe_columns(StripeColumnVisitor visit) const {
  auto next_chunks = contents_->stripe_chunks.begin();
  for (const Contents::Stripe& stripe : contents_->stripes) {
    const BatchStripe& location = stripe.location;
    for (const ColumnId column : contents_->directory.columns) {
      const Contents::Chunks& chunks = *next_chunks++;
      if (!stripe.segment_id || chunks.data == nullptr || location.index > kMaximumCachedStripeIndex) continue;
      const std::span end_offsets(chunks.end_offsets, location.page_count);
      visit({*stripe.segment_id, column}, location.index, end_offsets.back(), [&]() -> StripeColumnPointer {
        if (!stripe.has_all_pages) return nullptr;
        for (size_t i = 0; i < location.page_count; ++i) {
          const std::string_view chunk = chunks.get_chunk(i);
          if (!chunk.empty() && !is_chunk_intact(chunk, location.first_page + i, column)) return nullptr;
        }
        return std::make_shared<StripeColumn>(std::string(chunks.data, end_offsets.back()),
                                              std::vector(end_offsets.begin(), end_offsets.end()));
      });
    }
  }
}

}  // namespace sidedb
