#include "storage/scan/page_row_reader.h"

namespace sidedb {

Result<PageRowReader> PageRowReader::open_page(const Segment& segment, size_t page, size_t page_in_stripe,
                                               std::span<const ColumnId> columns,
                                               std::span<const StripeColumnPointer> chunks) {
  PageRowReader reader(segment, page);
  for (size_t index = 0; index < columns.size(); ++index) {
    const ColumnId column = columns[index];
    const auto next = std::ranges::lower_bound(reader.chunks_, column, {}, &std::pair<ColumnId, ColumnChunk>::first);
    if (next != reader.chunks_.end() && next->first == column) continue;
    SIDEDB_ASSIGN(const ColumnChunk chunk, segment.parse_chunk(*chunks[index], column, page, page_in_stripe));
    reader.chunks_.emplace(next, column, chunk);
  }
  return reader;
}

Result<std::string> PageRowReader::read_row(size_t row) {
  std::string bytes;
  RowWriter writer(bytes);
  for (const auto& [column, chunk] : chunks_) {
    const std::optional<Cell> cell = chunk.read_cell(row, scratch_);
    if (!cell) return segment_->make_chunk_error(page_, column);
    writer.append_cell(column, *cell);
  }
  return bytes;
}

}  // namespace sidedb
