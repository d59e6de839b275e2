// The steps between the opening of a load and its first map task.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// For columns that take a sequence's values: counts the records of every split and reserves one range per sequence. So
// the values follow the input's order, and a repeated map task produces the same rows.
Task<Status> assign_sequence_values(LoadContext& context);

// Samples the input, trains its shared symbols and plans the partitions. Starts context.shard_preparation.
Task<Status> choose_partitions(LoadContext& context);

}  // namespace sidedb
