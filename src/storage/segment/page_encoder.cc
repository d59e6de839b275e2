#include "storage/segment/page_encoder.h"

#include "storage/encoding/chunk_checksum.h"
#include "storage/encoding/key_order.h"

namespace sidedb {
namespace {

constexpr size_t kArenaBlockBytes = 256 << 10;
// What add_page_row() counts for a cell besides its byte string: about its size in the format of common/row.h.
constexpr size_t kRawCellBytes = 3;
// Bounds the memory of a merge that drops most rows of its pages.
constexpr size_t kMaximumSourcePages = 32;

}  // namespace

PageEncoder::PageEncoder(CodedColumns coded_columns, CodedColumns suggested_symbols)
    : coded_columns_(std::move(coded_columns)),
      suggested_symbols_(std::move(suggested_symbols)),
      arena_block_(std::make_unique_for_overwrite<char[]>(kArenaBlockBytes)),
      arena_(arena_block_.get(), kArenaBlockBytes) {}

std::string_view PageEncoder::copy_bytes(std::string_view bytes) {
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size() + kCodedStringPadding, 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

void PageEncoder::add_version(std::string_view key, VersionKind kind, VersionStamp stamp) {
  raw_offsets_.push_back(raw_bytes_);
  raw_bytes_ += key.size();
  char* const copy = static_cast<char*>(arena_.allocate(key.size() + 1, 1));
  copy_key(key, copy);
  keys_.emplace_back(copy, key.size());
  headers_.emplace_back(kind, stamp);
  if (keys_.size() > row_capacity_) [[unlikely]] {
    row_capacity_ = std::bit_ceil(keys_.size());
    for (const auto& column : columns_) column->cells.resize_rows(row_capacity_);
  }
}

[[gnu::noinline]] bool PageEncoder::seek_column(ColumnId column, size_t& next_index) {
  if (column <= (next_index == 0 ? kKeyColumn : columns_[next_index - 1]->id)) return false;
  while (next_index < columns_.size() && columns_[next_index]->id < column) ++next_index;
  if (next_index == columns_.size() || columns_[next_index]->id != column) {
    Column& added = **columns_.insert(columns_.begin() + next_index, std::make_unique<Column>(column));
    added.cells.resize_rows(row_capacity_);
    if (const auto* coded = find_column_entry(coded_columns_, column)) {
      added.encoder = ColumnEncoder(coded->dictionary);
      added.shared_values = coded->dictionary->get_values();
    } else if (const auto* suggested = find_column_entry(suggested_symbols_, column)) {
      added.encoder.suggest_symbols(suggested->dictionary);
    }
    if (has_encoded_page_) added.statistics.kind_mask = get_kind_bit(CellKind::kAbsent);
  }
  return true;
}

[[gnu::flatten]] bool PageEncoder::add_row(std::string_view row) {
  raw_bytes_ += row.size();
  const size_t row_index = keys_.size() - 1;
  RowReader reader(copy_bytes(row));
  for (size_t next_index = 0; reader.read_next(); ++next_index) {
    if (next_index == columns_.size() || columns_[next_index]->id != reader.get_column()) [[unlikely]] {
      size_t index = next_index;  // keeps next_index in a register
      if (!seek_column(reader.get_column(), index)) return false;
      next_index = index;
    }
    Column& column = *columns_[next_index];
    const Cell& cell = reader.get_cell();
    if (cell.kind != CellKind::kInteger || column.shared_values.empty()) {
      column.cells.set_cell(row_index, cell);
    } else {
      if (static_cast<uint64_t>(cell.integer) >= column.shared_values.size()) return false;
      column.cells.set_string(row_index, column.shared_values[cell.integer], cell.integer + 1);
      raw_bytes_ += column.shared_values[cell.integer].size();
    }
  }
  return !reader.has_failed();
}

void PageEncoder::add_page_row(const DecodedPagePointer& page, size_t row) {
  if (page->columns.empty()) return;
  // The rows of a merge alternate between pages, so a search would end at an unpredictable index.
  size_t& index = page->encoder_index;
  if (index >= source_pages_.size() || source_pages_[index] != page) {
    add_source_page(page);
    index = source_pages_.size() - 1;
  }
  page_rows_.emplace_back(keys_.size() - 1, index, row);
  raw_bytes_ += page->string_bytes[row] + page->columns.size() * kRawCellBytes;
}

void PageEncoder::add_source_page(const DecodedPagePointer& page) {
  if (source_pages_.size() == kMaximumSourcePages) {
    gather_page_rows();
    for (const auto& column : columns_) {
      for (const PageRow& row : page_rows_) {
        if (column->cells.kinds[row.buffered_row] != CellKind::kBytes) continue;
        std::string_view& bytes = column->cells.strings[row.buffered_row];
        bytes = copy_bytes(bytes);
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
  if (page_rows_.empty()) return;
  for (const auto& column : columns_) gather_column(*column);
}

// One pass per array, without a branch that depends on a row's page or kind.
void PageEncoder::gather_column(Column& column) const {
  static constexpr CellKind kAbsentKinds[kMaximumPageRows] = {};
  static constexpr int64_t kZeroIntegers[kMaximumPageRows] = {};
  static constexpr std::string_view kEmptyStrings[kMaximumPageRows] = {};
  struct Source {
    const CellKind* kinds = kAbsentKinds;
    const int64_t* integers = kZeroIntegers;
    const std::string_view* strings = kEmptyStrings;  // by code if codes is set, otherwise by row
    const uint32_t* codes = nullptr;
    uint32_t first_value_id = 0;
  } sources[kMaximumSourcePages];

  uint8_t kind_mask = 0;
  size_t coded_page_count = 0;
  for (size_t i = 0; i < source_pages_.size(); ++i) {
    const DecodedPage::Column* entry = find_column_entry(source_pages_[i]->columns, column.id);
    if (entry == nullptr) {
      kind_mask |= get_kind_bit(CellKind::kAbsent);
      continue;
    }
    const DecodedColumn& decoded = entry->cells;
    kind_mask |= decoded.kind_mask;
    sources[i].kinds = decoded.kinds.data();
    if (decoded.has_kind(CellKind::kInteger)) sources[i].integers = decoded.integers.data();
    if (!decoded.has_kind(CellKind::kBytes)) continue;
    if (decoded.dictionary == nullptr) {
      sources[i].strings = decoded.strings.data();
    } else {
      sources[i].strings = decoded.dictionary->get_values().data();
      sources[i].codes = decoded.codes.data();
      ++coded_page_count;
      sources[i].first_value_id = column.encoder.assign_value_ids(*decoded.dictionary);
    }
  }

  CellKind* const kinds = column.cells.kinds.data();
  const size_t first_row = page_rows_.front().buffered_row;
  if (std::has_single_bit(kind_mask) && page_rows_.back().buffered_row - first_row + 1 == page_rows_.size()) {
    std::fill_n(kinds + first_row, page_rows_.size(), static_cast<CellKind>(std::countr_zero(kind_mask)));
  } else {
    for (const auto [row, page, page_row] : page_rows_) kinds[row] = sources[page].kinds[page_row];
  }
  if ((kind_mask & get_kind_bit(CellKind::kInteger)) != 0) {
    int64_t* const integers = column.cells.integers.data();
    for (const auto [row, page, page_row] : page_rows_) integers[row] = sources[page].integers[page_row];
  }
  if ((kind_mask & get_kind_bit(CellKind::kBytes)) == 0) return;
  column.cells.reserve_strings();
  std::string_view* const strings = column.cells.strings.data();
  uint32_t* const value_ids = column.cells.value_ids.data();
  if (coded_page_count == 0) {
    for (const auto [row, page, page_row] : page_rows_) strings[row] = sources[page].strings[page_row];
    for (const PageRow& row : page_rows_) value_ids[row.buffered_row] = 0;
    return;
  }
  for (const auto [row, page, page_row] : page_rows_) {
    const Source& source = sources[page];
    const uint32_t index = source.codes != nullptr ? source.codes[page_row] : page_row;
    value_ids[row] = source.codes != nullptr ? source.first_value_id + index : 0;
    strings[row] = source.strings[index];
  }
}

void PageEncoder::prepare_columns() {
  gather_page_rows();
  for (const auto& column : columns_) column->encoder.extend_sample({column->cells, 0, keys_.size()});
  // The cells of a tombstone are never read. As absent cells, which stand for a default value, they would keep scans
  // from skipping the stripe.
  for (size_t row = 0; row < keys_.size(); ++row) {
    if (headers_[row].kind != VersionKind::kTombstone) continue;
    for (const auto& column : columns_) column->cells.kinds[row] = CellKind::kNull;
  }
}

void PageEncoder::encode_page(size_t begin, size_t end, uint64_t page) {
  chunk_bytes_.clear();
  chunk_bytes_.reserve(get_raw_bytes(end) - get_raw_bytes(begin) + kArenaBlockBytes);  // growth would copy a large row
  chunks_.clear();
  const auto end_chunk = [&](ColumnId column, size_t offset) {
    append_chunk_checksum(chunk_bytes_, offset, page, column);
    return chunks_.emplace_back(column, offset, chunk_bytes_.size() - offset).size;
  };
  append_key_chunk(get_keys().subspan(begin, end - begin), get_headers().subspan(begin, end - begin), chunk_bytes_);
  end_chunk(kKeyColumn, 0);
  for (const auto& column : columns_) {
    const size_t offset = chunk_bytes_.size();
    column->encoder.append_chunk({column->cells, begin, end - begin}, scratch_, chunk_bytes_, column->statistics);
    if (chunk_bytes_.size() > offset) column->statistics.size_bytes += end_chunk(column->id, offset);
  }
  has_encoded_page_ = true;
}

void PageEncoder::clear_rows() {
  for (const auto& column : columns_) std::fill_n(column->cells.kinds.begin(), keys_.size(), CellKind::kAbsent);
  keys_.clear();
  headers_.clear();
  source_pages_.clear();
  page_rows_.clear();
  raw_offsets_.clear();
  raw_bytes_ = 0;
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
