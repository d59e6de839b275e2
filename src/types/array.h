// Arrays. The Value and the cell of an array are the same string, which is a stored format:
//
//   varint dimension count; per dimension a varint length and a zigzag varint lower bound; then, in row-major order,
//   each element as its CellKind byte, followed by a zigzag varint (kInteger) or a length-prefixed string (kBytes)
//
// Elements are the cells of the element type without a modifier. An empty array has no dimensions.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "types/cell.h"

namespace sidedb {

constexpr size_t kMaximumArrayDimensions = 6;

struct ArrayDimension {
  int64_t length = 0;
  int64_t lower_bound = 1;

  int64_t get_upper_bound() const { return lower_bound + length - 1; }
  bool operator==(const ArrayDimension&) const = default;
};
using ArrayDimensions = absl::InlinedVector<ArrayDimension, 2>;

// Iterates over the elements of an encoded array, which must outlive the reader and the cells.
class ArrayReader {
 public:
  explicit ArrayReader(std::string_view array);

  const ArrayDimensions& get_dimensions() const { return dimensions_; }
  int64_t get_element_count() const;
  bool is_at_end() const { return reader_.is_at_end(); }

  Cell read_cell() {
    Cell cell{reader_.read_fixed<CellKind>()};
    if (cell.kind == CellKind::kInteger) cell.integer = decode_zigzag(reader_.read_varint());
    if (cell.kind == CellKind::kBytes) cell.bytes = reader_.read_length_prefixed();
    return cell;
  }
  Value read_value(TypeId element_type) { return convert_cell_to_value({element_type}, read_cell()); }

 private:
  ByteReader reader_;
  ArrayDimensions dimensions_;
};

// Collects elements. Beyond kMaximumValueBytes it discards them, and build_array() fails with kProgramLimitExceeded.
class ArrayBuilder {
 public:
  void append_cell(const Cell& cell);
  void append_value(TypeId element_type, const Value& value);
  // Appends every element of an encoded array.
  void append_elements(std::string_view array);
  bool is_full() const { return cells_.size() > kMaximumValueBytes; }

  // A one-dimensional array.
  Result<Value> build_array(int64_t lower_bound = 1) const;
  // The product of the lengths in dimensions is the number of elements.
  Result<Value> build_array(const ArrayDimensions& dimensions) const;

 private:
  std::string cells_;
  int64_t element_count_ = 0;
  CellArena arena_;
};

// kProgramLimitExceeded beyond kMaximumArrayDimensions.
Status check_dimension_count(size_t dimension_count);
// The elements of all dimensions. array is not NULL.
std::vector<Value> list_array_elements(TypeId element_type, const Value& array);
// A one-dimensional array.
Result<Value> make_array(TypeId element_type, std::span<const Value> elements);
// An array with one more dimension than subarrays, as ARRAY[subarray, ...].
Result<Value> stack_arrays(std::span<const Value> subarrays);
// An array of the same dimensions, whose elements of target_type are converted from those that are not NULL.
Result<Value> transform_array(TypeId source_type, TypeId target_type, std::string_view array,
                              absl::FunctionRef<Result<Value>(Value)> convert_element);

// NULL equals NULL and is greatest.
std::weak_ordering compare_array_elements(TypeId element_type, const Cell& left, const Cell& right);
// By the elements, and then by list_shape_fields().
std::weak_ordering compare_arrays(TypeId element_type, std::string_view left, std::string_view right);
std::vector<int64_t> list_shape_fields(const ArrayReader& array);

}  // namespace sidedb
