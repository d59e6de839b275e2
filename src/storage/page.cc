#include "storage/page.h"

#include <numeric>

#include "storage/chunk_checksum.h"
#include "storage/shared_symbols.h"

namespace sidedb {
namespace {

// Seeds the checksum of the directory.
constexpr ColumnId kDirectoryColumn = ColumnId::get_maximum();
constexpr size_t kTypicalCellBytes = 16;

}  // namespace

void append_page_directory(std::span<const ChunkLocation> chunks, uint64_t page, std::string& output) {
  const size_t begin = output.size();
  append_varint(output, chunks.size());
  ColumnId previous_column;
  for (const ChunkLocation& chunk : chunks) {
    append_varint(output, chunk.column.value - std::exchange(previous_column, chunk.column).value);
    append_varint(output, chunk.size);
  }
  append_chunk_checksum(output, begin, page, kDirectoryColumn);
}

std::vector<ChunkLocation> read_page_directory(size_t page, std::string_view page_bytes) {
  ByteReader reader(page_bytes);
  const uint64_t chunk_count = reader.read_varint();
  if (chunk_count == 0 || chunk_count > page_bytes.size() / kChunkChecksumBytes) return {};
  std::vector<ChunkLocation> chunks(chunk_count);
  ColumnId column;
  for (ChunkLocation& chunk : chunks) {
    column.value += reader.read_varint();
    chunk = {column, 0, reader.read_varint()};
  }
  reader.read_bytes(kChunkChecksumBytes);
  const auto get_offset = [&] { return page_bytes.size() - reader.get_remaining().size(); };
  if (!is_chunk_intact(page_bytes.substr(0, get_offset()), page, kDirectoryColumn)) return {};
  for (size_t i = 0; i < chunks.size(); ++i) {
    if (i == 0 ? chunks[i].column != kKeyColumn : chunks[i].column <= chunks[i - 1].column) return {};
    chunks[i].offset = get_offset();
    reader.read_bytes(chunks[i].size);
  }
  if (reader.has_failed()) return {};
  return chunks;
}

Result<std::vector<ChunkLocation>> parse_page_directory(const Segment& segment, size_t page,
                                                        std::string_view page_bytes) {
  std::vector<ChunkLocation> chunks = read_page_directory(page, page_bytes);
  if (!chunks.empty() && chunks.back().offset + chunks.back().size == page_bytes.size()) return chunks;
  return segment.make_corruption_error(fmt::format("the directory of page {} is invalid", page));
}

Result<std::shared_ptr<Page>> Page::parse_bytes(const Segment& segment, size_t page, std::string_view bytes,
                                                std::shared_ptr<const void> owner) {
  auto result = std::make_shared<Page>();
  result->segment_ = &segment;
  result->index_ = page;
  result->owner_ = std::move(owner);
  result->bytes_ = bytes;
  SIDEDB_ASSIGN(const std::vector<ChunkLocation> chunks, parse_page_directory(segment, page, bytes));
  const size_t row_count = segment.get_page_row_count(page);
  result->columns_.reserve(chunks.size() - 1);
  for (const auto& [column, offset, size] : chunks) {
    const std::string_view chunk = bytes.substr(offset, size);
    if (!is_chunk_intact(chunk, page, column)) return segment.make_chunk_error(page, column);
    if (column == kKeyColumn) {
      std::optional<KeyChunk> keys = KeyChunk::parse_bytes(chunk, row_count);
      if (!keys) return segment.make_chunk_error(page, column);
      result->keys_ = *std::move(keys);
    } else {
      result->columns_.push_back({column, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
    }
  }
  return result;
}

Result<ColumnChunk> Page::parse_column(const Column& column) const {
  const auto chunk = ColumnChunk::parse_bytes(bytes_.substr(column.offset, column.size), keys_.get_row_count(),
                                              segment_->find_dictionary(column.id));
  if (!chunk) return segment_->make_chunk_error(index_, column.id);
  return *chunk;
}

size_t Page::get_memory_bytes() const {
  return sizeof(Page) + bytes_.size() + keys_.get_memory_bytes() + columns_.capacity() * sizeof(Column);
}

Result<std::string> Page::read_row(size_t row, const ColumnSelection& selection) const {
  // The chunks' headers are far apart, and this overlaps their cache misses.
  for (const Column& column : columns_) __builtin_prefetch(bytes_.data() + column.offset);
  std::string output;
  output.reserve((selection ? selection->size() : columns_.size()) * kTypicalCellBytes);
  std::string scratch;
  RowWriter writer(output);
  for (const Column& column : columns_) {
    if (selection && std::ranges::count(*selection, column.id) == 0) continue;
    SIDEDB_ASSIGN(const ColumnChunk chunk, parse_column(column));
    const std::optional<Cell> cell = chunk.read_cell(row, scratch);
    if (!cell) return segment_->make_chunk_error(index_, column.id);
    writer.append_cell(column.id, *cell);
  }
  return output;
}

Result<std::vector<std::string>> Page::read_rows(size_t first_row, size_t row_count) const {
  std::vector<uint16_t> indexes(row_count);
  std::iota(indexes.begin(), indexes.end(), first_row);
  std::vector<std::string> rows(row_count);
  for (std::string& row : rows) row.reserve(columns_.size() * kTypicalCellBytes);
  std::vector<RowWriter> writers(rows.begin(), rows.end());
  DecodedColumn cells;
  for (const Column& column : columns_) {
    SIDEDB_ASSIGN(const ColumnChunk chunk, parse_column(column));
    const ColumnChunk::Slice slice{&chunk, {indexes.data(), row_count}};
    if (!ColumnChunk::decode_slices({&slice, 1}, cells)) return segment_->make_chunk_error(index_, column.id);
    for (size_t i = 0; i < row_count; ++i) writers[i].append_cell(column.id, cells.get_cell(i));
  }
  return rows;
}

Status Page::decode_columns(std::span<const CodedColumn> coded_columns) {
  const size_t row_count = keys_.get_row_count();
  auto decoded = std::make_shared<DecodedPage>(DecodedPage{{}, std::vector<uint32_t>(row_count), owner_});
  decoded->columns.reserve(columns_.size());
  for (const Column& column : columns_) {
    const ColumnId id = column.id;
    SIDEDB_ASSIGN(const ColumnChunk chunk, parse_column(column));
    DecodedColumn& cells = decoded->columns.emplace_back(id).cells;
    const ColumnChunk::Slice slice{&chunk, {nullptr, row_count}};
    const CodedColumn* coded = find_column_entry(coded_columns, id);
    const bool is_valid = coded != nullptr ? chunk.decode_coded_strings(row_count, *coded, cells)
                                           : ColumnChunk::decode_slices({&slice, 1}, cells);
    if (!is_valid) return segment_->make_chunk_error(index_, id);
    if (!cells.has_kind(CellKind::kBytes)) continue;
    const auto strings = cells.dictionary != nullptr ? cells.dictionary->get_values() : cells.strings;
    const uint32_t* const codes = cells.dictionary != nullptr ? cells.codes.data() : nullptr;
    for (size_t row = 0; row < row_count; ++row) decoded->string_bytes[row] += strings[codes ? codes[row] : row].size();
  }
  decoded_page_ = std::move(decoded);
  return Ok{};
}

}  // namespace sidedb
