#include "types/array.h"

#include "common/interruption.h"
#include "types/input_error.h"
#include "types/sort_key.h"

namespace sidedb {

ArrayReader::ArrayReader(std::string_view array) : reader_(array) {
  dimensions_.resize(std::min<size_t>(reader_.read_varint(), kMaximumArrayDimensions));
  for (ArrayDimension& dimension : dimensions_) {
    dimension.length = static_cast<int64_t>(reader_.read_varint());
    dimension.lower_bound = decode_zigzag(reader_.read_varint());
  }
}

int64_t ArrayReader::get_element_count() const {
  int64_t element_count = dimensions_.empty() ? 0 : 1;
  for (const ArrayDimension& dimension : dimensions_) element_count *= dimension.length;
  return element_count;
}

void ArrayBuilder::append_cell(const Cell& cell) {
  ++element_count_;
  if (is_full()) return;
  cells_.push_back(static_cast<char>(cell.kind));
  if (cell.kind == CellKind::kInteger) append_varint(cells_, encode_zigzag(cell.integer));
  if (cell.kind == CellKind::kBytes) append_length_prefixed(cells_, cell.bytes);
}

void ArrayBuilder::append_value(TypeId element_type, const Value& value) {
  arena_.clear();
  append_cell(convert_value_to_cell({element_type}, value, arena_));
}

void ArrayBuilder::append_elements(std::string_view array) {
  for (ArrayReader reader(array); !reader.is_at_end();) append_cell(reader.read_cell());
}

Result<Value> ArrayBuilder::build_array(int64_t lower_bound) const {
  return build_array(ArrayDimensions{{element_count_, lower_bound}});
}

Result<Value> ArrayBuilder::build_array(const ArrayDimensions& dimensions) const {
  SIDEDB_TRY(check_dimension_count(dimensions.size()));
  if (element_count_ == 0) return Value::make_string(std::string(1, '\0'));
  std::string array;
  append_varint(array, dimensions.size());
  for (const ArrayDimension& dimension : dimensions) {
    if (!std::in_range<int32_t>(dimension.lower_bound) || !std::in_range<int32_t>(dimension.get_upper_bound() + 1))
      return make_error(ErrorCode::kProgramLimitExceeded, "array lower bound is too large: {}", dimension.lower_bound);
    append_varint(array, dimension.length);
    append_varint(array, encode_zigzag(dimension.lower_bound));
  }
  SIDEDB_TRY(check_value_size(array.size() + cells_.size()));
  array += cells_;
  return Value::make_string(std::move(array));
}

Status check_dimension_count(size_t dimension_count) {
  if (dimension_count <= kMaximumArrayDimensions) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed ({})",
                    kMaximumArrayDimensions);
}

std::vector<Value> list_array_elements(TypeId element_type, const Value& array) {
  ArrayReader reader(array.get_string());
  std::vector<Value> elements;
  elements.reserve(reader.get_element_count());
  while (!reader.is_at_end()) elements.push_back(reader.read_value(element_type));
  return elements;
}

Result<Value> make_array(TypeId element_type, std::span<const Value> elements) {
  ArrayBuilder builder;
  for (const Value& element : elements) builder.append_value(element_type, element);
  return builder.build_array();
}

Result<Value> stack_arrays(std::span<const Value> subarrays) {
  const auto get_dimensions = [](const Value& array) {
    return array.is_null() ? ArrayDimensions() : ArrayReader(array.get_string()).get_dimensions();
  };
  ArrayDimensions dimensions = subarrays.empty() ? ArrayDimensions() : get_dimensions(subarrays.front());
  ArrayBuilder builder;
  for (const Value& subarray : subarrays) {
    if (get_dimensions(subarray) != dimensions) {
      return Error{ErrorCode::kArraySubscriptError,
                   "multidimensional arrays must have array expressions with matching dimensions"};
    }
    if (!subarray.is_null()) builder.append_elements(subarray.get_string());
  }
  dimensions.insert(dimensions.begin(), ArrayDimension{std::ssize(subarrays)});
  return builder.build_array(dimensions);
}

Result<Value> transform_array(TypeId source_type, TypeId target_type, std::string_view array,
                              absl::FunctionRef<Result<Value>(Value)> convert_element) {
  ArrayReader reader(array);
  ArrayBuilder builder;
  while (!reader.is_at_end() && !builder.is_full()) {
    SIDEDB_TRY(check_interruption());
    Value element = reader.read_value(source_type);
    if (!element.is_null()) {
      SIDEDB_ASSIGN(element, convert_element(std::move(element)));
    }
    builder.append_value(target_type, element);
  }
  return builder.build_array(reader.get_dimensions());
}

std::weak_ordering compare_array_elements(TypeId element_type, const Cell& left, const Cell& right) {
  if (left.kind == right.kind) {
    if (has_integer_values(element_type)) return left.integer <=> right.integer;
    if (element_type == TypeId::kText || element_type == TypeId::kUuid) return left.bytes <=> right.bytes;
    if (element_type == TypeId::kNumeric && left.kind == CellKind::kBytes)
      return compare_numeric_texts(left.bytes, right.bytes);
  }
  return compare_values(element_type, convert_cell_to_value({element_type}, left),
                        convert_cell_to_value({element_type}, right));
}

std::weak_ordering compare_arrays(TypeId element_type, std::string_view left, std::string_view right) {
  ArrayReader left_reader(left);
  ArrayReader right_reader(right);
  while (!left_reader.is_at_end() && !right_reader.is_at_end()) {
    const auto order = compare_array_elements(element_type, left_reader.read_cell(), right_reader.read_cell());
    if (order != 0) return order;
  }
  if (left_reader.get_dimensions() == right_reader.get_dimensions()) return std::weak_ordering::equivalent;
  return list_shape_fields(left_reader) <=> list_shape_fields(right_reader);
}

std::vector<int64_t> list_shape_fields(const ArrayReader& array) {
  std::vector<int64_t> fields = {array.get_element_count(), std::ssize(array.get_dimensions())};
  for (const ArrayDimension& dimension : array.get_dimensions()) fields.push_back(dimension.length);
  for (const ArrayDimension& dimension : array.get_dimensions()) fields.push_back(dimension.lower_bound);
  return fields;
}

}  // namespace sidedb
