// The filters and results of reads from log nodes, as LogReader returns them and as they are transmitted.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

struct MapRange {
  MapId map;
  KeyRange range;

  bool operator==(const MapRange&) const = default;
};

// The filter of only this map passes all mutations. Its records have their times, and include those that have only
// catalog changes.
constexpr MapId kAllMapsWithTimes = MapId::get_maximum();

// A committed record, reduced to the mutations that pass the reader's filter.
struct FilteredRecord {
  Lsn lsn;
  std::string mutations;          // for MutationReader
  int64_t unix_microseconds = 0;  // see kAllMapsWithTimes
};

struct LogBatch {
  std::vector<FilteredRecord> records;
  // If not empty, the serialized changes of the record at end_lsn. A batch ends at a record with catalog changes, and
  // that record's mutations are not filtered, because the changes may alter the reader's ranges. For a large
  // transaction, see LogReader::list_gained_maps.
  std::string catalog_changes;
  Lsn end_lsn;    // the batch covers the log up to here; it advances even when no record passes the filter
  Term end_term;  // of the record at end_lsn, unless the batch is empty
};

struct LabelPage {
  std::map<std::string, PublishedLoad> loads;
  Term term;  // these two are of the catalog that was read
  std::string last_expired_label;

  // Null if the page lacks label.
  const PublishedLoad* find_load(const std::string& label) const {
    return loads.contains(label) ? &loads.at(label) : nullptr;
  }
};

// The records up to lower were written at or before a time, and those after upper later. Of the records between, that
// is not known.
struct LsnBounds {
  Lsn lower;
  Lsn upper;
  // All records up to upper were appended by that time, so it is only unknown which of them were durable.
  bool is_between_records = false;
};

}  // namespace sidedb
