#include "duckdb_adapter/lookup_table.h"

#include <atomic>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

// Keys are dense if their range is within these bounds.
constexpr uint64_t kDenseRangeAllowance = 1 << 16;
constexpr uint64_t kMaximumDenseRangePerKey = 8;

bool is_bigint(const duckdb::Vector& keys) { return keys.GetType().InternalType() == duckdb::PhysicalType::INT64; }

// Grouping remembers the numbers of a dictionary's values by its id, so no two dictionaries may share one.
std::string allocate_dictionary_id() {
  static constinit std::atomic<uint64_t> last_id = 0;
  return "lookup-" + std::to_string(++last_id);
}

}  // namespace

bool LookupTable::supports_key(const duckdb::LogicalType& type) {
  return type.InternalType() == duckdb::PhysicalType::INT32 || type.InternalType() == duckdb::PhysicalType::INT64;
}

LookupTable::LookupTable(duckdb::Allocator& allocator, std::span<const duckdb::LogicalType> column_types) {
  for (const duckdb::LogicalType& type : column_types) {
    Column& column = columns_.emplace_back();
    column.values.Initialize(allocator, {type});
    if (type.id() != duckdb::LogicalTypeId::VARCHAR) continue;
    column.interner.emplace(std::vector{false});
    column.dictionary_id = allocate_dictionary_id();
  }
}

void LookupTable::add_rows(duckdb::Vector& keys, duckdb::DataChunk& columns) {
  const uint32_t count = columns.size();
  if (count == 0) return;
  duckdb::UnifiedVectorFormat format;
  keys.ToUnifiedFormat(count, format);
  for (uint32_t row = 0; row < count; ++row) {
    const size_t index = format.sel->get_index(row);
    if (!format.validity.RowIsValid(index)) continue;
    keys_.emplace_back(is_bigint(keys) ? reinterpret_cast<const int64_t*>(format.data)[index]
                                       : reinterpret_cast<const int32_t*>(format.data)[index],
                       row_count_ + row);
  }
  for (size_t i = 0; i < columns_.size(); ++i) {
    Column& column = columns_[i];
    duckdb::DataChunk input;
    input.InitializeEmpty({columns.data[i].GetType()});
    input.data[0].Reference(columns.data[i]);
    input.SetCardinality(count);
    if (!column.interner) {
      column.values.Append(input, /*resize=*/true);
      continue;
    }
    column.codes.resize(row_count_ + count);
    std::vector<uint32_t> new_rows = column.interner->intern_groups(input, std::span(column.codes).last(count));
    duckdb::SelectionVector selection(new_rows.data());
    if (!new_rows.empty()) column.values.Append(input, /*resize=*/true, &selection, new_rows.size());
  }
  row_count_ += count;
}

void LookupTable::finish_table() {
  if (keys_.empty()) return;
  const auto [minimum, maximum] = std::ranges::minmax(keys_);
  minimum_key_ = minimum.first;
  const uint64_t range = static_cast<uint64_t>(maximum.first) - minimum_key_;
  if (range <= kDenseRangeAllowance + keys_.size() * kMaximumDenseRangePerKey) {
    dense_rows_.assign(range + 2, kNoRow);
  } else {
    sparse_rows_.reserve(keys_.size());
  }
  next_rows_.resize(row_count_);
  for (const auto [key, row] : keys_) {
    uint32_t& first_row = dense_rows_.empty() ? sparse_rows_.try_emplace(key, kNoRow).first->second
                                              : dense_rows_[static_cast<uint64_t>(key) - minimum_key_];
    has_duplicate_keys_ |= first_row != kNoRow;
    next_rows_[row] = std::exchange(first_row, row);
  }
  if (!has_duplicate_keys_ && range == keys_.size() - 1) sort_rows_by_key();
  for (Column& column : columns_) {
    if (column.interner && column.values.size() <= UINT8_MAX)
      column.narrow_codes.assign(column.codes.begin(), column.codes.end());
  }
}

void LookupTable::sort_rows_by_key() {
  is_sorted_by_key_ = true;
  const std::span rows(dense_rows_.data(), keys_.size());
  for (Column& column : columns_) {
    if (column.interner) {
      std::vector<uint32_t> codes(rows.size());
      std::ranges::transform(rows, codes.begin(), [&](uint32_t row) { return column.codes[row]; });
      column.codes = std::move(codes);
    } else {
      duckdb::Vector values(column.values.data[0].GetType(), rows.size());
      duckdb::VectorOperations::Copy(column.values.data[0], values, duckdb::SelectionVector(rows.data()), rows.size(),
                                     0, 0);
      column.values.data[0].Reference(values);
    }
  }
}

template <typename Key>
void LookupTable::find_typed_rows(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> rows) const {
  const auto* const keys = reinterpret_cast<const Key*>(format.data);
  const duckdb::sel_t* const indexes = format.sel->data();
  const auto get_key = [=](size_t i) -> int64_t { return keys[indexes == nullptr ? i : indexes[i]]; };
  if (dense_rows_.empty()) {
    for (size_t i = 0; i < rows.size(); ++i) {
      const auto found = sparse_rows_.find(get_key(i));
      rows[i] = found == sparse_rows_.end() ? kNoRow : found->second;
    }
    return;
  }
  if (is_sorted_by_key_) {
    return run_vectorized([=, minimum_key = minimum_key_, row_count = keys_.size()] {
      for (size_t i = 0; i < rows.size(); ++i) {
        const uint64_t row = static_cast<uint64_t>(get_key(i)) - minimum_key;
        rows[i] = row < row_count ? row : kNoRow;
      }
    });
  }
  run_vectorized([=, minimum_key = minimum_key_, last_slot = dense_rows_.size() - 1] {
    for (size_t i = 0; i < rows.size(); ++i)
      rows[i] = std::min(static_cast<uint64_t>(get_key(i)) - minimum_key, last_slot);
  });
  for (const uint32_t* const dense_rows = dense_rows_.data(); uint32_t& row : rows) row = dense_rows[row];
}

void LookupTable::find_rows(duckdb::Vector& keys, std::span<uint32_t> rows) const {
  duckdb::UnifiedVectorFormat format;
  keys.ToUnifiedFormat(rows.size(), format);
  is_bigint(keys) ? find_typed_rows<int64_t>(format, rows) : find_typed_rows<int32_t>(format, rows);
  if (format.validity.AllValid()) return;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (!format.validity.RowIsValid(format.sel->get_index(i))) rows[i] = kNoRow;
  }
}

void LookupTable::read_column(size_t column_index, std::span<const uint32_t> rows, duckdb::Vector& output) const {
  Column& column = columns_[column_index];
  duckdb::SelectionVector selection(rows.size());
  if (!column.interner) {
    std::ranges::copy(rows, selection.data());
    return output.Slice(column.values.data[0], selection, rows.size());
  }
  const auto read_codes = [&](const auto* codes) {
    std::ranges::transform(rows, selection.data(), [codes](uint32_t row) { return codes[row]; });
  };
  column.narrow_codes.empty() ? read_codes(column.codes.data()) : read_codes(column.narrow_codes.data());
  output.Dictionary(column.values.data[0], column.values.size(), selection, rows.size());
  duckdb::DictionaryVector::SetDictionaryId(output, column.dictionary_id);
}

}  // namespace sidedb
