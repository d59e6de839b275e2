// The parts of an OVER clause.
#pragma once

#include "sql/parser/parse_nodes.h"

namespace sidedb {

// The bits of WindowDef::frame_options. The bit of a frame's end is twice that of the same start.
enum FrameOption : int32_t {
  kExplicitFrame = 0x1,
  kRangeMode = 0x2,
  kRowsMode = 0x4,
  kStartsUnboundedPreceding = 0x20,
  kStartsUnboundedFollowing = 0x80,
  kStartsAtCurrentRow = 0x200,
  kStartsOffsetPreceding = 0x800,
  kStartsOffsetFollowing = 0x2000,
  kExcludesCurrentRow = 0x8000,
  kExcludesGroup = 0x10000,
  kExcludesTies = 0x20000,
};

// Applies OVER name and OVER (name ...) with the definitions of a WINDOW clause, and checks that the frame has the
// ORDER BY that it needs.
Result<PgQuery__WindowDef> resolve_window(const PgQuery__WindowDef& reference, ParseNodeList definitions);

}  // namespace sidedb
