#include "sql/routines/enum_labels.h"

#include <algorithm>

#include "types/enum_value.h"
#include "types/record.h"

namespace sidedb {
namespace {

bool may_contain_enum(TypeId type) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return is_enum_type(scalar_type) || scalar_type == TypeId::kRecord;
}

Status update_enum_label(const SharedMap<ObjectId, UserObjectPointer>& user_objects, TypeId type, Value& value,
                         UndefinedEnumValue policy) {
  const auto object = user_objects.find(ObjectId((static_cast<uint32_t>(type) - kFirstUserOid) / kOidsPerObject));
  if (object == user_objects.end() || object->second->get_enum() == nullptr) return Ok{};
  const std::vector<EnumLabel>& labels = object->second->get_enum()->labels;
  const std::string_view bytes = value.get_string();
  const std::string_view sort_key = bytes.substr(0, bytes.find(' '));
  const auto label = std::ranges::lower_bound(labels, sort_key, {}, &EnumLabel::sort_key);
  if (label == labels.end() || label->sort_key != sort_key) {
    // Large statements of 405b6710 have stored values without a key.
    if (policy == UndefinedEnumValue::kKeep || sort_key.empty()) return Ok{};
    return make_error(ErrorCode::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
                      object->second->name, get_enum_label(bytes));
  }
  if (label->name != get_enum_label(bytes))
    value = Value::make_string(label->sort_key + make_unresolved_enum(label->name));
  return Ok{};
}

}  // namespace

Status update_enum_labels(const SharedMap<ObjectId, UserObjectPointer>& user_objects, TypeId type, Value& value,
                          UndefinedEnumValue policy) {
  if (!may_contain_enum(type) || value.is_null()) return Ok{};
  if (is_enum_type(type)) return update_enum_label(user_objects, type, value, policy);
  if (type == TypeId::kRecord) {
    std::vector<RecordField> fields = list_record_fields(value);
    if (std::ranges::none_of(fields, may_contain_enum, &RecordField::type)) return Ok{};
    for (RecordField& field : fields) SIDEDB_TRY(update_enum_labels(user_objects, field.type, field.value, policy));
    SIDEDB_ASSIGN(value, make_record(fields));
  } else {
    const TypeId element_type = get_element_type(type);
    const auto update_element = [&](Value element) -> Result<Value> {
      SIDEDB_TRY(update_enum_labels(user_objects, element_type, element, policy));
      return element;
    };
    SIDEDB_ASSIGN(value, transform_array(element_type, element_type, value.get_string(), update_element));
  }
  return Ok{};
}

}  // namespace sidedb
