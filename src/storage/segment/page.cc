#include "storage/segment/page.h"

#include <numeric>

#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/memory_prefetch.h"
#include "storage/encoding/shared_symbols.h"
#include "storage/segment/row_blocks.h"

namespace sidedb {
namespace {

// Seeds the checksum of the directory.
constexpr ColumnId kDirectoryColumn = ColumnId::get_maximum();
constexpr size_t kTypicalCellBytes = 16;
constexpr size_t kTypicalColumnCount = 28;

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
  SIDEDB_TRY(segment.check_plain_page(page, page_bytes));
  std::vector<ChunkLocation> chunks = read_page_directory(page, page_bytes);
  if (!chunks.empty() && chunks.back().offset + chunks.back().size == page_bytes.size()) return chunks;
  return segment.make_corruption_error(fmt::format("the directory of page {} is invalid", page));
}

Status Page::parse_keys(std::string_view chunk, size_t row_count) {
  std::optional<KeyChunk> keys = KeyChunk::parse_bytes(chunk, row_count);
  if (!keys) return segment_->make_chunk_error(index_, kKeyColumn);
  keys_ = *std::move(keys);
  return Ok{};
}

Status Page::parse_plain_page() {
  SIDEDB_ASSIGN(const std::vector<ChunkLocation> chunks, parse_page_directory(*segment_, index_, bytes_));
  columns_.reserve(chunks.size() - 1);
  for (const auto& [column, offset, size] : chunks) {
    if (!is_chunk_intact(bytes_.substr(offset, size), index_, column))
      return segment_->make_chunk_error(index_, column);
    if (column != kKeyColumn) columns_.push_back({column, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
  }
  return parse_keys(bytes_.substr(chunks[0].offset, chunks[0].size), segment_->get_page_row_count(index_));
}

Result<std::shared_ptr<Page>> Page::parse_block(const Segment& segment, const BlockLocation& block,
                                                std::string_view bytes, std::shared_ptr<const void> owner) {
  auto result = std::make_shared<Page>();
  result->segment_ = &segment;
  result->index_ = block.page;
  result->owner_ = std::move(owner);
  result->bytes_ = bytes;
  result->layout_ = segment.get_metadata().pages[block.page].layout;
  if (result->layout_.empty()) {
    SIDEDB_TRY(result->parse_plain_page());
    return result;
  }
  prefetch_bytes(result->layout_);
  SIDEDB_ASSIGN(const std::string_view payload, segment.get_frame_payload(bytes, block.begin_offset, block.checksum));
  const auto [keys, cells] = RowBlockPayload::parse_bytes(payload);
  result->bytes_ = cells;
  result->first_row_ = block.first_row;
  SIDEDB_TRY(result->parse_keys(keys, block.end_row - block.first_row));
  return result;
}

Result<std::shared_ptr<Page>> Page::assemble_page(const Segment& segment, size_t page, std::string_view key_chunk,
                                                  const ChunkAssembler& assembler) {
  auto result = std::make_shared<Page>();
  const auto bytes = std::make_shared<std::string>();
  bytes->reserve(segment.get_page_offset(page + 1) - segment.get_page_offset(page));
  *bytes += key_chunk;
  result->columns_.reserve(assembler.get_chunks().size());
  for (size_t i = 0; i < assembler.get_chunks().size(); ++i) {
    const size_t offset = bytes->size();
    assembler.append_chunk(i, *bytes);
    bytes->append(kChunkChecksumBytes, 0);
    result->columns_.emplace_back(assembler.get_chunks()[i].column, offset, bytes->size() - offset);
  }
  result->segment_ = &segment;
  result->index_ = page;
  result->owner_ = bytes;
  result->bytes_ = *bytes;
  SIDEDB_TRY(result->parse_keys(result->bytes_.substr(0, key_chunk.size()), segment.get_page_row_count(page)));
  return result;
}

Status Page::visit_chunks(const ColumnSelection& selection, auto visit) const {
  const auto is_selected = [&](ColumnId column) { return !selection || std::ranges::count(*selection, column) > 0; };
  const size_t row_count = keys_.get_row_count();
  for (const auto [column, offset, size] : columns_) {
    if (!is_selected(column)) continue;
    ColumnChunk chunk;
    if (!chunk.assign_bytes(bytes_.substr(offset, size), row_count, segment_->find_dictionary(column)) ||
        !visit(column, chunk)) {
      return segment_->make_chunk_error(index_, column);
    }
  }
  if (layout_.empty()) return Ok{};
  ByteReader layout(layout_);
  ByteReader cells(bytes_);
  ColumnId column;
  for (uint64_t count = layout.read_varint(); count > 0; --count) {
    const ColumnId previous_column = column;
    column.value += layout.read_varint();
    ColumnChunk chunk;
    if (column <= previous_column ||
        !chunk.assign_slice(layout, cells, first_row_, row_count, segment_->find_dictionary(column)) ||
        (is_selected(column) && !visit(column, chunk))) {
      return segment_->make_chunk_error(index_, column);
    }
  }
  return Ok{};
}

size_t Page::get_memory_bytes() const {
  return sizeof(Page) + keys_.get_memory_bytes() + columns_.capacity() * sizeof(Column);
}

Result<std::string> Page::read_row(size_t row, const ColumnSelection& selection) const {
  // The chunks' headers are far apart, and this overlaps their cache misses.
  for (const Column& column : columns_) __builtin_prefetch(bytes_.data() + column.offset);
  std::string output;
  if (!has_columns()) return output;
  output.reserve((selection ? selection->size() : kTypicalColumnCount) * kTypicalCellBytes);
  std::string scratch;
  RowWriter writer(output);
  SIDEDB_TRY(visit_chunks(selection, [&](ColumnId column, const ColumnChunk& chunk) {
    const std::optional<Cell> cell = chunk.read_cell(row, scratch);
    if (cell) writer.append_cell(column, *cell);
    return cell.has_value();
  }));
  return output;
}

Result<std::vector<std::string>> Page::read_rows(size_t first_row, size_t row_count,
                                                 const ColumnSelection& selection) const {
  std::vector<uint16_t> indexes(row_count);
  std::iota(indexes.begin(), indexes.end(), first_row);
  std::vector<std::string> rows(row_count);
  size_t column_count = layout_.empty() ? columns_.size() : ByteReader(layout_).read_varint();
  if (selection) column_count = selection->size();
  for (std::string& row : rows) row.reserve(std::min(column_count, kTypicalColumnCount) * kTypicalCellBytes);
  std::vector<RowWriter> writers(rows.begin(), rows.end());
  DecodedColumn cells;
  SIDEDB_TRY(visit_chunks(selection, [&](ColumnId column, const ColumnChunk& chunk) {
    const ColumnChunk::Slice slice{&chunk, {indexes.data(), row_count}};
    if (!ColumnChunk::decode_slices({&slice, 1}, cells)) return false;
    for (size_t i = 0; i < row_count; ++i) writers[i].append_cell(column, cells.get_cell(i));
    return true;
  }));
  return rows;
}

Status Page::decode_columns(std::span<const CodedColumn> coded_columns) {
  const size_t row_count = keys_.get_row_count();
  auto decoded = std::make_shared<DecodedPage>(DecodedPage{{}, std::vector<uint32_t>(row_count), owner_});
  decoded->columns.reserve(columns_.size());
  SIDEDB_TRY(visit_chunks({}, [&](ColumnId column, const ColumnChunk& chunk) {
    DecodedColumn& cells = decoded->columns.emplace_back(column).cells;
    const ColumnChunk::Slice slice{&chunk, {nullptr, row_count}};
    const CodedColumn* coded = find_column_entry(coded_columns, column);
    const bool is_valid = coded != nullptr ? chunk.decode_coded_strings(row_count, *coded, cells)
                                           : ColumnChunk::decode_slices({&slice, 1}, cells);
    if (!is_valid || !cells.has_kind(CellKind::kBytes)) return is_valid;
    const auto strings = cells.dictionary != nullptr ? cells.dictionary->get_values() : cells.strings;
    const uint32_t* const codes = cells.dictionary != nullptr ? cells.codes.data() : nullptr;
    for (size_t row = 0; row < row_count; ++row) decoded->string_bytes[row] += strings[codes ? codes[row] : row].size();
    return true;
  }));
  decoded_page_ = std::move(decoded);
  return Ok{};
}

}  // namespace sidedb
