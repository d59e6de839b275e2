// Functions and operators that return a changed copy of a jsonb.
#include <absl/container/flat_hash_set.h>

#include "sql/functions/function.h"
#include "types/array.h"
#include "types/json_text.h"

namespace sidedb {
namespace {

using enum TypeId;
using Parts = std::vector<std::string_view>;

// The inverse of split_json_container(). The text is canonical if the parts are, and the keys are in order.
std::string join_parts(bool is_object, const Parts& parts) {
  std::string text = is_object ? "{" : "[";
  for (size_t i = 0; i < parts.size(); ++i)
    text.append(i == 0 ? "" : is_object && i % 2 == 1 ? ": " : ", ").append(parts[i]);
  text += is_object ? '}' : ']';
  return text;
}

Status check_is_container(const FunctionCall& call) {
  if (is_json_container(call.get_string(0))) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "cannot apply {} to a scalar", call.expression.function->name);
}

// The second argument, of a call whose first must be a container.
Result<std::vector<Value>> list_text_elements(const FunctionCall& call) {
  if (ArrayReader(call.get_string(1)).get_dimensions().size() > 1)
    return Error{ErrorCode::kArraySubscriptError, "wrong number of array subscripts"};
  SIDEDB_TRY(check_is_container(call));
  return list_array_elements(kText, call.arguments[1]);
}

// Two objects are merged. Otherwise an operand that is not an array counts as an array of one element.
Result<Value> concatenate_documents(const FunctionCall& call) {
  const bool is_object = call.get_string(0).starts_with('{') && call.get_string(1).starts_with('{');
  Parts parts;
  for (const Value& operand : call.arguments) {
    const std::string_view document = operand.get_string();
    std::ranges::copy(is_object || document.starts_with('[') ? split_json_container(document) : Parts{document},
                      std::back_inserter(parts));
  }
  return parse_text_value(kJsonb, join_parts(is_object, parts));
}

// Removes the members of an object that have one of keys, or the equal strings of an array.
Value remove_matching_parts(std::string_view document, std::span<const Value> keys) {
  absl::flat_hash_set<std::string> literals;
  for (const Value& key : keys) {
    std::string literal;
    if (!key.is_null()) append_json_string(literal, key.get_string());
    literals.insert(std::move(literal));
  }
  const Parts parts = split_json_container(document);
  const bool is_object = document.starts_with('{');
  const ptrdiff_t step = is_object ? 2 : 1;
  Parts kept_parts;
  for (auto part = parts.begin(); part != parts.end(); part += step) {
    if (!literals.contains(*part)) kept_parts.insert(kept_parts.end(), part, part + step);
  }
  return Value::make_string(join_parts(is_object, kept_parts));
}

Result<Value> remove_key(const FunctionCall& call) {
  SIDEDB_TRY(check_is_container(call));
  return remove_matching_parts(call.get_string(0), call.arguments.subspan(1));
}

Result<Value> remove_keys(const FunctionCall& call) {
  SIDEDB_ASSIGN(const std::vector<Value> keys, list_text_elements(call));
  return remove_matching_parts(call.get_string(0), keys);
}

enum class EditKind : uint8_t { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

struct Edit {
  EditKind kind;
  std::string_view new_value;

  bool creates_missing_part() const { return kind >= EditKind::kReplaceOrCreate; }
  bool is_insertion() const { return kind >= EditKind::kInsertBefore; }
};

// A negative index counts from the end. A missing element is created at the nearer end.
void edit_element(Parts& elements, int64_t index, const Edit& edit) {
  if (index < 0) index += std::ssize(elements);
  const bool exists = index >= 0 && index < std::ssize(elements);
  if (exists && edit.kind == EditKind::kDelete) {
    elements.erase(elements.begin() + index);
  } else if (exists && !edit.is_insertion()) {
    elements[index] = edit.new_value;
  } else if (edit.creates_missing_part()) {
    if (edit.kind == EditKind::kInsertAfter) ++index;
    elements.insert(elements.begin() + std::clamp<int64_t>(index, 0, std::ssize(elements)), edit.new_value);
  }
}

Result<Value> remove_element(const FunctionCall& call) {
  if (!call.get_string(0).starts_with('['))
    return Error{ErrorCode::kInvalidParameterValue, "cannot delete from an object or a scalar using an integer index"};
  Parts elements = split_json_container(call.get_string(0));
  edit_element(elements, call.get_integer(1), {EditKind::kDelete});
  return Value::make_string(join_parts(false, elements));
}

// path is not empty. A new key is appended, so the result is not canonical.
Result<std::string> edit_path(std::string_view document, std::span<const Value> path, const Edit& edit);

Result<std::string> edit_nested_part(bool is_object, Parts& parts, size_t index, std::span<const Value> path,
                                     const Edit& edit) {
  if (index >= parts.size()) return join_parts(is_object, parts);
  SIDEDB_ASSIGN(const std::string edited_part, edit_path(parts[index], path.subspan(1), edit));
  parts[index] = edited_part;
  return join_parts(is_object, parts);
}

Result<std::string> edit_object(Parts parts, std::span<const Value> path, const Edit& edit) {
  auto member = parts.begin();
  while (member != parts.end() && !is_json_string_equal(*member, path[0].get_string())) member += 2;
  if (path.size() > 1) return edit_nested_part(true, parts, member - parts.begin() + 1, path, edit);
  std::string new_key;
  if (member == parts.end()) {
    append_json_string(new_key, path[0].get_string());
    if (edit.creates_missing_part()) parts.insert(member, {new_key, edit.new_value});
  } else if (edit.is_insertion()) {
    return Error{ErrorCode::kInvalidParameterValue, "cannot replace existing key"};
  } else if (edit.kind == EditKind::kDelete) {
    parts.erase(member, member + 2);
  } else {
    member[1] = edit.new_value;
  }
  return join_parts(true, parts);
}

Result<std::string> edit_path(std::string_view document, std::span<const Value> path, const Edit& edit) {
  if (path[0].is_null()) return Error{ErrorCode::kNullValueNotAllowed, "path element is null"};
  if (!is_json_container(document)) return std::string(document);
  Parts parts = split_json_container(document);
  if (document.starts_with('{')) return edit_object(std::move(parts), path, edit);
  const std::optional<int32_t> index = parse_json_index(path[0].get_string());
  if (!index) {
    return make_error(ErrorCode::kInvalidTextRepresentation, "path element is not an integer: \"{}\"",
                      path[0].get_string());
  }
  if (path.size() > 1) return edit_nested_part(false, parts, *index + (*index < 0 ? std::ssize(parts) : 0), path, edit);
  edit_element(parts, *index, edit);
  return join_parts(false, parts);
}

Result<Value> apply_edit(const FunctionCall& call, const Edit& edit) {
  SIDEDB_ASSIGN(const std::vector<Value> path, list_text_elements(call));
  const bool is_empty = call.get_string(0).size() == 2;
  if (path.empty() || (is_empty && !edit.creates_missing_part())) return call.arguments[0];
  SIDEDB_ASSIGN(const std::string text, edit_path(call.get_string(0), path, edit));
  return parse_text_value(kJsonb, text);
}

Result<Value> remove_path(const FunctionCall& call) { return apply_edit(call, {EditKind::kDelete}); }

Result<Value> set_path(const FunctionCall& call) {
  const bool creates = call.arguments.size() == 3 || call.arguments[3].get_boolean();
  return apply_edit(call, {creates ? EditKind::kReplaceOrCreate : EditKind::kReplace, call.get_string(2)});
}

Result<Value> insert_at_path(const FunctionCall& call) {
  const bool is_after = call.arguments.size() == 4 && call.arguments[3].get_boolean();
  return apply_edit(call, {is_after ? EditKind::kInsertAfter : EditKind::kInsertBefore, call.get_string(2)});
}

}  // namespace

void register_jsonb_modification_functions(FunctionRegistry& registry) {
  registry.add_function({"||", {kJsonb, kJsonb}, kJsonb, concatenate_documents});
  registry.add_function({"-", {kJsonb, kText}, kJsonb, remove_key});
  registry.add_function({"-", {kJsonb, kTextArray}, kJsonb, remove_keys});
  registry.add_function({"-", {kJsonb, kInteger}, kJsonb, remove_element});
  registry.add_function({"#-", {kJsonb, kTextArray}, kJsonb, remove_path});
  for (const auto& [name, compute] : {std::pair{"jsonb_set", &set_path}, {"jsonb_insert", &insert_at_path}})
    registry.add_with_optional_parameters({name, {kJsonb, kTextArray, kJsonb, kBoolean}, kJsonb, compute}, 1);
}

}  // namespace sidedb
