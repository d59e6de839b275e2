#include "duckdb_adapter/column_converter.h"

#include <emmintrin.h>

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/nan_handling.h"
#include "duckdb_adapter/type_mapping.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::PhysicalType;

// A scan thread alternates between the few segments that overlap at its position on each page server.
constexpr size_t kMaximumCachedDictionaries = 128;

template <typename T, typename Function>
void transform_integers(std::span<const int64_t> integers, duckdb::Vector& vector, size_t offset, Function convert) {
  T* const output = reinterpret_cast<T*>(vector.GetData()) + offset;
  run_vectorized([=] {
    for (size_t i = 0; i < integers.size(); ++i) output[i] = static_cast<T>(convert(integers[i]));
  });
}

// Without an early exit, so that it is vectorized.
template <typename Predicate>
bool contains_integer(std::span<const int64_t> integers, Predicate is_match) {
  return run_vectorized([=] {
    int64_t match_count = 0;
    for (const int64_t integer : integers) match_count += is_match(integer) ? 1 : 0;
    return match_count != 0;
  });
}

// Calls visit with each row that does not have `kind`. It tests 16 rows at once.
void visit_other_rows(std::span<const CellKind> kinds, CellKind kind, auto visit) {
  size_t row = 0;
  for (; row + 64 <= kinds.size(); row += 64) {
    uint64_t matches = 0;
    for (size_t i = 0; i < 64; i += 16) {
      const __m128i group = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&kinds[row + i]));
      matches |= static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(group, _mm_set1_epi8(static_cast<char>(kind)))))
                 << i;
    }
    for (uint64_t others = ~matches; others != 0; others &= others - 1) visit(row + std::countr_zero(others));
  }
  for (; row < kinds.size(); ++row) {
    if (kinds[row] != kind) visit(row);
  }
}

void write_strings(std::span<const std::string_view> strings, duckdb::Vector& vector, size_t offset,
                   StringOwnership ownership) {
  auto* output = reinterpret_cast<duckdb::string_t*>(vector.GetData()) + offset;
  if (ownership == StringOwnership::kView) {
    for (const std::string_view bytes : strings) *output++ = duckdb::string_t(bytes.data(), bytes.size());
    return;
  }
  size_t size_bytes = 0;
  for (const std::string_view bytes : strings) size_bytes += bytes.size();
  auto* copy =
      reinterpret_cast<char*>(duckdb::StringVector::GetStringBuffer(vector).AllocateShrinkableBuffer(size_bytes + 1));
  for (const std::string_view bytes : strings) {
    duckdb::string_t& string = *output++ = duckdb::string_t(bytes.data(), bytes.size());
    if (string.IsInlined()) continue;
    string.SetPointer(copy);
    copy += bytes.copy(copy, bytes.size());
  }
}

void copy_dictionary_rows(ConvertedDictionary& dictionary, const uint32_t* codes, size_t row_count,
                          duckdb::Vector& vector, size_t offset) {
  if (vector.GetType().InternalType() != PhysicalType::VARCHAR) {
    const duckdb::SelectionVector selection(const_cast<uint32_t*>(codes));
    return duckdb::VectorOperations::Copy(dictionary.values, vector, selection, row_count, 0, offset);
  }
  const auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(dictionary.values);
  auto* output = duckdb::FlatVector::GetData<duckdb::string_t>(vector) + offset;
  for (size_t row = 0; row < row_count; ++row) {
    output[row] = values[codes[row]];
    if (codes[row] == dictionary.null_code) duckdb::FlatVector::SetNull(vector, offset + row, true);
  }
  duckdb::StringVector::AddHeapReference(vector, dictionary.values);
}

}  // namespace

ColumnConverter::ColumnConverter(SqlType type, duckdb::LogicalType logical_type)
    : type_(type),
      logical_type_(std::move(logical_type)),
      is_plain_string_(logical_type_.InternalType() == PhysicalType::VARCHAR && !logical_type_.HasAlias()) {}

void ColumnConverter::convert_cells(DecodedColumn& cells, size_t row_count, duckdb::Vector& vector, size_t offset,
                                    StringOwnership ownership) const {
  const CellKind kind = get_cell_kind(type_);
  const bool has_values = cells.has_kind(kind);
  const bool has_nulls = !cells.has_only_kind(kind);
  const auto set_null = [&, &validity = duckdb::FlatVector::Validity(vector)](size_t row) {
    validity.SetInvalid(offset + row);
    if (has_values && kind == CellKind::kInteger) cells.integers[row] = 0;
    if (has_values && kind == CellKind::kBytes) cells.strings[row] = "";
  };
  if (has_nulls) visit_other_rows({cells.kinds.data(), row_count}, kind, set_null);
  if (!has_values) return;
  if (kind == CellKind::kInteger) return convert_integers({cells.integers.data(), row_count}, vector, offset);
  if (is_plain_string_) return write_strings({cells.strings.data(), row_count}, vector, offset, ownership);
  for (size_t row = 0; row < row_count; ++row) {
    if (!has_nulls || cells.kinds[row] == kind) convert_bytes(cells.strings[row], vector, offset + row);
  }
}

void ColumnConverter::convert_integers(std::span<const int64_t> integers, duckdb::Vector& vector, size_t offset) const {
  if (logical_type_.InternalType() == PhysicalType::VARCHAR) {
    for (size_t row = offset; const int64_t scaled : integers)
      write_value(vector, row++, convert_cell_to_value(type_, Cell::make_integer(scaled)));
    return;
  }
  if (type_.id == TypeId::kNumeric &&
      contains_integer(integers, [](int64_t scaled) { return scaled == kScaledNumericNan; })) {
    throw_error(make_error(kNanInDecimal, "a column of type {} has a NaN", format_type_name(type_)));
  }
  if (type_.id == TypeId::kDate) {
    return transform_integers<int32_t>(integers, vector, offset,
                                       [](int64_t date) { return convert_stored_date(date); });
  }
  if (is_timestamp_type(type_.id)) {
    if (contains_integer(integers, [](int64_t time) { return is_extreme_timestamp(time); })) {
      return transform_integers<int64_t>(integers, vector, offset, convert_stored_timestamp);
    }
    return transform_integers<int64_t>(integers, vector, offset,
                                       [](int64_t time) { return time + kUnixEpochOffsetMicroseconds; });
  }
  // The cells of real and double precision hold their bits, so only the width matters.
  switch (duckdb::GetTypeIdSize(logical_type_.InternalType())) {
    case sizeof(int8_t):
      return transform_integers<int8_t>(integers, vector, offset, std::identity());
    case sizeof(int16_t):
      return transform_integers<int16_t>(integers, vector, offset, std::identity());
    case sizeof(int32_t):
      return transform_integers<int32_t>(integers, vector, offset, std::identity());
    default:
      return transform_integers<int64_t>(integers, vector, offset, std::identity());
  }
}

void ColumnConverter::convert_bytes(std::string_view bytes, duckdb::Vector& vector, size_t row) const {
  if (is_plain_string_) return write_strings({&bytes, 1}, vector, row, StringOwnership::kCopy);
  if (type_.id == TypeId::kUuid && bytes.size() == sizeof(duckdb::hugeint_t)) {
    reinterpret_cast<duckdb::hugeint_t*>(vector.GetData())[row] = convert_stored_uuid(bytes.data());
  } else {
    write_value(vector, row, convert_cell_to_value(type_, Cell::make_bytes(bytes)));
  }
}

const std::shared_ptr<ConvertedDictionary>& ColumnConverter::convert_dictionary(DecodedColumn& cells,
                                                                                size_t row_count) {
  if (dictionaries_.size() > kMaximumCachedDictionaries) dictionaries_.clear();
  std::shared_ptr<ConvertedDictionary>& dictionary = dictionaries_[cells.dictionary->get_id()];
  if (!dictionary) {
    const std::span<const std::string_view> values = cells.dictionary->get_values();
    duckdb::Vector vector(logical_type_, /*create_data=*/true, /*initialize_to_zero=*/true, values.size() + 1);
    for (size_t code = 0; code < values.size(); ++code) convert_bytes(values[code], vector, code);
    duckdb::FlatVector::SetNull(vector, values.size(), true);
    dictionary = std::make_shared<ConvertedDictionary>(
        ConvertedDictionary{cells.dictionary->get_id(), static_cast<uint32_t>(values.size()), std::move(vector)});
  }
  if (!cells.has_only_kind(CellKind::kBytes)) {
    for (size_t row = 0; row < row_count; ++row) {
      if (cells.kinds[row] != CellKind::kBytes) cells.codes[row] = dictionary->null_code;
    }
  }
  return dictionary;
}

void VectorBuilder::append_cells(DecodedColumn& cells, size_t row_count, duckdb::Vector& vector, size_t offset) {
  const std::shared_ptr<ConvertedDictionary> dictionary =
      has_dictionary(cells) ? converter_.convert_dictionary(cells, row_count) : nullptr;
  if (offset == 0 && dictionary) {
    dictionary_ = dictionary;
    codes_.Initialize(STANDARD_VECTOR_SIZE);
  }
  if (dictionary_ && (!dictionary || dictionary->id != dictionary_->id)) {
    copy_dictionary_rows(*dictionary_, codes_.data(), offset, vector, 0);
    dictionary_.reset();
  }
  if (dictionary_) {
    std::copy_n(cells.codes.data(), row_count, codes_.data() + offset);
  } else if (dictionary) {
    copy_dictionary_rows(*dictionary, cells.codes.data(), row_count, vector, offset);
  } else {
    converter_.convert_cells(cells, row_count, vector, offset, StringOwnership::kCopy);
  }
}

void VectorBuilder::set_constant(int64_t cell, duckdb::Vector& vector) const {
  converter_.convert_integers({&cell, 1}, vector, 0);
  vector.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

void VectorBuilder::finish_vector(duckdb::Vector& vector, size_t row_count) {
  if (!dictionary_) return;
  vector.Dictionary(dictionary_->values, dictionary_->null_code + 1, codes_, row_count);
  duckdb::DictionaryVector::SetDictionaryId(vector, std::to_string(dictionary_->id));
  dictionary_.reset();
}

}  // namespace sidedb
