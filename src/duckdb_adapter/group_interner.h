// Numbers the distinct combinations of some columns' values, for one thread of one GROUP BY. All numbers count from 0
// without gaps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <duckdb/common/types/data_chunk.hpp>
#include <span>

namespace sidedb {

constexpr uint32_t kNoNumber = UINT32_MAX;

// An array that is indexed by value holds a range in which the values are dense, and a hash table with linear probing
// holds the others.
class IntegerInterner {
 public:
  // Writes the number of get_value(i) to numbers[i].
  template <typename Function>
  void intern_values(std::span<uint32_t> numbers, Function get_value) {
    // Local copies, since the stores to numbers could alias the members.
    std::span<const uint32_t> array = array_;
    uint64_t array_base = array_base_;
    const Slot* slots = slots_.data();
    size_t slot_bits = slot_bits_;
    if (slots_.size() >= kMinimumPrefetchedSlotCount) {
      for (size_t i = 0; i < numbers.size(); ++i)
        __builtin_prefetch(&slots[compute_slot_index(get_value(i), slot_bits)]);
    } else if (array.size() >= kMinimumPrefetchedSlotCount) {
      // The mispredicted branches for new values would keep these cache misses from overlapping.
      for (size_t i = 0; i < numbers.size(); ++i)
        __builtin_prefetch(
            &array[std::min<uint64_t>(static_cast<uint64_t>(get_value(i)) - array_base, array.size() - 1)]);
    }
    for (size_t i = 0; i < numbers.size(); ++i) {
      const int64_t value = get_value(i);
      const uint64_t offset = static_cast<uint64_t>(value) - array_base;
      uint32_t number = offset < array.size() ? array[offset] : slots[find_slot_index(slots, slot_bits, value)].number;
      if (number == kNoNumber) [[unlikely]] {
        number = add_value(value);
        array = array_;
        array_base = array_base_;
        slots = slots_.data();
        slot_bits = slot_bits_;
      }
      numbers[i] = number;
    }
  }
  // Takes a number for something that is not an integer.
  uint32_t reserve_number() { return number_count_++; }
  uint32_t get_number_count() const { return number_count_; }
  size_t get_memory_bytes() const { return slots_.size() * sizeof(Slot) + array_.size() * sizeof(uint32_t); }

 private:
  static constexpr size_t kInitialSlotBits = 10;
  static constexpr size_t kMinimumPrefetchedSlotCount = 1 << 16;

  struct [[gnu::packed, gnu::aligned(4)]] Slot {
    int64_t value = 0;
    uint32_t number = kNoNumber;
  };

  static size_t compute_slot_index(uint64_t value, size_t slot_bits) {
    return value * 0x9e3779b97f4a7c15 >> (64 - slot_bits);
  }
  // The slot of value, or the empty one that it would take.
  static size_t find_slot_index(const Slot* slots, size_t slot_bits, int64_t value) {
    size_t index = compute_slot_index(value, slot_bits);
    while (slots[index].value != value && slots[index].number != kNoNumber)
      index = (index + 1) & ((size_t{1} << slot_bits) - 1);
    return index;
  }
  Slot& find_slot(int64_t value) { return slots_[find_slot_index(slots_.data(), slot_bits_, value)]; }
  // value is not interned yet.
  uint32_t add_value(int64_t value);
  // Moves all values into the array, if they are dense.
  void try_extend_array();

  size_t slot_bits_ = kInitialSlotBits;
  std::vector<Slot> slots_{size_t{1} << slot_bits_};
  size_t used_slot_count_ = 0;
  uint32_t number_count_ = 0;
  int64_t minimum_ = INT64_MAX;
  int64_t maximum_ = INT64_MIN;
  uint64_t array_base_ = 0;
  std::vector<uint32_t> array_;  // the number of array_base_ + index, for all interned values in that range
};

// Numbers the values of one column, NULL included.
class ValueInterner {
 public:
  // is_join_column: the vectors come straight from the build side of a hash join.
  explicit ValueInterner(bool is_join_column) : is_join_column_(is_join_column) {}

  static bool supports_type(const duckdb::LogicalType& type);

  // Writes the number of each row.
  void intern_values(duckdb::Vector& vector, std::span<uint32_t> numbers);
  uint32_t get_number_count() const { return integers_.get_number_count(); }
  size_t get_memory_bytes() const;

 private:
  // Its size and four overlapping words identify a string of up to 32 bytes.
  struct ShortString {
    std::array<uint64_t, 4> words{};
    uint32_t size = UINT32_MAX;
    uint32_t number = 0;
  };

  struct InlinedString {
    std::array<uint64_t, 2> words{UINT64_MAX};
    uint32_t number = 0;
  };

  template <typename Value>
  void intern_rows(duckdb::Vector& vector, std::span<uint32_t> numbers);
  // Returns false, and does nothing, unless all strings are stored inside their string_t.
  bool intern_inlined_strings(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> numbers);
  // Returns false, and does nothing, unless the vector is a slice of a join's large array.
  bool intern_joined_strings(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> numbers);
  uint32_t intern_null();
  uint32_t intern_value(int64_t value);
  uint32_t intern_value(const duckdb::string_t& value);
  uint32_t intern_string(std::string_view value);

  IntegerInterner integers_;  // it also supplies the numbers of strings and NULL
  uint32_t null_number_ = kNoNumber;
  absl::flat_hash_map<std::string, uint32_t> strings_;
  size_t string_bytes_ = 0;
  // Direct-mapped caches of strings_. The second is by the two words of an inlined string_t.
  std::vector<ShortString> short_strings_;
  std::vector<InlinedString> inlined_strings_;
  // For the latest dictionary vector: the number of each entry, or kNoNumber if it is not known yet.
  std::string dictionary_id_;
  std::vector<uint32_t> dictionary_numbers_;
  bool is_join_column_;
  // The same for the array of the join.
  const void* join_array_ = nullptr;
  std::vector<uint32_t> join_numbers_;
};

class GroupInterner {
 public:
  // join_columns has the argument of each column's ValueInterner.
  explicit GroupInterner(const std::vector<bool>& join_columns)
      : columns_(join_columns.begin(), join_columns.end()), prefixes_(join_columns.size() - 1) {}

  // Writes the group number of each row of the leading columns. Returns a row of each new group, in the
  // order of their numbers.
  std::vector<uint32_t> intern_groups(duckdb::DataChunk& columns, std::span<uint32_t> groups);
  size_t get_memory_bytes() const;

 private:
  uint32_t get_group_count() const {
    return prefixes_.empty() ? columns_[0].get_number_count() : prefixes_.back().get_number_count();
  }

  std::vector<ValueInterner> columns_;
  // prefixes_[i] numbers the combinations of columns 0 to i + 1.
  std::vector<IntegerInterner> prefixes_;
};

}  // namespace sidedb
