// Numbers the distinct combinations of a few columns' values, for one thread of one GROUP BY.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <duckdb/common/types/data_chunk.hpp>
#include <span>

namespace sidedb {

// Numbers integers from 0 in the order of their first use. It is a sparse hash table with linear probing, so that
// nearly every lookup is one multiplication and one comparison.
class IntegerInterner {
 public:
  uint32_t find_or_add(uint64_t value) {
    const Slot& slot = find_slot(value);
    return slot.number != kNoNumber ? slot.number : add_value(value);
  }

 private:
  static constexpr uint32_t kNoNumber = UINT32_MAX;
  struct Slot {
    uint64_t value = 0;
    uint32_t number = kNoNumber;
  };

  // The slot of value, or the empty one that it would take.
  Slot& find_slot(uint64_t value) {
    size_t index = value * 0x9e3779b97f4a7c15 >> (64 - slot_bits_);
    while (slots_[index].value != value && slots_[index].number != kNoNumber) index = (index + 1) & (slots_.size() - 1);
    return slots_[index];
  }
  uint32_t add_value(uint64_t value);

  size_t slot_bits_ = 8;
  std::vector<Slot> slots_{size_t{1} << slot_bits_};
  uint32_t value_count_ = 0;
};

// Numbers the values of one column, from 1; NULL is 0.
class ValueInterner {
 public:
  static bool supports_type(const duckdb::LogicalType& type);

  // Writes the number of each row.
  void intern_values(duckdb::Vector& vector, std::span<uint32_t> numbers);
  size_t get_string_bytes() const { return string_bytes_; }

 private:
  // Its size and four overlapping words identify a string of up to 32 bytes.
  struct ShortString {
    std::array<uint64_t, 4> words{};
    uint32_t size = UINT32_MAX;
    uint32_t number = 0;
  };

  template <typename Value>
  void intern_rows(duckdb::Vector& vector, std::span<uint32_t> numbers);
  uint32_t intern_value(int64_t value);
  uint32_t intern_value(const duckdb::string_t& value);
  uint32_t intern_string(std::string_view value);

  IntegerInterner integers_;
  absl::flat_hash_map<std::string, uint32_t> strings_;
  std::vector<ShortString> short_strings_;  // a direct-mapped cache of strings_
  size_t string_bytes_ = 0;
  // For the latest dictionary vector: the number of each entry, or 0 if it is not known yet.
  std::string dictionary_id_;
  std::vector<uint32_t> dictionary_numbers_;
};

class GroupInterner {
 public:
  static constexpr size_t kMaximumColumnCount = 4;
  // DuckDB groups by the entries of a dictionary only if it has fewer than 20,000.
  static constexpr size_t kMaximumGroupCount = 19'999;

  // Writes each row's group number, counted from 0, and appends the rows that begin a group to first_rows. Returns
  // false if there are too many groups or their strings are too long; no call may follow then.
  bool intern_groups(duckdb::DataChunk& columns, std::span<uint32_t> groups, std::vector<uint32_t>& first_rows);

 private:
  std::array<ValueInterner, kMaximumColumnCount> columns_;
  IntegerInterner groups_;  // of the values' numbers, at 16 bits each
  size_t group_count_ = 0;
};

}  // namespace sidedb
