#include "storage/scan_batch_writer.h"

#include <algorithm>
#include <numeric>

#include "common/serialization.h"
#include "storage/chunk_checksum.h"
#include "storage/column_chunk.h"
#include "storage/column_encoder.h"
#include "storage/memory_prefetch.h"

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
  for (const ColumnId column : request_.columns) {
    const Dictionary* dictionary = segment == nullptr ? nullptr : segment->find_dictionary(column);
    section.dictionary_ids.push_back(dictionary == nullptr ? 0 : dictionary->get_id());
    if (dictionary != nullptr && std::ranges::count(known_dictionaries_, dictionary->get_id()) == 0) {
      known_dictionaries_.push_back(dictionary->get_id());
      directory_.dictionaries.emplace_back(dictionary->get_bytes());
    }
  }
}

void ScanBatchWriter::append_page(const Segment& segment, size_t page, size_t page_in_stripe,
                                  std::span<const StripeColumnPointer> columns, std::string_view selection) {
  const uint32_t row_count = segment.get_page_row_count(page);
  const size_t selected_count = selection.empty() ? row_count : count_selected_rows(selection);
  if (selected_count == 0) return;

  if (section_segment_ != &segment) begin_section(&segment);
  BatchSection& section = directory_.sections.back();
  section.pages.push_back({static_cast<uint32_t>(page), row_count, selected_count < row_count});
  if (selected_count < row_count) section.selections += selection;
  for (const StripeColumnPointer& column : columns.first(request_.columns.size())) {
    const std::string_view chunk = column->get_chunk(page_in_stripe);
    section.chunk_sizes.push_back(chunk.size());
    bytes_ += chunk;
  }
}

Status ScanBatchWriter::add_page_rows(const Segment& segment, size_t page, size_t page_in_stripe,
                                      std::span<const StripeColumnPointer> columns, std::span<const uint16_t> rows) {
  std::string scratch;
  for (const uint16_t row : rows) {
    std::string bytes;
    RowWriter writer(bytes);
    for (ColumnId previous_column; const size_t index : column_order_) {
      const ColumnId column = request_.columns[index];
      if (std::exchange(previous_column, column) == column) continue;
      const auto chunk = ColumnChunk::parse_bytes(columns[index]->get_chunk(page_in_stripe),
                                                  segment.get_page_row_count(page), segment.find_dictionary(column));
      const std::optional<Cell> cell = chunk ? chunk->read_cell(row, scratch) : std::nullopt;
      if (!cell) return segment.make_chunk_error(page, column);
      writer.append_cell(column, *cell);
    }
    add_owned_row(std::move(bytes));
  }
  return Ok{};
}

Status ScanBatchWriter::encode_rows(std::span<const std::string_view> rows) {
  if (rows.empty()) return Ok{};
  begin_section(nullptr);
  BatchSection& section = directory_.sections.back();
  const std::vector<ColumnId>& columns = request_.columns;

  EncoderScratch scratch;
  ColumnCells cells;  // column by column
  for (size_t row_count = 0; !rows.empty(); rows = rows.subspan(row_count)) {
    row_count = std::min<size_t>(rows.size(), kMaximumPageRows);
    cells.kinds.clear();
    cells.resize_rows(columns.size() * row_count);
    for (size_t row = 0; row < row_count; ++row) {
      if (row + kPrefetchRowDistance < rows.size()) prefetch_bytes(rows[row + kPrefetchRowDistance]);
      RowReader reader(rows[row]);
      for (auto next = column_order_.begin(); next != column_order_.end() && reader.read_next();) {
        for (; next != column_order_.end() && columns[*next] <= reader.get_column(); ++next) {
          if (columns[*next] == reader.get_column()) cells.set_cell(*next * row_count + row, reader.get_cell());
        }
      }
      if (reader.has_failed()) return make_error(ErrorCode::kDataCorrupted, "a row in a memtable is malformed");
    }
    section.pages.push_back({0, static_cast<uint32_t>(row_count)});
    for (size_t i = 0; i < columns.size(); ++i) {
      const size_t offset = bytes_.size();
      ColumnStatistics statistics;
      ColumnEncoder().append_chunk({cells, i * row_count, row_count}, scratch, bytes_, statistics);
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

}  // namespace sidedb
