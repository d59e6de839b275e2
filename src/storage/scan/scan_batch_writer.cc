#include "storage/scan/scan_batch_writer.h"

#include <algorithm>
#include <numeric>

#include "common/serialization.h"
#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/column_encoder.h"
#include "storage/encoding/memory_prefetch.h"
#include "storage/scan/cell_filter.h"
#include "storage/scan/page_row_reader.h"

namespace sidedb {
namespace {

constexpr size_t kDirectoryReserveBytes = 256 << 10;
// The rows of a memtable are scattered in memory.
constexpr size_t kPrefetchRowDistance = 4;

size_t count_selected_rows(std::string_view selection) {
  size_t row_count = 0;
  for (size_t offset = 0; offset < selection.size(); offset += sizeof(uint64_t)) {
    row_count += std::popcount(load_fixed<uint64_t>(&selection[offset]));
  }
  return row_count;
}

}  // namespace

ScanBatchWriter::ScanBatchWriter(const ScanRequest& request, size_t expected_bytes)
    : request_(request),
      column_order_(request.columns.size()),
      directory_{request.columns},
      known_dictionaries_(request.known_dictionaries) {
  std::iota(column_order_.begin(), column_order_.end(), 0);
  std::ranges::sort(column_order_, {}, [&](size_t index) { return request.columns[index]; });
  bytes_.reserve(expected_bytes + kDirectoryReserveBytes);
}

void ScanBatchWriter::begin_section(const Segment* segment) {
  section_segment_ = segment;
  BatchSection& section = directory_.sections.emplace_back();
  if (segment != nullptr) section.segment_id = segment->get_content_id();
  for (const ColumnId column : request_.columns) {
    const Dictionary* dictionary = segment == nullptr ? nullptr : segment->find_dictionary(column);
    section.dictionary_ids.push_back(dictionary == nullptr ? 0 : dictionary->get_id());
    if (dictionary != nullptr && std::ranges::count(known_dictionaries_, dictionary->get_id()) == 0) {
      known_dictionaries_.push_back(dictionary->get_id());
      directory_.dictionaries.emplace_back(dictionary->get_bytes());
    }
  }
}

void ScanBatchWriter::append_pages(const Segment& segment, size_t stripe, std::span<const StripeColumnPointer> columns,
                                   size_t first_index, std::span<const PageSelection> selections) {
  const auto has_rows = [](const PageSelection& rows) { return rows->empty() || count_selected_rows(*rows) > 0; };
  if (std::ranges::none_of(selections, has_rows)) return;
  if (section_segment_ != &segment) begin_section(&segment);
  BatchSection& section = directory_.sections.back();
  const size_t first_page = segment.get_first_page(stripe) + first_index;
  section.stripes.emplace_back(first_page, selections.size());
  for (size_t i = 0; i < selections.size(); ++i) {
    BatchPage& page = section.pages.emplace_back();
    if (!has_rows(selections[i])) continue;
    page.row_count = segment.get_page_row_count(first_page + i);
    page.has_selection = !selections[i]->empty() && count_selected_rows(*selections[i]) < page.row_count;
    if (page.has_selection) section.selections += *selections[i];
  }
  for (size_t i = 0; i < request_.columns.size(); ++i) {
    if (request_.has_known_pages({segment.get_content_id(), request_.columns[i]}, first_page,
                                 first_page + selections.size())) {
      section.sources.push_back(ChunkSource::kKnownColumn);
    } else if (columns[i]->constant) {
      section.sources.push_back(ChunkSource::kConstant);
      section.constants.push_back(*columns[i]->constant);
    } else {
      section.sources.push_back(ChunkSource::kBatch);
      const size_t end_index = first_index + selections.size();
      for (size_t index = first_index; index < end_index; ++index) {
        section.chunk_sizes.push_back(columns[i]->get_chunk(index).size());
      }
      bytes_.append(columns[i]->get_chunk(first_index).begin(), columns[i]->get_chunk(end_index - 1).end());
    }
  }
}

void ScanBatchWriter::append_stripe(const Segment& segment, size_t stripe, std::span<const StripeColumnPointer> columns,
                                    std::span<const PageSelection> selections) {
  for (size_t begin = 0, end = 0; begin < selections.size(); begin = end + 1) {
    for (end = begin; end < selections.size() && selections[end];) ++end;
    append_pages(segment, stripe, columns, begin, selections.subspan(begin, end - begin));
  }
}

Status ScanBatchWriter::add_page_rows(const Segment& segment, size_t page, size_t page_in_stripe,
                                      std::span<const StripeColumnPointer> columns, std::span<const uint16_t> rows) {
  SIDEDB_ASSIGN(PageRowReader reader,
                PageRowReader::open_page(segment, page, page_in_stripe, request_.columns, columns));
  for (const uint16_t row : rows) {
    SIDEDB_ASSIGN(std::string bytes, reader.read_row(row));
    add_owned_row(std::move(bytes));
  }
  return Ok{};
}

Status ScanBatchWriter::read_cells(std::string_view row, std::span<Cell> cells) const {
  std::ranges::fill(cells, Cell());
  RowReader reader(row);
  for (auto next = column_order_.begin(); next != column_order_.end() && reader.read_next();) {
    for (; next != column_order_.end() && request_.columns[*next] <= reader.get_column(); ++next) {
      if (request_.columns[*next] == reader.get_column()) cells[*next] = reader.get_cell();
    }
  }
  if (reader.has_failed()) return make_error(ErrorCode::kDataCorrupted, "a row in a memtable is malformed");
  return Ok{};
}

Status ScanBatchWriter::encode_rows(std::span<const std::string_view> rows) {
  if (rows.empty()) return Ok{};
  begin_section(nullptr);
  BatchSection& section = directory_.sections.back();
  const std::vector<ColumnId>& columns = request_.columns;

  std::vector<std::pair<size_t, CellFilter>> filters;  // by column index
  for (const ColumnBounds& bounds : request_.bounds) {
    const size_t index = std::ranges::find(columns, bounds.column) - columns.begin();
    if (index < columns.size()) filters.emplace_back(index, bounds);
  }
  std::vector<Cell> row_cells(columns.size());
  const auto passes_filter = [&](const auto& filter) { return filter.second.matches_cell(row_cells[filter.first]); };
  EncoderScratch scratch;
  ColumnCells cells;  // column by column
  while (!rows.empty()) {
    const size_t capacity = std::min<size_t>(rows.size(), kMaximumPageRows);
    cells.kinds.clear();
    cells.resize_rows(columns.size() * capacity);
    size_t row_count = 0;
    for (; !rows.empty() && row_count < capacity; rows = rows.subspan(1)) {
      if (kPrefetchRowDistance < rows.size()) prefetch_bytes(rows[kPrefetchRowDistance]);
      SIDEDB_TRY(read_cells(rows.front(), row_cells));
      if (!std::ranges::all_of(filters, passes_filter)) continue;
      for (size_t i = 0; i < columns.size(); ++i) cells.set_cell(i * capacity + row_count, row_cells[i]);
      ++row_count;
    }
    if (row_count == 0) break;
    section.stripes.push_back({.page_count = 1});
    section.pages.emplace_back(row_count);
    section.sources.insert(section.sources.end(), columns.size(), ChunkSource::kBatch);
    for (size_t i = 0; i < columns.size(); ++i) {
      const size_t offset = bytes_.size();
      ColumnStatistics statistics;
      ColumnEncoder().append_chunk({cells, i * capacity, row_count}, scratch, bytes_, statistics);
      if (bytes_.size() > offset) append_chunk_checksum(bytes_, offset, 0, columns[i]);
      section.chunk_sizes.push_back(bytes_.size() - offset);
    }
  }
  return Ok{};
}

Result<std::string> ScanBatchWriter::finish_batch() {
  SIDEDB_TRY(encode_rows(rows_));
  const size_t offset = bytes_.size();
  append_serialized(bytes_, directory_);
  const std::string_view directory = std::string_view(bytes_).substr(offset);
  append_fixed(bytes_, BatchTrailer{compute_checksum(directory), static_cast<uint32_t>(directory.size()),
                                    kScanBatchFormatVersion});
  return std::move(bytes_);
}

std::vector<uint64_t> list_obsolete_segments(const ShardView& view, const ScanRequest& request) {
  std::vector<uint64_t> ids;
  for (const KnownColumn& column : request.known_columns) {
    if (ids.empty() || ids.back() != column.id.segment_id) ids.push_back(column.id.segment_id);
  }
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->segments) std::erase(ids, segment->get_content_id());
  }
  return ids;
}

}  // namespace sidedb
