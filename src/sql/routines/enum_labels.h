// An enum value contains its label, and a plan's constants have the labels of the catalog that it was bound with. A
// routine's statements may be bound before and after a RENAME VALUE, so values get the labels of each plan that they
// enter.
#pragma once

#include "catalog/catalog.h"
#include "types/value.h"

namespace sidedb {

// For a value that its type lacks: its ADD VALUE was rolled back, or is later than the definition.
enum class UndefinedEnumValue : uint8_t { kFail, kKeep };

// Gives the enum values in value, also those in arrays and records, the labels that they have in user_objects.
Status update_enum_labels(const SharedMap<ObjectId, UserObjectPointer>& user_objects, TypeId type, Value& value,
                          UndefinedEnumValue policy = UndefinedEnumValue::kFail);

}  // namespace sidedb
