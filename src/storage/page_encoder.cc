#include "storage/page_encoder.h"

#include "storage/chunk_checksum.h"

namespace sidedb {
namespace {

constexpr size_t kArenaBlockBytes = 256 << 10;
// What add_page_row() counts for a cell besides its byte string: about its size in the format of common/row.h.
constexpr size_t kRawCellBytes = 3;
// Bounds the memory of a merge that drops most rows of its pages.
constexpr size_t kMaximumSourcePages = 32;

}  // namespace

PageEncoder::PageEncoder(CodedColumns coded_columns)
    : coded_columns_(std::move(coded_columns)),
      arena_block_(std::make_unique_for_overwrite<char[]>(kArenaBlockBytes)),
      arena_(arena_block_.get(), kArenaBlockBytes) {}

std::string_view PageEncoder::copy_bytes(std::string_view bytes) {
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

void PageEncoder::add_version(std::string_view key, VersionHeader header) {
  raw_offsets_.push_back(raw_bytes_);
  raw_bytes_ += key.size();
  keys_.push_back(copy_bytes(key));
  headers_.push_back(header);
}

bool PageEncoder::seek_column(ColumnId column, size_t& next_index) {
  if (column <= (next_index == 0 ? kKeyColumn : columns_[next_index - 1]->id)) return false;
  while (next_index < columns_.size() && columns_[next_index]->id < column) ++next_index;
  if (next_index == columns_.size() || columns_[next_index]->id != column) {
    Column& added = **columns_.insert(columns_.begin() + next_index, std::make_unique<Column>(column));
    if (const auto* coded = find_column_entry(coded_columns_, column)) added.encoder = ColumnEncoder(coded->dictionary);
    if (has_encoded_page_) added.statistics.kind_mask = get_kind_bit(CellKind::kAbsent);
  }
  return true;
}

// Returns null if column is out of order.
[[gnu::always_inline]] inline Cell* PageEncoder::add_cell(ColumnId column, size_t& next_index) {
  if (next_index == columns_.size() || columns_[next_index]->id != column) [[unlikely]] {
    if (!seek_column(column, next_index)) return nullptr;
  }
  std::vector<Cell>& cells = columns_[next_index++]->cells;
  if (cells.size() + 1 != keys_.size()) [[unlikely]]
    cells.resize(keys_.size() - 1);
  return &cells.emplace_back();
}

bool PageEncoder::add_row(std::string_view row) {
  raw_bytes_ += row.size();
  RowReader reader(copy_bytes(row));
  size_t next_index = 0;
  while (reader.read_next()) {
    Cell* const cell = add_cell(reader.get_column(), next_index);
    if (cell == nullptr) return false;
    *cell = reader.get_cell();
  }
  return !reader.has_failed();
}

void PageEncoder::add_page_row(const DecodedPagePointer& page, size_t row) {
  auto source = std::ranges::find(source_pages_, page);
  if (source == source_pages_.end()) {
    add_source_page(page);
    source = source_pages_.end() - 1;
  }
  page_rows_.emplace_back(keys_.size() - 1, source - source_pages_.begin(), row);
  raw_bytes_ += page->string_bytes[row] + page->columns.size() * kRawCellBytes;
}

void PageEncoder::add_source_page(const DecodedPagePointer& page) {
  if (source_pages_.size() == kMaximumSourcePages) {
    gather_page_rows();
    for (const auto& column : columns_) {
      for (const PageRow& row : page_rows_) {
        std::string_view& bytes = column->cells[row.buffered_row].bytes;
        if (!bytes.empty()) bytes = copy_bytes(bytes);
      }
    }
    page_rows_.clear();
    source_pages_.clear();
  }
  source_pages_.push_back(page);
  for (size_t next_index = 0; const DecodedPage::Column& column : page->columns) {
    seek_column(column.column, next_index);  // the columns of a page ascend
    ++next_index;
  }
}

void PageEncoder::gather_page_rows() {
  for (const auto& column : columns_) {
    column->cells.resize(keys_.size());
    const DecodedPage::Column* sources[kMaximumSourcePages];
    for (size_t i = 0; i < source_pages_.size(); ++i)
      sources[i] = find_column_entry(source_pages_[i]->columns, column->id);
    Cell* const cells = column->cells.data();
    for (const auto [buffered_row, page_index, page_row] : page_rows_) {
      if (sources[page_index] != nullptr) cells[buffered_row] = sources[page_index]->cells.get_cell(page_row);
    }
  }
}

void PageEncoder::prepare_columns() {
  gather_page_rows();
  for (const auto& column : columns_) column->encoder.extend_sample(column->cells);
  // The cells of a tombstone are never read. As absent cells, which stand for a default value, they would keep scans
  // from skipping the stripe.
  for (size_t row = 0; row < keys_.size(); ++row) {
    if (headers_[row].kind != VersionKind::kTombstone) continue;
    for (const auto& column : columns_) column->cells[row] = Cell::make_null();
  }
}

void PageEncoder::encode_page(size_t begin, size_t end, uint64_t page, std::string& output) {
  chunk_bytes_.clear();
  chunks_.clear();
  const auto end_chunk = [&](ColumnId column, size_t offset) {
    append_chunk_checksum(chunk_bytes_, offset, page, column);
    return chunks_.emplace_back(column, offset, chunk_bytes_.size() - offset).size;
  };
  append_key_chunk(get_keys().subspan(begin, end - begin), get_headers().subspan(begin, end - begin), chunk_bytes_);
  end_chunk(kKeyColumn, 0);
  for (const auto& column : columns_) {
    const size_t offset = chunk_bytes_.size();
    column->encoder.append_chunk(std::span(column->cells).subspan(begin, end - begin), scratch_, chunk_bytes_,
                                 column->statistics);
    if (chunk_bytes_.size() > offset) column->statistics.size_bytes += end_chunk(column->id, offset);
  }
  output.clear();
  append_page_directory(chunks_, page, output);
  output += chunk_bytes_;
  has_encoded_page_ = true;
}

void PageEncoder::clear_rows() {
  keys_.clear();
  headers_.clear();
  source_pages_.clear();
  page_rows_.clear();
  raw_offsets_.clear();
  raw_bytes_ = 0;
  for (const auto& column : columns_) column->cells.clear();
  arena_.release();
}

std::vector<ColumnStatistics> PageEncoder::take_statistics() {
  std::vector<ColumnStatistics> result;
  for (const auto& column : columns_) {
    ColumnStatistics statistics = std::exchange(column->statistics, {});
    statistics.column = column->id;
    if (statistics.size_bytes > 0) result.push_back(statistics);
  }
  has_encoded_page_ = false;
  return result;
}

std::vector<StoredDictionary> PageEncoder::serialize_dictionaries() const {
  std::vector<StoredDictionary> dictionaries;
  for (const auto& column : columns_) {
    std::string bytes = column->encoder.serialize_dictionary();
    if (!bytes.empty()) dictionaries.push_back({column->id, std::move(bytes)});
  }
  return dictionaries;
}

}  // namespace sidedb
