#include "sql/executor/key_search.h"

#include <algorithm>

#include "sql/executor/converted_bounds.h"
#include "sql/executor/row_buffer.h"
#include "sql/expression/evaluator.h"
#include "types/array.h"

namespace sidedb {
namespace {

struct KeyPart {
  std::string bytes;
  bool is_exact = true;  // false: the nearest value that the column can hold
};

// nullopt if value is beyond the range of a scaled numeric column.
std::optional<KeyPart> encode_key_part(const KeyPartFormat& format, Value value) {
  KeyPart part;
  if (is_scaled_numeric(format.type) && !value.is_null()) {
    Result<Value> rounded = apply_modifier(format.type, value, CastContext::kAssignment);
    if (!rounded) return std::nullopt;
    part.is_exact = *rounded == value;
    value = *std::move(rounded);
  }
  CellArena arena;
  append_key_part(part.bytes, format, convert_value_to_cell(format.type, value, arena));
  return part;
}

[[gnu::always_inline]] inline void append_equal_part(const KeyPartFormat& format, Value&& value, KeyList& parts) {
  if (value.is_null()) return;
  std::optional<KeyPart> part = encode_key_part(format, std::move(value));
  if (part && part->is_exact) parts.push_back(std::move(part->bytes));
}

Result<KeyList> encode_equality_values(const KeyEquality& equality, ExecutionContext& context) {
  KeyList parts;
  if (equality.values.empty() && equality.format.is_nullable) {
    parts.push_back(encode_key_part(equality.format, Value())->bytes);
  }
  for (const ExpressionPointer& expression : equality.values) {
    SIDEDB_ASSIGN(Value value, evaluate_synchronously(*expression, context));
    if (!equality.is_array || value.is_null()) {
      append_equal_part(equality.format, std::move(value), parts);
      continue;
    }
    const TypeId element_type = get_element_type(expression->type.id);
    ArrayReader reader(value.get_string());
    SIDEDB_TRY(BufferedByteCount(context).add_bytes(reader.get_element_count() * sizeof(std::string)));
    while (!reader.is_at_end()) append_equal_part(equality.format, reader.read_value(element_type), parts);
  }
  if (parts.size() < 2) return parts;
  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  return parts;
}

// Keeps the keys after or before those that start with key. Returns false if none remain.
bool restrict_range(KeyRange& range, const std::string& key, bool keeps_later_keys, bool is_inclusive) {
  const std::string boundary = keeps_later_keys == is_inclusive ? key : make_prefix_range(key).end;
  if (keeps_later_keys && boundary.empty()) return false;
  range = intersect_ranges(range, keeps_later_keys ? KeyRange{boundary, ""} : KeyRange{"", boundary});
  return !range.is_empty();
}

// Extends key, which ends with the exact value of bound, while the values are exact.
Status append_following_parts(const KeyBound& bound, ExecutionContext& context, std::string& key) {
  for (const auto& [format, expression] : bound.following_parts) {
    SIDEDB_ASSIGN(Value value, evaluate_synchronously(*expression, context));
    KeyList parts;
    append_equal_part(format, std::move(value), parts);
    if (parts.empty()) break;
    key += parts[0];
  }
  return Ok{};
}

}  // namespace

void KeySearch::visit_values(absl::FunctionRef<void(ExpressionPointer&)> visit) {
  for (KeyEquality& equality : equalities) std::ranges::for_each(equality.values, visit);
  for (KeyBound& bound : bounds) {
    if (bound.value) visit(bound.value);
    for (auto& [format, value] : bound.following_parts) visit(value);
  }
}

bool KeySearch::is_single_key() const {
  return is_point_lookup && std::ranges::all_of(equalities, &KeyEquality::has_single_value);
}

Result<KeyList> compute_key_prefixes(std::span<const KeyEquality> equalities, ExecutionContext& context) {
  if (equalities.empty()) return KeyList(1);
  const DetachableSection section;
  if (equalities.size() == 1) return encode_equality_values(equalities.front(), context);
  SIDEDB_ASSIGN(KeyList prefixes, encode_equality_values(equalities.front(), context));
  for (const KeyEquality& equality : equalities.subspan(1)) {
    SIDEDB_ASSIGN(const KeyList parts, encode_equality_values(equality, context));
    KeyList combinations;
    BufferedByteCount bytes(context);
    for (const std::string& prefix : prefixes) {
      for (const std::string& part : parts) {
        combinations.push_back(prefix + part);
        if (combinations.size() > 1) SIDEDB_TRY(bytes.add_bytes(sizeof(std::string) + combinations.back().size()));
      }
    }
    prefixes = std::move(combinations);
  }
  return prefixes;
}

Result<std::optional<KeyRange>> compute_key_range(const KeySearch& search, const std::string& prefix,
                                                  ExecutionContext& context) {
  const KeyPartFormat& format = search.bound_format;
  KeyRange range = make_prefix_range(prefix);
  if (!search.bounds.empty() && format.is_nullable &&
      !restrict_range(range, prefix + encode_key_part(format, Value())->bytes, format.is_null_first(), false)) {
    return std::nullopt;
  }
  for (const KeyBound& bound : search.bounds) {
    if (!bound.value) continue;
    SIDEDB_ASSIGN(Value value, evaluate_synchronously(*bound.value, context));
    if (value.is_null()) return std::nullopt;
    if (bound.needs_conversion) {
      std::optional<Value> converted =
          convert_bound(format.type.id, bound.value->type.id, value, bound.is_lower, context.get_text_options());
      if (!converted) continue;
      value = *std::move(converted);
    }
    const std::optional<KeyPart> part = encode_key_part(format, std::move(value));
    if (!part) continue;
    std::string key = prefix + part->bytes;
    if (part->is_exact) SIDEDB_TRY(append_following_parts(bound, context, key));
    if (!restrict_range(range, key, bound.is_lower != format.is_descending, bound.is_inclusive || !part->is_exact)) {
      return std::nullopt;
    }
  }
  return range;
}

}  // namespace sidedb
