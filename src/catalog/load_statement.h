// The SQL statement that a load belongs to.
#pragma once

#include "common/ids.h"

namespace sidedb {

// Stored in the log: see common/serialization.h before changing it.
struct LoadStatement {
  Term term;  // of the statement's primary. The load cannot begin in another term, and the next term aborts it
  // What the table's defaults and CHECK constraints can read of the session, beside the time zone.
  int64_t transaction_timestamp = 0;
  int64_t statement_timestamp = 0;
  int32_t extra_float_digits = 0;
  bool has_iso_intervals = false;
};

}  // namespace sidedb
