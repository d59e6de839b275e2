// When the log records of the current term were appended, for loads that name their extract by a time.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <optional>

#include "catalog/catalog.h"
#include "primary/messages.h"

namespace sidedb {

// It has a fixed size: the older a record, the longer the interval of which only the last record is kept. Times are in
// microseconds since 1970. Not thread-safe.
class RecordTimes {
 public:
  RecordTimes();

  // lsn ascends. A time before that of the previous call counts as equal to it.
  void add_record(Lsn lsn, int64_t time);
  // The last known record that was appended at or before time.
  std::optional<Lsn> find_lsn(int64_t time) const;

 private:
  struct Sample {
    int64_t time = 0;
    Lsn lsn;
  };

  // The first level has the newest samples and the shortest intervals.
  std::array<boost::circular_buffer<Sample>, 4> levels_;
};

// For a time that RecordTimes does not cover. kInvalidParameterValue if it is before the tombstone horizon.
Result<TimedLsn> find_logged_lsn_at_time(const Catalog& catalog, int64_t time);

}  // namespace sidedb
