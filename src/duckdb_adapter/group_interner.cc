#include "duckdb_adapter/group_interner.h"

#include <utility>

#include "common/bytes.h"

namespace sidedb {
namespace {

using duckdb::PhysicalType;

constexpr size_t kMaximumStringBytes = size_t{1} << 20;
constexpr size_t kSlotsPerValue = 4;
constexpr size_t kShortStringHashBits = 11;
constexpr size_t kNumberBits = 16;
static_assert(GroupInterner::kMaximumGroupCount + STANDARD_VECTOR_SIZE < size_t{1} << kNumberBits);

// As GetData(), but without a branch on the size, which would be mispredicted.
const char* get_string_data(const duckdb::string_t& value) {
  const auto heap_address = load_fixed<uintptr_t>(value.GetPrefix() + duckdb::string_t::PREFIX_BYTES);
  const char* const sources[] = {value.GetPrefix(), std::bit_cast<const char*>(heap_address)};
  return sources[!value.IsInlined()];
}

// The strings of a join's build side are scattered over its hash table. This short loop overlaps their cache misses.
void prefetch_strings(const duckdb::UnifiedVectorFormat& format, size_t row_count) {
  if (!format.sel->IsSet()) return;
  const auto* const values = reinterpret_cast<const duckdb::string_t*>(format.data);
  const duckdb::sel_t* const indexes = format.sel->data();
  for (size_t row = 0; row < row_count; ++row) __builtin_prefetch(&values[indexes[row]]);
  for (size_t row = 0; row < row_count; ++row) __builtin_prefetch(get_string_data(values[indexes[row]]));
}

}  // namespace

uint32_t IntegerInterner::add_value(uint64_t value) {
  if (value_count_ * kSlotsPerValue >= slots_.size()) {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(size_t{1} << ++slot_bits_))) {
      if (slot.number != kNoNumber) find_slot(slot.value) = slot;
    }
  }
  find_slot(value) = {value, value_count_};
  return value_count_++;
}

bool ValueInterner::supports_type(const duckdb::LogicalType& type) {
  constexpr PhysicalType kIntegerTypes[] = {PhysicalType::BOOL, PhysicalType::INT16, PhysicalType::INT32,
                                            PhysicalType::INT64};
  return type.id() == duckdb::LogicalTypeId::VARCHAR || std::ranges::count(kIntegerTypes, type.InternalType()) > 0;
}

uint32_t ValueInterner::intern_value(int64_t value) { return integers_.find_or_add(value) + 1; }

uint32_t ValueInterner::intern_string(std::string_view value) {
  const auto [entry, is_new] = strings_.try_emplace(value, strings_.size() + 1);
  if (is_new) string_bytes_ += value.size();
  return entry->second;
}

// DuckDB pads a short string with zeros to 12 bytes.
[[gnu::always_inline]] inline uint32_t ValueInterner::intern_value(const duckdb::string_t& value) {
  const uint32_t size = value.GetSize();
  const char* const data = get_string_data(value);
  if (size > sizeof(ShortString::words)) return intern_string({data, size});
  const uint32_t last_offset = std::max(size, 8u) - 8;
  const auto load_word = [&](uint32_t offset) { return load_fixed<uint64_t>(data + std::min(offset, last_offset)); };
  const std::array words{load_word(0), load_word(8), load_word(16), load_word(24)};
  ShortString& entry = short_strings_[(words[0] * 0x9e3779b97f4a7c15 + (words[1] + words[3]) * 0xc2b2ae3d27d4eb4f) >>
                                      (64 - kShortStringHashBits)];
  uint64_t difference = entry.size ^ size;
  for (size_t i = 0; i < words.size(); ++i) difference |= entry.words[i] ^ words[i];
  if (difference != 0) entry = {words, size, intern_string({data, size})};
  return entry.number;
}

template <typename Value>
void ValueInterner::intern_rows(duckdb::Vector& vector, std::span<uint32_t> numbers) {
  const bool has_known_dictionary = vector.GetVectorType() == duckdb::VectorType::DICTIONARY_VECTOR &&
                                    duckdb::DictionaryVector::DictionarySize(vector).IsValid() &&
                                    !duckdb::DictionaryVector::DictionaryId(vector).empty();
  if (has_known_dictionary && dictionary_id_ != duckdb::DictionaryVector::DictionaryId(vector)) {
    dictionary_id_ = duckdb::DictionaryVector::DictionaryId(vector);
    dictionary_numbers_.assign(duckdb::DictionaryVector::DictionarySize(vector).GetIndex(), 0);
  }
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(numbers.size(), format);
  const auto intern_entry = [&](size_t index) -> uint32_t {
    return format.validity.RowIsValid(index) ? intern_value(reinterpret_cast<const Value*>(format.data)[index]) : 0;
  };
  if (!has_known_dictionary) {
    if constexpr (std::is_same_v<Value, duckdb::string_t>) prefetch_strings(format, numbers.size());
    for (size_t row = 0; row < numbers.size(); ++row) numbers[row] = intern_entry(format.sel->get_index(row));
    return;
  }
  uint32_t* const known_numbers = dictionary_numbers_.data();
  const duckdb::SelectionVector selection = *format.sel;
  for (size_t row = 0; row < numbers.size(); ++row) {
    const size_t index = selection.get_index(row);
    if (known_numbers[index] == 0) [[unlikely]]
      known_numbers[index] = intern_entry(index);
    numbers[row] = known_numbers[index];
  }
}

void ValueInterner::intern_values(duckdb::Vector& vector, std::span<uint32_t> numbers) {
  switch (vector.GetType().InternalType()) {
    case PhysicalType::BOOL:
      return intern_rows<int8_t>(vector, numbers);
    case PhysicalType::INT16:
      return intern_rows<int16_t>(vector, numbers);
    case PhysicalType::INT32:
      return intern_rows<int32_t>(vector, numbers);
    case PhysicalType::INT64:
      return intern_rows<int64_t>(vector, numbers);
    default:
      short_strings_.resize(size_t{1} << kShortStringHashBits);
      return intern_rows<duckdb::string_t>(vector, numbers);
  }
}

bool GroupInterner::intern_groups(duckdb::DataChunk& columns, std::span<uint32_t> groups,
                                  std::vector<uint32_t>& first_rows) {
  uint64_t keys[STANDARD_VECTOR_SIZE] = {};
  for (size_t i = 0; i < columns.ColumnCount(); ++i) {
    columns_[i].intern_values(columns.data[i], groups);
    if (columns_[i].get_string_bytes() > kMaximumStringBytes) return false;
    for (size_t row = 0; row < groups.size(); ++row) keys[row] = keys[row] << kNumberBits | groups[row];
  }
  for (size_t row = 0; row < groups.size(); ++row) {
    const uint32_t group = groups[row] = groups_.find_or_add(keys[row]);
    if (group == group_count_) [[unlikely]] {
      first_rows.push_back(row);
      ++group_count_;
    }
  }
  return group_count_ <= kMaximumGroupCount;
}

}  // namespace sidedb
