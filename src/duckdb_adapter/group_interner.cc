#include "duckdb_adapter/group_interner.h"

#include <utility>

#include "common/bytes.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::PhysicalType;

// A small hash table is sparse, so that nearly every lookup is one comparison.
constexpr size_t kMaximumSparseSlotCount = 1 << 14;
constexpr size_t kSparseSlotsPerValue = 8;
// The array of an IntegerInterner is used while the range of the values is within these bounds.
constexpr uint64_t kArrayRangeAllowance = 4096;
constexpr uint64_t kMaximumArrayRangePerValue = 16;
constexpr size_t kStringCacheBits = 12;

size_t hash_words(uint64_t first_word, uint64_t second_word) {
  return (first_word * 0x9e3779b97f4a7c15 + second_word * 0xc2b2ae3d27d4eb4f) >> (64 - kStringCacheBits);
}

// Rosenberg and Strong's pairing function: distinct pairs give distinct results, and small pairs small ones.
uint64_t pair_numbers(uint32_t first, uint32_t second) {
  const uint64_t maximum = std::max(first, second);
  return maximum * maximum + maximum + first - second;
}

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

uint32_t IntegerInterner::add_value(int64_t value) {
  minimum_ = std::min(minimum_, value);
  maximum_ = std::max(maximum_, value);
  if (const uint64_t offset = static_cast<uint64_t>(value) - array_base_; offset < array_.size()) {
    return array_[offset] = number_count_++;
  }
  if (++used_slot_count_ * (slots_.size() < kMaximumSparseSlotCount ? kSparseSlotsPerValue : 2) > slots_.size()) {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(size_t{1} << ++slot_bits_))) {
      if (slot.number != kNoNumber) find_slot(slot.value) = slot;
    }
  }
  find_slot(value) = {value, number_count_};
  try_extend_array();
  return number_count_++;
}

// The margins make the range grow by half between two extensions.
void IntegerInterner::try_extend_array() {
  const uint64_t range = static_cast<uint64_t>(maximum_) - static_cast<uint64_t>(minimum_);
  if (range > kArrayRangeAllowance + number_count_ * kMaximumArrayRangePerValue) return;
  const uint64_t margin = range / 2 + 1;
  const uint64_t old_base = std::exchange(array_base_, static_cast<uint64_t>(minimum_) - margin);
  const std::vector<uint32_t> old_array = std::exchange(array_, std::vector(range + 1 + 2 * margin, kNoNumber));
  for (size_t i = 0; i < old_array.size(); ++i) {
    if (old_array[i] != kNoNumber) array_[old_base + i - array_base_] = old_array[i];
  }
  slot_bits_ = kInitialSlotBits;
  used_slot_count_ = 0;
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(size_t{1} << slot_bits_))) {
    if (slot.number != kNoNumber) array_[static_cast<uint64_t>(slot.value) - array_base_] = slot.number;
  }
}

bool ValueInterner::supports_type(const duckdb::LogicalType& type) {
  constexpr PhysicalType kIntegerTypes[] = {PhysicalType::BOOL, PhysicalType::INT16, PhysicalType::INT32,
                                            PhysicalType::INT64};
  return type.id() == duckdb::LogicalTypeId::VARCHAR || std::ranges::count(kIntegerTypes, type.InternalType()) > 0;
}

size_t ValueInterner::get_memory_bytes() const {
  // PartialGroupTable holds a second copy of each string.
  return integers_.get_memory_bytes() + strings_.capacity() * sizeof(decltype(strings_)::value_type) +
         2 * string_bytes_;
}

uint32_t ValueInterner::intern_null() {
  if (null_number_ == kNoNumber) null_number_ = integers_.reserve_number();
  return null_number_;
}

uint32_t ValueInterner::intern_value(int64_t value) {
  uint32_t number = 0;
  integers_.intern_values({&number, 1}, [value](size_t) { return value; });
  return number;
}

uint32_t ValueInterner::intern_string(std::string_view value) {
  const auto [entry, is_new] = strings_.try_emplace(value, 0);
  if (is_new) {
    entry->second = integers_.reserve_number();
    string_bytes_ += value.size();
  }
  return entry->second;
}

bool ValueInterner::intern_inlined_strings(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> numbers) {
  using Words = decltype(InlinedString::words);
  const auto* const values = reinterpret_cast<const duckdb::string_t*>(format.data);
  if (!values[format.sel->get_index(0)].IsInlined()) return false;
  // The strings of a join's build side are scattered, and this short loop overlaps their cache misses.
  Words rows[STANDARD_VECTOR_SIZE];
  uint32_t maximum_size = 0;
  const duckdb::sel_t* const indexes = format.sel->data();
  for (size_t row = 0; row < numbers.size(); ++row) {
    const duckdb::string_t& value = values[indexes == nullptr ? row : indexes[row]];
    rows[row] = std::bit_cast<Words>(value);
    maximum_size = std::max<uint32_t>(maximum_size, value.GetSize());
  }
  if (maximum_size > duckdb::string_t::INLINE_LENGTH) return false;
  inlined_strings_.resize(size_t{1} << kStringCacheBits);
  InlinedString* const entries = inlined_strings_.data();
  for (size_t row = 0; row < numbers.size(); ++row) {
    const Words& words = rows[row];
    InlinedString& entry = entries[hash_words(words[0], words[1])];
    if (((entry.words[0] ^ words[0]) | (entry.words[1] ^ words[1])) != 0) [[unlikely]] {
      const auto value = std::bit_cast<duckdb::string_t>(words);
      entry = {words, intern_string({value.GetData(), value.GetSize()})};
    }
    numbers[row] = entry.number;
  }
  return true;
}

// DuckDB pads a short string with zeros to 12 bytes.
[[gnu::always_inline]] inline uint32_t ValueInterner::intern_value(const duckdb::string_t& value) {
  const uint32_t size = value.GetSize();
  const char* const data = get_string_data(value);
  if (size > sizeof(ShortString::words)) return intern_string({data, size});
  const uint32_t last_offset = std::max(size, 8u) - 8;
  const auto load_word = [&](uint32_t offset) { return load_fixed<uint64_t>(data + std::min(offset, last_offset)); };
  const std::array words{load_word(0), load_word(8), load_word(16), load_word(24)};
  ShortString& entry = short_strings_[hash_words(words[0], words[1] + words[3])];
  uint64_t difference = entry.size ^ size;
  for (size_t i = 0; i < words.size(); ++i) difference |= entry.words[i] ^ words[i];
  if (difference != 0) entry = {words, size, intern_string({data, size})};
  return entry.number;
}

// DuckDB slices a join's build side only when it joins through an array, which is immutable from then on. Any other
// vector of such a column has no index beyond one chunk.
bool ValueInterner::intern_joined_strings(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> numbers) {
  if (!is_join_column_ || !format.sel->IsSet()) return false;
  const duckdb::sel_t* const indexes = format.sel->data();
  const duckdb::sel_t maximum_index = run_vectorized([=] {
    duckdb::sel_t maximum = 0;
    for (size_t row = 0; row < numbers.size(); ++row) maximum = std::max(maximum, indexes[row]);
    return maximum;
  });
  if (maximum_index < STANDARD_VECTOR_SIZE) return false;
  if (std::exchange(join_array_, format.data) != format.data) join_numbers_.clear();
  if (maximum_index >= join_numbers_.size()) join_numbers_.resize(size_t{maximum_index} + 1, kNoNumber);
  const auto* const values = reinterpret_cast<const duckdb::string_t*>(format.data);
  uint32_t* const known_numbers = join_numbers_.data();
  // No loop has a branch or a dependency that would keep the cache misses of its rows from overlapping.
  uint32_t new_rows[STANDARD_VECTOR_SIZE];
  size_t new_row_count = 0;
  for (size_t row = 0; row < numbers.size(); ++row) numbers[row] = known_numbers[indexes[row]];
  for (uint32_t row = 0; row < numbers.size(); ++row) {
    new_rows[new_row_count] = row;
    new_row_count += numbers[row] == kNoNumber;
  }
  const std::span rows(new_rows, new_row_count);
  for (const uint32_t row : rows) __builtin_prefetch(&values[indexes[row]]);
  for (const uint32_t row : rows) __builtin_prefetch(get_string_data(values[indexes[row]]));
  for (const uint32_t row : rows) {
    const size_t index = indexes[row];
    numbers[row] = known_numbers[index] =
        format.validity.RowIsValid(index) ? intern_value(values[index]) : intern_null();
  }
  return true;
}

template <typename Value>
void ValueInterner::intern_rows(duckdb::Vector& vector, std::span<uint32_t> numbers) {
  const bool has_known_dictionary = vector.GetVectorType() == duckdb::VectorType::DICTIONARY_VECTOR &&
                                    duckdb::DictionaryVector::DictionarySize(vector).IsValid() &&
                                    !duckdb::DictionaryVector::DictionaryId(vector).empty();
  if (has_known_dictionary && dictionary_id_ != duckdb::DictionaryVector::DictionaryId(vector)) {
    dictionary_id_ = duckdb::DictionaryVector::DictionaryId(vector);
    dictionary_numbers_.assign(duckdb::DictionaryVector::DictionarySize(vector).GetIndex(), kNoNumber);
  }
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(numbers.size(), format);
  const auto intern_entry = [&](size_t index) -> uint32_t {
    return format.validity.RowIsValid(index) ? intern_value(reinterpret_cast<const Value*>(format.data)[index])
                                             : intern_null();
  };
  if (!has_known_dictionary) {
    if constexpr (std::is_same_v<Value, duckdb::string_t>) {
      if (intern_joined_strings(format, numbers)) return;
      if (format.validity.AllValid() && intern_inlined_strings(format, numbers)) return;
      prefetch_strings(format, numbers.size());
    } else if (format.validity.AllValid()) {
      const auto* const values = reinterpret_cast<const Value*>(format.data);
      const duckdb::sel_t* const indexes = format.sel->data();
      if (indexes == nullptr) return integers_.intern_values(numbers, [=](size_t row) { return values[row]; });
      return integers_.intern_values(numbers, [=](size_t row) { return values[indexes[row]]; });
    }
    for (size_t row = 0; row < numbers.size(); ++row) numbers[row] = intern_entry(format.sel->get_index(row));
    return;
  }
  uint32_t* const known_numbers = dictionary_numbers_.data();
  const duckdb::sel_t* const indexes = format.sel->data();
  for (size_t row = 0; row < numbers.size(); ++row) {
    const size_t index = indexes == nullptr ? row : indexes[row];
    if (known_numbers[index] == kNoNumber) [[unlikely]]
      known_numbers[index] = intern_entry(index);
    numbers[row] = known_numbers[index];
  }
}

void ValueInterner::intern_values(duckdb::Vector& vector, std::span<uint32_t> numbers) {
  switch (vector.GetType().InternalType()) {
    case PhysicalType::BOOL:
      return intern_rows<uint8_t>(vector, numbers);
    case PhysicalType::INT16:
      return intern_rows<int16_t>(vector, numbers);
    case PhysicalType::INT32:
      return intern_rows<int32_t>(vector, numbers);
    case PhysicalType::INT64:
      return intern_rows<int64_t>(vector, numbers);
    default:
      short_strings_.resize(size_t{1} << kStringCacheBits);
      return intern_rows<duckdb::string_t>(vector, numbers);
  }
}

std::vector<uint32_t> GroupInterner::intern_groups(duckdb::DataChunk& columns, std::span<uint32_t> groups) {
  const uint32_t first_new_group = get_group_count();
  columns_[0].intern_values(columns.data[0], groups);
  for (size_t i = 1; i < columns_.size(); ++i) {
    uint32_t numbers[STANDARD_VECTOR_SIZE];
    columns_[i].intern_values(columns.data[i], {numbers, groups.size()});
    uint64_t pairs[STANDARD_VECTOR_SIZE];
    run_vectorized([&] {
      for (size_t row = 0; row < groups.size(); ++row) pairs[row] = pair_numbers(groups[row], numbers[row]);
    });
    prefixes_[i - 1].intern_values(groups, [&](size_t row) { return pairs[row]; });
  }
  // The extra last element takes the rows of the other groups, which avoids a branch.
  const uint32_t new_group_count = get_group_count() - first_new_group;
  if (new_group_count == 0) return {};
  std::vector<uint32_t> rows(new_group_count + 1);
  for (uint32_t row = 0; row < groups.size(); ++row)
    rows[std::min(groups[row] - first_new_group, new_group_count)] = row;
  rows.pop_back();
  return rows;
}

size_t GroupInterner::get_memory_bytes() const {
  size_t size_bytes = 0;
  for (const ValueInterner& column : columns_) size_bytes += column.get_memory_bytes();
  for (const IntegerInterner& prefix : prefixes_) size_bytes += prefix.get_memory_bytes();
  return size_bytes;
}

}  // namespace sidedb
