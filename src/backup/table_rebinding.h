// Turns the definition of an archived table into one that means the same in the catalog of another position or cluster.
#pragma once

#include "backup/archived_objects.h"
#include "protocol/restore_messages.h"

namespace sidedb {

// The table of step and its sequences have the ids of the source. They get the next free ids of the target, and refer
// to its objects. kUndefinedObject if the target lacks one.
Result<FinishTableRestore> rebind_table(const ArchivedObjects& objects, FinishTableRestore step);

}  // namespace sidedb
