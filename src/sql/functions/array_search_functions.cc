// Functions and operators that compare the elements of arrays.
#include <absl/container/flat_hash_set.h>

#include "common/interruption.h"
#include "sql/functions/overload_resolution.h"
#include "sql/parser/parse_nodes.h"
#include "types/array.h"
#include "types/sort_key.h"

namespace sidedb {
namespace {

using enum TypeId;

// Each comparison may read all of a long key, so a search can take quadratic time.
Result<bool> are_elements_equal(TypeId type, const Cell& element, const Cell& key) {
  if (!has_integer_values(type)) SIDEDB_TRY(check_interruption());
  return compare_array_elements(type, element, key) == 0;
}

Result<bool> has_element(TypeId type, std::string_view array, const Cell& key) {
  for (ArrayReader reader(array); !reader.is_at_end();) {
    SIDEDB_ASSIGN(const bool is_equal, are_elements_equal(type, reader.read_cell(), key));
    if (is_equal) return true;
  }
  return false;
}

// Tests whether the array at kSearchedIndex has every element of the other array, or some element.
template <size_t kSearchedIndex, bool kRequiresEveryElement>
Result<Value> test_containment(const FunctionCall& call) {
  // Hashing costs more than this many linear searches.
  constexpr int64_t kMaximumLinearSearchCount = 8;
  const TypeId type = get_element_type(call.get_argument_type(0));
  SIDEDB_TRY(check_comparable_type(type));
  const std::string_view searched = call.get_string(kSearchedIndex);
  ArrayReader keys(call.get_string(1 - kSearchedIndex));
  absl::flat_hash_set<std::string> sort_keys;
  if (keys.get_element_count() > kMaximumLinearSearchCount) {
    for (ArrayReader reader(searched); !reader.is_at_end();)
      sort_keys.insert(build_sort_key(type, reader.read_value(type)));
  }
  while (!keys.is_at_end()) {
    const Cell key = keys.read_cell();
    bool is_found = !is_null_cell(key);
    if (is_found && !sort_keys.empty()) {
      is_found = sort_keys.contains(build_sort_key(type, convert_cell_to_value({type}, key)));
    } else if (is_found) {
      SIDEDB_ASSIGN(is_found, has_element(type, searched, key));
    }
    if (is_found != kRequiresEveryElement) return Value::make_boolean(is_found);
  }
  return Value::make_boolean(kRequiresEveryElement);
}

// Passes each element of the first argument to visit, with whether it is not distinct from the second argument.
Status visit_matches(const FunctionCall& call, ArrayReader& reader, absl::FunctionRef<void(const Cell&, bool)> visit) {
  const TypeId type = call.get_argument_type(1);
  if (!reader.is_at_end()) SIDEDB_TRY(check_comparable_type(type));
  CellArena arena;
  const Cell key = convert_value_to_cell({type}, call.arguments[1], arena);
  while (!reader.is_at_end()) {
    const Cell cell = reader.read_cell();
    SIDEDB_ASSIGN(const bool is_equal, are_elements_equal(type, cell, key));
    visit(cell, is_equal);
  }
  return Ok{};
}

// Of an array with at most one dimension.
Result<int64_t> get_lower_bound(const FunctionCall& call, const ArrayReader& reader) {
  if (reader.get_dimensions().size() > 1)
    return make_unsupported_error(fmt::format("{} of a multidimensional array", call.expression.function->name));
  return reader.is_at_end() ? 1 : reader.get_dimensions()[0].lower_bound;
}

Result<Value> find_positions(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Value();
  ArrayReader reader(call.get_string(0));
  SIDEDB_ASSIGN(int64_t subscript, get_lower_bound(call, reader));
  ArrayBuilder positions;
  SIDEDB_TRY(visit_matches(call, reader, [&](const Cell& /*cell*/, bool is_match) {
    if (is_match) positions.append_cell(Cell::make_integer(subscript));
    ++subscript;
  }));
  return positions.build_array();
}

Result<Value> find_first_position(const FunctionCall& call) {
  if (call.arguments[0].is_null() || ArrayReader(call.get_string(0)).is_at_end()) return Value();
  SIDEDB_ASSIGN(const Value positions, find_positions(call));
  ArrayReader reader(positions.get_string());
  const bool has_start = call.arguments.size() == 3;
  if (has_start && call.arguments[2].is_null() && (!call.arguments[1].is_null() || !reader.is_at_end()))
    return Error{ErrorCode::kNullValueNotAllowed, "initial position must not be null"};
  while (!reader.is_at_end()) {
    const int64_t position = reader.read_cell().integer;
    if (!has_start || position >= call.get_integer(2)) return Value::make_integer(position);
  }
  return Value();
}

Result<Value> remove_elements(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Value();
  ArrayReader reader(call.get_string(0));
  SIDEDB_ASSIGN(const int64_t lower_bound, get_lower_bound(call, reader));
  ArrayBuilder builder;
  SIDEDB_TRY(visit_matches(call, reader, [&](const Cell& cell, bool is_match) {
    if (!is_match) builder.append_cell(cell);
  }));
  return builder.build_array(lower_bound);
}

Result<Value> replace_elements(const FunctionCall& call) {
  if (call.arguments[0].is_null()) return Value();
  ArrayReader reader(call.get_string(0));
  CellArena arena;
  const Cell replacement = convert_value_to_cell({call.get_argument_type(2)}, call.arguments[2], arena);
  ArrayBuilder builder;
  SIDEDB_TRY(visit_matches(
      call, reader, [&](const Cell& cell, bool is_match) { builder.append_cell(is_match ? replacement : cell); }));
  return builder.build_array(reader.get_dimensions());
}

}  // namespace

void register_array_search_functions(FunctionRegistry& registry) {
  constexpr uint8_t kAcceptsNull = Function::kAcceptsNull;
  constexpr TypeId kArray = kAnyCompatibleArray;
  registry.add_function({"@>", {kAnyArray, kAnyArray}, kBoolean, test_containment<0, true>});
  registry.add_function({"<@", {kAnyArray, kAnyArray}, kBoolean, test_containment<1, true>});
  registry.add_function({"&&", {kAnyArray, kAnyArray}, kBoolean, test_containment<0, false>});
  registry.add_function({"array_positions", {kArray, kAnyCompatible}, kIntegerArray, find_positions, kAcceptsNull});
  registry.add_with_optional_parameters(
      {"array_position", {kArray, kAnyCompatible, kInteger}, kInteger, find_first_position, kAcceptsNull}, 1);
  registry.add_function({"array_remove", {kArray, kAnyCompatible}, kArray, remove_elements, kAcceptsNull});
  registry.add_function(
      {"array_replace", {kArray, kAnyCompatible, kAnyCompatible}, kArray, replace_elements, kAcceptsNull});
}

}  // namespace sidedb
