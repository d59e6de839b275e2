#pragma once

#include "common/error_reason.h"

namespace sidedb {

// With kDiskFull: the disk is that of one scan worker or loader, so another node may have room.
constexpr ErrorReason kSpillDiskFull{"write_spill_file"};

}  // namespace sidedb
