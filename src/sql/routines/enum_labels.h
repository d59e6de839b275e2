// An enum value contains its label, and a plan's constants have the labels of the catalog that it was bound with. A
// routine's statements may be bound before and after a RENAME VALUE, so values get the labels of each plan that they
// enter.
#pragma once

#include "catalog/catalog.h"
#include "types/value.h"

namespace sidedb {

// Gives the enum values in value, also those in arrays and records, the labels that they have in user_objects. A value
// that is not defined there is unchanged.
Status update_enum_labels(const SharedMap<ObjectId, UserObjectPointer>& user_objects, TypeId type, Value& value);

}  // namespace sidedb
