// Bit-packed integer arrays with random access: value[i] = base + slope * i + divisor * packed[i], modulo 2^64.
#pragma once

#include <span>

#include "common/bytes.h"

namespace sidedb {

// Rows of a page in ascending order. Null indexes mean the first `count` rows.
struct RowSelection {
  const uint16_t* indexes = nullptr;
  size_t count = 0;

  size_t get_row(size_t position) const { return indexes == nullptr ? position : indexes[position]; }
};

struct IntegerRange {
  int64_t minimum;
  int64_t maximum;

  uint64_t get_extent() const { return static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum); }
};

// values must not be empty; it is overwritten. The count is not stored. Returns the range of values.
IntegerRange append_packed_integers(std::string& output, std::span<int64_t> values);

// A view of encoded bytes, which must be followed by 8 readable bytes; the checksum of a chunk provides them.
class PackedIntegers {
 public:
  PackedIntegers() = default;
  // Any number of equal values.
  explicit PackedIntegers(int64_t constant);
  // Malformed input sets reader.has_failed(); the object must then not be used.
  PackedIntegers(ByteReader& reader, size_t count) : PackedIntegers(reader, reader, 0, count) {}
  // A slice of an array, whose value 0 is the array's value first_index. bit_reader has the bytes that cover the slice.
  PackedIntegers(ByteReader& header_reader, ByteReader& bit_reader, size_t first_index, size_t count);

  uint32_t get_width() const { return width_; }
  bool is_constant() const { return width_ == 0 && slope_ == 0; }

  // Each value is the previous one plus 1.
  bool is_consecutive() const { return width_ == 0 && slope_ == 1; }

  int64_t get_value(size_t index) const {
    return static_cast<int64_t>(base_ + slope_ * index + divisor_ * get_packed_value(index));
  }

  // The sum of the first count values, modulo 2^32.
  uint32_t sum_values(size_t count) const;

  // Writes rows.count values, truncated to the output type.
  void decode_values(RowSelection rows, int64_t* output) const;
  void decode_values(RowSelection rows, uint32_t* output) const;

 private:
  uint64_t get_packed_value(size_t index) const {
    const size_t bit = index * width_ + first_bit_;
    return load_fixed<uint64_t>(data_ + bit / 8) >> bit % 8 & mask_;
  }

  template <typename Output>
  void decode_into(RowSelection rows, Output* output) const;

  const char* data_ = nullptr;
  uint64_t base_ = 0;
  uint64_t slope_ = 0;
  uint64_t divisor_ = 1;
  uint64_t mask_ = 0;
  uint32_t width_ = 0;
  uint32_t first_bit_ = 0;  // of value 0, in the first byte of data_
};

}  // namespace sidedb
