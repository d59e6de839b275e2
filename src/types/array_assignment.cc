#include "types/array_assignment.h"

#include <algorithm>

namespace sidedb {

Result<Value> assign_array_element(TypeId element_type, const Value& array, std::span<const Value> subscripts,
                                   const Value& element) {
  if (std::ranges::any_of(subscripts, &Value::is_null))
    return Error{ErrorCode::kNullValueNotAllowed, "array subscript in assignment must not be null"};
  SIDEDB_TRY(check_dimension_count(subscripts.size()));
  const Value old_array = array.is_null() ? *ArrayBuilder().build_array() : array;
  ArrayReader reader(old_array.get_string());
  ArrayDimensions dimensions = reader.get_dimensions();
  if (reader.get_element_count() == 0) {
    dimensions.clear();
    for (const Value& subscript : subscripts) dimensions.push_back({1, subscript.get_integer()});
  }
  if (dimensions.size() != subscripts.size())
    return Error{ErrorCode::kArraySubscriptError, "wrong number of array subscripts"};
  int64_t prepended_count = 0;
  if (dimensions.size() == 1) {
    const int64_t subscript = subscripts[0].get_integer();
    prepended_count = std::max<int64_t>(dimensions[0].lower_bound - subscript, 0);
    const int64_t lower_bound = dimensions[0].lower_bound - prepended_count;
    dimensions[0] = {std::max(dimensions[0].get_upper_bound(), subscript) - lower_bound + 1, lower_bound};
  }
  int64_t position = 0;
  int64_t element_count = 1;
  for (size_t i = 0; i < dimensions.size(); ++i) {
    const int64_t offset = subscripts[i].get_integer() - dimensions[i].lower_bound;
    if (offset < 0 || offset >= dimensions[i].length)
      return Error{ErrorCode::kArraySubscriptError, "array subscript out of range"};
    position = position * dimensions[i].length + offset;
    element_count *= dimensions[i].length;
  }
  ArrayBuilder builder;
  for (int64_t i = 0; i < element_count && !builder.is_full(); ++i) {
    const Cell cell = i < prepended_count || reader.is_at_end() ? Cell::make_null() : reader.read_cell();
    if (i == position) builder.append_value(element_type, element);
    if (i != position) builder.append_cell(cell);
  }
  return builder.is_full() ? builder.build_array() : builder.build_array(dimensions);
}

}  // namespace sidedb
